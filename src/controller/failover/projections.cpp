#include "controller/failover/projections.h"

#include <absl/container/flat_hash_map.h>

#include "common/base/check.h"
#include "common/base/checksum.h"
#include "common/config/port_edits.h"
#include "common/config/volume_edits.h"
#include "controller/failover/conversion_transition.h"
#include "controller/failover/data_loss.h"
#include "controller/failover/format_plan.h"
#include "controller/failover/pool_transition.h"

namespace dyad {
namespace {

VolumeRole get_role(const VolumeState& volume, const Observations& self) {
  if (volume.is_held_by(self.boot_id)) {
    return VolumeRole::owner;
  }
  return self.session && volume.is_held_by(self.session->boot_id) ? VolumeRole::partner
                                                                  : VolumeRole::none;
}

bool needs_resync(const VolumeState& volume, const Observations& self) {
  return volume.is_held_by(self.boot_id) && !volume.is_mirrored_in(self.get_session_id());
}

// An offline volume waits for the resync of its own partition only (rule S1).
std::set<PartitionId> list_partitions_to_yield(const ArrayState& state, const Observations& self) {
  std::set<PartitionId> partition_ids;
  for (const auto& [partition_id, partition] : state.partitions) {
    if (self.partition_ids_requested_by_peer.contains(partition_id) &&
        std::ranges::none_of(partition.volume_ids, [&](VolumeId volume_id) {
          return needs_resync(state.volumes.at(volume_id), self);
        })) {
      partition_ids.insert(partition_id);
    }
  }
  return partition_ids;
}

PathState get_path_state(VolumeRole role) {
  if (role == VolumeRole::none) {
    return PathState::inaccessible;
  }
  return role == VolumeRole::owner ? PathState::optimized : PathState::non_optimized;
}

VolumePolicy make_policy(const FormatPlan& formats, const wire::ArrayConfig& config,
                         const wire::VolumeConfig& volume, const Revocations& revocations) {
  // For normal, low and high priority. A host write queues behind at most this many records.
  constexpr std::array<uint32_t, wire::ResyncPriority_ARRAYSIZE> resync_windows{64, 8, 512};
  return {.format_level = formats.record_format_level,
          .limits = {.operations_per_second = volume.max_operations_per_second(),
                     .bytes_per_second = volume.max_bytes_per_second()},
          .resync_window_record_count = resync_windows.at(config.resync_priority()),
          .may_resync_window_grow = config.resync_priority() != wire::RESYNC_PRIORITY_LOW,
          .reservations = get_host_reservations(volume),
          .revocations = revocations};
}

HomeMapState get_home_map_state(const VolumeState& volume) {
  if (volume.record.has_home_map) {
    return volume.config->predates_map() ? HomeMapState::added : HomeMapState::original;
  }
  return volume.config->metadata_extents().empty() ? HomeMapState::absent : HomeMapState::allocated;
}

HomeFormat make_home_format(const VolumeState& volume) {
  HomeFormat format{
      .map_state = get_home_map_state(volume),
      .metadata_extents = list_extents(volume.config->metadata_extents()),
      .checksum_seed = compute_crc32c(view_bytes(volume.config->uuid())),
      .unjournaled_lsn =
          volume.record.has_journal() ? volume.record.journal_start_lsn - 1 : UINT64_MAX,
      // No cache has the ID 0.
      .has_dropped_records = volume.record.excludes_cache(0, volume.get_checkpoint_lsn())};
  // The target of a conversion has its map from the start, and no record depends on it.
  if (volume.config->layout() == wire::VolumeConfig::TO_HOME) {
    format.map_state = HomeMapState::added;
    format.unjournaled_lsn = 0;
    format.has_dropped_records = false;
  }
  return format;
}

std::optional<StorePlacement> make_store_placement(const VolumeState& volume) {
  if (volume.family == nullptr) {
    return std::nullopt;
  }
  const wire::FamilyConfig& family = *volume.family;
  StorePlacement placement{.partition_id = family.partition_id(), .family_id = family.id()};
  CHECK_EQ(family.key().size(), placement.key.size());
  std::ranges::copy(view_bytes(family.key()), placement.key.begin());
  return placement;
}

Uuid to_uuid(const std::string& bytes) {
  Uuid uuid{};
  std::memcpy(uuid.data(), bytes.data(), std::min(bytes.size(), uuid.size()));
  return uuid;
}

// A catalog at the limits looks up 262,144 mappings.
using NsidMap = absl::flat_hash_map<VolumeId, uint32_t>;

// The result ascends.
std::vector<uint32_t> list_nsids(const NsidMap& nsid_by_id,
                                 const google::protobuf::RepeatedField<VolumeId>& volume_ids) {
  std::vector<uint32_t> nsids;
  nsids.reserve(volume_ids.size());
  for (const VolumeId volume_id : volume_ids) {
    if (const auto nsid = nsid_by_id.find(volume_id); nsid != nsid_by_id.end()) {
      nsids.push_back(nsid->second);
    }
  }
  if (!std::ranges::is_sorted(nsids)) {
    std::ranges::sort(nsids);
  }
  return nsids;
}

CatalogHost make_catalog_host(const NsidMap& nsid_by_id, const wire::HostConfig& config,
                              const std::vector<uint32_t>& all_nsids) {
  CatalogHost host{.id = config.id(),
                   .nqn = config.nqn(),
                   .iqn = config.iqn(),
                   .chap = {config.chap().user(), config.chap().secret()},
                   .mutual_chap = {config.mutual_chap().user(), config.mutual_chap().secret()},
                   .dhchap_host_secret = config.dhchap_host_secret(),
                   .dhchap_controller_secret = config.dhchap_controller_secret(),
                   .skips_relogin_delay = config.skips_relogin_delay()};
  for (const wire::LunAssignment& assignment : config.luns()) {
    if (const auto nsid = nsid_by_id.find(assignment.volume_id()); nsid != nsid_by_id.end()) {
      host.lun_by_nsid[nsid->second] = assignment.lun();
    }
  }
  host.read_only_nsids = list_nsids(nsid_by_id, config.read_only_volume_ids());
  if (config.maps_all_read_only()) {
    host.read_only_nsids = all_nsids;
  }
  host.nsids = config.maps_all_volumes() ? all_nsids : list_nsids(nsid_by_id, config.volume_ids());
  return host;
}

void add_iscsi_target(const wire::ArrayConfig& config, Slot local_slot, Catalog& catalog) {
  catalog.iqn = config.iqn();
  for (const Slot slot : all_slots) {
    const wire::SlotConfig& slot_config = get_slot_config(config, slot);
    for (int position = 0; position < slot_config.iscsi_ports_size(); ++position) {
      const wire::PortConfig& port = slot_config.iscsi_ports(position);
      const uint32_t index = get_iscsi_port_index(slot_config, position);
      catalog.iscsi_portals[to_index(slot)][index] = *parse_endpoint(port.advertised_address());
      if (slot == local_slot) {
        catalog.iscsi_listen_endpoints[index] = *parse_endpoint(port.listen_address());
      }
    }
  }
}

VolumeView make_volume_view(const VolumeState& volume, const Observations& self,
                            const ArrayView& array) {
  VolumeView view{.epoch = volume.reservation.epoch,
                  .required_record_count = count_cache_only_records(volume),
                  .has_home_map = volume.record.has_home_map,
                  .conversion_cursor = volume.record.conversion_cursor};
  const Slot slot = volume.reservation.holder_slot;
  const ControllerView& holder = array.controllers[to_index(slot)];
  const bool is_isolated = !array.enclosure_reachable && !self.session;
  if (is_isolated || !volume.is_established() || !holder.online ||
      !volume.is_held_by(holder.report.boot_id())) {
    if (!volume.record.is_complete_on_drives(volume.get_checkpoint_lsn())) {
      view.required_cache_ids.assign(volume.record.cache_ids.begin(),
                                     volume.record.cache_ids.end());
    }
    return view;
  }
  view.owner = slot;
  if (volume.is_mirrored_in(self.get_session_id())) {
    view.state = RedundancyState::redundant;
  } else if (self.session && !get_slot_config(*array.config, get_partner(slot)).drained()) {
    view.state = RedundancyState::resyncing;
  } else {
    view.state = RedundancyState::solo;
  }
  return view;
}

}  // namespace

std::vector<VolumeAssignment> make_assignments(const ArrayState& state,
                                               const Observations& observations,
                                               const RevocationTracker& revocations,
                                               bool may_hand_over) {
  const FormatPlan formats = make_format_plan(state);
  const SessionId session_id = observations.get_session_id();
  // Failback waits for the end of the resync, so that hosts are notified once.
  const bool may_fail_back = std::ranges::none_of(
      state.volumes, [&](const auto& entry) { return needs_resync(entry.second, observations); });
  const std::set<PartitionId> yielded_ids = list_partitions_to_yield(state, observations);

  // A journal never moves from a ring to the pool, so it starts only once the pool is set up.
  const bool should_journal =
      observations.session && choose_paired_mode(state, observations) == VolumeMode::journaled &&
      plan_pool_change(state).is_empty() && plan_pool_claim(state, observations).is_empty();
  const bool uses_pool = should_use_pool(state, observations.boot_id);
  const auto journal_pool = make_pool_assignment(state, observations);
  may_hand_over &= !state.config->has_journal_pool() ||
                   (observations.session && state.holds_pool_half(observations.session->boot_id));

  std::vector<VolumeAssignment> assignments;
  assignments.reserve(state.volumes.size());
  for (const auto& [volume_id, volume] : state.volumes) {
    const std::optional<StorePlacement> placement = make_store_placement(volume);
    const auto store = is_served_from_store(*volume.config) ? placement : std::nullopt;
    const bool is_handover_due =
        (may_fail_back && get_target_slot(*state.config, *volume.config) != observations.slot) ||
        (placement && yielded_ids.contains(placement->partition_id));
    assignments.push_back({
        .target = {.volume_id = volume_id,
                   .epoch = volume.reservation.epoch,
                   .size_bytes = volume.config->size_bytes(),
                   .layout = {.journal_record_capacity = volume.config->journal_record_capacity(),
                              .extents = list_extents(volume.config->extents())}},
        .store = store,
        .conversion =
            make_conversion_assignment(state, volume, store ? std::nullopt : placement,
                                       may_hand_over && may_fail_back && !is_handover_due &&
                                           volume.is_mirrored_in(session_id)),
        .should_measure_data = formats.needs_data_measurement && volume.record.has_home_map,
        .home_format = make_home_format(volume),
        .volume_index = volume.config->nsid() - 1,
        .checkpoint_lsn = volume.get_checkpoint_lsn(),
        .record = volume.record,
        .role = get_role(volume, observations),
        .session_id = session_id,
        .should_hand_over = may_hand_over && is_handover_due,
        .should_journal = should_journal,
        .may_skip_damaged_records = has_journal_loss_consent(volume, observations.cache_id),
        .journal_pool = store ? nullptr : journal_pool,
        .should_use_pool = !store && uses_pool,
        .policy = make_policy(formats, *state.config, *volume.config,
                              revocations.get_revocations(volume_id)),
    });
  }
  return assignments;
}

Catalog make_catalog(const ArrayState& state, const Observations& observations, bool is_isolated) {
  const wire::ArrayConfig& config = *state.config;
  Catalog catalog{.nqn = config.nqn(),
                  .array_uuid = to_uuid(config.uuid()),
                  .format_level = config.format_level()};
  if (catalog.has_feature(Feature::iscsi)) {
    add_iscsi_target(config, observations.slot, catalog);
  }
  for (const Slot slot : all_slots) {
    for (const wire::PortConfig& port : get_slot_config(config, slot).nvme_ports()) {
      catalog.nvme_portals[to_index(slot)].push_back(*parse_endpoint(port.advertised_address()));
    }
  }
  NsidMap nsid_by_id;
  nsid_by_id.reserve(state.volumes.size());
  std::vector<uint32_t> all_nsids;
  for (const auto& [volume_id, volume] : state.volumes) {
    if (is_deleted(*volume.config)) {
      continue;
    }
    nsid_by_id[volume_id] = volume.config->nsid();
    all_nsids.push_back(volume.config->nsid());
    catalog.volumes.push_back({.id = volume_id,
                               .nsid = volume.config->nsid(),
                               .uuid = to_uuid(volume.config->uuid()),
                               .size_bytes = volume.config->size_bytes(),
                               .block_bytes = volume.config->block_bytes(),
                               .path_state = get_path_state(
                                   is_isolated ? VolumeRole::none : get_role(volume, observations)),
                               .reservations = get_host_reservations(*volume.config),
                               .is_limited = volume.config->max_operations_per_second() != 0 ||
                                             volume.config->max_bytes_per_second() != 0,
                               .is_read_only = volume.config->read_only(),
                               .is_thin = is_in_store(*volume.config)});
  }
  std::ranges::sort(all_nsids);
  std::ranges::sort(catalog.volumes, {}, &CatalogVolume::nsid);
  for (const wire::HostConfig& host : config.hosts()) {
    catalog.hosts.push_back(make_catalog_host(nsid_by_id, host, all_nsids));
  }
  return catalog;
}

wire::StoreReport make_store_report(const ShardReport& shards,
                                    const std::vector<PartitionId>& requested_partition_ids) {
  wire::StoreReport report;
  report.set_checkpoint_count(shards.store_counters.checkpoint_count);
  report.set_merge_step_count(shards.store_counters.merge_step_count);
  report.set_adopted_page_count(shards.store_counters.adopted_page_count);
  report.set_collected_segment_count(shards.store_counters.collected_segment_count);
  for (const PartitionProgress& progress : shards.partitions) {
    if (progress.wait_cause) {
      report.set_wait_cause_mask(report.wait_cause_mask() |
                                 1U << static_cast<uint32_t>(*progress.wait_cause));
    }
    report.set_used_bytes(report.used_bytes() + progress.used_bytes);
    report.set_unmerged_bytes(report.unmerged_bytes() +
                              std::min(progress.unmerged_bytes, progress.used_bytes));
    report.set_bypassed_drive_mask(report.bypassed_drive_mask() |
                                   progress.bypassed_drives.to_ulong());
    if (progress.rebuild.elapsed > Duration()) {
      wire::ResyncProgress& rebuild = *report.mutable_rebuild();
      rebuild.set_elapsed_us(
          std::max<uint64_t>(rebuild.elapsed_us(), progress.rebuild.elapsed / 1us));
      rebuild.set_copied_bytes(rebuild.copied_bytes() + progress.rebuild.copied_bytes);
      rebuild.set_remaining_bytes(rebuild.remaining_bytes() + progress.rebuild.remaining_bytes);
    }
    wire::PartitionReport& added = *report.add_partitions();
    added.set_id(progress.id);
    added.set_free_bytes(progress.free_bytes);
  }
  for (const DriveTraffic& traffic : shards.store_traffic) {
    wire::DriveTrafficReport& added = *report.add_traffic();
    added.set_read_count(traffic.read_count);
    added.set_read_bytes(traffic.read_bytes);
    added.set_write_count(traffic.write_count);
    added.set_write_bytes(traffic.write_bytes);
  }
  report.mutable_requested_partition_ids()->Assign(requested_partition_ids.begin(),
                                                   requested_partition_ids.end());
  return report;
}

void describe_volumes(const ArrayState& state, const Observations& observations, ArrayView& view) {
  view.state = observations.session ? RedundancyState::redundant : RedundancyState::solo;
  view.balanced = true;
  for (const wire::VolumeConfig& config : state.config->volumes()) {
    const auto volume = state.volumes.find(config.id());
    const VolumeView& added = view.volumes[config.id()] =
        volume != state.volumes.end() ? make_volume_view(volume->second, observations, view)
                                      : VolumeView();
    view.state = std::max(view.state, added.state);
    view.balanced &= added.owner == get_target_slot(*state.config, config);
  }
  // A deleted volume's cached writes need protection too. An offline one must delay nothing.
  for (const auto& [volume_id, volume] : state.volumes) {
    if (is_deleted(*volume.config)) {
      if (VolumeView added = make_volume_view(volume, observations, view); added.owner) {
        view.state = std::max(view.state, added.state);
        view.volumes[volume_id] = std::move(added);
      }
    }
  }
}

}  // namespace dyad
