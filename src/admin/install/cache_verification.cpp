#include "admin/install/cache_verification.h"

#include <map>

#include "common/config/store_config.h"

namespace dyad::install {
namespace {

using EntriesByVolume = std::map<VolumeId, VolumeEntry>;
using RecordCounts = std::map<VolumeId, uint32_t>;

// A corrupt entry has an arbitrary ID, and zeroed entries all have the same one.
StatusOr<EntriesByVolume> load_volume_entries(const CacheFile& file, VolumeId last_volume_id) {
  EntriesByVolume entries;
  for (uint32_t volume_index = 0; volume_index < max_volume_count; ++volume_index) {
    const VolumeEntry entry = file.load_volume_entry(volume_index);
    if (entry.volume_id > last_volume_id ||
        (entry.volume_id != 0 && !entries.emplace(entry.volume_id, entry).second)) {
      return make_error(StatusCode::kDataLoss, "its entry at volume_index={} is corrupt",
                        volume_index);
    }
  }
  return entries;
}

StatusOr<RecordCounts> count_verified_records(const CacheFile& file) {
  RecordCounts record_counts;
  for (FrameIndex frame = 0; frame < file.get_identity().frame_count; ++frame) {
    const RecordDescriptor& descriptor = file.get_descriptor(frame);
    if (descriptor.lsn == 0) {
      continue;
    }
    if (!descriptor.is_well_formed() ||
        !descriptor.matches_data(file.get_data(frame, descriptor))) {
      return make_error(StatusCode::kDataLoss, "its record in frame={} is corrupt", frame);
    }
    ++record_counts[descriptor.volume_id];
  }
  return record_counts;
}

}  // namespace

Status verify_cache_contents(const CacheFile& file, const wire::ArrayConfig* config) {
  ASSIGN_OR_RETURN(
      EntriesByVolume entries,
      load_volume_entries(file, config != nullptr ? config->last_volume_id() : UINT32_MAX));
  ASSIGN_OR_RETURN(RecordCounts record_counts, count_verified_records(file));
  // The entry of a deleted volume keeps a record count that is out of date.
  if (config == nullptr) {
    return {};
  }
  for (const wire::VolumeConfig* volume : list_stored_volumes(*config)) {
    const VolumeEntry& entry = entries[volume->id()];
    const uint32_t record_count = record_counts[volume->id()];
    if (!entry.is_damaged && record_count - entry.record_count > (entry.is_changing ? 1U : 0U)) {
      return make_error(StatusCode::kDataLoss, "it has {} records of volume '{}', expected {}",
                        record_count, volume->name(), entry.record_count);
    }
  }
  return {};
}

}  // namespace dyad::install
