#include "common/config/snapshot_rules.h"

#include <algorithm>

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

Status check_snapshot_support(const wire::ArrayConfig& config, const wire::VolumeConfig& volume) {
  if (!config.has_store()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "snapshots and clones need format level {}, and the array is at level {}; "
                      "run 'dyad upgrade activate'",
                      get_feature_level(Feature::store), config.format_level());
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
