#include "controller/datapath/mirror/mirror_sender.h"

namespace dyad {
namespace {

constexpr size_t scrub_slice_record_count = 4;

}  // namespace

MirrorSender::MirrorSender(MirrorLink& link, VolumeLog& log, Timer& scrub_timer, Epoch epoch,
                           VolumeMode mode, Lsn partner_lsn, ResyncOrder order)
    : link_(&link),
      log_(log),
      session_id_(link.get_session_id()),
      epoch_(epoch),
      order_(order),
      partner_lsn_(partner_lsn),
      attach_lsn_(log.get_commit_lsn()),
      live_(log, attach_lsn_),
      backlog_(log, order == ResyncOrder::newest_first ? attach_lsn_ : partner_lsn),
      scrubber_(log, scrub_timer),
      phase_(mode == VolumeMode::solo ? Phase::resyncing : Phase::in_sync),
      sent_lsn_(attach_lsn_),
      acknowledged_lsn_(attach_lsn_),
      sent_position_(get_position()) {
  link.send(phase_ == Phase::in_sync ? MirrorMessage::resync_end : MirrorMessage::resync_start,
            sent_position_);
}

size_t MirrorSender::count_unsent_records(size_t record_count) const {
  if (phase_ != Phase::resyncing) {
    return 0;
  }
  const size_t preceding_count = std::min(record_count, backlog_.get_preceding_count());
  return order_ == ResyncOrder::newest_first ? preceding_count : record_count - preceding_count;
}

bool MirrorSender::poll() {
  if (link_ == nullptr) {
    return false;
  }
  if (phase_ == Phase::resyncing && !send_barriers()) {
    return true;
  }
  for (; live_.get_next() != nullptr; live_.advance()) {
    const CachedRecord& record = *live_.get_next();
    if (!link_->request_live_send() ||
        (!withheld_lsns_.empty() && record.descriptor.lsn >= withheld_lsns_.front())) {
      return true;
    }
    link_->send_live_record(record.descriptor, log_.get_data(record));
    sent_lsn_ = record.descriptor.lsn;
  }
  // An owner that recovered from the journal must load its own cache before both are listed.
  if (phase_ == Phase::resyncing && send_backlog() && log_.is_complete() && scrub_records() &&
      link_->is_proven()) {
    phase_ = Phase::awaiting_resync_ack;
    sent_lsn_ = log_.get_last_lsn();
    link_->send(MirrorMessage::resync_end, get_position());
  }
  return phase_ == Phase::resyncing;
}

void MirrorSender::release_records(Lsn last_lsn) {
  while (!withheld_lsns_.empty() && withheld_lsns_.front() <= last_lsn) {
    withheld_lsns_.pop_front();
  }
}

CachedRecord* MirrorSender::find_next_backlog_record() const {
  CachedRecord* record =
      order_ == ResyncOrder::newest_first ? backlog_.get_previous() : backlog_.get_next();
  const bool is_backlog = record != nullptr && record->descriptor.lsn > partner_lsn_ &&
                          record->descriptor.lsn <= attach_lsn_;
  return is_backlog ? record : nullptr;
}

bool MirrorSender::send_barriers() {
  for (;;) {
    const Lsn lsn = log_.find_next_barrier_lsn(sent_barrier_lsn_);
    if (lsn > attach_lsn_) {
      return true;
    }
    if (!link_->can_send_backlog()) {
      return false;
    }
    link_->send_backlog_record(log_.find_previous_barrier(lsn + 1), {});
    sent_barrier_lsn_ = lsn;
  }
}

bool MirrorSender::send_backlog() {
  while (CachedRecord* record = find_next_backlog_record()) {
    if (!link_->can_send_backlog() || !log_.verify_data(*record)) {
      return false;
    }
    if (!record->descriptor.is_barrier()) {
      link_->send_backlog_record(record->descriptor, log_.get_data(*record));
    }
    if (order_ == ResyncOrder::newest_first) {
      backlog_.retreat();
      backlog_.prefetch_previous();
    } else {
      backlog_.advance();
      backlog_.prefetch_next();
    }
  }
  return true;
}

// Verifies a slice of the records below the backlog. Returns whether the whole log is intact.
bool MirrorSender::scrub_records() {
  const Lsn last_lsn = std::min(partner_lsn_, log_.get_last_suspect_lsn());
  size_t budget = scrub_slice_record_count;
  // A read or destage can find a record corrupt after the scrub or the backlog has passed it.
  if (scrubber_.verify_records(last_lsn, budget) != ScrubResult::finished ||
      log_.has_corrupt_records()) {
    return false;
  }
  log_.mark_scrubbed();
  return true;
}

LogPosition MirrorSender::get_position() const {
  return {.volume_id = log_.get_volume_id(),
          .epoch = epoch_,
          .commit_lsn = log_.get_commit_lsn(),
          .checkpoint_lsn = log_.get_checkpoint_lsn()};
}

void MirrorSender::send_position() {
  if (link_ != nullptr && sent_position_ != get_position()) {
    sent_position_ = get_position();
    link_->send(MirrorMessage::log_position, sent_position_);
  }
}

Status MirrorSender::receive_ack(Lsn lsn, bool ends_resync) {
  if (lsn > sent_lsn_ || (ends_resync && phase_ == Phase::resyncing)) {
    return make_input_error("volume {}: unexpected acknowledgement of lsn={}, with sent_lsn={}",
                            log_.get_volume_id(), lsn, sent_lsn_);
  }
  acknowledged_lsn_ = std::max(acknowledged_lsn_, lsn);
  phase_ = ends_resync ? Phase::in_sync : phase_;
  DEBUG_ONLY(check_invariants());
  return {};
}

void MirrorSender::check_invariants() const {
  DCHECK_LE(attach_lsn_, acknowledged_lsn_);
  DCHECK_LE(acknowledged_lsn_, sent_lsn_);
  DCHECK_LE(sent_lsn_, log_.get_last_lsn());
  DCHECK_LE(sent_position_.commit_lsn, log_.get_commit_lsn());
}

}  // namespace dyad
