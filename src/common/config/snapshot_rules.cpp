#include "common/config/snapshot_rules.h"

#include <algorithm>

#include "common/config/feature_use.h"
#include "common/config/volume_edits.h"
#include "common/format/features.h"

namespace dyad {

Status validate_period(std::string_view kind, uint64_t period_s) {
  if (period_s == 0 || period_s > max_period_s) {
    return make_input_error("invalid {} of {} seconds: expected 1 second to 365 days", kind,
                            period_s);
  }
  return {};
}

const wire::VolumeConfig* find_volume_by_id(const wire::ArrayConfig& config, VolumeId volume_id) {
  const auto volume =
      std::ranges::lower_bound(config.volumes(), volume_id, {}, &wire::VolumeConfig::id);
  return volume != config.volumes().end() && volume->id() == volume_id ? &*volume : nullptr;
}

wire::VolumeConfig* find_stored_volume(wire::ArrayConfig& config, VolumeId volume_id) {
  auto& volumes = *config.mutable_volumes();
  if (const auto volume = std::ranges::lower_bound(volumes, volume_id, {}, &wire::VolumeConfig::id);
      volume != volumes.end() && volume->id() == volume_id) {
    return &*volume;
  }
  for (int index = 0; index < config.store().deleted_volumes_size(); ++index) {
    if (config.store().deleted_volumes(index).id() == volume_id) {
      return config.mutable_store()->mutable_deleted_volumes(index);
    }
  }
  return nullptr;
}

uint32_t count_snapshots(const wire::ArrayConfig& config) {
  uint32_t snapshot_count = 0;
  for (const wire::VolumeConfig* volume : list_stored_volumes(config)) {
    snapshot_count += volume->snapshot_count();
  }
  return snapshot_count;
}

std::string format_numbered_name(std::string_view prefix, uint64_t number) {
  return fmt::format("{}.{}", prefix, number);
}

Status check_not_restoring(const wire::VolumeConfig& volume) {
  return is_restoring(volume)
             ? make_error(StatusCode::kUnavailable, "volume '{}' is being restored", volume.name())
             : Status();
}

Status check_snapshot_support(const wire::ArrayConfig& config, const wire::VolumeConfig& volume) {
  if (const uint32_t level = get_usable_format_level(config);
      !has_feature(level, Feature::snapshots) || !config.has_store()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "snapshots and clones need format level {}, and the array is at level {}; "
                      "run 'dyad upgrade activate'",
                      get_feature_level(Feature::snapshots), level);
  }
  if (!is_in_store(volume)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "volume '{}' is not yet converted to the store, which snapshots and clones "
                      "need; 'dyad status' shows the conversion's progress",
                      volume.name());
  }
  return {};
}

StatusOr<std::vector<const wire::VolumeConfig*>> find_snapshot_volumes(
    const wire::ArrayConfig& config, const std::vector<std::string>& names) {
  if (names.empty()) {
    return make_input_error("expected at least one volume");
  }
  std::vector<const wire::VolumeConfig*> volumes;
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(const wire::VolumeConfig* volume, find_volume(config, name));
    RETURN_IF_ERROR(check_snapshot_support(config, *volume));
    volumes.push_back(volume);
  }
  std::ranges::sort(volumes, {}, &wire::VolumeConfig::id);
  if (const auto repeated = std::ranges::adjacent_find(volumes); repeated != volumes.end()) {
    return make_input_error("volume '{}' is listed twice", (*repeated)->name());
  }
  return volumes;
}

}  // namespace dyad
