#include "lab/array/provisioning.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <set>

#include "admin/install/subprocess.h"
#include "admin/provision/initialize.h"
#include "common/base/file_tree.h"
#include "common/base/network_namespace.h"
#include "common/base/polling.h"
#include "common/boot/firmware_directory.h"
#include "common/config/credentials.h"
#include "common/config/host_edits.h"
#include "common/config/node_config.h"
#include "common/config/parity.h"
#include "common/config/profile.h"
#include "common/config/volume_edits.h"
#include "common/format/features.h"
#include "lab/array/cpu_plan.h"
#include "lab/array/lab_network.h"
#include "lab/array/links.h"

namespace dyad::lab {
namespace {

std::vector<std::string> resolve_trusted_key_paths(const ArrayLayout& layout) {
  std::vector<std::string> paths = layout.list_trusted_key_paths();
  for (std::string& path : paths) {
    path = layout.get_path(path);
  }
  return paths;
}

// The array trusts this build's key, and the key beside its factory image.
Status copy_trusted_keys(const ArrayLayout& layout) {
  const std::string& image_path = layout.options.firmware_path;
  const std::set<std::string> key_paths{
      get_firmware_path(image::public_key_file_name),
      image_path.substr(0, image_path.rfind('/') + 1).append(image::public_key_file_name)};
  ASSIGN_OR_RETURN(const std::string directory,
                   create_directories(layout.get_path(key_directory_name)));
  int key_count = 0;
  for (const std::string& path : key_paths) {
    if (path_exists(path)) {
      RETURN_IF_ERROR(copy_file(path, fmt::format("{}/{}.pub", directory, ++key_count)));
    }
  }
  return {};
}

StatusOr<wire::FirmwareImage> install_firmware(const ArrayLayout& layout) {
  const std::string& image_path = layout.options.firmware_path;
  RETURN_IF_ERROR(copy_trusted_keys(layout));
  ASSIGN_OR_RETURN(wire::FirmwareImage manifest, verify_firmware(layout, image_path));
  RETURN_IF_ERROR(copy_file(image_path, layout.get_path(factory_image_file_name)));
  for (const Slot slot : all_slots) {
    RETURN_IF_ERROR(reset_controller(layout, slot, layout.get_path(factory_image_file_name)));
  }
  return manifest;
}

Status apply_controller_settings(const std::string& path,
                                 const std::vector<std::string>& settings) {
  const auto get_key = [](const std::string& line) {
    return line.substr(0, line.find_first_of(" ="));
  };
  for (const std::string& setting : settings) {
    ASSIGN_OR_RETURN(const std::string text, read_file(path, mib));
    std::vector<std::string> lines = absl::StrSplit(text, '\n', absl::SkipEmpty());
    std::erase_if(lines,
                  [&](const std::string& line) { return get_key(line) == get_key(setting); });
    lines.push_back(setting + "\n");
    RETURN_IF_ERROR(write_file(path, absl::StrJoin(lines, "\n")));
    RETURN_IF_ERROR(load_controller_config(path).status());
  }
  return {};
}

Status write_node_configs(const ArrayLayout& layout) {
  const ArrayOptions& options = layout.options;
  const CpuPlan cpu_plan(layout);
  const Duration poll_duration = cpu_plan.has_dedicated_cpus() ? 300us : 0us;
  for (const Slot slot : all_slots) {
    const ControllerConfig config{
        .slot = slot,
        .enclosure = layout.get_advertised_endpoint(slot, Service::enclosure),
        .secret_file = std::string(secret_file_name),
        .cache_file = layout.get_cache_directory(slot) + "/cache",
        .cache_battery_backed = !options.lacks_battery,
        .cores = options.core_count,
        .io_backend = options.io_backend,
        .firmware_directory = ArrayLayout::get_firmware_directory(slot),
        .trusted_key_files = layout.list_trusted_key_paths(),
        .map_cache_size = options.map_cache_bytes,
        .poll_duration = poll_duration,
        .first_cpu = cpu_plan.get_first_reactor_cpu(to_node(slot))};
    RETURN_IF_ERROR(save_controller_config(layout.get_config_path(to_node(slot)), config));
    RETURN_IF_ERROR(apply_controller_settings(layout.get_config_path(to_node(slot)),
                                              options.controller_settings));
  }
  if (options.uses_link_proxy()) {
    RETURN_IF_ERROR(link_proxy::save_proxy_config(layout.get_config_path(Node::proxy),
                                                  build_proxy_config(layout.ports)));
  }
  return save_enclosure_config(
      layout.get_config_path(Node::enclosure),
      {.listen = layout.get_enclosure_endpoint(),
       .secret_file = std::string(secret_file_name),
       .drive_directory = layout.drive_directory,
       .drive_size = options.drive_bytes,
       .write_rate = options.drive_write_rate,
       .cores = options.core_count,
       .io_backend = options.io_backend,
       .write_audit_file = std::string(write_audit_file_name),
       .poll_duration = poll_duration,
       .first_cpu = cpu_plan.get_first_reactor_cpu(Node::enclosure),
       .drive_devices = options.drive_devices,
       // The enclosure of an older release would refuse the keys.
       .firmware_directory = options.program_directory.empty()
                                 ? ArrayLayout::get_service_directory(Node::enclosure)
                                 : "",
       .trusted_key_files = layout.list_trusted_key_paths()});
}

StatusOr<Credentials> write_credentials(const ArrayLayout& layout) {
  ASSIGN_OR_RETURN(
      Credentials credentials,
      generate_credentials({layout.get_advertised_endpoint(Slot::a, Service::management),
                            layout.get_advertised_endpoint(Slot::b, Service::management)}));
  RETURN_IF_ERROR(write_file_atomically(layout.get_path(secret_file_name), credentials.secret));
  RETURN_IF_ERROR(write_file_atomically(layout.get_path(token_file_name), credentials.admin_token));
  RETURN_IF_ERROR(write_file_atomically(layout.get_path(certificate_file_name),
                                        credentials.access.certificate_pem(), 0644));
  return credentials;
}

Status write_profile(const ArrayLayout& layout, const std::string& nqn) {
  Profile profile{.nqn = nqn,
                  .certificate_file = std::string(certificate_file_name),
                  .token_file = std::string(token_file_name),
                  .network_namespace = LabNetwork(layout).get_host_namespace_path()};
  for (const Slot slot : all_slots) {
    profile.management_addresses[to_index(slot)] =
        layout.get_advertised_endpoint(slot, Service::management);
    profile.nvme_portals[to_index(slot)] = {layout.get_advertised_endpoint(slot, Service::nvme_0),
                                            layout.get_advertised_endpoint(slot, Service::nvme_1)};
  }
  return save_profile(layout.get_path(profile_file_name), profile);
}

SlotSpec build_slot_spec(const ArrayLayout& layout, Slot slot) {
  const auto build_port = [&](Service service) {
    return PortSpec{.listen = layout.get_listen_endpoint(slot, service),
                    .advertised = layout.get_advertised_endpoint(slot, service)};
  };
  return {.nvme_ports = {build_port(Service::nvme_0), build_port(Service::nvme_1)},
          .mirror_port = build_port(Service::mirror),
          .image_port = build_port(Service::image),
          .management_port = build_port(Service::management),
          .iscsi_ports = {build_port(Service::iscsi_0), build_port(Service::iscsi_1)}};
}

Status add_volumes_and_hosts(const ArrayOptions& options, uint64_t drive_bytes,
                             wire::ArrayConfig& config) {
  for (uint32_t number = 1; number <= options.volume_count; ++number) {
    const VolumeSpec volume{.name = fmt::format("vol{}", number),
                            .size_bytes = options.volume_bytes,
                            .block_bytes = options.block_bytes};
    RETURN_IF_ERROR(create_volume(config, drive_bytes, volume, fill_secure_random));
  }
  const auto get_host_name = [&] { return fmt::format("host{}", config.hosts_size() + 1); };
  for (const std::string& nqn : options.host_nqns) {
    RETURN_IF_ERROR(add_host(config, {.name = get_host_name(), .nqn = nqn, .volumes{.all = true}}));
  }
  for (const std::string& iqn : options.host_iqns) {
    RETURN_IF_ERROR(add_host(config, {.name = get_host_name(), .iqn = iqn, .volumes{.all = true}}));
  }
  return {};
}

Status complete_config(const ArrayOptions& options, uint32_t format_level, uint64_t drive_bytes,
                       wire::ArrayConfig& config) {
  RETURN_IF_ERROR(set_parity_count(config, options.parity_count));
  if (has_feature(format_level, Feature::store)) {
    StoreSpec spec = build_store_spec(drive_bytes, options.drive_devices.size());
    spec.drive_bytes = std::min(spec.drive_bytes, options.drive_bytes);
    RETURN_IF_ERROR(create_store(config, spec));
  }
  config.set_format_level(format_level);
  return add_volumes_and_hosts(options, drive_bytes, config);
}

Status provision_array(const LabArray& array) {
  const ArrayLayout& layout = array.get_layout();
  RETURN_IF_ERROR(save_manifest(layout));
  ASSIGN_OR_RETURN(const wire::FirmwareImage firmware, install_firmware(layout));
  RETURN_IF_ERROR(write_node_configs(layout));
  ASSIGN_OR_RETURN(const Credentials credentials, write_credentials(layout));

  const ArraySpec spec{
      .name = fmt::format("lab-{}", layout.ports.first_port),
      .cache_bytes = layout.options.cache_bytes,
      .shard_count = layout.options.core_count,
      .slots = {build_slot_spec(layout, Slot::a), build_slot_spec(layout, Slot::b)},
      .access = credentials.access};
  ASSIGN_OR_RETURN(const wire::ArrayConfig config, build_initial_config(spec, fill_secure_random));
  const auto fit_to_drives = [&](uint64_t drive_bytes, wire::ArrayConfig& new_config) {
    return complete_config(layout.options,
                           std::min(layout.options.max_format_level, firmware.max_format_level()),
                           drive_bytes, new_config);
  };
  if (layout.options.drive_devices.empty()) {  // Bad options then start no process.
    wire::ArrayConfig trial_config = config;
    RETURN_IF_ERROR(fit_to_drives(layout.options.drive_bytes, trial_config));
  }

  // This build formats the drives even for the enclosure of release 1.2.0, which lacks the flag.
  RETURN_IF_ERROR(install::run_program({get_program_path("dyad-enclosure"), "--config",
                                        layout.get_config_path(Node::enclosure), "--format"}));
  RETURN_IF_ERROR(array.start_node(Node::enclosure));
  const Status status =
      run_in_network_namespace(LabNetwork(layout).get_node_namespace_path(Node::enclosure), [&] {
        return initialize_array(layout.get_enclosure_endpoint(), credentials.secret, config,
                                fit_to_drives);
      });
  RETURN_IF_ERROR(array.check_running(Node::enclosure));
  RETURN_IF_ERROR(status);
  // The profile comes last: its presence shows that the array is complete.
  return write_profile(layout, config.nqn());
}

Status allocate_resources(ArrayLayout& layout) {
  ASSIGN_OR_RETURN(layout.ports, allocate_port_block(layout.directory));
  // The port block names the namespaces. Its previous holder may have been killed.
  RETURN_IF_ERROR(LabNetwork(layout).remove_namespaces());
  if (const std::string& parent = layout.options.cache_directory; !parent.empty()) {
    ASSIGN_OR_RETURN(layout.cache_directory, create_unique_directory(parent));
  }
  if (const std::string& parent = layout.options.drive_directory; !parent.empty()) {
    ASSIGN_OR_RETURN(layout.drive_directory, create_unique_directory(parent));
  }
  return {};
}

}  // namespace

StatusOr<LabArray> create_array(const std::string& directory, const ArrayOptions& options,
                                ProcessLifetime lifetime) {
  if (!path_exists(options.firmware_path)) {
    return make_error(StatusCode::kNotFound,
                      "firmware image {} does not exist; 'make firmware' builds the images",
                      options.firmware_path);
  }
  if (options.has_ipv6_portals && !options.has_network_namespaces) {
    return make_input_error("--ipv6 needs --network-namespaces");
  }
  ArrayLayout layout{.options = options};
  ASSIGN_OR_RETURN(layout.directory, create_directories(directory));
  for (const std::string& path : layout.list_state_paths()) {
    if (path_exists(path)) {
      return make_error(StatusCode::kAlreadyExists,
                        "a new array would overwrite {}; use another directory", path);
    }
  }
  Status status = allocate_resources(layout);
  LabArray array(layout, lifetime);
  if (status.ok()) {
    status = provision_array(array);
  }
  if (status.ok()) {
    return array;
  }
  array.kill_nodes(all_nodes).IgnoreError();
  LabNetwork(layout).remove_namespaces().IgnoreError();
  remove_array_state(layout).IgnoreError();
  return status;
}

StatusOr<wire::FirmwareImage> verify_firmware(const ArrayLayout& layout,
                                              const std::string& image_path) {
  ASSIGN_OR_RETURN(const auto keys, image::load_trusted_keys(resolve_trusted_key_paths(layout)));
  ASSIGN_OR_RETURN(const std::string contents, read_file(image_path, image::max_image_bytes));
  const StatusOr<image::Image> image = image::verify_image(contents, keys);
  if (!image.ok()) {
    return make_error(image.status().code(), "{}: {}", image_path, get_message(image.status()));
  }
  return image->manifest;
}

Status reset_controller(const ArrayLayout& layout, Slot slot, const std::string& image_path) {
  const std::string cache_directory = layout.get_path(layout.get_cache_directory(slot));
  const std::string firmware_directory = layout.get_path(ArrayLayout::get_firmware_directory(slot));
  layout.remove_cache(slot);
  RETURN_IF_ERROR(remove_tree(cache_directory));
  RETURN_IF_ERROR(remove_tree(firmware_directory));
  RETURN_IF_ERROR(remove_tree(layout.get_path(ArrayLayout::get_service_directory(to_node(slot)))));
  RETURN_IF_ERROR(create_directories(cache_directory).status());
  return supervisor::install_factory_image(firmware_directory, image_path,
                                           resolve_trusted_key_paths(layout));
}

Status remove_array_state(const ArrayLayout& layout) {
  layout.remove_caches();
  for (const std::string& path : layout.list_state_paths()) {
    RETURN_IF_ERROR(remove_tree(path));
  }
  return release_port_block(layout.ports, layout.directory);
}

}  // namespace dyad::lab
