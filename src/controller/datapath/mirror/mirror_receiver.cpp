#include "controller/datapath/mirror/mirror_receiver.h"

namespace dyad {
namespace {

// More than a century of writes. It keeps a faulty owner from exhausting the volume's LSNs.
constexpr Lsn max_session_lsn_count = Lsn{1} << 52;

}  // namespace

MirrorReceiver::MirrorReceiver(MirrorLink& link, VolumeLog& log, Timer& scrub_timer, Epoch epoch,
                               VolumeMode mode)
    : link_(link),
      log_(log),
      epoch_(epoch),
      first_message_type_(mode == VolumeMode::solo ? MirrorMessage::resync_start
                                                   : MirrorMessage::resync_end),
      max_lsn_(log.get_last_lsn() + max_session_lsn_count),
      intact_lsn_(log.get_complete_lsn()) {
  if (mode == VolumeMode::solo) {
    scrubber_.emplace(log, scrub_timer);
    scrub_timer.start({});
  } else {
    send_lsn(MirrorMessage::attach, intact_lsn_);
  }
}

void MirrorReceiver::scrub_records(size_t& budget) {
  while (scrubber_) {
    switch (scrubber_->verify_records(log_.get_last_lsn(), budget)) {
      case ScrubResult::finished:
        scrubber_.reset();
        send_lsn(MirrorMessage::attach, intact_lsn_);
        return;
      case ScrubResult::budget_exhausted:
        return;
      case ScrubResult::data_missing:
        intact_lsn_ = std::min(intact_lsn_, scrubber_->skip_record() - 1);
    }
  }
}

void MirrorReceiver::send_ack() {
  DEBUG_ONLY(check_invariants());
  if (std::exchange(is_ack_due_, false)) {
    send_lsn(MirrorMessage::record_ack, received_lsn_);
  }
}

Status MirrorReceiver::receive_record(MirrorMessage type, const RecordDescriptor& descriptor,
                                      Bytes data) {
  const bool is_live = type == MirrorMessage::live_record;
  // During a resync the live stream may lag, and skip records that were superseded meanwhile.
  const bool is_expected =
      phase_ == Phase::in_sync
          ? is_live && descriptor.lsn == received_lsn_ + 1
          : phase_ == Phase::resyncing && is_live == (descriptor.lsn > received_lsn_);
  if (!is_expected || descriptor.epoch > epoch_ || descriptor.lsn > max_lsn_) {
    return make_input_error(
        "volume {}: unexpected record lsn={} epoch={}, with received_lsn={} epoch={}",
        descriptor.volume_id, descriptor.lsn, descriptor.epoch, received_lsn_, epoch_);
  }
  log_.insert(descriptor, data);
  if (is_live) {
    received_lsn_ = descriptor.lsn;
    is_ack_due_ = phase_ == Phase::in_sync;
    log_.commit_through(descriptor.get_known_commit_lsn());
  }
  return {};
}

Status MirrorReceiver::receive_position(MirrorMessage type, const LogPosition& position) {
  if (!is_position_expected(type, position.commit_lsn) ||
      position.checkpoint_lsn > position.commit_lsn || position.commit_lsn > max_lsn_) {
    return make_input_error("volume {}: unexpected message {} with commit_lsn={} checkpoint_lsn={}",
                            position.volume_id, static_cast<int>(type), position.commit_lsn,
                            position.checkpoint_lsn);
  }
  if (type == MirrorMessage::resync_start) {
    phase_ = Phase::resyncing;
    received_lsn_ = position.commit_lsn;
    log_.begin_backfill();
  }
  log_.commit_through(position.commit_lsn);
  log_.release_through(position.checkpoint_lsn);
  if (type == MirrorMessage::resync_end) {
    if (phase_ == Phase::resyncing) {
      log_.mark_scrubbed();
    }
    phase_ = Phase::in_sync;
    received_lsn_ = std::max(received_lsn_, position.commit_lsn);
    log_.end_backfill();
    send_lsn(MirrorMessage::resync_ack, received_lsn_);
  }
  return {};
}

bool MirrorReceiver::is_position_expected(MirrorMessage type, Lsn commit_lsn) const {
  if (phase_ == Phase::attaching) {
    // A resync of a mirrored volume would leave this cache unable to take it over.
    return type == first_message_type_ && !scrubber_;
  }
  if (phase_ == Phase::resyncing) {
    return type != MirrorMessage::resync_start;
  }
  return type == MirrorMessage::log_position && commit_lsn <= received_lsn_;
}

void MirrorReceiver::send_lsn(MirrorMessage type, Lsn lsn) {
  link_.send(type, VolumeLsn{.volume_id = log_.get_volume_id(), .epoch = epoch_, .lsn = lsn});
}

void MirrorReceiver::check_invariants() const {
  DCHECK_LE(received_lsn_, log_.get_last_lsn());
  DCHECK(!is_ack_due_ || phase_ == Phase::in_sync);
  DCHECK(!scrubber_ || phase_ == Phase::attaching);
}

}  // namespace dyad
