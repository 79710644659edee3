#include "controller/management/api/pool.h"

#include <nlohmann/json.hpp>

#include "common/base/units.h"
#include "common/config/drive_edits.h"
#include "common/config/parity.h"
#include "controller/control_plane/drive_health.h"
#include "controller/control_plane/lost_blocks.h"
#include "controller/management/api/conversion.h"
#include "controller/management/api/health.h"
#include "controller/management/telemetry/documents.h"
#include "controller/store/format/partition_assignment.h"
#include "controller/store/runtime/store_drives.h"

namespace dyad::api {
namespace {

// A forecast from a shorter period would warn of every restore.
constexpr Duration min_warning_growth_period = 6h;
constexpr Duration max_warning_time_until_full = 7 * 24h;
constexpr const char* free_space_remedy =
    "Delete snapshots or volumes, discard unused blocks, for example with fstrim, or enlarge the "
    "drives and run 'dyad pool grow'.";

void add_space_warnings(const ArrayView& view, upgrade::Obstacles& warnings) {
  const PoolSpace pool = measure_pool_space(view);
  if (pool.is_low()) {
    warnings.push_back({"pool_space_low",
                        fmt::format("The pool can fill, and {} of its usable {} are in use.{}",
                                    format_size(pool.used_bytes), format_size(pool.usable_bytes),
                                    pool.is_nearly_full() ? " New snapshots are refused." : ""),
                        free_space_remedy});
  } else if (pool.may_fill && pool.time_until_full &&
             *pool.time_until_full < max_warning_time_until_full &&
             view.growth->period >= min_warning_growth_period) {
    warnings.push_back({"pool_filling",
                        fmt::format("At its present growth, the pool is full in {} hours.",
                                    *pool.time_until_full / 1h + 1),
                        free_space_remedy});
  }
}

// Returns whether two drives that the store takes for independent are on one device.
bool has_unknown_device_sharing(const ArrayView& view) {
  const auto& drives = view.config->store().drives();
  const std::vector<uint32_t> reported_indexes = list_device_indexes(get_drive_inventory(view));
  std::map<uint32_t, uint32_t> stored_by_reported;
  for (int index = 0; index < drives.size() && index < std::ssize(reported_indexes); ++index) {
    const uint32_t stored_index = drives[index].device_index();
    if (stored_by_reported.try_emplace(reported_indexes[index], stored_index).first->second !=
        stored_index) {
      return true;
    }
  }
  return false;
}

void add_slot_wait_warnings(const ArrayView& view, Slot slot, upgrade::Obstacles& warnings) {
  constexpr std::array<const char*, wait_cause_count> remedies{
      "Run 'dyad drive list', and restore the drives. If they are destroyed, 'dyad drive abandon' "
      "gives up the data that needs them.",
      free_space_remedy,
      "Restore the drives' own files. The controller's log names the partition."};
  for (size_t index = 0; index < wait_cause_count; ++index) {
    if ((get_live_report(view, slot).store().wait_cause_mask() >> index & 1) != 0) {
      warnings.push_back({"partition_waits",
                          fmt::format("I/O waits on controller {}: {}.", to_string(slot),
                                      describe_wait(static_cast<WaitCause>(index))),
                          remedies.at(index)});
    }
  }
}

Json describe_scrub(const wire::StoreConfig& store) {
  if (store.scrub_number() == 0) {
    return nullptr;
  }
  const wire::ScrubConfig total = sum_scrub_results(store);
  return {{"running", is_scrubbing(store)},
          {"verified_bytes", total.verified_bytes()},
          {"repaired_pages", total.repaired_page_count()},
          {"lost_pages", total.lost_page_count()},
          {"skipped_segments", total.skipped_segment_count()}};
}

}  // namespace

PoolStatus get_pool_status(const ArrayView& view) {
  const wire::ArrayConfig& config = *view.config;
  PoolStatus pool{.raw_bytes = view.drive_bytes * drive_count,
                  .provisioned_bytes = sum_volume_bytes(config),
                  .space = measure_pool_space(view)};
  pool.usable_bytes = config.has_store() ? pool.space.usable_bytes : pool.raw_bytes;
  for (const wire::VolumeConfig& volume : config.volumes()) {
    pool.unconverted_bytes += is_served_from_store(volume) ? 0 : volume.size_bytes();
  }
  if (config.has_store() && pool.unconverted_bytes == 0 && !has_unknown_device_sharing(view)) {
    pool.tolerated_drive_failure_count =
        std::max(count_tolerated_failures(config.store(), find_unavailable_drives(view)), 0);
  }
  return pool;
}

Json describe_rebuild(const ArrayView& view) {
  if (!is_rebuilding(view.config->store())) {
    return nullptr;
  }
  return telemetry::describe_copy_progress(get_live_report(view, Slot::a).store().rebuild(),
                                           get_live_report(view, Slot::b).store().rebuild());
}

std::string_view judge_health(const ArrayView& view) {
  const auto has_waiting_partition = [&](Slot slot) {
    return get_live_report(view, slot).store().wait_cause_mask() != 0;
  };
  const RedundancyState state = get_array_state(view);
  const bool has_drive_fault =
      !find_drive_faults(view).empty() || is_rebuilding(view.config->store());
  if (state == RedundancyState::offline || std::ranges::any_of(all_slots, has_waiting_partition) ||
      view.enclosure.space.is_exhausted ||
      (has_drive_fault && get_pool_status(view).tolerated_drive_failure_count == 0)) {
    return "critical";
  }
  return has_drive_fault || state != RedundancyState::redundant ||
                 !describe_lost_blocks(view).empty()
             ? "degraded"
             : "ok";
}

std::optional<uint64_t> find_snapshot_bytes(const ArrayView& view,
                                            const wire::VolumeConfig& volume) {
  if (!is_in_store(volume)) {
    return 0;
  }
  const FamilyUsage* family = view.space->find_family(volume.family_id());
  return family != nullptr ? std::optional(family->snapshot_bytes) : std::nullopt;
}

Json describe_pool(const ArrayView& view) {
  const PoolStatus pool = get_pool_status(view);
  return {
      {"raw_bytes", pool.raw_bytes},
      {"usable_bytes", pool.usable_bytes},
      {"provisioned_bytes", pool.provisioned_bytes},
      {"used_bytes", pool.space.used_bytes},
      {"snapshot_bytes", pool.space.snapshot_bytes},
      {"growth_bytes_per_day",
       view.growth ? Json(std::llround(view.growth->bytes_per_second * (24h / 1s))) : Json()},
      {"seconds_until_full",
       pool.space.time_until_full ? Json(*pool.space.time_until_full / 1s) : Json()},
      {"unconverted_bytes", pool.unconverted_bytes},
      {"tolerated_drive_failures", pool.tolerated_drive_failure_count},
      {"rebuild", describe_rebuild(view)},
      {"conversion", describe_conversion(view)},
      {"scrub", describe_scrub(view.config->store())},
      {"parity", get_parity_count(*view.config)},
      {"overcommit", view.config->store().overcommit() || view.config->accepts_overcommitment()}};
}

void add_wait_warnings(const ArrayView& view, upgrade::Obstacles& warnings) {
  for (const Slot slot : all_slots) {
    add_slot_wait_warnings(view, slot, warnings);
  }
}

void add_pool_warnings(const ArrayView& view, upgrade::Obstacles& warnings) {
  add_space_warnings(view, warnings);
  add_conversion_warnings(view, warnings);
  if (has_unknown_device_sharing(view)) {
    warnings.push_back({"drives_share_device",
                        "Drives that the pool uses as separate devices are on one device, so its "
                        "failure can destroy more than the parity covers.",
                        "Restore the enclosure's original drive_devices."});
  }
}

std::vector<std::pair<std::string_view, wire::DriveTrafficReport>> list_drive_traffic(
    const wire::ControllerReport& report) {
  std::vector<std::pair<std::string_view, wire::DriveTrafficReport>> entries;
  for (const wire::DriveTrafficReport& traffic : report.store().traffic()) {
    if (entries.size() < drive_cause_count) {
      entries.emplace_back(to_string(static_cast<DriveCause>(entries.size())), traffic);
    }
  }
  return entries;
}

Json describe_drive_traffic(const wire::ControllerReport& report) {
  Json document = Json::object();
  for (const auto& [cause, traffic] : list_drive_traffic(report)) {
    document[cause] = {{"read_count", traffic.read_count()},
                       {"read_bytes", traffic.read_bytes()},
                       {"write_count", traffic.write_count()},
                       {"write_bytes", traffic.write_bytes()}};
  }
  return document;
}

}  // namespace dyad::api
