#include "lab/load/access_pattern.h"

#include "common/base/limits.h"

namespace dyad::load {

StatusOr<AccessPattern> AccessPattern::create(const JobSpec& job, uint64_t clone_index,
                                              std::span<const TargetVolume> volumes,
                                              PatternSeeds seeds) {
  AccessPattern pattern(job, seeds);
  for (const std::string& name : job.volume_names) {
    const auto volume = std::ranges::find_if(volumes, [&](const TargetVolume& candidate) {
      return candidate.name == name ||
             (name.starts_with("ns") && name.substr(2) == std::to_string(candidate.identity.nsid));
    });
    if (volume == volumes.end()) {
      return make_input_error("job {}: filename '{}' is not a volume that is mapped to this host",
                              job.name, name);
    }
    RETURN_IF_ERROR(pattern.add_region(*volume, clone_index, job.volume_names.size()));
  }
  for (const TargetVolume& volume : job.volume_names.empty() ? volumes : volumes.first(0)) {
    RETURN_IF_ERROR(pattern.add_region(volume, clone_index, volumes.size()));
  }
  if (pattern.regions_.empty()) {
    return make_input_error("no volume is mapped to this host");
  }
  if (job.volume_order == VolumeOrder::zipf) {
    pattern.volume_distribution_.emplace(pattern.regions_.size(), job.volume_theta);
  }
  return pattern;
}

Status AccessPattern::add_region(const TargetVolume& volume, uint64_t clone_index,
                                 size_t volume_count) {
  const uint64_t volume_bytes = volume.identity.size_bytes;
  const uint32_t block_bytes = volume.identity.block_bytes;
  uint32_t min_bytes = UINT32_MAX;
  uint64_t size_bits = 0;
  for (const Direction direction : {read_direction, write_direction, trim_direction}) {
    for (const SizeClass& size : job_->directions[direction] ? std::span(job_->sizes[direction])
                                                             : std::span<const SizeClass>()) {
      min_bytes = std::min(min_bytes, size.min_bytes);
      size_bits |= size.min_bytes | job_->alignment_bytes[direction];
    }
  }
  if (size_bits % block_bytes != 0) {
    return make_input_error(
        "job {}: bs and blockalign must be multiples of {}'s block size of {} bytes", job_->name,
        volume.name, block_bytes);
  }

  const bool has_percentage = job_->offset.is_percentage || job_->offset_increment.is_percentage;
  const uint64_t offset_bytes =
      round_up(job_->offset.resolve(volume_bytes) +
                   clone_index * job_->offset_increment.resolve(volume_bytes),
               has_percentage ? min_bytes : 1);
  if (offset_bytes % block_bytes != 0) {
    return make_input_error("job {}: offset={} is not a multiple of {}'s block size of {} bytes",
                            job_->name, offset_bytes, volume.name, block_bytes);
  }
  const uint64_t available_bytes = subtract_saturating(volume_bytes, offset_bytes);
  const uint64_t size_bytes = job_->size ? job_->size->resolve(volume_bytes) /
                                               (job_->size->is_percentage ? 1 : volume_count)
                                         : available_bytes;
  const uint64_t length_bytes = round_down(std::min(size_bytes, available_bytes), min_bytes);
  if (length_bytes == 0) {
    return make_input_error("job {}: offset and size leave less than bs={} of {}", job_->name,
                            min_bytes, volume.name);
  }
  regions_.push_back(
      {.volume = &volume, .offset_bytes = offset_bytes, .length_bytes = length_bytes});
  return {};
}

void AccessPattern::restrict_to_written(const history::WrittenVolumes& volumes) {
  for (Region& region : regions_) {
    if (const auto volume = volumes.find(region.volume->identity.volume_key);
        volume != volumes.end()) {
      region.written_intervals = volume->second.intervals;
    }
    region.length_bytes = 0;
    for (const auto [begin, end] : region.written_intervals) {
      region.length_bytes += (end - begin) * sector_bytes;
    }
  }
  std::erase_if(regions_, [](const Region& region) { return region.length_bytes == 0; });
  volume_distribution_.reset();
}

BlockRange AccessPattern::draw_written_range(Region& region, uint64_t max_bytes) {
  const auto [begin, end] = region.written_intervals[region.interval_index];
  uint64_t& position = region.positions[0];  // Within the interval.
  const uint64_t offset_bytes = begin * sector_bytes + position;
  const uint64_t remaining_bytes = end * sector_bytes - offset_bytes;
  if (remaining_bytes > max_bytes) {
    position += max_bytes;
  } else {
    position = 0;
    region.interval_index = (region.interval_index + 1) % region.written_intervals.size();
  }
  return {region.volume, offset_bytes, static_cast<uint32_t>(std::min(remaining_bytes, max_bytes))};
}

uint64_t AccessPattern::get_pass_bytes() const {
  uint64_t pass_bytes = 0;
  for (const Region& region : regions_) {
    pass_bytes += region.length_bytes;
  }
  return pass_bytes;
}

BlockRange AccessPattern::draw_range(Direction direction, TimePoint scheduled_time) {
  Region& region = select_region(direction, scheduled_time);
  const BlockRange range = region.written_intervals.empty()
                               ? draw_region_range(region, direction)
                               : draw_written_range(region, draw_size(direction));
  region.drawn_bytes += range.length_bytes;
  finished_region_count_ += region.drawn_bytes >= region.length_bytes ? 1 : 0;
  return range;
}

BlockRange AccessPattern::draw_region_range(Region& region, Direction direction) {
  uint64_t length_bytes = std::min<uint64_t>(draw_size(direction), region.length_bytes);
  uint64_t offset_bytes = region.positions[direction];
  if (job_->is_random) {
    offset_bytes = draw_random_offset(region, direction, length_bytes);
  } else {
    length_bytes = std::min(length_bytes, region.length_bytes - offset_bytes);
    region.positions[direction] = (offset_bytes + length_bytes) % region.length_bytes;
  }
  return {region.volume, region.offset_bytes + offset_bytes, static_cast<uint32_t>(length_bytes)};
}

AccessPattern::Region& AccessPattern::select_region(Direction direction, TimePoint scheduled_time) {
  if (volume_distribution_) {
    const uint64_t rank = volume_distribution_->draw_rank(random_);
    if (job_->hot_set_period == 0s) {
      return regions_[rank];
    }
    const uint64_t period_index = scheduled_time.time_since_epoch() / job_->hot_set_period;
    return regions_[permute_index(rank, regions_.size(),
                                  mix_bits(seeds_.hot_block_seed + period_index))];
  }
  if (finished_region_count_ == regions_.size()) {
    finished_region_count_ = 0;
    for (Region& region : regions_) {
      region.drawn_bytes = 0;
    }
  }
  size_t& region_index = region_indexes_[direction];
  uint64_t& drawn_count = drawn_counts_[direction];
  if (drawn_count++ % job_->operations_per_volume == 0) {
    const bool advances = job_->volume_order == VolumeOrder::round_robin && drawn_count > 1;
    region_index = job_->volume_order == VolumeOrder::random
                       ? random_.draw_below(regions_.size())
                       : (region_index + (advances ? 1 : 0)) % regions_.size();
  }
  while (regions_[region_index].drawn_bytes >= regions_[region_index].length_bytes) {
    region_index = (region_index + 1) % regions_.size();
  }
  return regions_[region_index];
}

uint32_t AccessPattern::draw_size(Direction direction) {
  const std::vector<SizeClass>& sizes = job_->sizes[direction];
  auto size = sizes.begin();
  for (double fraction = random_.draw_fraction();
       fraction >= size->probability && size + 1 != sizes.end(); ++size) {
    fraction -= size->probability;
  }
  return size->min_bytes * (1 + random_.draw_below(size->max_bytes / size->min_bytes));
}

uint64_t AccessPattern::draw_random_offset(Region& region, Direction direction,
                                           uint32_t length_bytes) {
  const uint32_t min_bytes = std::min(job_->get_min_bytes(direction), length_bytes);
  const uint64_t alignment_bytes =
      job_->alignment_bytes[direction] != 0 ? job_->alignment_bytes[direction] : min_bytes;
  const uint64_t block_count = (region.length_bytes - min_bytes) / alignment_bytes + 1;
  const uint64_t volume_seed = mix_bits(region.volume->identity.nsid);
  uint64_t block_index = 0;
  if (job_->block_theta) {
    auto& distribution = region.block_distributions[direction];
    if (!distribution) {
      distribution.emplace(block_count, *job_->block_theta);
    }
    block_index = permute_index(distribution->draw_rank(random_), block_count,
                                seeds_.hot_block_seed + volume_seed);
  } else if (job_->uses_random_map) {
    const uint64_t position = region.positions[0]++;
    block_index =
        permute_index(position % block_count, block_count,
                      mix_bits(seeds_.sequence_seed + position / block_count) + volume_seed);
  } else {
    block_index = random_.draw_below(block_count);
  }
  return std::min(block_index * alignment_bytes,
                  round_down(region.length_bytes - length_bytes, alignment_bytes));
}

}  // namespace dyad::load
