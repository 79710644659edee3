#include "controller/failover/drive_transition.h"

#include "common/config/drive_edits.h"

namespace dyad {
namespace {

bool has_new_protection(const PartitionProgress& progress, const wire::PartitionConfig& partition) {
  const std::optional<uint32_t> missing_count = progress.rebuild.missing_column_count;
  return missing_count &&
         (partition.changed_drive_mask() != 0 || partition.abandoned_drive_mask() != 0 ||
          *missing_count < partition.missing_column_count());
}

bool has_new_scrub(const PartitionProgress& progress, const wire::PartitionConfig& partition) {
  return progress.last_scrub.number > partition.last_scrub().number();
}

void add_progress(const PartitionProgress& progress, wire::PartitionConfig& partition,
                  Transition& transition) {
  if (has_new_protection(progress, partition)) {
    partition.clear_changed_drive_mask();
    partition.clear_abandoned_drive_mask();
    partition.set_missing_column_count(progress.rebuild.missing_column_count.value_or(0));
    ++transition.volume_counts[is_degraded(partition) ? Transition::rebuild_advanced
                                                      : Transition::rebuild_ended];
  }
  if (has_new_scrub(progress, partition)) {
    wire::ScrubConfig& scrub = *partition.mutable_last_scrub();
    scrub.set_number(progress.last_scrub.number);
    scrub.set_verified_bytes(progress.last_scrub.verified_bytes);
    scrub.set_repaired_page_count(progress.last_scrub.repaired_page_count);
    scrub.set_lost_page_count(progress.last_scrub.lost_page_count);
    scrub.set_skipped_segment_count(progress.last_scrub.skipped_segment_count);
    ++transition.volume_counts[Transition::scrub_ended];
  }
}

// A time in the future is from a wrong clock, and must not suspend the scrubs.
bool is_scrub_due(const wire::StoreConfig& store, std::chrono::seconds unix_time) {
  return !is_scrubbing(store) && !is_rebuilding(store) &&
         std::chrono::abs(unix_time - std::chrono::seconds(store.scrub_unix_time_s())) >=
             scrub_interval;
}

// Of all partitions that report.
struct DriveFaults {
  void add_report(const PartitionProgress& progress) {
    bypassed_drives |= progress.bypassed_drives;
    drives_to_fail |= progress.drives_to_fail;
    late_drives |= progress.late_drives;
    corrupting_drives |= progress.corrupting_drives;
  }

  void fail_drives(wire::ArrayConfig& config, Transition& transition) const {
    for (uint32_t index = 0; index < drive_count; ++index) {
      if (drives_to_fail[index] && !config.store().drives(static_cast<int>(index)).failed() &&
          fail_drive(config, index, bypassed_drives).ok()) {
        ++transition.volume_counts[Transition::drive_failed];
        wire::DriveConfig& drive = *config.mutable_store()->mutable_drives(static_cast<int>(index));
        if (corrupting_drives[index] || late_drives[index]) {
          drive.set_failure_cause(corrupting_drives[index] ? wire::DriveConfig::WRONG_DATA
                                                           : wire::DriveConfig::SLOW);
        }
      }
    }
  }

  DriveMask bypassed_drives;
  DriveMask drives_to_fail;
  DriveMask late_drives;
  DriveMask corrupting_drives;
};

}  // namespace

DriveSet make_drive_set(const wire::StoreConfig& store) {
  DriveSet drives;
  std::ranges::transform(store.drives(), drives.begin(), [](const wire::DriveConfig& drive) {
    return DriveDescription{.device_index = static_cast<uint8_t>(drive.device_index()),
                            .incarnation = static_cast<uint16_t>(drive.incarnation()),
                            .is_failed = drive.failed()};
  });
  return drives;
}

Transition plan_drive_change(const ArrayState& state, BootId boot_id,
                             const std::vector<PartitionProgress>& progress,
                             std::optional<std::chrono::seconds> unix_time) {
  Transition transition{.transaction = {.expected_generation = state.generation}};
  std::vector<const PartitionProgress*> due_progress;
  DriveFaults faults;
  for (const PartitionProgress& entry : progress) {
    const PartitionState* partition = find_reporting_partition(state, boot_id, entry);
    // A drive's states never repeat, so equal ones show that the report is of the present.
    if (partition == nullptr || entry.drives != make_drive_set(state.config->store())) {
      continue;
    }
    faults.add_report(entry);
    if (has_new_protection(entry, *partition->config) || has_new_scrub(entry, *partition->config)) {
      due_progress.push_back(&entry);
    }
  }
  const bool starts_scrub =
      unix_time && !progress.empty() && is_scrub_due(state.config->store(), *unix_time);
  if (due_progress.empty() && faults.drives_to_fail.none() && !starts_scrub) {
    return transition;
  }
  wire::ArrayConfig config = *state.config;
  for (const PartitionProgress* entry : due_progress) {
    add_progress(*entry,
                 *config.mutable_store()->mutable_partitions(
                     static_cast<int>(entry->id - first_partition_id)),
                 transition);
  }
  faults.fail_drives(config, transition);
  // A new store only begins its first interval.
  if (starts_scrub && config.store().scrub_unix_time_s() != 0) {
    CHECK(start_scrub(config).ok());
  }
  if (unix_time && (starts_scrub || transition.volume_counts[Transition::scrub_ended] > 0)) {
    config.mutable_store()->set_scrub_unix_time_s(unix_time->count());
  }
  if (starts_scrub || !due_progress.empty() ||
      transition.volume_counts[Transition::drive_failed] > 0) {
    add_config(transition, state, config);
  }
  return transition;
}

}  // namespace dyad
