#include "config/host_edits.h"

#include <algorithm>
#include <limits>
#include <set>

#include "base/limits.h"
#include "config/names.h"
#include "config/volume_edits.h"

namespace dyad {
namespace {

StatusOr<int> find_host_index(const wire::ArrayConfig& config, std::string_view name) {
  for (int index = 0; index < config.hosts_size(); ++index) {
    if (config.hosts(index).name() == name) {
      return index;
    }
  }
  return make_error(StatusCode::kNotFound, "host '{}' does not exist", name);
}

StatusOr<std::set<VolumeId>> find_volume_ids(const wire::ArrayConfig& config,
                                             const std::vector<std::string>& names) {
  std::set<VolumeId> volume_ids;
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(const wire::VolumeConfig* volume, find_volume(config, name));
    volume_ids.insert(volume->id());
  }
  return volume_ids;
}

Status add_mappings(const wire::ArrayConfig& config, const VolumeSelection& volumes,
                    wire::HostConfig& host) {
  ASSIGN_OR_RETURN(std::set<VolumeId> volume_ids, find_volume_ids(config, volumes.names));
  if (volumes.all || host.maps_all_volumes()) {
    host.set_maps_all_volumes(true);
    host.clear_volume_ids();
    return {};
  }
  volume_ids.insert(host.volume_ids().begin(), host.volume_ids().end());
  host.mutable_volume_ids()->Assign(volume_ids.begin(), volume_ids.end());
  return {};
}

Status validate_host_names(const HostSpec& spec) {
  RETURN_IF_ERROR(validate_name("host", spec.name));
  if (spec.nqn.empty() && spec.iqn.empty()) {
    return make_input_error("host '{}' needs an NQN (--nqn) or an IQN (--iqn)", spec.name);
  }
  RETURN_IF_ERROR(spec.nqn.empty() ? Status() : validate_nqn(spec.nqn));
  return spec.iqn.empty() ? Status() : validate_iqn(spec.iqn);
}

Status check_new_host(const wire::ArrayConfig& config, const HostSpec& spec) {
  if (find_host_index(config, spec.name).ok()) {
    return make_error(StatusCode::kAlreadyExists, "host '{}' already exists", spec.name);
  }
  for (const wire::HostConfig& host : config.hosts()) {
    const bool has_same_nqn = !spec.nqn.empty() && host.nqn() == spec.nqn;
    if (has_same_nqn || (!spec.iqn.empty() && host.iqn() == spec.iqn)) {
      return make_error(StatusCode::kAlreadyExists, "{} already belongs to host '{}'",
                        has_same_nqn ? spec.nqn : spec.iqn, host.name());
    }
  }
  if (std::cmp_greater_equal(config.hosts_size(), max_host_count)) {
    return make_error(StatusCode::kResourceExhausted, "the array is at its limit of {} hosts",
                      max_host_count);
  }
  if (config.last_host_id() == std::numeric_limits<HostId>::max()) {
    return make_error(StatusCode::kResourceExhausted, "the array has used every host ID");
  }
  return {};
}

}  // namespace

StatusOr<const wire::HostConfig*> find_host(const wire::ArrayConfig& config,
                                            std::string_view name) {
  ASSIGN_OR_RETURN(const int index, find_host_index(config, name));
  return &config.hosts(index);
}

bool is_volume_mapped(const wire::HostConfig& host, VolumeId volume_id) {
  return host.maps_all_volumes() ||
         std::binary_search(host.volume_ids().begin(), host.volume_ids().end(), volume_id);
}

Status add_host(wire::ArrayConfig& config, const HostSpec& spec) {
  RETURN_IF_ERROR(validate_host_names(spec));
  RETURN_IF_ERROR(check_new_host(config, spec));
  wire::HostConfig host;
  host.set_id(config.last_host_id() + 1);
  host.set_name(spec.name);
  host.set_nqn(spec.nqn);
  host.set_iqn(spec.iqn);
  RETURN_IF_ERROR(add_mappings(config, spec.volumes, host));
  config.set_last_host_id(host.id());
  *config.add_hosts() = std::move(host);
  return {};
}

Status remove_host(wire::ArrayConfig& config, std::string_view name) {
  ASSIGN_OR_RETURN(const int index, find_host_index(config, name));
  config.mutable_hosts()->DeleteSubrange(index, 1);
  return {};
}

Status map_volumes(wire::ArrayConfig& config, std::string_view host_name,
                   const VolumeSelection& volumes) {
  ASSIGN_OR_RETURN(const int index, find_host_index(config, host_name));
  return add_mappings(config, volumes, *config.mutable_hosts(index));
}

Status unmap_volumes(wire::ArrayConfig& config, std::string_view host_name,
                     const VolumeSelection& volumes) {
  ASSIGN_OR_RETURN(const int index, find_host_index(config, host_name));
  ASSIGN_OR_RETURN(const std::set<VolumeId> removed_ids, find_volume_ids(config, volumes.names));
  wire::HostConfig& host = *config.mutable_hosts(index);
  std::set<VolumeId> kept_ids;
  for (const wire::VolumeConfig& volume : config.volumes()) {
    if (is_volume_mapped(host, volume.id()) && !volumes.all && !removed_ids.contains(volume.id())) {
      kept_ids.insert(volume.id());
    }
  }
  host.mutable_volume_ids()->Assign(kept_ids.begin(), kept_ids.end());
  host.set_maps_all_volumes(false);
  return {};
}

}  // namespace dyad
