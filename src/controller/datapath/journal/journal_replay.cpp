#include "controller/datapath/journal/journal_replay.h"

#include "common/base/check.h"
#include "common/base/log.h"

namespace dyad {
namespace {

// A step costs 1. A zero range costs more, because it can consist of 64 blocks.
constexpr uint32_t max_slice_cost = 512;
constexpr uint32_t zero_range_cost = 16;
constexpr uint32_t load_cost = 8;
constexpr size_t max_load_count = 32;

}  // namespace

JournalReplay::JournalReplay(VolumeLog& log, JournalReader& reader, const RecoveryRecord& record,
                             DamagePolicy damage_policy, SpacePolicy space_policy,
                             Callback<bool()> make_frame_available)
    : log_(log),
      reader_(reader),
      damage_policy_(damage_policy),
      space_policy_(space_policy),
      make_frame_available_(std::move(make_frame_available)),
      // An eligible cache holds every live record below journal_start_lsn.
      end_lsn_(std::max(log.get_complete_lsn(), record.journal_start_lsn - 1)) {
  log_.begin_backfill();
  log_.commit_through(end_lsn_);
  JournalEvidence evidence(record, log.get_commit_lsn());
  // An interrupted resync or load leaves records above a gap, and they state what was committed.
  if (const CachedRecord* last_record = log_.find_record(log_.get_last_lsn())) {
    evidence.add_descriptor(last_record->descriptor);
  }
  reader_.start_scan(end_lsn_ + 1, std::move(evidence));
  reader_.on_data = std::bind_front(&JournalReplay::receive_data, this);
}

JournalReplay::State JournalReplay::poll() {
  slice_cost_ = 0;
  while (!has_failed() && slice_cost_ < max_slice_cost && take_step()) {
    ++slice_cost_;
  }
  const size_t load_count = loading_lsns_.size();
  reader_.poll();
  if (has_failed()) {
    return State::damaged;
  }
  if (space_policy_ == SpacePolicy::omit && is_waiting_for_frame()) {
    return State::cache_full;
  }
  if (slice_cost_ >= max_slice_cost || loading_lsns_.size() < load_count) {
    return State::runnable;
  }
  return is_end_found_ && loading_lsns_.empty() && !is_waiting_for_frame() ? finish()
                                                                           : State::waiting;
}

bool JournalReplay::take_step() {
  if (is_waiting_for_frame()) {
    return insert_deferred_record();
  }
  if (found_records_.empty()) {
    return find_next_record();
  }
  const RecordDescriptor descriptor = found_records_.front();
  const bool is_committed = reader_.get_evidence().is_committed(descriptor.lsn);
  if (!is_committed && !is_end_found_) {
    return find_next_record();
  }
  const bool needs_data = !is_committed || damage_policy_ == DamagePolicy::skip;
  if (log_.has_obsolete_records() &&
      (needs_data || space_policy_ == SpacePolicy::wait || !make_frame_available_())) {
    slice_cost_ = max_slice_cost;  // The record may need a frame that a discard is about to free.
    return false;
  }
  if (!needs_data) {
    add_record(descriptor, std::nullopt);
  } else if (loading_lsns_.size() < max_load_count) {
    load_record(descriptor);
  } else {
    return false;
  }
  found_records_.pop_front();
  return true;
}

bool JournalReplay::insert_deferred_record() {
  const auto& [descriptor, data] = deferred_records_.front();
  if (!insert_record(descriptor, data ? std::optional(view_bytes(*data)) : std::nullopt)) {
    return false;
  }
  deferred_records_.pop_front();
  return true;
}

bool JournalReplay::find_next_record() {
  if (is_end_found_) {
    return false;
  }
  const Lsn lsn = end_lsn_ + 1;
  const auto [finding, descriptor] = reader_.find_descriptor(lsn);
  if (finding == Finding::pending) {
    return false;
  }
  JournalEvidence& evidence = reader_.get_evidence();
  if (finding == Finding::intact) {
    found_records_.push_back(descriptor);
  } else if (const CachedRecord* cached = log_.find_record(lsn);
             cached != nullptr && evidence.add_descriptor(cached->descriptor)) {
    found_records_.push_back(cached->descriptor);
    last_unjournaled_lsn_ = evidence.is_damaged(lsn, finding) ? lsn : last_unjournaled_lsn_;
  } else if (evidence.is_damaged(lsn, finding)) {
    note_damage(lsn);
  } else {
    is_end_found_ = true;
    return true;
  }
  end_lsn_ = lsn;
  return true;
}

void JournalReplay::add_record(const RecordDescriptor& descriptor, std::optional<Bytes> data) {
  if (!insert_record(descriptor, data)) {
    deferred_records_.push_back(
        {descriptor, data ? std::optional<std::string>(view_text(*data)) : std::nullopt});
  }
}

void JournalReplay::commit_record(const RecordDescriptor& descriptor) {
  if (descriptor.lsn > log_.get_commit_lsn() && !has_lacked_frame_ && log_.is_backfilling()) {
    // The log has no gap left, so complete_lsn may advance. A later replay starts above it.
    log_.end_backfill();
  }
  log_.commit_through(descriptor.lsn);
  slice_cost_ += descriptor.is_discard() ? zero_range_cost : 0;
}

void JournalReplay::load_record(const RecordDescriptor& descriptor) {
  slice_cost_ += load_cost;
  if (damage_policy_ == DamagePolicy::skip && reader_.get_evidence().is_committed(descriptor.lsn)) {
    // Frees superseded records, so that the log needs no more frames than its old owner's did.
    log_.commit_through((loading_lsns_.empty() ? descriptor.lsn : *loading_lsns_.begin()) - 1);
  }
  if (descriptor.lsn > end_lsn_) {
    return;
  }
  if (descriptor.is_barrier()) {
    return add_record(descriptor, Bytes());  // Before the loads of later records can end.
  }
  CachedRecord* cached = log_.find_record(descriptor);
  if (cached == nullptr || !log_.verify_data(*cached)) {
    loading_lsns_.insert(descriptor.lsn);
    reader_.request_data(descriptor);
  }
}

void JournalReplay::receive_data(const RecordDescriptor& descriptor, Finding finding, Bytes data) {
  if (loading_lsns_.erase(descriptor.lsn) == 0 || descriptor.lsn > end_lsn_) {
    return;
  }
  if (finding == Finding::intact) {
    add_record(descriptor, data);
  } else if (!reader_.get_evidence().is_damaged(descriptor.lsn, finding)) {
    log_info("volume {}: unacknowledged journal record lsn={} is torn", descriptor.volume_id,
             descriptor.lsn);
    end_lsn_ = descriptor.lsn - 1;
  } else {
    note_damage(descriptor.lsn);
    if (damage_policy_ == DamagePolicy::skip) {
      // The record fails its checksum in the cache, so a read of its sectors gets a media error.
      static constexpr std::array<std::byte, page_bytes> zeros{};
      add_record(descriptor, Bytes(zeros).first(descriptor.get_payload_bytes()));
    }
  }
}

// An omitted record is left for the next replay: later ones may free space, or supersede it. But
// no record may follow an omitted barrier (rule S11).
bool JournalReplay::insert_record(const RecordDescriptor& descriptor, std::optional<Bytes> data) {
  if (log_.find_record(descriptor.lsn) != nullptr || make_frame_available_()) {
    log_.insert(descriptor, data);
  } else if (space_policy_ == SpacePolicy::wait || descriptor.is_barrier()) {
    return false;
  } else {
    has_lacked_frame_ = true;
    log_.begin_backfill();
  }
  if (!data) {
    commit_record(descriptor);
  }
  return true;
}

void JournalReplay::note_damage(Lsn lsn) {
  if (damaged_record_count_++ == 0) {
    damaged_lsn_ = lsn;
  }
}

JournalReplay::State JournalReplay::finish() {
  if (has_lacked_frame_) {
    return State::cache_full;
  }
  if (may_lack_tail()) {
    note_damage(end_lsn_ + 1);
    if (has_failed()) {
      return State::damaged;
    }
  }
  log_.discard_uncommitted(
      [&](const RecordDescriptor& descriptor) { return descriptor.lsn > end_lsn_; });
  if (damage_policy_ == DamagePolicy::skip) {
    log_.commit_through(end_lsn_);
  } else {
    log_.end_backfill();
  }
  return State::complete;
}

void JournalReplay::check_invariants() const {
  DCHECK_LE(loading_lsns_.size(), max_load_count);
  DCHECK_LE(log_.get_commit_lsn(), reader_.get_evidence().get_commit_lsn());
  DCHECK_LE(log_.get_complete_lsn(), end_lsn_);
}

}  // namespace dyad
