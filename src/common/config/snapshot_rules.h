// The limits and checks that snapshots, clones and schedules share. docs/snapshots.md has the
// model.
#pragma once

#include "common/config/store_config.h"

namespace dyad {

constexpr uint32_t max_volume_snapshot_count = 256;
// A snapshot counts once for each of its volumes.
constexpr uint32_t max_snapshot_count = 65'536;
// Of an interval or a retention. It also bounds the effect of a mistaken lock.
constexpr uint64_t max_period_s = uint64_t{365} * 24 * 3600;

// In the error of a command that has timed out, and that can be repeated.
constexpr std::string_view destage_wait_message = "cached writes are still being destaged";

constexpr uint64_t to_microseconds(uint64_t duration_s) { return duration_s * 1'000'000; }

// `kind` is "interval" or "retention".
Status validate_period(std::string_view kind, uint64_t period_s);

// Returns null if config.volumes() lacks it.
const wire::VolumeConfig* find_volume_by_id(const wire::ArrayConfig& config, VolumeId volume_id);

// It also finds a deleted volume.
wire::VolumeConfig* find_stored_volume(wire::ArrayConfig& config, VolumeId volume_id);

uint32_t count_snapshots(const wire::ArrayConfig& config);
std::string format_numbered_name(std::string_view prefix, uint64_t number);

inline bool is_restoring(const wire::VolumeConfig& volume) {
  return volume.last_restore().pending_version_id() != 0;
}
// Fails with kUnavailable.
Status check_not_restoring(const wire::VolumeConfig& volume);

// Fails unless the volume is entirely in the store.
Status check_snapshot_support(const wire::ArrayConfig& config, const wire::VolumeConfig& volume);
// Returns at least one such volume, each once, by ascending ID.
StatusOr<std::vector<const wire::VolumeConfig*>> find_snapshot_volumes(
    const wire::ArrayConfig& config, const std::vector<std::string>& names);

}  // namespace dyad
