#include "controller/datapath/destage/destage_scheduler.h"

#include "controller/datapath/destage/volume_destager.h"

namespace dyad {
namespace {

constexpr uint32_t window_record_count =
    VolumeDestager::max_batch_count * VolumeDestager::max_batch_record_count;
constexpr Duration idle_delay = 1s;

}  // namespace

bool DestageScheduler::tick(TimePoint now, CachePressure pressure) {
  const bool is_urgent = std::ranges::any_of(volumes_, [](const VolumeDestager* volume) {
    return volume->is_urgent() && !volume->is_stalled();
  });
  if (std::exchange(is_urgent_, is_urgent) != is_urgent) {
    urgent_shard_count_ += is_urgent ? 1 : -1;
  }
  const bool has_spare_bandwidth =
      urgent_shard_count_ == 0 || (!is_urgent && pressure == CachePressure::nearly_full);

  bool is_dirty = false;
  selected_.clear();
  for (VolumeDestager* volume : volumes_) {
    const Lsn last_lsn = volume->log_.get_last_lsn();
    if (std::exchange(volume->observed_lsn_, last_lsn) != last_lsn) {
      volume->last_write_time_ = now;
    }
    is_dirty |= !volume->is_clean();
    if (volume->is_clean() || now < volume->retry_time_) {
      continue;
    }
    volume->advance_checkpoint();
    const bool is_due = pressure != CachePressure::low || volume->has_drive_error_ ||
                        now - volume->last_write_time_ >= idle_delay;
    if (volume->is_urgent() || (is_due && has_spare_bandwidth)) {
      selected_.push_back(volume);
    }
  }
  may_submit_ = true;
  return is_dirty;
}

void DestageScheduler::poll() {
  if (!std::exchange(may_submit_, false)) {
    return;
  }
  for (size_t count = 0; count < selected_.size() && in_flight_record_count_ < window_record_count;
       ++count) {
    const uint32_t previous_count = in_flight_record_count_;
    turn_ = (turn_ + 1) % selected_.size();
    selected_[turn_]->submit_batch();
    const bool is_batch_full =
        in_flight_record_count_ >= previous_count + VolumeDestager::max_batch_record_count;
    may_submit_ = is_batch_full;
    if (is_batch_full) {
      return;  // The next poll continues, so that host requests are served in between.
    }
  }
}

void DestageScheduler::remove_volume(VolumeDestager& volume) {
  deselect_volume(volume);
  std::erase(volumes_, &volume);
}

void DestageScheduler::end_batch(uint32_t record_count) {
  in_flight_record_count_ -= record_count;
  may_submit_ = true;
}

}  // namespace dyad
