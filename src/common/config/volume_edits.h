// Pure edits of the configuration's volumes. An edit that fails changes nothing.
#pragma once

#include "common/base/limits.h"
#include "common/config/store_edits.h"

namespace dyad {

struct HostReservations;
struct JournalPoolLayout;

using ExtentConfigs = google::protobuf::RepeatedPtrField<wire::ExtentConfig>;

// It applies separately to the extents for data and those for metadata.
constexpr int max_volume_extent_count = 64;

// The ranges of a volume's limits. Below them a host's queue would take minutes to complete.
constexpr uint64_t min_operation_rate_limit = 10;
constexpr uint64_t max_operation_rate_limit = 10'000'000;
constexpr uint64_t min_byte_rate_limit = 1'000'000;
constexpr uint64_t max_byte_rate_limit = tib;

// A member without a value leaves that limit as it is, and 0 removes it.
struct VolumeLimitChange {
  std::optional<uint64_t> operations_per_second;
  std::optional<uint64_t> bytes_per_second;
};

struct VolumeSpec {
  std::string name;
  uint64_t size_bytes = 0;  // Rounded up to a whole block.
  uint32_t block_bytes = sector_bytes;
  std::optional<Slot> preferred_slot;  // The default is the slot that fewer volumes prefer.
  std::optional<uint64_t> journal_record_capacity;  // The default follows from the cache size.
  PartitionLoads partition_loads;  // Without them, only the numbers of volumes choose a partition.
};

// Fails with kNotFound. The pointer is valid until `config` changes.
StatusOr<const wire::VolumeConfig*> find_volume(const wire::ArrayConfig& config,
                                                std::string_view name);

inline Extent to_extent(const wire::ExtentConfig& extent) {
  return {.offset_bytes = extent.offset_bytes(), .length_bytes = extent.length_bytes()};
}
wire::ExtentConfig to_extent_config(const Extent& extent);
std::vector<Extent> list_extents(const ExtentConfigs& extents);
// Returns the extents of the volume's reservation: those for data, then those for metadata.
std::vector<Extent> list_volume_extents(const wire::VolumeConfig& volume);
// Returns every extent that is in use, in ascending order.
std::vector<Extent> list_allocated_extents(const wire::ArrayConfig& config);
// Returns the rest of the first `drive_bytes`, in ascending order, in multiples of
// `alignment_bytes`.
std::vector<Extent> list_free_extents(const wire::ArrayConfig& config, uint64_t drive_bytes,
                                      uint64_t alignment_bytes);
// These two return a total length on each drive. That of a volume includes its metadata.
uint64_t get_extent_bytes(const ExtentConfigs& extents);
uint64_t get_extent_bytes(const wire::VolumeConfig& volume);

// Checks the block size, and that `size_bytes` is from 1 to max_volume_bytes.
Status validate_volume_size(uint64_t size_bytes, uint64_t block_bytes);

// The parts of create_volume that clones and undeletion share. append_volume assigns the NSID and
// the LUNs, and may erase a deleted volume.
Status check_volume_name_free(const wire::ArrayConfig& config, std::string_view name);
Status check_new_volume(const wire::ArrayConfig& config, std::string_view name,
                        uint64_t size_bytes);
void append_volume(wire::ArrayConfig& config, wire::VolumeConfig volume);
void assign_new_volume_luns(wire::ArrayConfig& config, const wire::VolumeConfig& volume);
// Extends the extents of `volume`, which is new or a copy, until they cover its size.
Status allocate_extents(const wire::ArrayConfig& config, uint64_t drive_bytes,
                        wire::VolumeConfig& volume);

// Appends the volume to config.volumes(). `drive_bytes` is the size of each drive.
Status create_volume(wire::ArrayConfig& config, uint64_t drive_bytes, const VolumeSpec& spec,
                     RandomSource fill_random);

// Hosts identify a volume by its UUID, so they notice nothing.
Status rename_volume(wire::ArrayConfig& config, std::string_view name, const std::string& new_name);

// Grows a volume. `size_bytes` is rounded up to a whole block.
Status resize_volume(wire::ArrayConfig& config, uint64_t drive_bytes, std::string_view name,
                     uint64_t size_bytes);

// Gives every volume the metadata extents that `format_level` needs.
Status convert_volumes_to_level(wire::ArrayConfig& config, uint64_t drive_bytes,
                                uint32_t format_level);

// Returns a journal pool in free space, or nullopt if there is not enough.
std::optional<wire::JournalPoolConfig> allocate_journal_pool(const wire::ArrayConfig& config,
                                                             uint64_t drive_bytes);
// `config` must have a journal pool.
JournalPoolLayout get_journal_pool_layout(const wire::ArrayConfig& config);

// A volume in the store moves with its whole partition (rule S1).
Status move_volume(wire::ArrayConfig& config, std::string_view name, Slot preferred_slot);
// Lets the load move the volume's partition again, which move_volume has pinned.
Status unpin_volume(wire::ArrayConfig& config, std::string_view name);
// Returns the names of the other volumes of the partition of `volume`, if it has one.
std::vector<std::string> list_volumes_moving_with(const wire::ArrayConfig& config,
                                                  const wire::VolumeConfig& volume);

Status set_volume_limits(wire::ArrayConfig& config, std::string_view name,
                         const VolumeLimitChange& change);

// `volume` must belong to a valid configuration.
HostReservations get_host_reservations(const wire::VolumeConfig& volume);
// Removes the volume's host reservation and all its registrations.
Status clear_volume_reservations(wire::ArrayConfig& config, std::string_view name);

// Erases the volume at once, with its snapshots. volume_deletion.h has the reversible deletion. A
// volume that a host maps by name needs `force`, which also removes those mappings.
Status delete_volume(wire::ArrayConfig& config, std::string_view name, bool force);

}  // namespace dyad
