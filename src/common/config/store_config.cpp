#include "common/config/store_config.h"

#include <algorithm>
#include <numeric>

#include "common/config/cipher.h"
#include "common/config/field_checks.h"
#include "common/config/parity.h"
#include "common/config/volume_edits.h"
#include "common/format/features.h"
#include "common/format/volume_shard.h"

namespace dyad {
namespace {

constexpr size_t key_check_value_bytes = 8;
constexpr uint64_t usable_percent = 80;
// The rest also covers partly used regions, up to this part of a drive. At worst, a full pool's
// segments are then 82% live.
constexpr uint64_t slack_region_divisor = 40;
// Of each partition: its open segments, its shortest journal, the reserves of rule S9 and the least
// headroom, which it keeps even if a device fails.
constexpr uint64_t working_segment_count = 64;

// Returns the number of drives of each device, in ascending order.
std::vector<uint32_t> count_drives_by_device(const wire::StoreConfig& store) {
  std::vector<uint32_t> drive_counts(drive_count);
  for (const wire::DriveConfig& drive : store.drives()) {
    ++drive_counts[drive.device_index()];
  }
  std::erase(drive_counts, 0);
  std::ranges::sort(drive_counts);
  return drive_counts;
}

// Returns how much of each drive is left beside the partitions' roots and working space. Each may
// also have most of one region that it does not need, which counts beyond slack_region_divisor.
uint64_t compute_shared_drive_bytes(const wire::StoreConfig& store) {
  const StoreGeometry geometry = get_store_geometry(store);
  const uint64_t working_bytes = working_segment_count * geometry.unit_bytes *
                                 (geometry.data_width + geometry.parity_count) / drive_count;
  const uint64_t partition_count = store.partitions_size();
  const uint64_t idle_region_bytes = subtract_saturating(
      partition_count * geometry.get_region_bytes(), store.drive_bytes() / slack_region_divisor);
  return subtract_saturating(
      store.drive_bytes(),
      partition_count * (geometry.get_root_extent_bytes() + working_bytes) + idle_region_bytes);
}

// Returns what the drives hold without parity, after the failure of the largest device.
uint64_t compute_data_bytes(const wire::StoreConfig& store) {
  const StoreGeometry geometry = get_store_geometry(store);
  const uint64_t drive_bytes = compute_shared_drive_bytes(store);
  if (geometry.parity_count == 0) {
    return drive_bytes * drive_count;
  }
  std::vector<uint32_t> drive_counts = count_drives_by_device(store);
  drive_counts.pop_back();
  const uint64_t column_count =
      std::min<uint64_t>(geometry.data_width + geometry.parity_count, drive_counts.size());
  // If each segment has a unit on every device, the smallest device fills first.
  const uint64_t used_drive_count = column_count == drive_counts.size()
                                        ? column_count * drive_counts.front()
                                        : std::reduce(drive_counts.begin(), drive_counts.end());
  return drive_bytes * used_drive_count / column_count * (column_count - geometry.parity_count);
}

Status validate_drives(const wire::StoreConfig& store) {
  RETURN_IF_ERROR(check_range("drive_count", store.drives_size(), drive_count, drive_count));
  for (const wire::DriveConfig& drive : store.drives()) {
    RETURN_IF_ERROR(check_range("device_index", drive.device_index(), 0, drive_count - 1));
    RETURN_IF_ERROR(check_range("incarnation", drive.incarnation(), 0, UINT16_MAX));
  }
  return check_parity_possible(store.geometry().parity_count(), count_devices(store));
}

Status validate_store_extent(const wire::StoreConfig& store, const wire::ExtentConfig& extent,
                             uint64_t length_bytes) {
  RETURN_IF_ERROR(check_range("length_bytes", extent.length_bytes(), length_bytes, length_bytes));
  RETURN_IF_ERROR(check_range("length_bytes", length_bytes, 0, store.drive_bytes()));
  RETURN_IF_ERROR(
      check_range("offset_bytes", extent.offset_bytes(), 0, store.drive_bytes() - length_bytes));
  return check_multiple("offset_bytes", extent.offset_bytes(), store.geometry().unit_bytes());
}

Status validate_partitions(const wire::StoreConfig& store, uint32_t shard_count) {
  RETURN_IF_ERROR(check_range("partition_count", store.partitions_size(),
                              all_slots.size() * shard_count, max_partition_count));
  const StoreGeometry geometry = get_store_geometry(store);
  PartitionId expected_id = first_partition_id;
  for (const wire::PartitionConfig& partition : store.partitions()) {
    RETURN_IF_ERROR(check_range("partition_id", partition.id(), expected_id, expected_id));
    ++expected_id;
    RETURN_IF_ERROR(check_range("preferred_slot", partition.preferred_slot(), 0, 1));
    RETURN_IF_ERROR(
        check_range("missing_region_count", partition.missing_region_count(), 0, max_region_count));
    RETURN_IF_ERROR(add_context(
        "root_extent",
        validate_store_extent(store, partition.root_extent(), geometry.get_root_extent_bytes())));
    for (const wire::ExtentConfig& region : partition.regions()) {
      RETURN_IF_ERROR(add_context(
          "regions", validate_store_extent(store, region, geometry.get_region_bytes())));
    }
  }
  return {};
}

Status validate_families(const wire::ArrayConfig& config) {
  uint64_t previous_id = 0;
  for (const wire::FamilyConfig& family : config.store().families()) {
    RETURN_IF_ERROR(
        check_range("family_id", family.id(), previous_id + 1, config.last_volume_id()));
    previous_id = family.id();
    if (find_partition(config.store(), family.partition_id()) == nullptr) {
      return make_input_error("partition_id={} is unknown", family.partition_id());
    }
    // The stored form has a key only if it has no sealed secrets.
    if (!family.key().empty() || !config.has_sealed_secrets()) {
      RETURN_IF_ERROR(
          check_range("key_length", family.key().size(), family_key_bytes, family_key_bytes));
    }
  }
  return {};
}

}  // namespace

std::vector<const wire::VolumeConfig*> list_stored_volumes(const wire::ArrayConfig& config) {
  std::vector<const wire::VolumeConfig*> volumes(config.volumes().pointer_begin(),
                                                 config.volumes().pointer_end());
  const auto& deleted_volumes = config.store().deleted_volumes();
  volumes.insert(volumes.end(), deleted_volumes.pointer_begin(), deleted_volumes.pointer_end());
  return volumes;
}

StoreGeometry get_store_geometry(const wire::StoreConfig& store) {
  const wire::StoreGeometryConfig& geometry = store.geometry();
  return {.unit_bytes = geometry.unit_bytes(),
          .max_fragment_bytes = geometry.max_fragment_bytes(),
          .region_unit_count = geometry.region_unit_count(),
          .root_slot_bytes = geometry.root_slot_bytes(),
          .data_width = geometry.data_width(),
          .parity_count = geometry.parity_count()};
}

uint32_t count_devices(const wire::StoreConfig& store) {
  return static_cast<uint32_t>(count_drives_by_device(store).size());
}

const wire::PartitionConfig* find_partition(const wire::StoreConfig& store, PartitionId id) {
  const int64_t index = int64_t{id} - first_partition_id;
  return index >= 0 && index < store.partitions_size() ? &store.partitions(static_cast<int>(index))
                                                       : nullptr;
}

const wire::FamilyConfig* find_family(const wire::StoreConfig& store, uint32_t family_id) {
  const auto family =
      std::ranges::lower_bound(store.families(), family_id, {}, &wire::FamilyConfig::id);
  return family != store.families().end() && family->id() == family_id ? &*family : nullptr;
}

PartitionId get_partition_id(const wire::ArrayConfig& config, const wire::VolumeConfig& volume) {
  return find_family(config.store(), volume.family_id())->partition_id();
}

std::vector<Extent> list_partition_extents(const wire::PartitionConfig& partition) {
  std::vector<Extent> extents = list_extents(partition.regions());
  extents.insert(extents.begin(), to_extent(partition.root_extent()));
  return extents;
}

uint64_t compute_usable_bytes(const wire::ArrayConfig& config) {
  const uint64_t remaining_bytes = subtract_saturating(compute_data_bytes(config.store()),
                                                       reserved_cache_count * config.cache_bytes());
  return round_down(remaining_bytes * usable_percent / 100, page_bytes);
}

uint64_t compute_required_drive_bytes(const wire::ArrayConfig& config, uint64_t data_bytes) {
  const wire::StoreConfig& store = config.store();
  const uint64_t shared_bytes = compute_shared_drive_bytes(store);
  const uint64_t gross_bytes =
      data_bytes / usable_percent * 100 + reserved_cache_count * config.cache_bytes();
  const double data_drive_count =
      static_cast<double>(std::max<uint64_t>(compute_data_bytes(store), 1)) /
      static_cast<double>(std::max<uint64_t>(shared_bytes, 1));
  return store.drive_bytes() - shared_bytes +
         static_cast<uint64_t>(static_cast<double>(gross_bytes) / data_drive_count);
}

size_t count_spare_regions(const wire::ArrayConfig& config) {
  const wire::StoreConfig& store = config.store();
  const StoreGeometry geometry = get_store_geometry(store);
  if (geometry.parity_count == 0 ||
      std::ranges::any_of(store.drives(), &wire::DriveConfig::failed) ||
      (sum_volume_bytes(config) <= compute_usable_bytes(config) &&
       std::ranges::none_of(config.volumes(), &wire::VolumeConfig::snapshot_count))) {
    return 0;
  }
  const uint64_t column_count =
      std::min(geometry.data_width + geometry.parity_count, count_devices(store));
  // What a drive would hold if the data that fits after a failure were spread over all of them.
  const uint64_t kept_bytes = compute_data_bytes(store) / drive_count * column_count /
                              (column_count - geometry.parity_count);
  return divide_round_up(subtract_saturating(compute_shared_drive_bytes(store), kept_bytes),
                         geometry.get_region_bytes());
}

uint64_t sum_volume_bytes(const wire::ArrayConfig& config) {
  uint64_t total_bytes = 0;
  for (const wire::VolumeConfig& volume : config.volumes()) {
    total_bytes += volume.size_bytes();
  }
  return total_bytes;
}

std::string compute_key_check_value(std::string_view family_key) {
  return derive_cipher_key(family_key, "dyad key check value").substr(0, key_check_value_bytes);
}

Status validate_store(const wire::ArrayConfig& config, uint64_t drive_bytes) {
  if (!config.has_store()) {
    return {};
  }
  if (!has_feature(config.format_level(), Feature::store)) {
    return make_input_error("format level {} has none", config.format_level());
  }
  const wire::StoreConfig& store = config.store();
  const StoreGeometry geometry = get_store_geometry(store);
  RETURN_IF_ERROR(geometry.validate());
  RETURN_IF_ERROR(check_range("drive_bytes", store.drive_bytes(), 1, drive_bytes));
  RETURN_IF_ERROR(
      check_range("drive_unit_count", store.drive_bytes() / geometry.unit_bytes, 1, UINT32_MAX));
  RETURN_IF_ERROR(check_range("region_count", store.drive_bytes() / geometry.get_region_bytes(), 1,
                              max_region_count));
  uint64_t previous_bytes = 0;
  for (const uint64_t former_bytes : store.former_drive_bytes()) {
    RETURN_IF_ERROR(check_range("former_drive_bytes", former_bytes, previous_bytes + 1,
                                store.drive_bytes() - 1));
    previous_bytes = former_bytes;
  }
  RETURN_IF_ERROR(validate_drives(store));
  RETURN_IF_ERROR(validate_partitions(store, config.shard_count()));
  return validate_families(config);
}

Status validate_store_volume(const wire::ArrayConfig& config, const wire::VolumeConfig& volume) {
  const wire::FamilyConfig* family = find_family(config.store(), volume.family_id());
  if (family == nullptr) {
    return make_input_error("family_id={} is unknown", volume.family_id());
  }
  RETURN_IF_ERROR(check_range("version_id", volume.version_id(), 1, UINT32_MAX));
  if (is_in_store(volume)) {
    RETURN_IF_ERROR(check_range("extent_count", list_volume_extents(volume).size(), 0, 0));
  }
  const wire::PartitionConfig& partition = *find_partition(config.store(), family->partition_id());
  if (volume.preferred_slot() != partition.preferred_slot() ||
      get_volume_shard_index(volume.id(), config.shard_count()) !=
          get_volume_shard_index(partition.id(), config.shard_count())) {
    return make_input_error("its shard or preferred_slot differs from that of partition_id={}",
                            partition.id());
  }
  return {};
}

}  // namespace dyad
