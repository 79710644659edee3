#include "common/config/schedule_edits.h"

#include <algorithm>

#include "common/base/units.h"
#include "common/config/field_checks.h"
#include "common/config/snapshot_rules.h"
#include "common/config/store_config.h"

namespace dyad {
namespace {

size_t count_scheduled_volumes(const wire::StoreConfig& store) {
  size_t volume_count = 0;
  for (const wire::ScheduleConfig& schedule : store.schedules()) {
    volume_count += schedule.volume_ids_size();
  }
  return volume_count;
}

// One more than it keeps, since a new snapshot can precede the expiry of the oldest.
uint64_t count_peak_snapshots(const wire::ScheduleConfig& schedule) {
  return divide_round_up(schedule.retention_s(), schedule.interval_s()) + 1;
}

Status check_scheduled_snapshots_fit(const wire::StoreConfig& store,
                                     const wire::ScheduleConfig& added,
                                     const wire::VolumeConfig& volume) {
  uint64_t snapshot_count = count_peak_snapshots(added);
  for (const wire::ScheduleConfig& schedule : store.schedules()) {
    if (std::ranges::binary_search(schedule.volume_ids(), volume.id())) {
      snapshot_count += count_peak_snapshots(schedule);
    }
  }
  if (snapshot_count > max_volume_snapshot_count) {
    return make_error(StatusCode::kResourceExhausted,
                      "the schedules of volume '{}' would keep {} snapshots, which exceeds the "
                      "limit of {}: choose a longer interval or a shorter retention",
                      volume.name(), snapshot_count, max_volume_snapshot_count);
  }
  return {};
}

Status validate_schedule_spec(const ScheduleSpec& spec) {
  RETURN_IF_ERROR(validate_name("schedule", spec.name));
  if (spec.name.size() > max_schedule_name_length) {
    return make_input_error("invalid schedule name '{}': expected at most {} characters", spec.name,
                            max_schedule_name_length);
  }
  RETURN_IF_ERROR(validate_period("interval", spec.interval_s));
  return validate_period("retention", spec.retention_s);
}

}  // namespace

StatusOr<const wire::ScheduleConfig*> find_schedule(const wire::ArrayConfig& config,
                                                    std::string_view name) {
  const auto& schedules = config.store().schedules();
  const auto schedule = std::ranges::find(schedules, name, &wire::ScheduleConfig::name);
  if (schedule == schedules.end()) {
    return make_error(StatusCode::kNotFound, "schedule '{}' does not exist", name);
  }
  return &*schedule;
}

std::vector<const wire::VolumeConfig*> list_scheduled_volumes(
    const wire::ArrayConfig& config, const wire::ScheduleConfig& schedule) {
  std::vector<const wire::VolumeConfig*> volumes;
  for (const VolumeId volume_id : schedule.volume_ids()) {
    if (const wire::VolumeConfig* volume = find_volume_by_id(config, volume_id)) {
      volumes.push_back(volume);
    }
  }
  return volumes;
}

Status create_schedule(wire::ArrayConfig& config, const ScheduleSpec& spec) {
  RETURN_IF_ERROR(validate_schedule_spec(spec));
  if (find_schedule(config, spec.name).ok()) {
    return make_error(StatusCode::kAlreadyExists, "schedule '{}' already exists", spec.name);
  }
  ASSIGN_OR_RETURN(const auto volumes, find_snapshot_volumes(config, spec.volume_names));
  const wire::StoreConfig& store = config.store();
  if (store.schedules_size() >= max_schedule_count ||
      count_scheduled_volumes(store) + volumes.size() > max_scheduled_volume_count) {
    return make_error(StatusCode::kResourceExhausted,
                      "the array is limited to {} schedules, with {} volumes in all",
                      max_schedule_count, max_scheduled_volume_count);
  }
  wire::ScheduleConfig schedule;
  schedule.set_name(spec.name);
  schedule.set_interval_s(spec.interval_s);
  schedule.set_retention_s(spec.retention_s);
  schedule.set_is_locked(spec.is_locked);
  schedule.set_due_time_us(store.retention_time_us());
  for (const wire::VolumeConfig* volume : volumes) {
    RETURN_IF_ERROR(check_scheduled_snapshots_fit(store, schedule, *volume));
    schedule.add_volume_ids(volume->id());
  }
  *config.mutable_store()->add_schedules() = std::move(schedule);
  return {};
}

Status delete_schedule(wire::ArrayConfig& config, std::string_view name) {
  RETURN_IF_ERROR(find_schedule(config, name).status());
  auto& schedules = *config.mutable_store()->mutable_schedules();
  schedules.erase(std::ranges::find(schedules, name, &wire::ScheduleConfig::name));
  return {};
}

void advance_schedule(wire::ArrayConfig& config, std::string_view name, uint64_t last_number,
                      std::string_view failure) {
  wire::StoreConfig& store = *config.mutable_store();
  wire::ScheduleConfig& schedule =
      *std::ranges::find(*store.mutable_schedules(), name, &wire::ScheduleConfig::name);
  const uint64_t interval_us = to_microseconds(schedule.interval_s());
  const uint64_t delay_us = subtract_saturating(store.retention_time_us(), schedule.due_time_us());
  schedule.set_due_time_us(schedule.due_time_us() + round_down(delay_us, interval_us) +
                           interval_us);
  schedule.set_last_number(last_number);
  schedule.set_failure(std::string(failure));
}

void remove_scheduled_volume(wire::ArrayConfig& config, VolumeId volume_id) {
  auto& schedules = *config.mutable_store()->mutable_schedules();
  for (auto schedule = schedules.begin(); schedule != schedules.end();) {
    auto& volume_ids = *schedule->mutable_volume_ids();
    volume_ids.erase(std::remove(volume_ids.begin(), volume_ids.end(), volume_id),
                     volume_ids.end());
    schedule = volume_ids.empty() ? schedules.erase(schedule) : std::next(schedule);
  }
}

Status validate_schedules(const wire::ArrayConfig& config) {
  std::set<std::string> names;
  for (const wire::ScheduleConfig& schedule : config.store().schedules()) {
    RETURN_IF_ERROR(insert_unique("name", schedule.name(), names));
    RETURN_IF_ERROR(validate_period("interval", schedule.interval_s()));
    RETURN_IF_ERROR(validate_period("retention", schedule.retention_s()));
    VolumeId previous_id = 0;
    for (const VolumeId volume_id : schedule.volume_ids()) {
      RETURN_IF_ERROR(
          check_range("volume_id", volume_id, previous_id + 1, config.last_volume_id()));
      previous_id = volume_id;
    }
  }
  return {};
}

}  // namespace dyad
