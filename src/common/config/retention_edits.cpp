#include "common/config/retention_edits.h"

#include <algorithm>

#include "common/config/snapshot_rules.h"
#include "common/config/volume_deletion.h"

namespace dyad {
namespace {

// They keep a transaction short, so that it does not delay a takeover.
constexpr uint32_t max_expired_snapshot_count = 256;
constexpr int max_expired_member_count = 2048;

}  // namespace

std::optional<uint64_t> find_next_expiry_time(const wire::ArrayConfig& config,
                                              const RecordSet& records) {
  std::vector<uint64_t> times_us;
  if (const auto& volumes = config.store().deleted_volumes(); !volumes.empty()) {
    times_us.push_back(volumes[0].deletion().expiry_time_us());
  }
  for (const SnapshotExpiry& expiry : list_snapshot_expiries(records, 1)) {
    times_us.push_back(expiry.expiry_time_us);
  }
  return times_us.empty() ? std::nullopt : std::optional(std::ranges::min(times_us));
}

void erase_expired_objects(wire::ArrayConfig& config, RecordEditor& records) {
  const uint64_t now_us = config.store().retention_time_us();
  int member_count = 0;
  for (const SnapshotExpiry& expiry :
       list_snapshot_expiries(records.get_records(), max_expired_snapshot_count)) {
    if (expiry.expiry_time_us > now_us || member_count >= max_expired_member_count) {
      break;
    }
    if (const auto snapshot = load_snapshot(records.get_records(), expiry.snapshot_id);
        snapshot.ok()) {
      member_count += snapshot->members_size();
      erase_snapshot(config, records, *snapshot);
    }
  }
  if (const auto& volumes = config.store().deleted_volumes();
      !volumes.empty() && volumes[0].deletion().expiry_time_us() <= now_us) {
    erase_volume(config, volumes[0].id());
  }
}

std::vector<EarlyExpiry> list_early_expiries(const wire::ArrayConfig& config,
                                             const RecordSet& records, size_t max_count) {
  std::vector<EarlyExpiry> candidates;
  for (const wire::VolumeConfig& volume : config.store().deleted_volumes()) {
    if (volume.has_import_state()) {
      continue;
    }
    candidates.push_back(
        {.start_time_us = volume.deletion().expiry_time_us() - deleted_volume_retention / 1us,
         .volume_id = volume.id()});
  }
  for (const SnapshotExpiry& expiry : list_snapshot_expiries(records, UINT32_MAX)) {
    if (expiry.creation_time_us) {
      candidates.push_back(
          {.start_time_us = *expiry.creation_time_us, .snapshot_id = expiry.snapshot_id});
    }
  }
  std::vector<EarlyExpiry> oldest(std::min(candidates.size(), max_count));
  std::partial_sort_copy(candidates.begin(), candidates.end(), oldest.begin(), oldest.end());
  return oldest;
}

void expire_early(wire::ArrayConfig& config, RecordEditor& records, const EarlyExpiry& expiry) {
  wire::EarlyExpiries& expiries = *config.mutable_store()->mutable_early_expiries();
  if (const wire::VolumeConfig* volume = find_stored_volume(config, expiry.volume_id)) {
    expiries.set_last_object(fmt::format("deleted volume '{}'", volume->name()));
    erase_volume(config, expiry.volume_id);
  } else if (const auto snapshot = load_snapshot(records.get_records(), expiry.snapshot_id);
             snapshot.ok()) {
    expiries.set_last_object(fmt::format("snapshot '{}'", snapshot->name()));
    erase_snapshot(config, records, *snapshot);
  }
  expiries.set_count(expiries.count() + 1);
  expiries.set_last_time_us(config.store().retention_time_us());
}

}  // namespace dyad
