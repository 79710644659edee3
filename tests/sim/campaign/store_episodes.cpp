#include "sim/campaign/store_episodes.h"

#include "common/config/drive_edits.h"
#include "common/format/volume_layout.h"
#include "sim/array/snapshot_workload.h"
#include "support/store/eager_adoption.h"

namespace dyad::sim {
namespace {

// For the volumes that a seed creates and extends.
constexpr uint64_t growth_bytes = 512 * kib;
// A checkpoint writes whole rows of data and map, and a root, however few frames it frees, and it
// has more serial steps. On the slowest hardware of the other levels, queues grow until hosts reset
// their paths in every attempt. Without batteries the journal doubles the drives' writes, so both
// values are larger. See journal/measurements/level-4-seeds.md.
constexpr uint64_t drive_rate_factor = 4;
constexpr uint64_t min_store_cache_bytes = 128 * kib;
constexpr uint64_t journaled_drive_rate_factor = 8;
constexpr uint64_t min_journaled_cache_bytes = 192 * kib;
// The caches and requests of mixed traffic are about this much larger.
constexpr uint32_t mixed_traffic_scale = 8;
// After the end of a fault, which may have restarted the enclosure.
constexpr Duration reconnection_delay = 250ms;

StoreGeometry draw_geometry(Random& random) {
  const auto unit_bytes = random.choose_value<uint32_t>({16 * kib, 16 * kib, 32 * kib, 64 * kib});
  const uint32_t data_width = random.choose_value({2U, 3U, 3U, 5U, 10U});
  // One row of two pages would be half summary.
  const uint32_t min_fragment_bytes = data_width == 2 ? 2 * page_bytes : page_bytes;
  return {.unit_bytes = unit_bytes,
          .max_fragment_bytes = std::max(unit_bytes >> random.draw_index(3), min_fragment_bytes),
          .region_unit_count = random.choose_value({1U, 1U, 2U, 4U}),
          .root_slot_bytes = random.choose_value<uint32_t>({16 * kib, 32 * kib}),
          .data_width = data_width,
          .parity_count = random.draw_percent(90) ? max_parity_count : 0};
}

// With the defaults, a simulated map would be one leaf, and its journal would have no summary.
void shrink_structures(Random& random, Tuning& tuning) {
  tuning.map = {.memtable_record_count = random.choose_value({16U, 256U}),
                .size_ratio = random.choose_value({2U, 4U, 8U}),
                .small_run_leaf_count = random.choose_value({1U, 3U}),
                .step_leaf_count = random.choose_value({2U, 16U}),
                .max_leaf_record_count = random.choose_value({16U, 64U}),
                .max_index_child_count = random.choose_value({3U, 16U})};
  tuning.journal.summary_interval_bytes = random.choose_value({16 * kib, 128 * kib});
  if (random.draw_percent(60)) {
    tuning.journal = make_eager_adoption_options(tuning.journal);
  }
}

// Returns 0 if the drives have no room for the partitions.
uint64_t compute_store_usable_bytes(const ArrayOptions& options) {
  wire::ArrayConfig config;
  config.set_cache_bytes(options.cache_bytes);
  config.set_shard_count(options.shard_count);
  return create_store(config, options.store).ok() ? compute_usable_bytes(config) : 0;
}

void inject_drive_fault(SimulatedArray& array, uint32_t drive_index) {
  Random& random = array.get_simulation().get_random();
  if (random.draw_percent(25)) {
    array.get_simulation().record_fault("remove drive {}", drive_index);
    array.get_enclosure().get_media().bays.at(drive_index).is_empty = true;
    return;
  }
  const Duration delay = random.draw_duration(10ms, 1s);
  const auto [verb, fault] = random.choose_value<std::pair<std::string_view, DriveFault>>(
      {{"fail", {.is_failed = true}},
       {"hang", {.is_hung = true}},
       {"slow down", {.extra_read_delay = delay, .extra_write_delay = delay}}});
  array.get_simulation().record_fault("{} drive {}", verb, drive_index);
  array.get_enclosure().get_drive_faults().at(drive_index) = fault;
}

// The store is lost or returns to `old_media`, and so may the drives that are out of use.
void restart_enclosure_without_store(SimulatedArray& array, const EnclosureMedia& old_media) {
  Random& random = array.get_simulation().get_random();
  EnclosureNode& node = array.get_enclosure();
  EnclosureMedia& media = node.get_media();
  random.draw_percent(50) ? node.kill() : node.cut_power();
  for (uint32_t index = 0; index < drive_count; ++index) {
    if (media.state.drive_use->unused_drives[index] && random.draw_percent(30)) {
      array.get_simulation().record_fault("restore an old copy of drive {}", index);
      media.drives.copy_drive(index, old_media.drives);
      media.labels.at(index) = old_media.labels.at(index);
      media.bays.at(index) = old_media.bays.at(index);
    }
  }
  media.is_store_lost = random.draw_percent(50);
  array.get_simulation().record_fault("{} the enclosure's store",
                                      media.is_store_lost ? "lose" : "restore an old copy of");
  if (!media.is_store_lost) {
    media.state = old_media.state;
  }
  node.start();
}

// Until `reconnection_time`, a controller may still use a connection to the enclosure's previous
// process. It then reports that, and the operator repeats the command once.
Status fail_drive_by_command(SimulatedArray& array, Administrator& administrator,
                             uint32_t drive_index, Duration reconnection_time) {
  const bool may_be_reconnecting = array.get_simulation().get_time() < reconnection_time;
  Status status = administrator.wait_for_result(administrator.fail_drive(drive_index));
  if (may_be_reconnecting && (absl::IsUnavailable(status) || absl::IsUnknown(status))) {
    RETURN_IF_ERROR(array.run_for(reconnection_delay));
    return administrator.wait_for_result(administrator.fail_drive(drive_index));
  }
  return status;
}

Status replace_failed_drives(SimulatedArray& array, Administrator& administrator) {
  for (uint32_t index = 0; index < drive_count; ++index) {
    if (select_failed_drives(array.get_stored_config().store())[index]) {
      RETURN_IF_ERROR(
          array.poll_until([&] { return !is_rebuilding(array.get_stored_config().store()); }, 20s));
      // The controller that gets the command may not have read that transaction yet.
      RETURN_IF_ERROR(array.wait_until([&] {
        return std::ranges::none_of(all_slots, [&](Slot slot) {
          return is_rebuilding(
              array.get_controller(slot).get_control_plane()->get_view().config->store());
        });
      }));
      if (array.get_simulation().get_random().draw_percent(70)) {
        array.get_enclosure().insert_blank_drive(index);
      }
      RETURN_IF_ERROR(administrator.wait_for_result(administrator.replace_drive(index)));
    }
  }
  return {};
}

Status scrub_store(SimulatedArray& array, Administrator& administrator) {
  RETURN_IF_ERROR(administrator.wait_for_result(administrator.start_scrub()));
  RETURN_IF_ERROR(
      array.poll_until([&] { return !is_scrubbing(array.get_stored_config().store()); }, 60s));
  const wire::ArrayConfig config = array.get_stored_config();
  for (const wire::PartitionConfig& partition : config.store().partitions()) {
    if (const uint64_t count = partition.last_scrub().lost_page_count(); count > 0) {
      return make_error(StatusCode::kDataLoss, "the scrub of partition {} has lost_page_count={}",
                        partition.id(), count);
    }
  }
  return {};
}

}  // namespace

void draw_store_options(Random& random, bool has_mixed_traffic, ArrayOptions& options) {
  options.format_level = store_format_level;
  options.enclosure.max_protocol_version = enclosure_protocol_versions.max;
  const bool has_batteries =
      std::ranges::all_of(options.controllers, &ControllerNodeOptions::battery_backed);
  options.enclosure.write_bytes_per_second *=
      has_batteries ? drive_rate_factor : journaled_drive_rate_factor;
  options.cache_bytes = std::max(options.cache_bytes,
                                 has_batteries ? min_store_cache_bytes : min_journaled_cache_bytes);
  for (ControllerNodeOptions& controller : options.controllers) {
    controller.moves_connections = options.seed % 2 == 0;
    controller.tuning.map_cache_bytes = random.choose_value({uint64_t{0}, 64 * kib, 4 * mib});
    if (!has_mixed_traffic && random.draw_percent(75)) {
      shrink_structures(random, controller.tuning);
    }
  }
  StoreSpec& store = options.store;
  store.geometry = draw_geometry(random);
  if (has_mixed_traffic) {
    store.geometry->unit_bytes *= mixed_traffic_scale;
    store.geometry->max_fragment_bytes = std::min<uint32_t>(
        store.geometry->max_fragment_bytes * mixed_traffic_scale, stripe_unit_bytes);
  }
  const uint32_t device_count = random.choose_value({6U, 12U, 24U, 24U});
  for (uint32_t index = 0; index < drive_count; ++index) {
    store.device_indexes.push_back(index % device_count);
  }
  uint64_t written_bytes = growth_bytes;
  for (const VolumeOptions& volume : options.volumes) {
    written_bytes += volume.size_bytes - volume.unused_bytes;
  }
  written_bytes *= has_snapshots(options) ? SnapshotWorkload::max_version_count : 1;
  // The usable capacity ignores the summary page of each stripe, which matters only in tiny ones.
  const uint64_t stripe_page_count =
      uint64_t{store.geometry->get_max_stripe_row_count()} * store.geometry->data_width;
  written_bytes += written_bytes / (stripe_page_count - 1);
  store.drive_bytes = 0;
  while (compute_store_usable_bytes(options) < written_bytes) {
    store.drive_bytes += store.geometry->get_region_bytes();
  }
  store.drive_bytes *= random.choose_value({1, 1, 2, 8});
}

bool has_snapshots(const ArrayOptions& options) { return options.seed % 5 < 2; }

std::string describe_store(const StoreSpec& store) {
  const StoreGeometry& geometry = *store.geometry;
  return fmt::format(
      "drive_bytes={} unit_bytes={} max_fragment_bytes={} region_unit_count={} root_slot_bytes={} "
      "data_width={} parity_count={} device_count={}",
      store.drive_bytes, geometry.unit_bytes, geometry.max_fragment_bytes,
      geometry.region_unit_count, geometry.root_slot_bytes, geometry.data_width,
      geometry.parity_count, std::ranges::max(store.device_indexes) + 1);
}

uint32_t impair_faulty_drive(SimulatedArray& array, const StoreFaults& faults) {
  const uint32_t drive_index =
      array.get_simulation().get_random().choose_element(faults.get_drive_indexes());
  inject_drive_fault(array, drive_index);
  return drive_index;
}

Status run_aging_episode(SimulatedArray& array, Workload& workload) {
  Random& random = array.get_simulation().get_random();
  RETURN_IF_ERROR(workload.write_all_volumes());
  workload.start();
  for (uint32_t count = random.draw_between(2, 10); count > 0; --count) {
    workload.start_burst(100);
    RETURN_IF_ERROR(array.run_for(300ms));
  }
  return array.wait_until_settled();
}

Status run_failed_drive_episode(SimulatedArray& array, Workload& workload,
                                Administrator& administrator, FaultInjector& injector,
                                const StoreFaults& faults) {
  Random& random = array.get_simulation().get_random();
  const Duration reconnection_time = array.get_simulation().get_time() + reconnection_delay;
  const std::optional<EnclosureMedia> old_media =
      random.draw_percent(40) ? std::optional(array.get_enclosure().get_media()) : std::nullopt;
  workload.start();
  workload.start_burst(60);
  RETURN_IF_ERROR(array.run_for(random.draw_duration(500us, 50ms)));
  for (const uint32_t drive_index : faults.get_drive_indexes()) {
    inject_drive_fault(array, drive_index);
    const bool is_failed_by_operator = random.draw_percent(50);
    if (is_failed_by_operator) {
      RETURN_IF_ERROR(fail_drive_by_command(array, administrator, drive_index, reconnection_time));
    }
    RETURN_IF_ERROR(
        array.run_for(random.draw_duration(1ms, is_failed_by_operator ? 100ms : 1500ms)));
  }
  if (old_media) {
    workload.start_burst(60);
    RETURN_IF_ERROR(array.run_for(random.draw_duration(500us, 20ms)));
    restart_enclosure_without_store(array, *old_media);
    RETURN_IF_ERROR(array.run_for(reconnection_delay));
    RETURN_IF_ERROR(array.wait_until_settled());
  }
  if (random.draw_percent(50)) {
    workload.start_burst(60);
    array.get_controller(random.choose_element(all_slots)).crash();
    RETURN_IF_ERROR(array.run_for(random.draw_duration(1ms, 500ms)));
  }
  workload.stop();
  RETURN_IF_ERROR(workload.read_all_volumes());
  RETURN_IF_ERROR(workload.write_all_volumes());
  RETURN_IF_ERROR(injector.heal());
  RETURN_IF_ERROR(replace_failed_drives(array, administrator));
  if (random.draw_percent(30)) {
    const wire::StoreConfig store = array.get_stored_config().store();
    const uint64_t added_bytes =
        random.draw_between(1, 8) * get_store_geometry(store).get_region_bytes();
    RETURN_IF_ERROR(
        administrator.wait_for_result(administrator.grow_pool(store.drive_bytes() + added_bytes)));
  }
  RETURN_IF_ERROR(scrub_store(array, administrator));
  return workload.read_all_volumes();
}

}  // namespace dyad::sim
