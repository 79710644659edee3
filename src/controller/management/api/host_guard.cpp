#include "controller/management/api/host_guard.h"

#include <algorithm>
#include <set>

#include "common/config/host_edits.h"
#include "common/config/names.h"
#include "controller/management/api/health.h"

namespace dyad::api {
namespace {

// Only the mirror session lists the partner's paths; its mailbox has just their count. A partner
// that is silent may still serve them until its volumes have been taken over.
bool has_unlisted_paths(const ArrayView& view) {
  const ControllerView& partner = view.controllers[to_index(get_partner(view.local_slot))];
  return partner.online
             ? std::cmp_greater(partner.report.host_path_count(), partner.report.host_paths_size())
             : view.state == RedundancyState::offline && partner.report.host_path_count() > 0;
}

Status make_unlisted_paths_error(const ArrayView& view, const wire::HostConfig& host,
                                 std::string_view resource) {
  return make_error(StatusCode::kFailedPrecondition,
                    "host '{}' may be using {}: controller {} has connected hosts, and no mirror "
                    "session to list them; wait for that session, or use --force",
                    host.name(), resource, to_string(get_partner(view.local_slot)));
}

Status check_volume_unused(const ArrayView& view, const wire::HostConfig& host,
                           const wire::VolumeConfig& volume, bool is_deleted) {
  if (is_host_connected(view, host.id())) {
    return is_deleted
               ? make_error(StatusCode::kFailedPrecondition,
                            "host '{}' is connected to volume '{}': unmap it first, or use --force",
                            host.name(), volume.name())
               : make_error(StatusCode::kFailedPrecondition,
                            "host '{}' is connected and may be using volume '{}': disconnect it "
                            "first, or use --force",
                            host.name(), volume.name());
  }
  return has_unlisted_paths(view)
             ? make_unlisted_paths_error(view, host, fmt::format("volume '{}'", volume.name()))
             : Status();
}

// Returns, for each volume of `config`, whether `next_config` lacks it.
std::vector<bool> find_deleted_volumes(const wire::ArrayConfig& config,
                                       const wire::ArrayConfig& next_config) {
  std::set<VolumeId> next_ids;
  for (const wire::VolumeConfig& volume : next_config.volumes()) {
    next_ids.insert(volume.id());
  }
  std::vector<bool> is_deleted;
  for (const wire::VolumeConfig& volume : config.volumes()) {
    is_deleted.push_back(!next_ids.contains(volume.id()));
  }
  return is_deleted;
}

Status check_host_keeps_volumes(const ArrayView& view, const wire::HostConfig& host,
                                const wire::HostConfig& next_host,
                                const std::vector<bool>& is_deleted) {
  for (int index = 0; index < view.config->volumes_size(); ++index) {
    const wire::VolumeConfig& volume = view.config->volumes(index);
    if (is_volume_mapped(host, volume.id()) &&
        (is_deleted[index] || !is_volume_mapped(next_host, volume.id()) ||
         loses_write_access(host, next_host, volume.id()))) {
      return check_volume_unused(view, host, volume, is_deleted[index]);
    }
  }
  return {};
}

using PortList = std::vector<const wire::PortConfig*>;

// A port whose address changes counts as removed, because its hosts could not log in again.
PortList list_removed_iscsi_ports(const wire::ArrayConfig& config,
                                  const wire::ArrayConfig& next_config) {
  PortList ports;
  for (const Slot slot : all_slots) {
    for (const wire::PortConfig& port : get_slot_config(config, slot).iscsi_ports()) {
      const auto is_same = [&](const wire::PortConfig& next_port) {
        return next_port.listen_address() == port.listen_address();
      };
      if (std::ranges::none_of(get_slot_config(next_config, slot).iscsi_ports(), is_same)) {
        ports.push_back(&port);
      }
    }
  }
  return ports;
}

Status check_host_keeps_iscsi_path(const ArrayView& view, const wire::HostConfig& host,
                                   const wire::HostConfig& next_host,
                                   const PortList& removed_ports) {
  const bool keeps_iqn = is_same_iqn(host.iqn(), next_host.iqn());
  if (host.iqn().empty() || (keeps_iqn && removed_ports.empty())) {
    return {};
  }
  bool loses_path = false;
  for (const Slot slot : all_slots) {
    for (const wire::HostPath& path : get_live_report(view, slot).host_paths()) {
      if (path.host_id() != host.id() || !path.is_iscsi()) {
        continue;
      }
      const bool keeps_path =
          keeps_iqn && std::ranges::count(removed_ports, find_port(*view.config, slot, path)) == 0;
      // Without a mirror session, a local path does not reach the partner's volumes.
      if (keeps_path && is_usable_path(view, path) && !has_unlisted_paths(view)) {
        return {};
      }
      loses_path |= !keeps_path;
    }
  }
  if (has_unlisted_paths(view)) {
    return make_unlisted_paths_error(view, host, "an iSCSI path that the change ends");
  }
  return loses_path ? make_error(StatusCode::kFailedPrecondition,
                                 "the change would end the last iSCSI path of host '{}': "
                                 "disconnect it first, or use --force",
                                 host.name())
                    : Status();
}

}  // namespace

Status check_no_host_connected(const ArrayView& view, const wire::VolumeConfig& volume) {
  for (const wire::HostConfig& host : view.config->hosts()) {
    if (is_volume_mapped(host, volume.id())) {
      RETURN_IF_ERROR(check_volume_unused(view, host, volume, /*is_deleted=*/false));
    }
  }
  return {};
}

Status check_connected_hosts_keep_access(const ArrayView& view,
                                         const wire::ArrayConfig& next_config) {
  const std::vector<bool> is_deleted = find_deleted_volumes(*view.config, next_config);
  const PortList removed_ports = list_removed_iscsi_ports(*view.config, next_config);
  for (const wire::HostConfig& host : view.config->hosts()) {
    const StatusOr<const wire::HostConfig*> next_host = find_host(next_config, host.name());
    RETURN_IF_ERROR(check_host_keeps_volumes(
        view, host, *next_host.value_or(&wire::HostConfig::default_instance()), is_deleted));
    // A host that maps no volume may be removed while it is connected.
    if (next_host.ok()) {
      RETURN_IF_ERROR(check_host_keeps_iscsi_path(view, host, **next_host, removed_ports));
    }
  }
  return {};
}

}  // namespace dyad::api
