// An array that goes from format level 3 to the store and back, under verified load.
#pragma once

#include "common/config/conversion_edits.h"
#include "sim/scenarios/scenario.h"

namespace dyad::sim {

// The workload never uses this volume, so it can be deleted.
constexpr VolumeId idle_volume_id = 4;

// The first volume's copy takes several batches and reports.
inline ArrayOptions make_conversion_options(ConversionDirection direction, uint64_t seed = 1,
                                            bool has_batteries = true) {
  ArrayOptions options{
      .seed = seed,
      .volumes = {{.size_bytes = 512 * kib}, {.size_bytes = 128 * kib + sector_bytes}, {}, {}},
      .format_level =
          direction == ConversionDirection::to_store ? offered_format_level : store_format_level,
      .offers_store = true};
  for (ControllerNodeOptions& controller : options.controllers) {
    controller.battery_backed = has_batteries;
    controller.tuning.conversion_cursor_interval = 0s;
    controller.tuning.max_conversion_bytes_per_second = 1 * mib;
  }
  return options;
}

// Its volumes are full, its caches are dirty, and its workload runs.
struct ConversionScenario : IdleScenario {
  explicit ConversionScenario(ArrayOptions options)
      : IdleScenario(std::move(options), {.long_deallocation_percent = 0}) {
    EXPECT_OK(workload.write_all_volumes());
    workload.remove_volume(idle_volume_id);
    workload.start();
    EXPECT_OK(run_under_load(100ms));
  }

  CommandResult start_conversion(ConversionDirection direction) {
    return direction == ConversionDirection::to_store ? administrator.start_activation()
                                                      : administrator.start_upgrade(home_version);
  }

  Status complete_command(const CommandResult& result) {
    RETURN_IF_ERROR(administrator.wait_for_result(result));
    return wait_until_settled_under_load();
  }

  Status wait_until_settled_under_load() {
    const auto is_converted = [this] {
      workload.start_burst(4);
      return !has_unfinished_conversion(array.get_stored_config());
    };
    RETURN_IF_ERROR(array.poll_until(is_converted, 60s));
    return array.wait_until_settled();
  }

  // Waits until the owner of the first volume has stored a cursor inside it.
  Status wait_until_partly_copied(ConversionDirection direction) {
    return array.poll_until(
        [&] {
          workload.start_burst(4);
          return get_copy_direction(array.get_stored_config().volumes(0)) == direction &&
                 get_cursor() != 0 && get_cursor() != conversion_end_cursor;
        },
        20s);
  }

  uint64_t get_cursor() const {
    return decode_recovery_record(array.get_reservation(1).value).value().conversion_cursor;
  }

  void expect_converted(ConversionDirection direction) const {
    const wire::ArrayConfig config = array.get_stored_config();
    const bool is_to_store = direction == ConversionDirection::to_store;
    EXPECT_EQ(config.format_level(), is_to_store ? store_format_level : offered_format_level);
    EXPECT_EQ(config.has_store(), is_to_store);
    EXPECT_EQ(config.has_journal_pool(), !is_to_store);
    for (const wire::VolumeConfig& volume : config.volumes()) {
      EXPECT_EQ(volume.layout(),
                is_to_store ? wire::VolumeConfig::STORE : wire::VolumeConfig::HOME);
    }
    EXPECT_TRUE(is_to_store || do_both_run(home_version));
  }

  // The second pass reads only the drives.
  Status verify_cached_and_stored_data() {
    RETURN_IF_ERROR(workload.stop_and_verify());
    RETURN_IF_ERROR(array.run_for(1500ms));
    return workload.stop_and_verify();
  }
};

}  // namespace dyad::sim
