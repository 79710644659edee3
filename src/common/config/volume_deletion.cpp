#include "common/config/volume_deletion.h"

#include <algorithm>
#include <map>
#include <ranges>

#include "common/base/units.h"
#include "common/config/host_edits.h"
#include "common/config/luns.h"
#include "common/config/schedule_edits.h"
#include "common/config/snapshot_rules.h"

namespace dyad {
namespace {

using VolumeConfigs = google::protobuf::RepeatedPtrField<wire::VolumeConfig>;

std::optional<wire::VolumeConfig> take_volume(VolumeConfigs& volumes, VolumeId volume_id) {
  const auto position = std::ranges::find(volumes, volume_id, &wire::VolumeConfig::id);
  if (position == volumes.end()) {
    return std::nullopt;
  }
  wire::VolumeConfig volume = std::move(*position);
  volumes.erase(position);
  return volume;
}

StatusOr<const wire::VolumeConfig*> find_deletable_volume(const wire::ArrayConfig& config,
                                                          std::string_view name, bool force) {
  ASSIGN_OR_RETURN(const wire::VolumeConfig* volume, find_volume(config, name));
  if (const uint64_t now_us = config.store().retention_time_us();
      volume->lock_expiry_time_us() > now_us) {
    return make_error(StatusCode::kFailedPrecondition,
                      "volume '{}' has a snapshot that is locked for another {}", name,
                      format_duration(1us * (volume->lock_expiry_time_us() - now_us)));
  }
  for (const wire::HostConfig& host : config.hosts()) {
    if (!force && !host.maps_all_volumes() && is_volume_mapped(host, volume->id())) {
      return make_error(StatusCode::kFailedPrecondition,
                        "volume '{}' is mapped to host '{}': unmap it first, or use --force", name,
                        host.name());
    }
  }
  return volume;
}

// Removes the volume from config.volumes() and from every host, and releases its addresses.
std::optional<wire::VolumeConfig> withdraw_volume(wire::ArrayConfig& config, VolumeId volume_id) {
  std::optional<wire::VolumeConfig> volume = take_volume(*config.mutable_volumes(), volume_id);
  if (!volume) {
    return std::nullopt;
  }
  for (wire::HostConfig& host : *config.mutable_hosts()) {
    release_luns(config, host, {&*volume});
    const auto mapping = std::find(host.volume_ids().begin(), host.volume_ids().end(), volume_id);
    if (mapping != host.volume_ids().end()) {
      host.mutable_volume_ids()->erase(mapping);
    }
  }
  config.add_released_nsids(volume->nsid());
  return volume;
}

void remove_released_nsid(wire::ArrayConfig& config, uint32_t nsid) {
  auto& nsids = *config.mutable_released_nsids();
  nsids.erase(std::find(nsids.begin(), nsids.end(), nsid));
}

}  // namespace

Status delete_volume(wire::ArrayConfig& config, std::string_view name, bool force) {
  ASSIGN_OR_RETURN(const wire::VolumeConfig* volume, find_deletable_volume(config, name, force));
  erase_volume(config, volume->id());
  return {};
}

Status retain_volume(wire::ArrayConfig& config, std::string_view name, bool force,
                     int64_t unix_time_ms) {
  ASSIGN_OR_RETURN(const wire::VolumeConfig* volume, find_deletable_volume(config, name, force));
  if (!check_snapshot_support(config, *volume).ok()) {
    erase_volume(config, volume->id());
    return {};
  }
  RETURN_IF_ERROR(check_not_restoring(*volume));
  // A host can be removed or replaced before the volume returns.
  RETURN_IF_ERROR(clear_volume_reservations(config, name));
  wire::StoreConfig& store = *config.mutable_store();
  wire::VolumeConfig& deleted = *store.add_deleted_volumes() =
      withdraw_volume(config, volume->id()).value();
  deleted.mutable_deletion()->set_unix_time_ms(unix_time_ms);
  deleted.mutable_deletion()->set_expiry_time_us(store.retention_time_us() +
                                                 deleted_volume_retention / 1us);
  return {};
}

StatusOr<const wire::VolumeConfig*> find_deleted_volume(const wire::ArrayConfig& config,
                                                        std::string_view name_or_uuid) {
  for (const wire::VolumeConfig& volume : std::views::reverse(config.store().deleted_volumes())) {
    if (!volume.has_import_state() &&
        (volume.name() == name_or_uuid || format_uuid(volume.uuid()) == name_or_uuid)) {
      return &volume;
    }
  }
  return make_error(StatusCode::kNotFound, "no deleted volume has the name or UUID '{}'",
                    name_or_uuid);
}

Status undelete_volume(wire::ArrayConfig& config, std::string_view name_or_uuid,
                       std::string_view new_name) {
  ASSIGN_OR_RETURN(const wire::VolumeConfig* deleted, find_deleted_volume(config, name_or_uuid));
  const std::string name(new_name.empty() ? deleted->name() : new_name);
  if (new_name.empty() && find_volume(config, name).ok()) {
    return make_error(StatusCode::kAlreadyExists,
                      "another volume has the name '{}': choose a new one with --as", name);
  }
  RETURN_IF_ERROR(check_volume_name_free(config, name));
  RETURN_IF_ERROR(check_capacity(config, sum_volume_bytes(config) + deleted->size_bytes()));

  VolumeConfigs& volumes = *config.mutable_volumes();
  wire::VolumeConfig& volume = *volumes.Add() =
      take_volume(*config.mutable_store()->mutable_deleted_volumes(), deleted->id()).value();
  volume.set_name(name);
  volume.clear_deletion();
  remove_released_nsid(config, volume.nsid());
  assign_new_volume_luns(config, volume);
  std::ranges::sort(volumes.pointer_begin(), volumes.pointer_end(), {}, &wire::VolumeConfig::id);
  return {};
}

void erase_volume(wire::ArrayConfig& config, VolumeId volume_id) {
  withdraw_volume(config, volume_id);
  if (config.has_store()) {
    take_volume(*config.mutable_store()->mutable_deleted_volumes(), volume_id);
    remove_scheduled_volume(config, volume_id);
    remove_unused_families(config);
  }
}

uint32_t reclaim_nsid(wire::ArrayConfig& config) {
  std::map<uint32_t, VolumeId> deleted_ids_by_nsid;
  for (const wire::VolumeConfig& volume : config.store().deleted_volumes()) {
    deleted_ids_by_nsid[volume.nsid()] = volume.id();
  }
  const auto& nsids = config.released_nsids();
  const auto get_rank = [&](int index) {
    return std::pair(std::cmp_less_equal(nsids.size() - index, recent_release_count),
                     deleted_ids_by_nsid.contains(nsids[index]));
  };
  const uint32_t nsid = nsids[std::ranges::min(std::views::iota(0, nsids.size()), {}, get_rank)];
  if (const auto deleted = deleted_ids_by_nsid.find(nsid); deleted != deleted_ids_by_nsid.end()) {
    erase_volume(config, deleted->second);
  }
  remove_released_nsid(config, nsid);
  return nsid;
}

}  // namespace dyad
