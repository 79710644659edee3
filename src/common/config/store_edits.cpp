#include "common/config/store_edits.h"

#include <algorithm>
#include <set>

#include "common/base/units.h"
#include "common/config/volume_edits.h"
#include "common/format/features.h"
#include "common/format/volume_shard.h"
#include "common/protocol/drive_use.h"

namespace dyad {
namespace {

// The partitions begin with a quarter of the regions.
constexpr size_t initial_region_divisor = 4;
// A total below it says nothing about where the load will be.
constexpr double min_significant_load_percent = 10;

void set_geometry(wire::StoreGeometryConfig& config, const StoreGeometry& geometry) {
  config.set_unit_bytes(geometry.unit_bytes);
  config.set_max_fragment_bytes(geometry.max_fragment_bytes);
  config.set_region_unit_count(geometry.region_unit_count);
  config.set_root_slot_bytes(geometry.root_slot_bytes);
  config.set_data_width(geometry.data_width);
  config.set_parity_count(geometry.parity_count);
}

// Cuts up to `max_count` extents of `length_bytes` from the free space of the store.
std::vector<Extent> cut_free_extents(const wire::ArrayConfig& config, uint64_t length_bytes,
                                     size_t max_count) {
  const wire::StoreConfig& store = config.store();
  std::vector<Extent> extents;
  for (const auto [offset, length] :
       list_free_extents(config, store.drive_bytes(), store.geometry().unit_bytes())) {
    for (uint64_t start = offset;
         start + length_bytes <= offset + length && extents.size() < max_count;
         start += length_bytes) {
      extents.push_back({.offset_bytes = start, .length_bytes = length_bytes});
    }
  }
  return extents;
}

Status add_partitions(wire::ArrayConfig& config, const StoreGeometry& geometry) {
  const size_t partition_count = all_slots.size() * config.shard_count();
  wire::StoreConfig& store = *config.mutable_store();
  for (const Extent& root_extent :
       cut_free_extents(config, geometry.get_root_extent_bytes(), partition_count)) {
    const auto index = static_cast<uint32_t>(store.partitions_size());
    wire::PartitionConfig& partition = *store.add_partitions();
    partition.set_id(first_partition_id + index);
    partition.set_preferred_slot(index % all_slots.size());
    *partition.mutable_root_extent() = to_extent_config(root_extent);
  }
  const std::vector<Extent> regions = list_free_regions(config);
  if (std::cmp_less(store.partitions_size(), partition_count) || regions.size() < partition_count) {
    return make_error(StatusCode::kResourceExhausted,
                      "drives of {} have no room for a root and a region of each of {} partitions",
                      format_size(store.drive_bytes()), partition_count);
  }
  const size_t share =
      std::max<size_t>(regions.size() / initial_region_divisor / partition_count, 1);
  for (size_t index = 0; index < share * partition_count; ++index) {
    *store.mutable_partitions(static_cast<int>(index / share))->add_regions() =
        to_extent_config(regions[index]);
  }
  return {};
}

struct PlacementCandidate {
  const wire::PartitionConfig* partition = nullptr;
  VolumeId volume_id = 0;  // The lowest unused one of the partition's shard.
  double volume_count = 0;
  double load_percent = 0;
  double free_bytes = 0;
};

std::vector<PlacementCandidate> list_candidates(const wire::ArrayConfig& config,
                                                const PartitionLoads& loads) {
  std::vector<PlacementCandidate> candidates;
  for (const wire::PartitionConfig& partition : config.store().partitions()) {
    const auto entry = loads.find(partition.id());
    const PartitionLoad load = entry != loads.end() ? entry->second : PartitionLoad();
    candidates.push_back({.partition = &partition,
                          .volume_id = get_next_volume_id(config, partition.id()),
                          .load_percent = load.load_percent,
                          .free_bytes = static_cast<double>(load.free_bytes)});
  }
  for (const wire::VolumeConfig& volume : config.volumes()) {
    if (has_family(volume)) {
      ++candidates[get_partition_id(config, volume) - first_partition_id].volume_count;
    }
  }
  return candidates;
}

// The cost of a partition is its share of the volumes plus its share of the load. Each can have any
// free region, so its own free space counts only once the pool has none. Ties keep the slots level
// and the volume IDs consecutive. With `slot`, an empty partition of the other slot is the
// fallback.
std::optional<PlacementCandidate> choose_partition(const wire::ArrayConfig& config,
                                                   std::optional<Slot> slot,
                                                   const PartitionLoads& loads) {
  std::vector<PlacementCandidate> candidates = list_candidates(config, loads);
  PlacementCandidate total;
  std::array<double, 2> slot_volume_counts{};
  for (const PlacementCandidate& candidate : candidates) {
    total.volume_count += candidate.volume_count;
    total.load_percent += candidate.load_percent;
    total.free_bytes += candidate.free_bytes;
    slot_volume_counts.at(candidate.partition->preferred_slot()) += candidate.volume_count;
  }
  const bool is_loaded = total.load_percent >= min_significant_load_percent;
  const bool is_pool_exhausted = total.free_bytes > 0 && list_free_regions(config).empty();
  const auto must_move = [&](const PlacementCandidate& candidate) {
    return slot && candidate.partition->preferred_slot() != to_index(*slot);
  };
  const auto get_rank = [&](const PlacementCandidate& candidate) {
    const double cost = candidate.volume_count / std::max(total.volume_count, 1.0) +
                        (is_loaded ? candidate.load_percent / total.load_percent : 0) -
                        (is_pool_exhausted ? candidate.free_bytes / total.free_bytes : 0);
    return std::tuple(must_move(candidate), cost,
                      slot_volume_counts.at(candidate.partition->preferred_slot()),
                      candidate.volume_id);
  };
  std::erase_if(candidates, [&](const PlacementCandidate& candidate) {
    return must_move(candidate) && candidate.volume_count > 0;
  });
  return candidates.empty() ? std::nullopt
                            : std::optional(std::ranges::min(candidates, {}, get_rank));
}

std::string generate_family_key(RandomSource fill_random) {
  constexpr size_t half_bytes = family_key_bytes / 2;
  std::string key(family_key_bytes, '\0');
  fill_random(std::as_writable_bytes(std::span(key)));
  if (key.compare(0, half_bytes, key, half_bytes) == 0) {
    key.front() ^= 1;  // XTS requires two different keys.
  }
  return key;
}

}  // namespace

StoreSpec build_store_spec(uint64_t drive_bytes, size_t block_device_count) {
  if (block_device_count == 0) {
    return {.drive_bytes = drive_bytes};
  }
  StoreSpec spec{.drive_bytes =
                     subtract_saturating(drive_bytes, get_store_copy_area_bytes(drive_bytes))};
  for (uint32_t index = 0; index < drive_count; ++index) {
    spec.device_indexes.push_back(index % block_device_count);
  }
  return spec;
}

Status create_store(wire::ArrayConfig& config, const StoreSpec& spec) {
  StoreGeometry geometry = spec.geometry.value_or(StoreGeometry::choose(spec.drive_bytes));
  if (config.no_parity()) {
    geometry.parity_count = 0;
  }
  RETURN_IF_ERROR(geometry.validate());
  wire::ArrayConfig result = config;
  result.set_format_level(get_feature_level(Feature::store));
  wire::StoreConfig& store = *result.mutable_store();
  set_geometry(*store.mutable_geometry(), geometry);
  store.set_drive_bytes(spec.drive_bytes);
  store.set_overcommit(spec.allows_overcommitment);
  for (uint32_t index = 0; index < drive_count; ++index) {
    store.add_drives()->set_device_index(
        spec.device_indexes.empty() ? index : spec.device_indexes.at(index));
  }
  RETURN_IF_ERROR(add_partitions(result, geometry));
  RETURN_IF_ERROR(validate_store(result, spec.drive_bytes));
  RETURN_IF_ERROR(check_capacity(result, sum_volume_bytes(result)));
  config = std::move(result);
  return {};
}

Status check_capacity(const wire::ArrayConfig& config, uint64_t total_bytes) {
  if (!config.has_store() || config.store().overcommit() ||
      total_bytes <= compute_usable_bytes(config)) {
    return {};
  }
  return make_error(StatusCode::kResourceExhausted,
                    "the volumes' sizes would total {}, which exceeds the usable capacity of {}; "
                    "'dyad pool set --overcommit on' permits that",
                    format_size(total_bytes), format_size(compute_usable_bytes(config)));
}

Status set_overcommitment(wire::ArrayConfig& config, bool is_allowed) {
  if (!config.has_store()) {
    config.set_accepts_overcommitment(is_allowed);
    return {};
  }
  if (!is_allowed && sum_volume_bytes(config) > compute_usable_bytes(config)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "cannot turn overcommitment off: the volumes' sizes total {}, which exceeds "
                      "the usable capacity of {}",
                      format_size(sum_volume_bytes(config)),
                      format_size(compute_usable_bytes(config)));
  }
  config.mutable_store()->set_overcommit(is_allowed);
  return {};
}

VolumeId get_next_volume_id(const wire::ArrayConfig& config, PartitionId partition_id) {
  VolumeId volume_id = config.last_volume_id() + 1;
  while (get_volume_shard_index(volume_id, config.shard_count()) !=
         get_volume_shard_index(partition_id, config.shard_count())) {
    ++volume_id;
  }
  return volume_id;
}

void create_family(wire::ArrayConfig& config, wire::VolumeConfig& volume, uint32_t family_id,
                   PartitionId partition_id, RandomSource fill_random) {
  wire::FamilyConfig& family = *config.mutable_store()->add_families();
  family.set_id(family_id);
  family.set_partition_id(partition_id);
  family.set_key(generate_family_key(fill_random));
  family.set_key_check_value(compute_key_check_value(family.key()));
  volume.set_family_id(family_id);
  volume.set_version_id(1);
}

Status add_family(wire::ArrayConfig& config, wire::VolumeConfig& volume, std::optional<Slot> slot,
                  const PartitionLoads& loads, RandomSource fill_random) {
  const std::optional<PlacementCandidate> chosen = choose_partition(config, slot, loads);
  if (!chosen) {
    return make_error(StatusCode::kFailedPrecondition,
                      "every partition has volumes and prefers the other controller: move a "
                      "volume to the requested owner first");
  }
  if (chosen->volume_id > max_new_volume_id) {
    return make_error(StatusCode::kResourceExhausted, "the array has used every volume ID");
  }
  if (slot) {
    move_partition(config, chosen->partition->id(), *slot);
    set_partition_pinned(config, chosen->partition->id(), true);
  }
  create_family(config, volume, chosen->volume_id, chosen->partition->id(), fill_random);
  volume.set_id(chosen->volume_id);
  volume.set_layout(wire::VolumeConfig::STORE);
  volume.set_preferred_slot(chosen->partition->preferred_slot());
  return {};
}

void remove_unused_families(wire::ArrayConfig& config) {
  if (!config.has_store()) {
    return;
  }
  std::set<uint32_t> used_ids;
  for (const wire::VolumeConfig* volume : list_stored_volumes(config)) {
    used_ids.insert(volume->family_id());
  }
  auto& families = *config.mutable_store()->mutable_families();
  const auto is_unused = [&](const wire::FamilyConfig& family) {
    return !used_ids.contains(family.id());
  };
  families.erase(std::remove_if(families.begin(), families.end(), is_unused), families.end());
}

void set_partition_pinned(wire::ArrayConfig& config, PartitionId id, bool is_pinned) {
  config.mutable_store()
      ->mutable_partitions(static_cast<int>(id - first_partition_id))
      ->set_is_pinned(is_pinned);
}

void move_partition(wire::ArrayConfig& config, PartitionId id, Slot preferred_slot) {
  const auto slot_index = static_cast<uint32_t>(preferred_slot);
  config.mutable_store()
      ->mutable_partitions(static_cast<int>(id - first_partition_id))
      ->set_preferred_slot(slot_index);
  for (auto* volumes :
       {config.mutable_volumes(), config.mutable_store()->mutable_deleted_volumes()}) {
    for (wire::VolumeConfig& volume : *volumes) {
      if (has_family(volume) && get_partition_id(config, volume) == id) {
        volume.set_preferred_slot(slot_index);
      }
    }
  }
}

std::vector<Extent> list_free_regions(const wire::ArrayConfig& config) {
  return cut_free_extents(config, get_store_geometry(config.store()).get_region_bytes(),
                          max_region_count);
}

}  // namespace dyad
