#include "controller/failover/region_transition.h"

#include <cstring>

#include "common/config/drive_edits.h"
#include "common/config/volume_edits.h"
#include "controller/failover/drive_transition.h"
#include "controller/failover/version_projection.h"

namespace dyad {
namespace {

// A grant is a transaction, so it adds up to a quarter of the partition's regions to the request.
// All partitions' additions together take at most a quarter of the free regions.
constexpr size_t grant_margin_divisor = 4;
// In a full pool, a request changes with each allocation and release, and each change would be a
// transaction. A count that is too high only makes other partitions return spare regions.
constexpr Duration shortage_decrease_delay = 1s;

struct RegionChange {
  const PartitionState* partition = nullptr;
  std::vector<Extent> regions;
  size_t missing_count = 0;
  size_t optional_count = 0;  // Beyond the missing ones.
  size_t returned_count = 0;
  size_t granted_count = 0;
  bool has_no_spare_region = false;

  bool is_due(Duration time_since_change) const {
    const size_t stored_count = partition->config->missing_region_count();
    return returned_count + granted_count > 0 || missing_count > stored_count ||
           has_no_spare_region != partition->config->has_no_spare_region() ||
           (missing_count < stored_count && time_since_change >= shortage_decrease_delay);
  }
};

RegionChange remove_returned_regions(const PartitionState& partition,
                                     const PartitionProgress& progress) {
  RegionChange change{.partition = &partition,
                      .regions = list_extents(partition.config->regions()),
                      .has_no_spare_region = progress.has_no_spare_region};
  change.returned_count = std::erase_if(change.regions, [&](const Extent& region) {
    return std::ranges::count(progress.returned_regions, region) > 0;
  });
  const size_t absent_count = subtract_saturating(
      std::min(progress.requested_region_count, max_region_count), change.regions.size());
  change.optional_count = std::min<size_t>(absent_count, progress.optional_region_count);
  change.missing_count = absent_count - change.optional_count;
  return change;
}

// Returns how many regions were left to grant.
size_t grant_regions(size_t region_count, std::span<const Extent>& free_regions,
                     RegionChange& change) {
  region_count = std::min(region_count, free_regions.size());
  std::ranges::copy(free_regions.first(region_count), std::back_inserter(change.regions));
  free_regions = free_regions.subspan(region_count);
  change.granted_count += region_count;
  return region_count;
}

// One region at a time, so that scarce regions are shared.
void grant_in_turns(size_t RegionChange::* count, std::span<const Extent>& free_regions,
                    std::vector<RegionChange>& changes) {
  for (size_t previous_count = 0;
       std::exchange(previous_count, free_regions.size()) != free_regions.size();) {
    for (RegionChange& change : changes) {
      change.*count -= grant_regions(std::min<size_t>(change.*count, 1), free_regions, change);
    }
  }
}

// Regions that this transaction releases are not free yet: the enclosure first zeroes them.
void grant_requested_regions(const ArrayState& state, std::vector<RegionChange>& changes) {
  const std::vector<Extent> all_free_regions = list_free_regions(*state.config);
  std::span<const Extent> free_regions =
      std::span(all_free_regions)
          .first(subtract_saturating(all_free_regions.size(), count_spare_regions(*state.config)));
  grant_in_turns(&RegionChange::missing_count, free_regions, changes);
  if (state.config->store().reclaimed_region_count() > 0 ||
      std::ranges::any_of(state.config->store().partitions(),
                          &wire::PartitionConfig::missing_region_count)) {
    return;
  }
  grant_in_turns(&RegionChange::optional_count, free_regions, changes);
  const size_t max_margin = free_regions.size() / grant_margin_divisor / state.partitions.size();
  for (RegionChange& change : changes) {
    if (change.granted_count > 0) {
      grant_regions(std::min(change.regions.size() / grant_margin_divisor, max_margin),
                    free_regions, change);
    }
  }
}

void add_region_change(const RegionChange& change, wire::StoreConfig& store,
                       Transition& transition) {
  const PartitionId id = change.partition->config->id();
  wire::PartitionConfig& config =
      *store.mutable_partitions(static_cast<int>(id - first_partition_id));
  config.clear_regions();
  for (const Extent& region : change.regions) {
    *config.add_regions() = to_extent_config(region);
  }
  config.set_missing_region_count(static_cast<uint32_t>(change.missing_count));
  config.set_has_no_spare_region(change.has_no_spare_region);
  Reservation& reservation = transition.transaction.updates[id] = change.partition->reservation;
  reservation.extents = list_partition_extents(config);
  transition.volume_counts[Transition::region_granted] += change.granted_count;
  transition.volume_counts[Transition::region_returned] += change.returned_count;
}

std::vector<FamilyId> list_family_ids(const wire::StoreConfig& store, PartitionId partition_id) {
  std::vector<FamilyId> family_ids;
  for (const wire::FamilyConfig& family : store.families()) {
    if (family.partition_id() == partition_id) {
      family_ids.push_back(family.id());
    }
  }
  return family_ids;
}

// A drive that had failed before the partition's last report has no root that can be chosen.
DriveMask select_abandoned_drives(const wire::StoreConfig& store,
                                  const wire::PartitionConfig& partition) {
  const DriveMask abandoned = partition.abandoned_drive_mask();
  return abandoned.none() ? abandoned
                          : abandoned | (select_failed_drives(store) &
                                         ~DriveMask(partition.changed_drive_mask()));
}

// A marker at `initial_lsn` is that of the volume's creation, and implies no root, unless a
// conversion has written the volume.
std::vector<VolumeCheckpoint> list_volume_checkpoints(const ArrayState& state,
                                                      const PartitionState& partition,
                                                      Lsn initial_lsn) {
  std::vector<VolumeCheckpoint> checkpoints;
  for (const VolumeId volume_id : partition.volume_ids) {
    const VolumeState& volume = state.volumes.at(volume_id);
    if (const Lsn lsn = volume.get_checkpoint_lsn();
        is_served_from_store(*volume.config) &&
        (lsn > initial_lsn || volume.config->was_converted())) {
      checkpoints.push_back(
          {.volume_id = volume_id, .epoch = volume.record.find_epoch(lsn), .lsn = lsn});
    }
  }
  return checkpoints;
}

}  // namespace

Transition plan_region_change(const ArrayState& state, BootId boot_id,
                              const std::vector<PartitionProgress>& progress,
                              Duration time_since_change) {
  std::vector<RegionChange> changes;
  for (const PartitionProgress& entry : progress) {
    if (const PartitionState* partition = find_reporting_partition(state, boot_id, entry)) {
      changes.push_back(remove_returned_regions(*partition, entry));
    }
  }
  if (std::ranges::any_of(changes, &RegionChange::missing_count) ||
      std::ranges::any_of(changes, &RegionChange::optional_count)) {
    grant_requested_regions(state, changes);
  }
  std::erase_if(changes,
                [&](const RegionChange& change) { return !change.is_due(time_since_change); });

  Transition transition{.transaction = {.expected_generation = state.generation}};
  if (!changes.empty()) {
    wire::ArrayConfig config = *state.config;
    for (const RegionChange& change : changes) {
      add_region_change(change, *config.mutable_store(), transition);
    }
    add_config(transition, state, config);
  }
  return transition;
}

std::vector<PartitionAssignment> make_partition_assignments(const ArrayState& state, BootId boot_id,
                                                            Lsn initial_lsn) {
  std::vector<PartitionAssignment> assignments;
  if (state.partitions.empty()) {
    return assignments;
  }
  const wire::StoreConfig& store = state.config->store();
  const size_t free_count = list_free_regions(*state.config).size();
  const size_t spare_count = count_spare_regions(*state.config) + store.reclaimed_region_count();
  size_t missing_count = spare_count;
  for (const wire::PartitionConfig& partition : store.partitions()) {
    missing_count += partition.missing_region_count();
  }
  uint64_t array_id = 0;
  std::memcpy(&array_id, state.config->uuid().data(), sizeof(array_id));
  array_id += state.config->removed_partition_epoch();  // No root of an earlier store counts.
  for (const auto& [id, partition] : state.partitions) {
    if (!partition.is_held_by(boot_id)) {
      continue;
    }
    const size_t shortage_count =
        subtract_saturating(missing_count - partition.config->missing_region_count(), free_count);
    assignments.push_back(
        {.id = id,
         .epoch = partition.reservation.epoch,
         .array_id = array_id,
         .root_marker = partition.reservation.marker,
         .volume_checkpoints = list_volume_checkpoints(state, partition, initial_lsn),
         .geometry = get_store_geometry(store),
         .root_extent = to_extent(partition.config->root_extent()),
         .regions = list_extents(partition.config->regions()),
         .drives = make_drive_set(store),
         .abandoned_drives = select_abandoned_drives(store, *partition.config),
         .is_degraded = is_degraded(*partition.config),
         .due_scrub_number = partition.config->last_scrub().number() < store.scrub_number()
                                 ? store.scrub_number()
                                 : 0,
         .may_grow = free_count > spare_count,
         .pool_shortage_region_count = static_cast<uint32_t>(shortage_count),
         .may_get_returned_regions = std::ranges::any_of(store.partitions(),
                                                         [&](const wire::PartitionConfig& other) {
                                                           return other.id() !=
                                                                      partition.config->id() &&
                                                                  !other.has_no_spare_region();
                                                         }),
         .family_ids = list_family_ids(store, id),
         .versions = make_version_assignment(state, id)});
  }
  return assignments;
}

}  // namespace dyad
