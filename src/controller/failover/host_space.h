// What the front ends tell hosts about the pool's space.
#pragma once

#include "controller/control_plane/pool_space.h"
#include "controller/frontend/common/catalog_source.h"

namespace dyad {

class HostSpace {
 public:
  bool is_due(TimePoint now) const { return now >= next_time_; }
  // Hosts get a unit attention when this becomes true.
  bool is_low() const { return is_low_; }

  std::shared_ptr<const HostSpaceReport> measure_space(const ArrayView& view, TimePoint now) {
    const PoolSpace pool = measure_pool_space(view);
    next_time_ = now + measurement_interval;
    is_low_ =
        pool.is_low() || (is_low_ && pool.used_bytes > pool.usable_bytes / 100 * rearm_percent);
    auto report = std::make_shared<HostSpaceReport>();
    report->used_bytes = pool.used_bytes;
    report->available_bytes = subtract_saturating(pool.usable_bytes, pool.used_bytes);
    for (const wire::VolumeConfig& volume : view.config->volumes()) {
      const VolumeUsage* usage = view.space->find_volume(volume.id());
      report->mapped_bytes_by_volume[volume.id()] = usage != nullptr ? usage->referenced_bytes : 0;
    }
    return report;
  }

 private:
  static constexpr Duration measurement_interval = 1s;
  // Used space fluctuates with the map's merges, which must not repeat the unit attention.
  static constexpr uint64_t rearm_percent = 80;

  TimePoint next_time_;
  bool is_low_ = false;
};

}  // namespace dyad
