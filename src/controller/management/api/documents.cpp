#include "controller/management/api/documents.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "common/base/limits.h"
#include "common/config/host_edits.h"
#include "common/config/luns.h"
#include "common/config/port_edits.h"
#include "common/config/record_fields.h"
#include "common/config/snapshot_rules.h"
#include "common/config/volume_edits.h"
#include "controller/control_plane/drive_health.h"
#include "controller/frontend/common/front_end.h"
#include "controller/management/api/health.h"
#include "controller/management/api/pool.h"
#include "controller/management/api/warnings.h"
#include "controller/management/telemetry/documents.h"
#include "controller/management/upgrade/commands.h"
#include "controller/management/upgrade/components.h"
#include "controller/management/upgrade/upgrade_status.h"

namespace dyad::api {
namespace {

// A 64-bit ID is a string, because many JSON parsers round an integer above 2^53.
std::string format_id(uint64_t id) { return fmt::format("{:016x}", id); }

Json describe_slot(std::optional<Slot> slot) { return slot ? Json(to_string(*slot)) : Json(); }

Json describe_portals(const google::protobuf::RepeatedPtrField<wire::PortConfig>& ports) {
  Json portals = Json::array();
  for (const wire::PortConfig& port : ports) {
    portals.push_back(port.advertised_address());
  }
  return portals;
}

Json describe_portal_takeover(const wire::PortalReport& portals) {
  const bool is_known = portals.state() != wire::PortalReport::STARTING;
  const auto& addresses = portals.adopted_addresses();
  return {{"ready", is_known ? Json(portals.state() == wire::PortalReport::READY) : Json()},
          {"cause", portals.cause()},
          {"adopted_addresses", std::vector(addresses.begin(), addresses.end())}};
}

Json describe_host_paths(const ArrayView& view, HostId host_id) {
  Json paths = Json::array();
  for (const Slot slot : all_slots) {
    for (const wire::HostPath& path : get_live_report(view, slot).host_paths()) {
      if (const auto* port =
              path.host_id() == host_id ? find_port(*view.config, slot, path) : nullptr) {
        paths.push_back({{"controller", to_string(slot)},
                         {"protocol", path.is_iscsi() ? "iscsi" : "nvme"},
                         {"portal", port->advertised_address()}});
      }
    }
  }
  return paths;
}

Json summarize_host(const ArrayView& view, const wire::HostConfig& host) {
  return {{"name", host.name()},
          {"nqn", host.nqn()},
          {"iqn", host.iqn()},
          {"has_dhchap_host_secret", !host.dhchap_host_secret().empty()},
          {"has_dhchap_controller_secret", !host.dhchap_controller_secret().empty()},
          {"chap_user", host.chap().user()},
          {"mutual_chap_user", host.mutual_chap().user()},
          {"all_volumes", host.maps_all_volumes()},
          {"volume_count",
           host.maps_all_volumes() ? view.config->volumes_size() : host.volume_ids_size()},
          {"paths", describe_host_paths(view, host.id())}};
}

Json summarize_hosts(const ArrayView& view) {
  Json hosts = Json::array();
  for (const wire::HostConfig& host : view.config->hosts()) {
    hosts.push_back(summarize_host(view, host));
  }
  return hosts;
}

Json sum_used_bytes(const ArrayView& view) {
  const auto& drives = get_drive_inventory(view).drives();
  uint64_t used_bytes = 0;
  for (const wire::DriveInventory::Drive& drive : drives) {
    used_bytes += drive.used_bytes();
  }
  return drives.empty() ? Json() : Json(used_bytes);
}

Json describe_partition(const wire::ArrayConfig& config, const wire::VolumeConfig& volume) {
  return is_in_store(volume) ? Json(get_partition_id(config, volume) - first_partition_id) : Json();
}

Json describe_free_space(const ArrayView& view) {
  const FileSystemSpace& space = view.enclosure.space;
  return view.enclosure_reachable && space.total_bytes != 0 ? Json(space.free_bytes) : Json();
}

Json describe_components(const ArrayView& view) {
  Json components = Json::array();
  for (const upgrade::Component& component : upgrade::list_components(view)) {
    components.push_back(
        {{"node", component.node}, {"program", component.program}, {"version", component.version}});
  }
  return components;
}

}  // namespace

Json describe_array(const ArrayView& view) {
  const wire::ArrayConfig& config = *view.config;
  const Diagnosis diagnosis = diagnose_array(view);
  const wire::ControllerReport& report_a = get_live_report(view, Slot::a);
  const wire::ControllerReport& report_b = get_live_report(view, Slot::b);
  // No running controller knows how much data an absent cache holds.
  const auto describe_total = [is_known = count_volumes_without_cache(view) == 0](uint64_t bytes) {
    return is_known ? Json(bytes) : Json();
  };
  return {{"health", judge_health(view)},
          {"state", to_string(get_array_state(view))},
          {"cause", diagnosis.cause},
          {"remedy", diagnosis.remedy},
          {"warnings", describe_obstacles(find_warnings(view))},
          {"name", config.name()},
          {"nqn", config.nqn()},
          {"iqn", config.iqn()},
          {"reported_by", to_string(view.local_slot)},
          {"generation", view.generation},
          {"balanced", view.balanced},
          {"enclosure_reachable", view.enclosure_reachable},
          {"mirror_connected", view.mirror_connected},
          {"mirror_protocol", view.mirror_protocol},
          {"format_level", config.format_level()},
          {"power_loss_protection", get_power_loss_protection(view)},
          {"resync_priority", get_resync_priority_name(config)},
          {"takeover_count", get_takeover_count(config, *view.records)},
          {"cache_bytes", config.cache_bytes()},
          {"dirty_bytes", describe_total(report_a.dirty_bytes() + report_b.dirty_bytes())},
          {"single_copy_bytes",
           describe_total(report_a.single_copy_bytes() + report_b.single_copy_bytes())},
          {"capacity_bytes", view.drive_bytes * drive_count},
          {"allocated_bytes", get_allocated_bytes(config)},
          {"used_bytes", sum_used_bytes(view)},
          {"file_system_free_bytes", describe_free_space(view)},
          {"pool", describe_pool(view)},
          {"io", telemetry::describe_recent_io(view, all_slots)},
          {"resync", telemetry::describe_resync(view)},
          {"controllers",
           Json::array({describe_controller(view, Slot::a), describe_controller(view, Slot::b)})},
          {"components", describe_components(view)},
          {"volumes", describe_volumes(view)},
          {"hosts", summarize_hosts(view)},
          {"upgrade", describe_upgrade(view)}};
}

Json describe_controller(const ArrayView& view, Slot slot) {
  const wire::SlotConfig& config = get_slot_config(*view.config, slot);
  const ControllerView& controller = view.controllers[to_index(slot)];
  const wire::ControllerReport& report = get_live_report(view, slot);
  const auto is_owned = [&](const wire::VolumeConfig& volume) {
    return get_volume_view(view, volume.id()).owner == slot;
  };
  return {{"slot", to_string(slot)},
          {"online", controller.online},
          {"serving", report.serving()},
          {"drained", config.drained()},
          {"safe_to_remove", is_safe_to_remove(view, slot)},
          {"firmware", controller.report.firmware().version()},
          {"image_id", controller.report.firmware().image_id()},
          {"boot_id", format_id(controller.report.boot_id())},
          {"management_address", config.management_port().advertised_address()},
          {"nvme_portals", describe_portals(config.nvme_ports())},
          {"iscsi_portals", describe_portals(config.iscsi_ports())},
          {"volume_count", std::ranges::count_if(view.config->volumes(), is_owned)},
          {"host_path_count", report.host_path_count()},
          {"portal_takeover", describe_portal_takeover(report.portals())},
          {"dependent_hosts", list_dependent_hosts(view, slot)},
          {"dirty_bytes", report.dirty_bytes()},
          {"single_copy_bytes", report.single_copy_bytes()},
          {"unjournaled_bytes", report.unjournaled_bytes()},
          {"io", telemetry::describe_recent_io(view, std::array{slot})},
          {"read_count", report.read_count()},
          {"write_count", report.write_count()},
          {"resync_sent_bytes", report.resync_sent_bytes()},
          {"drive_traffic", describe_drive_traffic(report)}};
}

Json describe_volume(const ArrayView& view, const wire::VolumeConfig& volume) {
  const VolumeView& volume_view = get_volume_view(view, volume.id());
  const std::optional<uint64_t> used_bytes = find_used_bytes(view, volume);
  const std::optional<uint64_t> snapshot_bytes = find_snapshot_bytes(view, volume);
  Json required_cache_ids = Json::array();
  for (const CacheId cache_id : volume_view.required_cache_ids) {
    required_cache_ids.push_back(format_id(cache_id));
  }
  return {{"name", volume.name()},
          {"id", volume.id()},
          {"nsid", volume.nsid()},
          {"lun", get_host_visible_lun(get_default_lun(volume))},
          {"uuid", format_uuid(volume.uuid())},
          {"size_bytes", volume.size_bytes()},
          {"used_bytes", used_bytes ? Json(*used_bytes) : Json()},
          {"snapshot_bytes", snapshot_bytes ? Json(*snapshot_bytes) : Json()},
          {"block_bytes", volume.block_bytes()},
          {"read_only", volume.read_only()},
          {"snapshot_count", volume.snapshot_count()},
          {"clone_source", volume.clone_source().empty() ? Json() : Json(volume.clone_source())},
          {"restoring", is_restoring(volume)},
          {"max_iops", volume.max_operations_per_second()},
          {"max_bytes_per_second", volume.max_bytes_per_second()},
          {"owner", describe_slot(volume_view.owner)},
          {"preferred_owner", to_string(to_slot(volume.preferred_slot()))},
          {"pinned", !is_in_store(volume) || find_partition(view.config->store(),
                                                            get_partition_id(*view.config, volume))
                                                 ->is_pinned()},
          {"partition", describe_partition(*view.config, volume)},
          {"epoch", volume_view.epoch},
          {"state", to_string(can_serve_io(view) ? volume_view.state : RedundancyState::offline)},
          {"served", is_volume_served(view, volume.id())},
          {"required_cache_ids", std::move(required_cache_ids)}};
}

Json describe_volumes(const ArrayView& view) {
  Json volumes = Json::array();
  for (const wire::VolumeConfig& volume : view.config->volumes()) {
    volumes.push_back(describe_volume(view, volume));
  }
  return volumes;
}

Json describe_drives(const ArrayView& view) {
  Json drives = Json::array();
  for (const wire::DriveInventory::Drive& drive : get_drive_inventory(view).drives()) {
    drives.push_back({{"index", drives.size()},
                      {"path", drive.path()},
                      {"health", describe_drive_health(view, drives.size())},
                      {"use", describe_drive_use(view, drives.size())},
                      {"latency_ms", static_cast<double>(drive.latency_us()) / 1000},
                      {"size_bytes", view.drive_bytes},
                      {"used_bytes", drive.used_bytes()},
                      {"error_count", drive.error_count()},
                      {"last_error", drive.last_error()}});
  }
  return drives;
}

Json describe_host(const ArrayView& view, const wire::HostConfig& host, bool is_brief) {
  const std::map<VolumeId, uint32_t> luns =
      is_brief ? std::map<VolumeId, uint32_t>() : list_luns(*view.config, host);
  Json::array_t volume_names;
  Json::array_t read_only_names;
  Json::object_t lun_by_name;
  lun_by_name.reserve(luns.size());
  for (const wire::VolumeConfig& volume : view.config->volumes()) {
    if (!is_volume_mapped(host, volume.id())) {
      continue;
    }
    if (!is_brief) {
      // The names are unique, so this skips the linear search of operator[].
      lun_by_name.emplace_back(volume.name(), get_host_visible_lun(luns.at(volume.id())));
    }
    if (!is_brief || !host.maps_all_volumes()) {
      volume_names.emplace_back(volume.name());
    }
    if (is_mapping_read_only(host, volume.id())) {
      read_only_names.emplace_back(volume.name());
    }
  }
  Json document = summarize_host(view, host);
  document.get_ref<Json::object_t&>().reserve(2 * document.size());  // Growth copies all values.
  if (!is_brief) {
    document["luns"] = std::move(lun_by_name);
  }
  document["group"] = host.group();
  document["skips_relogin_delay"] = host.skips_relogin_delay();
  document["volumes"] = std::move(volume_names);
  document["read_only_volumes"] = std::move(read_only_names);
  document["all_read_only"] = host.maps_all_read_only();
  return document;
}

Json describe_upgrade(const ArrayView& view) {
  const upgrade::UpgradeStatus status = upgrade::get_upgrade_status(view);
  Json step_names = Json::array();
  for (const upgrade::StepInfo& step : upgrade::all_steps) {
    step_names.push_back(step.name);
  }
  Json running_images;
  for (const Slot slot : all_slots) {
    running_images[to_string(slot)] = describe_image(status.running_images[to_index(slot)]);
  }
  const upgrade::FormatConverter* converter = &upgrade::get_firmware_converter();
  return {{"phase", to_string(status.phase)},
          {"in_progress", status.in_progress},
          {"paused", status.paused},
          {"step", upgrade::get_step_name(status.step)},
          {"controller", describe_slot(status.current_slot)},
          {"obstacles", describe_obstacles(status.obstacles)},
          {"activation_obstacles", describe_obstacles(upgrade::check_activation(view, converter))},
          {"rollback_obstacles", describe_obstacles(upgrade::check_rollback(view, converter))},
          {"outdated_nodes", upgrade::list_outdated_nodes(view)},
          {"failure", status.failure},
          {"source", describe_image(status.source)},
          {"target", describe_image(status.target)},
          {"running", std::move(running_images)},
          {"assigned", {{"a", status.assigned_image_ids[0]}, {"b", status.assigned_image_ids[1]}}},
          {"revision", status.revision},
          {"note", status.note},
          {"on_trial", status.on_trial},
          {"format_level", status.format_level},
          {"steps", std::move(step_names)}};
}

Json describe_image(const wire::FirmwareImage& image) {
  if (image.id().empty() && image.version().empty()) {
    return nullptr;
  }
  return {{"id", image.id()},
          {"version", image.version()},
          {"min_format_level", image.min_format_level()},
          {"max_format_level", image.max_format_level()},
          {"min_mirror_protocol", image.min_mirror_protocol()},
          {"max_mirror_protocol", image.max_mirror_protocol()},
          {"substitute", image.substitute()}};
}

Json describe_obstacles(const upgrade::Obstacles& obstacles) {
  Json documents = Json::array();
  for (const auto& [code, cause, remedy] : obstacles) {
    documents.push_back({{"code", code}, {"cause", cause}, {"remedy", remedy}});
  }
  return documents;
}

}  // namespace dyad::api
