#include "controller/datapath/volume/volume_takeover.h"

#include "common/base/log.h"

namespace dyad {
namespace {

// How often a replay waits for other volumes' destage to free cache space.
constexpr uint32_t max_cache_full_count = 100;

}  // namespace

bool VolumeTakeover::poll() {
  if (milestone_ == Milestone::none && journal_ == nullptr) {
    assignment_.record.mode == VolumeMode::solo ? replay_journal() : start_journal({});
  }
  if (milestone_ == Milestone::none && journal_ != nullptr) {
    journal_->poll(~Lsn{0});
    if (journal_->get_durable_lsn() == log_.get_last_lsn()) {
      milestone_ = Milestone::recovered;
    } else if (journal_->has_had_drive_error()) {
      log_warning("volume {}: the takeover leaves records uncommitted", log_.get_volume_id());
      milestone_ = Milestone::recovered;
    }
  }
  return milestone_ == Milestone::none;
}

bool VolumeTakeover::was_partner() const {
  const RecoveryRecord& record = assignment_.record;
  return record.mode == VolumeMode::mirrored &&
         record.cache_ids[0] != shard_.cache.file.get_identity().cache_id;
}

void VolumeTakeover::replay_journal() {
  if (shard_.reactor.get_time() < retry_time_) {
    return;
  }
  if (replay_ == nullptr) {
    replay_ = std::make_unique<JournalReplay>(log_, shard_.foreground_drives, assignment_.target,
                                              assignment_.record,
                                              [this] { return make_frame_available(); });
  }
  const std::optional<Status> result = replay_->poll();
  if (!result) {
    return;
  }
  if (result->ok()) {
    start_journal(replay_->get_commit_sector());
  } else if (absl::IsDataLoss(*result) ||
             (absl::IsResourceExhausted(*result) && ++cache_full_count_ > max_cache_full_count)) {
    fail_recovery(*result);
  }
  if (absl::IsResourceExhausted(*result)) {
    // Later records that the cache kept take space beside those that they supersede. Without them,
    // a replay passes only through states that fitted the old owner's cache.
    log_.discard_above(std::max(log_.get_complete_lsn(), assignment_.record.journal_start_lsn - 1));
  }
  replay_.reset();
  retry_time_ = shard_.reactor.get_time() + drive_retry_delay;
}

bool VolumeTakeover::make_frame_available() {
  FrameAllocator& frames = shard_.cache.frames;
  if (!frames.ensure_available(1) && shard_.link == nullptr && frames.get_mirror_reserve() > 0) {
    frames.draw_from_mirror_reserve();
  }
  return frames.ensure_available(1);
}

void VolumeTakeover::start_journal(const DescriptorSector& first_sector) {
  const bool is_mirrored = assignment_.record.mode == VolumeMode::mirrored;
  if ((is_mirrored && !log_.is_complete()) || !log_.has_contiguous_tail()) {
    fail_recovery(make_error(StatusCode::kDataLoss, "the cache lacks records up to last_lsn={}",
                             log_.get_last_lsn()));
    return;
  }
  if (was_partner()) {
    milestone_ = Milestone::recovered;
    return;
  }
  if (is_mirrored) {
    // The receiver of a handover may have ended before it learned that these are committed.
    log_.commit_through(std::min(assignment_.get_inherited_lsn(), log_.get_last_lsn()));
  }
  journal_ = std::make_unique<JournalWriter>(log_, shard_.foreground_drives, assignment_.target,
                                             first_sector, on_progress_);
}

void VolumeTakeover::fail_recovery(const Status& cause) {
  log_error("volume {}: recovery failed: {}", log_.get_volume_id(), get_message(cause));
  milestone_ = Milestone::recovery_failed;
}

}  // namespace dyad
