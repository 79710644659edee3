#include "common/config/volume_edits.h"

#include <algorithm>
#include <bitset>

#include "common/base/units.h"
#include "common/config/feature_use.h"
#include "common/config/luns.h"
#include "common/config/names.h"
#include "common/config/volume_deletion.h"
#include "common/format/features.h"
#include "common/format/journal_pool_layout.h"
#include "common/format/metadata_layout.h"
#include "common/reservations/commands.h"

namespace dyad {
namespace {

StatusOr<int> find_volume_index(const wire::ArrayConfig& config, std::string_view name) {
  for (int index = 0; index < config.volumes_size(); ++index) {
    if (config.volumes(index).name() == name) {
      return index;
    }
  }
  return make_error(StatusCode::kNotFound, "volume '{}' does not exist", name);
}

bool follows_last_extent(const ExtentConfigs& extents, const Extent& extent) {
  const auto last = extents.rbegin();
  return !extents.empty() && last->offset_bytes() + last->length_bytes() == extent.offset_bytes;
}

// Moves up to `max_bytes` from the start of `free_extent` to `extents`. Returns the length moved.
// With `should_merge`, adjacent space lengthens the last extent.
uint64_t take_extent(ExtentConfigs& extents, Extent& free_extent, uint64_t max_bytes,
                     bool should_merge = true) {
  const uint64_t length_bytes = std::min(free_extent.length_bytes, max_bytes);
  if (length_bytes == 0) {
    return 0;
  }
  if (!should_merge || !follows_last_extent(extents, free_extent)) {
    extents.Add()->set_offset_bytes(free_extent.offset_bytes);
  }
  wire::ExtentConfig& last = *extents.rbegin();
  last.set_length_bytes(last.length_bytes() + length_bytes);
  free_extent.offset_bytes += length_bytes;
  free_extent.length_bytes -= length_bytes;
  return length_bytes;
}

// Extends `extents` to `required_bytes` on each drive. It prefers the space after the last one,
// then the first free extent that fits, then several. `user` names their user in an error.
Status grow_extents(ExtentConfigs& extents, uint64_t required_bytes,
                    std::vector<Extent>& free_extents, std::string_view user,
                    bool should_merge = true) {
  const uint64_t growth_bytes = subtract_saturating(required_bytes, get_extent_bytes(extents));
  uint64_t missing_bytes = growth_bytes;
  const auto take_extents_if = [&](absl::FunctionRef<bool(const Extent&)> is_suitable) {
    for (Extent& extent : free_extents) {
      missing_bytes -=
          is_suitable(extent) ? take_extent(extents, extent, missing_bytes, should_merge) : 0;
    }
  };
  take_extents_if([&](const Extent& extent) { return follows_last_extent(extents, extent); });
  take_extents_if([&](const Extent& extent) { return extent.length_bytes >= missing_bytes; });
  take_extents_if([](const Extent&) { return true; });

  if (missing_bytes > 0) {
    return make_error(StatusCode::kResourceExhausted,
                      "not enough drive space: {} needs {}, but {} is free", user,
                      format_size(growth_bytes * drive_count),
                      format_size((growth_bytes - missing_bytes) * drive_count));
  }
  if (extents.size() > max_volume_extent_count) {
    return make_error(StatusCode::kResourceExhausted,
                      "{} would have {} extents, which exceeds the limit of {}", user,
                      extents.size(), max_volume_extent_count);
  }
  return {};
}

// A new metadata extent can keep the last data extent from growing in place. So the metadata at
// least doubles, which bounds the extents that repeated resizes add. Its extents are never merged,
// since the end of each may still have write lists and markers.
Status grow_metadata_extents(wire::VolumeConfig& volume, std::vector<Extent>& free_extents) {
  const uint64_t required_bytes = get_redundant_metadata_bytes(volume.size_bytes());
  const uint64_t present_bytes = get_extent_bytes(volume.metadata_extents());
  if (required_bytes <= present_bytes) {
    return {};
  }
  return grow_extents(
      *volume.mutable_metadata_extents(), std::max(required_bytes, 2 * present_bytes), free_extents,
      fmt::format("the metadata of volume '{}'", volume.name()), /*should_merge=*/false);
}

// A host that missed a deletion could take a new volume with the same NSID for the old one. So this
// returns an NSID that was never used, if there is one.
uint32_t allocate_nsid(wire::ArrayConfig& config) {
  std::bitset<max_volume_count + 1> used_nsids;
  for (const wire::VolumeConfig& volume : config.volumes()) {
    used_nsids.set(volume.nsid());
  }
  for (const uint32_t nsid : config.released_nsids()) {
    used_nsids.set(nsid);
  }
  for (uint32_t nsid = 1; nsid <= max_volume_count; ++nsid) {
    if (!used_nsids.test(nsid)) {
      return nsid;
    }
  }
  return reclaim_nsid(config);
}

Slot choose_preferred_slot(const wire::ArrayConfig& config) {
  std::array<int, 2> volume_counts{};
  for (const wire::VolumeConfig& volume : config.volumes()) {
    ++volume_counts.at(volume.preferred_slot());
  }
  return volume_counts[0] <= volume_counts[1] ? Slot::a : Slot::b;
}

Status check_rate_limit(std::string_view unit, uint64_t value, uint64_t min, uint64_t max) {
  if (value != 0 && (value < min || value > max)) {
    return make_input_error("invalid limit of {} {} per second: expected {} to {}, or 0 for none",
                            value, unit, min, max);
  }
  return {};
}

}  // namespace

StatusOr<const wire::VolumeConfig*> find_volume(const wire::ArrayConfig& config,
                                                std::string_view name) {
  ASSIGN_OR_RETURN(const int index, find_volume_index(config, name));
  return &config.volumes(index);
}

wire::ExtentConfig to_extent_config(const Extent& extent) {
  wire::ExtentConfig config;
  config.set_offset_bytes(extent.offset_bytes);
  config.set_length_bytes(extent.length_bytes);
  return config;
}

std::vector<Extent> list_extents(const ExtentConfigs& extents) {
  std::vector<Extent> result;
  for (const wire::ExtentConfig& extent : extents) {
    result.push_back(to_extent(extent));
  }
  return result;
}

std::vector<Extent> list_allocated_extents(const wire::ArrayConfig& config) {
  std::vector<Extent> extents = list_extents(config.journal_pool().extents());
  for (const wire::VolumeConfig& volume : config.volumes()) {
    std::ranges::copy(list_volume_extents(volume), std::back_inserter(extents));
  }
  for (const wire::PartitionConfig& partition : config.store().partitions()) {
    std::ranges::copy(list_partition_extents(partition), std::back_inserter(extents));
  }
  std::ranges::sort(extents, {}, &Extent::offset_bytes);
  return extents;
}

std::vector<Extent> list_free_extents(const wire::ArrayConfig& config, uint64_t drive_bytes,
                                      uint64_t alignment_bytes) {
  // On block devices, the enclosure keeps its copies behind the store's part.
  drive_bytes = config.has_store() ? config.store().drive_bytes() : drive_bytes;
  std::vector<Extent> allocated_extents = list_allocated_extents(config);
  allocated_extents.push_back({.offset_bytes = drive_bytes});
  std::vector<Extent> free_extents;
  uint64_t start = 0;
  for (const auto [offset, length] : allocated_extents) {
    const uint64_t end = round_down(std::min(offset, drive_bytes), alignment_bytes);
    if (end > start) {
      free_extents.push_back({.offset_bytes = start, .length_bytes = end - start});
    }
    start = std::max(start, round_up(offset + length, alignment_bytes));
  }
  return free_extents;
}

std::vector<Extent> list_volume_extents(const wire::VolumeConfig& volume) {
  std::vector<Extent> extents = list_extents(volume.extents());
  std::ranges::copy(list_extents(volume.metadata_extents()), std::back_inserter(extents));
  return extents;
}

uint64_t get_extent_bytes(const ExtentConfigs& extents) {
  uint64_t total_bytes = 0;
  for (const wire::ExtentConfig& extent : extents) {
    total_bytes += extent.length_bytes();
  }
  return total_bytes;
}

uint64_t get_extent_bytes(const wire::VolumeConfig& volume) {
  return get_extent_bytes(volume.extents()) + get_extent_bytes(volume.metadata_extents());
}

Status validate_volume_size(uint64_t size_bytes, uint64_t block_bytes) {
  if (block_bytes != sector_bytes && block_bytes != page_bytes) {
    return make_input_error("invalid block size {}: expected {} or {}", block_bytes, sector_bytes,
                            page_bytes);
  }
  if (size_bytes == 0 || size_bytes > max_volume_bytes) {
    return make_input_error("invalid volume size {}: expected more than 0 and at most {}",
                            format_size(size_bytes), format_size(max_volume_bytes));
  }
  return {};
}

Status check_volume_name_free(const wire::ArrayConfig& config, std::string_view name) {
  RETURN_IF_ERROR(validate_name("volume", name));
  return find_volume_index(config, name).ok()
             ? make_error(StatusCode::kAlreadyExists, "volume '{}' already exists", name)
             : Status();
}

Status check_new_volume(const wire::ArrayConfig& config, std::string_view name,
                        uint64_t size_bytes) {
  RETURN_IF_ERROR(check_volume_name_free(config, name));
  if (std::cmp_greater_equal(config.volumes_size(), max_volume_count)) {
    return make_error(StatusCode::kResourceExhausted, "the array is at its limit of {} volumes",
                      max_volume_count);
  }
  if (config.last_volume_id() >= max_new_volume_id) {
    return make_error(StatusCode::kResourceExhausted, "the array has used every volume ID");
  }
  return check_capacity(config, sum_volume_bytes(config) + size_bytes);
}

void append_volume(wire::ArrayConfig& config, wire::VolumeConfig volume) {
  config.set_last_volume_id(volume.id());
  // The volume keeps its family while a deleted one makes room.
  wire::VolumeConfig& added = *config.add_volumes() = std::move(volume);
  added.set_nsid(allocate_nsid(config));
  assign_new_volume_luns(config, added);
}

void assign_new_volume_luns(wire::ArrayConfig& config, const wire::VolumeConfig& volume) {
  for (wire::HostConfig& host : *config.mutable_hosts()) {
    if (host.maps_all_volumes() && may_need_other_lun(config, host, volume)) {
      std::map<VolumeId, uint32_t> previous_luns = list_luns(config, host);
      previous_luns.erase(volume.id());
      assign_luns(config, previous_luns, host);
    }
  }
}

Status allocate_extents(const wire::ArrayConfig& config, uint64_t drive_bytes,
                        wire::VolumeConfig& volume) {
  std::vector<Extent> free_extents = list_free_extents(config, drive_bytes, stripe_unit_bytes);
  RETURN_IF_ERROR(
      grow_extents(*volume.mutable_extents(),
                   get_required_extent_bytes(volume.size_bytes(), volume.journal_record_capacity()),
                   free_extents, fmt::format("volume '{}'", volume.name())));
  // Even while a rollback is pending, since it may be withdrawn.
  return has_feature(config.format_level(), Feature::page_checksums)
             ? grow_metadata_extents(volume, free_extents)
             : Status();
}

Status create_volume(wire::ArrayConfig& config, uint64_t drive_bytes, const VolumeSpec& spec,
                     RandomSource fill_random) {
  RETURN_IF_ERROR(validate_name("volume", spec.name));
  RETURN_IF_ERROR(validate_volume_size(spec.size_bytes, spec.block_bytes));
  RETURN_IF_ERROR(check_new_volume(config, spec.name, round_up(spec.size_bytes, spec.block_bytes)));
  wire::VolumeConfig volume;
  volume.set_id(config.last_volume_id() + 1);
  volume.set_name(spec.name);
  volume.set_uuid(generate_uuid(fill_random));
  volume.set_size_bytes(round_up(spec.size_bytes, spec.block_bytes));
  volume.set_block_bytes(spec.block_bytes);
  volume.set_preferred_slot(
      static_cast<uint32_t>(spec.preferred_slot.value_or(choose_preferred_slot(config))));
  volume.set_journal_record_capacity(
      spec.journal_record_capacity.value_or(choose_journal_record_capacity(config.cache_bytes())));
  const bool uses_store =
      config.has_store() && has_feature(get_usable_format_level(config), Feature::store);
  RETURN_IF_ERROR(uses_store ? add_family(config, volume, spec.preferred_slot, spec.partition_loads,
                                          fill_random)
                             : allocate_extents(config, drive_bytes, volume));
  append_volume(config, std::move(volume));
  return {};
}

Status resize_volume(wire::ArrayConfig& config, uint64_t drive_bytes, std::string_view name,
                     uint64_t size_bytes) {
  ASSIGN_OR_RETURN(const int index, find_volume_index(config, name));
  wire::VolumeConfig volume = config.volumes(index);
  RETURN_IF_ERROR(validate_volume_size(size_bytes, volume.block_bytes()));
  size_bytes = round_up(size_bytes, volume.block_bytes());
  if (size_bytes < volume.size_bytes()) {
    return make_input_error("cannot shrink volume '{}' from {} to {} bytes: a volume only grows",
                            name, volume.size_bytes(), size_bytes);
  }
  RETURN_IF_ERROR(
      check_capacity(config, sum_volume_bytes(config) - volume.size_bytes() + size_bytes));
  volume.set_size_bytes(size_bytes);
  RETURN_IF_ERROR(is_in_store(volume) ? Status() : allocate_extents(config, drive_bytes, volume));
  *config.mutable_volumes(index) = std::move(volume);
  return {};
}

Status convert_volumes_to_level(wire::ArrayConfig& config, uint64_t drive_bytes,
                                uint32_t format_level) {
  std::vector<Extent> free_extents = list_free_extents(config, drive_bytes, stripe_unit_bytes);
  auto volumes = config.volumes();
  for (wire::VolumeConfig& volume : volumes) {
    if (has_feature(format_level, Feature::page_checksums) && !is_in_store(volume) &&
        volume.metadata_extents().empty()) {
      volume.set_predates_map(true);
      RETURN_IF_ERROR(grow_metadata_extents(volume, free_extents));
    }
  }
  *config.mutable_volumes() = std::move(volumes);
  return {};
}

std::optional<wire::JournalPoolConfig> allocate_journal_pool(const wire::ArrayConfig& config,
                                                             uint64_t drive_bytes) {
  const auto layout = JournalPoolLayout::choose(config.cache_bytes(), config.shard_count());
  wire::JournalPoolConfig pool;
  pool.set_segment_bytes(layout.segment_bytes);
  pool.set_segments_per_shard(layout.segments_per_shard);
  for (Extent free_extent : list_free_extents(config, drive_bytes, stripe_unit_bytes)) {
    while (free_extent.length_bytes >= layout.get_extent_bytes()) {
      ExtentConfigs half;
      take_extent(half, free_extent, layout.get_extent_bytes());
      pool.mutable_extents()->MergeFrom(half);
      if (pool.extents_size() == std::ssize(all_slots)) {
        return pool;
      }
    }
  }
  return std::nullopt;
}

JournalPoolLayout get_journal_pool_layout(const wire::ArrayConfig& config) {
  return {.segment_bytes = config.journal_pool().segment_bytes(),
          .segments_per_shard = config.journal_pool().segments_per_shard(),
          .shard_count = config.shard_count()};
}

Status move_volume(wire::ArrayConfig& config, std::string_view name, Slot preferred_slot) {
  ASSIGN_OR_RETURN(const int index, find_volume_index(config, name));
  wire::VolumeConfig& volume = *config.mutable_volumes(index);
  if (has_family(volume)) {
    move_partition(config, get_partition_id(config, volume), preferred_slot);
    set_partition_pinned(config, get_partition_id(config, volume), true);
  } else {
    volume.set_preferred_slot(static_cast<uint32_t>(preferred_slot));
  }
  return {};
}

Status unpin_volume(wire::ArrayConfig& config, std::string_view name) {
  ASSIGN_OR_RETURN(const wire::VolumeConfig* volume, find_volume(config, name));
  if (!has_family(*volume)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "owner 'auto' needs format level 4: the load never moves volume '{}'", name);
  }
  set_partition_pinned(config, get_partition_id(config, *volume), false);
  return {};
}

std::vector<std::string> list_volumes_moving_with(const wire::ArrayConfig& config,
                                                  const wire::VolumeConfig& volume) {
  std::vector<std::string> names;
  for (const wire::VolumeConfig& other : config.volumes()) {
    if (has_family(volume) && has_family(other) && other.id() != volume.id() &&
        get_partition_id(config, other) == get_partition_id(config, volume)) {
      names.push_back(other.name());
    }
  }
  return names;
}

Status rename_volume(wire::ArrayConfig& config, std::string_view name,
                     const std::string& new_name) {
  ASSIGN_OR_RETURN(const int index, find_volume_index(config, name));
  RETURN_IF_ERROR(check_volume_name_free(config, new_name));
  config.mutable_volumes(index)->set_name(new_name);
  return {};
}

Status set_volume_limits(wire::ArrayConfig& config, std::string_view name,
                         const VolumeLimitChange& change) {
  ASSIGN_OR_RETURN(const int index, find_volume_index(config, name));
  wire::VolumeConfig& volume = *config.mutable_volumes(index);
  const uint64_t operation_rate =
      change.operations_per_second.value_or(volume.max_operations_per_second());
  const uint64_t byte_rate = change.bytes_per_second.value_or(volume.max_bytes_per_second());
  RETURN_IF_ERROR(check_rate_limit("operations", operation_rate, min_operation_rate_limit,
                                   max_operation_rate_limit));
  RETURN_IF_ERROR(check_rate_limit("bytes", byte_rate, min_byte_rate_limit, max_byte_rate_limit));
  volume.set_max_operations_per_second(operation_rate);
  volume.set_max_bytes_per_second(byte_rate);
  return {};
}

HostReservations get_host_reservations(const wire::VolumeConfig& volume) {
  return decode_host_reservations(view_bytes(volume.host_reservations())).value();
}

Status clear_volume_reservations(wire::ArrayConfig& config, std::string_view name) {
  ASSIGN_OR_RETURN(const int index, find_volume_index(config, name));
  HostReservations state = get_host_reservations(config.volumes(index));
  clear_host_reservations(state);
  config.mutable_volumes(index)->set_host_reservations(encode_host_reservations(state));
  return {};
}

}  // namespace dyad
