#include "controller/datapath/volume/volume_takeover.h"

#include "common/base/log.h"
#include "controller/datapath/cache/log_cursor.h"
#include "controller/datapath/journal/journal_replay.h"

namespace dyad {
namespace {

// After this many replays have found the cache full, the next one asks for priority and waits.
constexpr uint32_t max_cache_full_count = 2;
// It fails if the other volumes' destage frees no frame for this long.
constexpr Duration frame_timeout = 2s;

}  // namespace

VolumeTakeover::VolumeTakeover(ShardContext& shard, VolumeStorage& storage, VolumeLog& log,
                               const VolumeAssignment& assignment,
                               const std::function<void()>& on_progress)
    : shard_(shard),
      storage_(storage),
      log_(log),
      assignment_(assignment),
      needs_replay_(!assignment.record.has_partner() ||
                    (assignment.record.has_journal() && log.has_unverified_end())),
      skips_damaged_records_(!assignment.record.has_partner() &&
                             assignment.may_skip_damaged_records),
      slice_timer_(shard.reactor.create_timer(on_progress)),
      journal_(std::make_unique<VolumeJournal>(storage, log, assignment)) {}

VolumeTakeover::~VolumeTakeover() = default;

bool VolumeTakeover::poll() {
  if (milestone_ == Milestone::none && !journal_->is_active()) {
    if (needs_replay_) {
      replay_journal();
    } else {
      start_journal();
    }
  }
  if (milestone_ == Milestone::none && journal_->is_active()) {
    journal_->poll();
    if (journal_->get_sink().get_marked_lsn() == log_.get_last_lsn()) {
      milestone_ = Milestone::recovered;
    } else if (journal_->get_sink().has_been_rejected()) {
      log_warning("volume {}: the takeover leaves records uncommitted", log_.get_volume_id());
      milestone_ = Milestone::recovered;
    }
  }
  DEBUG_ONLY(check_invariants());
  return milestone_ == Milestone::none;
}

std::unique_ptr<VolumeJournal> VolumeTakeover::finish() {
  // Until now another cache could still have recovered the skipped records, and this log, which
  // lacks them, must not have claimed to be complete.
  if (milestone_ == Milestone::salvaged) {
    log_.end_backfill();
  }
  return std::move(journal_);
}

void VolumeTakeover::check_invariants() const {
  if (replay_ != nullptr) {
    DCHECK(!journal_->is_active() && milestone_ == Milestone::none);
    replay_->check_invariants();
  }
}

bool VolumeTakeover::was_partner() const {
  const RecoveryRecord& record = assignment_.record;
  return record.mode == VolumeMode::mirrored &&
         record.cache_ids[0] != shard_.cache.file.get_identity().cache_id;
}

// In `solo`, only the owner's cache has them.
bool VolumeTakeover::has_every_acknowledged_record() const {
  const RecoveryRecord& record = assignment_.record;
  const CacheId cache_id = shard_.cache.file.get_identity().cache_id;
  return !log_.is_damaged() &&
         (record.has_partner() ? record.lists_cache(cache_id) : record.cache_ids[0] == cache_id);
}

void VolumeTakeover::replay_journal() {
  if (slice_timer_->is_pending() || !finish_discard() || shard_.reactor.get_time() < retry_time_) {
    return;
  }
  if (replay_ == nullptr) {
    start_replay();
  }
  switch (replay_->poll()) {
    case JournalReplay::State::waiting:
      has_timed_out_ =
          replay_->is_waiting_for_frame() &&
          frame_source_.get_shortage_duration(shard_.reactor.get_time()) >= frame_timeout;
      if (!has_timed_out_) {
        return;
      }
      postpone_replay();
      break;
    case JournalReplay::State::runnable:
      slice_timer_->start({});
      return;
    case JournalReplay::State::complete:
      complete_replay();
      break;
    case JournalReplay::State::damaged:
      damaged_lsn_ = replay_->get_damaged_lsn();
      fail_recovery(fmt::format(
          "journal record lsn={} is damaged, and may hold an acknowledged write", damaged_lsn_));
      break;
    case JournalReplay::State::cache_full:
      postpone_replay();
      break;
  }
  replay_.reset();
  frame_source_.release_priority();
}

void VolumeTakeover::start_replay() {
  using enum JournalReplay::DamagePolicy;
  using enum JournalReplay::SpacePolicy;
  if (cache_full_count_ >= max_cache_full_count) {
    frame_source_.request_priority();
  }
  // Two replays that kept their frames while they waited could deadlock.
  replay_ = std::make_unique<JournalReplay>(
      log_, journal_->get_reader(), assignment_.record, skips_damaged_records_ ? skip : fail,
      frame_source_.has_priority() ? wait : omit, [this] {
        return frame_source_.make_frame_available(shard_.link == nullptr,
                                                  shard_.reactor.get_time());
      });
  replay_->may_lack_tail = [this] {
    return storage_.may_lack_journal_tail() && !has_every_acknowledged_record();
  };
}

void VolumeTakeover::complete_replay() {
  if (skips_damaged_records_) {
    log_error("volume {}: accepted the loss of {} damaged journal record(s), the first at lsn={}",
              log_.get_volume_id(), replay_->get_damaged_record_count(),
              replay_->get_damaged_lsn());
    milestone_ = Milestone::salvaged;
  } else {
    start_journal();
  }
}

void VolumeTakeover::postpone_replay() {
  // Later records that the cache kept take space beside those that they supersede. Without them,
  // a replay passes only through states that fitted the old owner's cache.
  discard_lsn_ = std::max({log_.get_complete_lsn(), assignment_.record.journal_start_lsn - 1,
                           replay_->get_last_unjournaled_lsn()});
  slice_timer_->start({});
  retry_time_ = shard_.reactor.get_time() + drive_retry_delay;
}

bool VolumeTakeover::finish_discard() {
  if (!discard_lsn_) {
    return true;
  }
  if (!log_.discard_above(*discard_lsn_)) {
    slice_timer_->start({});
    return false;
  }
  discard_lsn_.reset();
  ++cache_full_count_;
  if (has_timed_out_) {
    fail_recovery("the cache has no space for the journal's records");
  }
  return milestone_ == Milestone::none;
}

void VolumeTakeover::start_journal() {
  if ((!needs_replay_ && !log_.is_complete()) || !log_.has_contiguous_tail()) {
    fail_recovery(fmt::format("the cache lacks records up to last_lsn={}", log_.get_last_lsn()));
    return;
  }
  if (was_partner()) {
    milestone_ = Milestone::recovered;
    return;
  }
  if (assignment_.record.mode == VolumeMode::mirrored) {
    // The receiver of a handover may have ended before it learned that these are committed.
    log_.commit_through(std::min(assignment_.get_inherited_lsn(), log_.get_last_lsn()));
  }
  journal_->start();
}

void VolumeTakeover::fail_recovery(std::string_view cause) {
  log_error("volume {}: recovery failed: {}", log_.get_volume_id(), cause);
  milestone_ = Milestone::recovery_failed;
}

void discard_void_records(VolumeLog& log, const VolumeAssignment& assignment, CacheId cache_id) {
  const RecoveryRecord& record = assignment.record;
  log.discard_uncommitted([&](const RecordDescriptor& descriptor) {
    return record.is_cut_off(descriptor.epoch, descriptor.lsn);
  });
  // A lost record that reappeared would overwrite later write-throughs, and a void one would take
  // the place of the record that now has its LSN.
  if (log.get_record_count() > 0 && log.get_last_lsn() > assignment.checkpoint_lsn &&
      (log.has_void_commit(record) || record.excludes_cache(cache_id, assignment.checkpoint_lsn))) {
    log_error(
        "volume {}: a recovery lost acknowledged writes, so this cache drops its records from "
        "lsn={} to lsn={} and needs a resync",
        log.get_volume_id(), assignment.checkpoint_lsn + 1, log.get_last_lsn());
    log.invalidate();
  }
}

void discard_unlisted_records(VolumeLog& log, const RecoveryRecord& record, CacheId cache_id) {
  if (record.lists_cache(cache_id)) {
    return;
  }
  const CachedRecord* first = LogCursor(log, 0).get_next();
  if (first != nullptr && first->descriptor.lsn < record.journal_start_lsn) {
    log.invalidate();
  }
}

}  // namespace dyad
