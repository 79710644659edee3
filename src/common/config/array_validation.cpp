// Checks a configuration that was read from the drives. The syntax of names is not checked here, so
// that later firmware can accept more names without a new format level.
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <set>

#include "common/config/array_config.h"
#include "common/config/field_checks.h"
#include "common/config/host_group_edits.h"
#include "common/config/luns.h"
#include "common/config/names.h"
#include "common/config/port_edits.h"
#include "common/config/schedule_edits.h"
#include "common/config/store_config.h"
#include "common/config/volume_edits.h"
#include "common/format/journal_pool_layout.h"
#include "common/format/metadata_layout.h"
#include "common/reservations/state.h"

namespace dyad {
namespace {

constexpr uint64_t min_journal_record_capacity = 256;

Status validate_port(const wire::PortConfig& port) {
  RETURN_IF_ERROR(parse_endpoint(port.listen_address()).status());
  return parse_endpoint(port.advertised_address()).status();
}

Status validate_slot(const wire::SlotConfig& slot) {
  RETURN_IF_ERROR(check_range("nvme_port_count", slot.nvme_ports_size(), 1, max_nvme_port_count));
  for (const wire::PortConfig& port : slot.nvme_ports()) {
    RETURN_IF_ERROR(add_context("nvme_ports", validate_port(port)));
  }
  RETURN_IF_ERROR(
      check_range("iscsi_port_count", slot.iscsi_ports_size(), 0, max_iscsi_port_count));
  std::set<uint32_t> port_indexes;
  for (int position = 0; position < slot.iscsi_ports_size(); ++position) {
    RETURN_IF_ERROR(add_context("iscsi_ports", validate_port(slot.iscsi_ports(position))));
    const uint32_t port_index = get_iscsi_port_index(slot, position);
    RETURN_IF_ERROR(check_range("port_index", port_index, 0, max_iscsi_port_count - 1));
    RETURN_IF_ERROR(insert_unique("port_index", port_index, port_indexes));
  }
  RETURN_IF_ERROR(add_context("mirror_port", validate_port(slot.mirror_port())));
  RETURN_IF_ERROR(add_context("image_port", validate_port(slot.image_port())));
  return add_context("management_port", validate_port(slot.management_port()));
}

Status validate_array_fields(const wire::ArrayConfig& config) {
  RETURN_IF_ERROR(check_range("uuid_length", config.uuid().size(), uuid_bytes, uuid_bytes));
  RETURN_IF_ERROR(check_range("nqn_length", config.nqn().size(), 1, max_qualified_name_length));
  RETURN_IF_ERROR(check_range("iqn_length", config.iqn().size(), 0, max_qualified_name_length));
  RETURN_IF_ERROR(check_range("cache_bytes", config.cache_bytes(), page_bytes, max_cache_bytes));
  RETURN_IF_ERROR(check_range("shard_count", config.shard_count(), 1, max_shard_count));
  RETURN_IF_ERROR(check_range("evacuated_slot", config.upgrade().evacuated_slot(), 0, 1));
  RETURN_IF_ERROR(check_range("host_count", config.hosts_size(), 0, max_host_count));
  RETURN_IF_ERROR(
      check_range("resync_priority", config.resync_priority(), 0, wire::ResyncPriority_MAX));
  RETURN_IF_ERROR(check_range("slot_count", config.slots_size(), 2, 2));
  for (const Slot slot : all_slots) {
    RETURN_IF_ERROR(add_context(fmt::format("slot {}", to_string(slot)),
                                validate_slot(get_slot_config(config, slot))));
  }
  const bool both_drained = config.slots(0).drained() && config.slots(1).drained();
  return both_drained ? make_input_error("both controllers are drained") : Status();
}

Status validate_extents(const ExtentConfigs& extents, uint64_t required_bytes,
                        uint64_t drive_bytes) {
  RETURN_IF_ERROR(check_range("extent_count", extents.size(), 1, max_volume_extent_count));
  for (const wire::ExtentConfig& extent : extents) {
    RETURN_IF_ERROR(check_multiple("offset_bytes", extent.offset_bytes(), stripe_unit_bytes));
    RETURN_IF_ERROR(check_multiple("length_bytes", extent.length_bytes(), stripe_unit_bytes));
    RETURN_IF_ERROR(check_range("offset_bytes", extent.offset_bytes(), 0, drive_bytes));
    RETURN_IF_ERROR(
        check_range("length_bytes", extent.length_bytes(), 1, drive_bytes - extent.offset_bytes()));
  }
  return check_range("extent_bytes", get_extent_bytes(extents), required_bytes, drive_bytes);
}

Status validate_layout(const wire::ArrayConfig& config, const wire::VolumeConfig& volume,
                       uint64_t drive_bytes) {
  RETURN_IF_ERROR(validate_volume_size(volume.size_bytes(), volume.block_bytes()));
  RETURN_IF_ERROR(check_multiple("size_bytes", volume.size_bytes(), volume.block_bytes()));
  const uint64_t capacity = volume.journal_record_capacity();
  RETURN_IF_ERROR(check_range("journal_record_capacity", capacity, min_journal_record_capacity,
                              choose_journal_record_capacity(max_cache_bytes)));
  RETURN_IF_ERROR(
      check_multiple("journal_record_capacity", capacity, journal_capacity_granularity));
  RETURN_IF_ERROR(check_range("layout", volume.layout(), 0, wire::VolumeConfig::Layout_MAX));
  RETURN_IF_ERROR(has_family(volume) ? validate_store_volume(config, volume) : Status());
  if (is_in_store(volume)) {
    return {};
  }
  if (!volume.metadata_extents().empty()) {
    RETURN_IF_ERROR(add_context(
        "metadata_extents",
        validate_extents(volume.metadata_extents(),
                         get_required_metadata_bytes(volume.size_bytes()), drive_bytes)));
  }
  return validate_extents(volume.extents(),
                          get_required_extent_bytes(volume.size_bytes(), capacity), drive_bytes);
}

Status validate_journal_pool(const wire::ArrayConfig& config, uint64_t drive_bytes) {
  if (!config.has_journal_pool()) {
    return {};
  }
  const JournalPoolLayout layout = get_journal_pool_layout(config);
  RETURN_IF_ERROR(check_range("segment_bytes", layout.segment_bytes,
                              JournalPoolLayout::min_segment_bytes,
                              JournalPoolLayout::max_segment_bytes));
  RETURN_IF_ERROR(
      check_multiple("segment_bytes", layout.segment_bytes, std::bit_floor(layout.segment_bytes)));
  RETURN_IF_ERROR(check_range("segments_per_shard", layout.segments_per_shard,
                              JournalPoolLayout::min_segments_per_shard,
                              max_cache_bytes / JournalPoolLayout::max_segment_bytes));
  const ExtentConfigs& halves = config.journal_pool().extents();
  RETURN_IF_ERROR(check_range("extent_count", halves.size(), all_slots.size(), all_slots.size()));
  for (const wire::ExtentConfig& half : halves) {
    RETURN_IF_ERROR(
        check_range("length_bytes", half.length_bytes(), layout.get_extent_bytes(), drive_bytes));
  }
  return validate_extents(halves, 0, drive_bytes);
}

Status check_extents_disjoint(const wire::ArrayConfig& config) {
  uint64_t previous_end = 0;
  for (const auto [offset, length] : list_allocated_extents(config)) {
    if (offset < previous_end) {
      return make_input_error("extents overlap at offset_bytes={}", offset);
    }
    previous_end = offset + length;
  }
  return {};
}

// Checks the volumes and hosts of one configuration against each other.
class ConfigValidator {
 public:
  ConfigValidator(const wire::ArrayConfig& config, uint64_t drive_bytes)
      : config_(config), drive_bytes_(drive_bytes) {}

  Status validate_config() {
    RETURN_IF_ERROR(validate_array_fields(config_));
    RETURN_IF_ERROR(add_context("store", validate_store(config_, drive_bytes_)));
    for (const wire::VolumeConfig& volume : config_.volumes()) {
      RETURN_IF_ERROR(add_context("volume " + volume.name(), add_volume(volume)));
    }
    if (config_.has_store() &&
        !std::ranges::is_sorted(config_.volumes(), {}, &wire::VolumeConfig::id)) {
      return make_input_error("the volumes are not in ascending order of ID");
    }
    for (const uint32_t nsid : config_.released_nsids()) {
      RETURN_IF_ERROR(add_context("released_nsids", add_nsid(nsid)));
    }
    RETURN_IF_ERROR(add_context("deleted_volumes", validate_deleted_volumes()));
    for (const wire::HostConfig& host : config_.hosts()) {
      RETURN_IF_ERROR(add_context("host " + host.name(), add_host(host)));
    }
    RETURN_IF_ERROR(validate_host_groups(config_));
    RETURN_IF_ERROR(validate_lun_histories(config_));
    RETURN_IF_ERROR(add_context("schedules", validate_schedules(config_)));
    RETURN_IF_ERROR(add_context("journal_pool", validate_journal_pool(config_, drive_bytes_)));
    return check_extents_disjoint(config_);
  }

 private:
  Status add_nsid(uint32_t nsid) {
    RETURN_IF_ERROR(check_range("nsid", nsid, 1, max_volume_count));
    return insert_unique("nsid", nsid, nsids_);
  }

  Status add_volume(const wire::VolumeConfig& volume) {
    RETURN_IF_ERROR(insert_unique("id", volume.id(), volume_ids_));
    mappable_ids_.insert(volume.id());
    RETURN_IF_ERROR(add_nsid(volume.nsid()));
    RETURN_IF_ERROR(insert_unique("name", volume.name(), volume_names_));
    return is_deleted(volume) ? make_input_error("it has a deletion") : validate_volume(volume);
  }

  Status validate_deleted_volumes() const {
    std::set<VolumeId> volume_ids = volume_ids_;
    std::set<uint32_t> free_nsids(config_.released_nsids().begin(), config_.released_nsids().end());
    for (const wire::VolumeConfig& volume : config_.store().deleted_volumes()) {
      RETURN_IF_ERROR(insert_unique("id", volume.id(), volume_ids));
      if (!is_deleted(volume) || !is_in_store(volume) || free_nsids.erase(volume.nsid()) == 0) {
        return make_input_error("id={} lacks a deletion, a family or a released NSID", volume.id());
      }
      RETURN_IF_ERROR(validate_volume(volume));
    }
    return {};
  }

  Status validate_volume(const wire::VolumeConfig& volume) const {
    RETURN_IF_ERROR(check_range("id", volume.id(), 1, config_.last_volume_id()));
    RETURN_IF_ERROR(check_range("uuid_length", volume.uuid().size(), uuid_bytes, uuid_bytes));
    RETURN_IF_ERROR(check_range("preferred_slot", volume.preferred_slot(), 0, 1));
    RETURN_IF_ERROR(decode_host_reservations(view_bytes(volume.host_reservations())).status());
    return validate_layout(config_, volume, drive_bytes_);
  }

  Status add_host(const wire::HostConfig& host) {
    RETURN_IF_ERROR(check_range("id", host.id(), 1, config_.last_host_id()));
    RETURN_IF_ERROR(insert_unique("id", host.id(), host_ids_));
    RETURN_IF_ERROR(insert_unique("name", host.name(), host_names_));
    for (const std::string& name : {host.nqn(), host.iqn()}) {
      RETURN_IF_ERROR(check_range("initiator_length", name.size(), 0, max_qualified_name_length));
      RETURN_IF_ERROR(name.empty() ? Status() : insert_unique("initiator", name, initiators_));
    }
    VolumeId previous_id = 0;
    for (const VolumeId volume_id : host.volume_ids()) {
      if (volume_id <= previous_id || !mappable_ids_.contains(volume_id)) {
        return make_input_error("volume_id={} is unknown or not in ascending order", volume_id);
      }
      previous_id = volume_id;
    }
    if (!std::ranges::is_sorted(host.read_only_volume_ids())) {
      return make_input_error("read_only_volume_ids is not in ascending order");
    }
    return validate_luns(config_, host);
  }

  const wire::ArrayConfig& config_;
  uint64_t drive_bytes_;
  std::set<VolumeId> volume_ids_;
  absl::flat_hash_set<VolumeId> mappable_ids_;  // The same, for up to 262,144 lookups.
  std::set<uint32_t> nsids_;
  std::set<std::string> volume_names_;
  std::set<HostId> host_ids_;
  std::set<std::string> host_names_;
  std::set<std::string> initiators_;
};

}  // namespace

Status validate_array_config(const wire::ArrayConfig& config, uint64_t drive_bytes) {
  // The enclosure verifies a growth, and raises drive_bytes in the same transaction.
  if (!config.store().former_drive_bytes().empty()) {
    drive_bytes = std::max(drive_bytes, config.store().drive_bytes());
  }
  return add_context("invalid array configuration",
                     ConfigValidator(config, drive_bytes).validate_config());
}

}  // namespace dyad
