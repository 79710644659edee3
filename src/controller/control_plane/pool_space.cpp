#include "controller/control_plane/pool_space.h"

#include "common/config/store_edits.h"

namespace dyad {
namespace {

constexpr Duration max_forecast = 10 * 365 * 24h;

}  // namespace

PoolSpace measure_pool_space(const ArrayView& view) {
  if (!view.config->has_store()) {
    return {};
  }
  PoolSpace pool{.usable_bytes = compute_usable_bytes(*view.config),
                 .snapshot_bytes = view.space->get_snapshot_bytes()};
  for (const ControllerView& controller : view.controllers) {
    if (const wire::StoreReport& report = controller.report.store(); controller.online) {
      pool.used_bytes += report.used_bytes();
      pool.merged_bytes += subtract_saturating(report.used_bytes(), report.unmerged_bytes());
    }
  }
  // In a takeover, no report has the partitions that change hands.
  pool.used_bytes = std::max(pool.used_bytes, view.space->get_stored_bytes());
  // What no volume reads belongs to snapshots and to deleted volumes.
  uint64_t retained_bytes = view.space->get_stored_bytes();
  for (const wire::VolumeConfig& volume : view.config->volumes()) {
    const VolumeUsage* usage = view.space->find_volume(volume.id());
    retained_bytes =
        subtract_saturating(retained_bytes, usage != nullptr ? usage->referenced_bytes : 0);
  }
  pool.may_fill = sum_volume_bytes(*view.config) + std::max(retained_bytes, pool.snapshot_bytes) >
                  pool.usable_bytes;
  if (view.growth && view.growth->bytes_per_second > 0) {
    const std::chrono::duration<double> remaining_time(
        static_cast<double>(subtract_saturating(pool.usable_bytes, pool.used_bytes)) /
        view.growth->bytes_per_second);
    if (remaining_time < max_forecast) {
      pool.time_until_full = std::chrono::duration_cast<Duration>(remaining_time);
    }
  }
  return pool;
}

}  // namespace dyad
