#include "sim/campaign/conversion_episodes.h"

#include "common/config/conversion_space.h"

namespace dyad::sim {
namespace {

// The extents of the volumes that the faults create.
constexpr uint64_t created_volume_drive_bytes = 8 * mib;
// The first boundary between the leaves of a level 3 map. Extents must fit the store's drives.
constexpr uint64_t max_unused_bytes = 4 * mib;

// Repeats `command` until `is_done`, since faults have lost and reversed earlier ones.
Status repeat_until(SimulatedArray& array, Administrator& administrator,
                    const std::function<CommandResult()>& command,
                    const std::function<bool()>& is_done) {
  Status status;
  for (int attempt = 0; attempt < 20 && !is_done(); ++attempt) {
    status = administrator.wait_for_result(command());
    RETURN_IF_ERROR(array.run_for(200ms));
    RETURN_IF_ERROR(array.wait_until_settled());
  }
  if (!is_done()) {
    array.get_simulation().report_violation("a healed array does not change its format level: {}",
                                            get_message(status));
  }
  return array.get_simulation().get_verdict();
}

bool does_array_run(SimulatedArray& array, std::string_view version) {
  return std::ranges::all_of(all_slots, [&](Slot slot) {
    return array.get_controller(slot).get_image().version() == version;
  });
}

Status install_firmware(SimulatedArray& array, Administrator& administrator, const char* version) {
  return repeat_until(
      array, administrator, [&] { return administrator.start_upgrade(version); },
      [&] { return does_array_run(array, version); });
}

}  // namespace

void draw_conversion_options(Random& random, ArrayOptions& options) {
  options.format_level = random.draw_percent(80) ? offered_format_level : 2;
  options.offers_store = true;
  // Most copies then last through several faults, and are resumed from a stored cursor.
  const uint64_t max_bytes = options.cache_bytes >= mib ? 16 * mib : 256 * kib;
  for (ControllerNodeOptions& controller : options.controllers) {
    controller.tuning.conversion_cursor_interval = random.choose_value<Duration>({0s, 0s, 1s});
    controller.tuning.max_conversion_bytes_per_second =
        random.choose_value({uint64_t{0}, max_bytes / 2, max_bytes});
  }
  wire::ArrayConfig config;
  config.set_cache_bytes(options.cache_bytes);
  config.set_shard_count(options.shard_count);
  uint64_t added_bytes = compute_pool_drive_bytes(config) + created_volume_drive_bytes;
  for (VolumeOptions& volume : options.volumes) {
    if (volume.unused_bytes > max_unused_bytes) {
      volume.size_bytes -= volume.unused_bytes - volume.unused_bytes % max_unused_bytes;
      volume.unused_bytes %= max_unused_bytes;
    }
    wire::VolumeConfig stored;
    stored.set_layout(wire::VolumeConfig::STORE);
    stored.set_size_bytes(volume.size_bytes);
    stored.set_journal_record_capacity(options.journal_record_capacity);
    added_bytes += compute_home_drive_bytes(stored) + volume.unused_bytes / 4;
  }
  options.store.drive_bytes += round_up(added_bytes, options.store.geometry->get_region_bytes());
}

Status run_conversion_episodes(SimulatedArray& array, Administrator& administrator,
                               const EpisodeRunner& run_episode) {
  Random& random = array.get_simulation().get_random();
  const auto has_store = [&] { return array.get_stored_config().has_store(); };
  const auto start_activation = [&] { administrator.start_activation(); };
  const auto start_downgrade = [&] { administrator.start_upgrade(home_version); };
  const auto reverse_later = [&](const std::function<void()>& reverse) {
    if (random.draw_percent(30)) {
      array.get_simulation().schedule_event(random.draw_duration(20ms, 1s), reverse);
    }
  };
  for (uint32_t count = random.draw_between(1, 2); count > 0; --count) {
    RETURN_IF_ERROR(install_firmware(array, administrator, store_version));
    RETURN_IF_ERROR(run_episode([&] {
      start_activation();
      reverse_later(start_downgrade);
    }));
    RETURN_IF_ERROR(array.run_for(1s));
    RETURN_IF_ERROR(array.wait_until_settled());
    RETURN_IF_ERROR(install_firmware(array, administrator, store_version));
    RETURN_IF_ERROR(repeat_until(
        array, administrator, [&] { return administrator.start_activation(); }, has_store));
    RETURN_IF_ERROR(run_episode(start_downgrade));
    RETURN_IF_ERROR(install_firmware(array, administrator, home_version));
  }
  return run_episode([] {});
}

}  // namespace dyad::sim
