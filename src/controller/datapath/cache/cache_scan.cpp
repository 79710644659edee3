#include "controller/datapath/cache/cache_scan.h"

#include "controller/datapath/cache/frame_eraser.h"

namespace dyad {

CacheScan::CacheScan(const CacheFile& file, FramePool& pool, FrameBudget budget,
                     uint32_t shard_count,
                     absl::flat_hash_map<VolumeId, VolumePlacement> placements)
    : file_(file),
      pool_(pool),
      budget_(budget),
      placements_(std::move(placements)),
      parts_(shard_count) {
  retire_deleted_volumes();
  if (file_.get_header().get_erase_request_count() != 0) {
    request_erasure(file_, pool_);
  }
}

// Requests an erasure for each volume that has been deleted since the last boot began. The scan
// frees its records, so its entry becomes that of a damaged, empty log.
void CacheScan::retire_deleted_volumes() {
  for (uint32_t volume_index = 0; volume_index < max_volume_count; ++volume_index) {
    const VolumeEntry entry = file_.load_volume_entry(volume_index);
    if (!placements_.contains(entry.volume_id) &&
        (entry.complete_lsn != 0 || entry.record_count != 0)) {
      file_.get_header().request_erasure();
      file_.store_volume_entry(volume_index, {.volume_id = entry.volume_id, .is_damaged = true});
    }
  }
}

void CacheScan::scan_part(uint32_t shard_index) {
  Part& part = parts_[shard_index];
  part.records_by_volume.resize(max_volume_count);
  part.record_counts_by_shard.resize(parts_.size());

  const size_t end_frame = pool_.get_frame_count() * (shard_index + 1) / parts_.size();
  for (FrameIndex frame = pool_.get_frame_count() * shard_index / parts_.size(); frame < end_frame;
       ++frame) {
    const RecordDescriptor descriptor = file_.get_descriptor(frame);
    pool_.get_record(frame) = {.descriptor = descriptor, .is_stored = true};
    if (descriptor.lsn != 0) {
      const auto placement = placements_.find(descriptor.volume_id);
      if (!descriptor.is_well_formed()) {
        std::call_once(damage_marked_, [this] { mark_changing_volumes_damaged(); });
      } else if (placement != placements_.end()) {
        part.records_by_volume[placement->second.volume_index].emplace_back(descriptor.lsn, frame);
        ++part.record_counts_by_shard[placement->second.shard_index];
        continue;
      }
      file_.clear_descriptor(frame);
    }
    part.free_frames.push_back(frame);
  }
}

// A volume's record count shows whether a corrupt descriptor was its own, unless the count was
// changing at the kill.
void CacheScan::mark_changing_volumes_damaged() {
  for (uint32_t volume_index = 0; volume_index < max_volume_count; ++volume_index) {
    if (const VolumeEntry entry = file_.load_volume_entry(volume_index); entry.is_changing) {
      file_.store_volume_entry(volume_index, {.volume_id = entry.volume_id, .is_damaged = true});
    }
  }
}

size_t CacheScan::count_missing_frames(uint32_t shard_index) const {
  size_t record_count = 0;
  for (const Part& part : parts_) {
    record_count += part.record_counts_by_shard[shard_index];
  }
  return budget_.get_floor() - std::min(budget_.get_floor(), record_count);
}

void CacheScan::release_free_frames(uint32_t shard_index, FrameAllocator& frames) const {
  // The parts' free frames form one sequence. Each shard takes from it what it lacks of its floor,
  // and an equal share of the rest.
  size_t free_count = 0;
  size_t missing_count = 0;
  for (uint32_t index = 0; index < parts_.size(); ++index) {
    free_count += parts_[index].free_frames.size();
    missing_count += count_missing_frames(index);
  }
  const size_t surplus_count = subtract_saturating(free_count, missing_count);
  size_t start = 0;
  size_t end = 0;
  for (uint32_t index = 0; index <= shard_index; ++index) {
    start = end;
    end += count_missing_frames(index) + (surplus_count + index) / parts_.size();
  }

  for (const Part& part : parts_) {
    for (size_t index = start; index < std::min(end, part.free_frames.size()); ++index) {
      frames.release(pool_.get_record(part.free_frames[index]));
    }
    start -= std::min(start, part.free_frames.size());
    end -= std::min(end, part.free_frames.size());
  }
}

std::vector<CachedRecord*> CacheScan::collect_records(uint32_t volume_index) {
  std::vector<std::pair<Lsn, FrameIndex>> frames;
  for (Part& part : parts_) {
    const auto part_frames = std::move(part.records_by_volume[volume_index]);
    frames.insert(frames.end(), part_frames.begin(), part_frames.end());
  }
  std::ranges::sort(frames);

  std::vector<CachedRecord*> records;
  records.reserve(frames.size());
  for (const auto& [lsn, frame] : frames) {
    records.push_back(&pool_.get_record(frame));
  }
  return records;
}

}  // namespace dyad
