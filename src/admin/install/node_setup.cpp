#include "admin/install/node_setup.h"

#include <absl/strings/str_replace.h>
#include <linux/magic.h>
#include <pwd.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <filesystem>

#include "admin/install/array_file.h"
#include "admin/install/subprocess.h"
#include "admin/provision/enclosure_session.h"
#include "admin/provision/initialize.h"
#include "common/boot/firmware_directory.h"
#include "common/config/node_config.h"
#include "common/format/versions.h"
#include "common/image/image.h"
#include "common/io/tcp_socket.h"

namespace dyad::install {
namespace {

namespace fs = std::filesystem;

constexpr const char* service_user_name = "dyad";
constexpr mode_t secret_file_mode = 0640;
// An installed node has its machine to itself, so its reactors may poll under load.
constexpr Duration poll_duration = 300us;

Status create_directories(const std::string& path) {
  std::error_code error;
  fs::create_directories(path, error);
  return error ? make_input_error("cannot create {}: {}", path, error.message()) : Status();
}

bool has_files(const std::string& directory) {
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; entry != end; entry.increment(error)) {
    if (entry->path().filename() != "lost+found") {
      return true;
    }
  }
  return false;
}

Status check_same_array(const NodeBundle& bundle) {
  const StatusOr<std::string> secret = read_secret_file(installed_secret_path);
  if (secret.ok() && *secret != bundle.secret) {
    return make_error(StatusCode::kAlreadyExists,
                      "{} differs: this machine belongs to another array, or missed a rotation. "
                      "Copy the current secret there, or run 'dyad node erase'",
                      installed_secret_path);
  }
  return absl::IsNotFound(secret.status()) ? Status() : secret.status();
}

// `directory` need not exist yet. `key` is its name in the array file.
Status check_persistent(std::string_view key, const std::string& directory) {
  struct statfs file_system{};
  fs::path path = directory;
  while (::statfs(path.c_str(), &file_system) != 0 && path.has_relative_path()) {
    path = path.parent_path();
  }
  if (file_system.f_type == TMPFS_MAGIC || file_system.f_type == RAMFS_MAGIC) {
    return make_input_error(
        "{}={} is on a tmpfs or ramfs, which a reboot empties: use a directory on a disk", key,
        directory);
  }
  return {};
}

// Gives the service user a directory that is new or empty, or that it owns already.
Status claim_directory(const std::string& path) {
  const passwd* user = ::getpwnam(service_user_name);
  if (user == nullptr) {
    return make_input_error("user '{}' does not exist: install the package", service_user_name);
  }
  RETURN_IF_ERROR(create_directories(path));
  struct stat attributes{};
  if (::stat(path.c_str(), &attributes) == 0 && attributes.st_uid == user->pw_uid) {
    return {};
  }
  if (has_files(path) || (attributes.st_mode & S_IWOTH) != 0) {
    return make_input_error(
        "{} holds files or is writable by all users: expected a directory "
        "that is new, empty and private, or owned by user '{}'",
        path, service_user_name);
  }
  if (::chown(path.c_str(), user->pw_uid, user->pw_gid) != 0 || ::chmod(path.c_str(), 0700) != 0) {
    return make_errno_error("cannot change the owner of " + path);
  }
  return {};
}

std::string quote_unit_value(const std::string& value) {
  return fmt::format("\"{}\"",
                     absl::StrReplaceAll(value, {{"%", "%%"}, {"\\", "\\\\"}, {"\"", "\\\""}}));
}

Status write_drop_in(const std::string& unit_name, std::string_view file_name,
                     std::string_view text) {
  const std::string directory = fmt::format("/etc/systemd/system/{}.d", unit_name);
  RETURN_IF_ERROR(create_directories(directory));
  return write_file_atomically(fmt::format("{}/{}", directory, file_name), text, 0644);
}

// The drop-in file makes systemd mount `data_directory` before the start, and unmount it only after
// the stop.
Status start_service(const std::string& unit_name, const std::string& data_directory) {
  RETURN_IF_ERROR(write_drop_in(
      unit_name, "mounts.conf",
      fmt::format("[Unit]\nRequiresMountsFor={}\n", quote_unit_value(data_directory))));
  return run_program({"systemctl", "enable", "--now", unit_name});
}

StatusOr<wire::ArrayConfig> parse_initial_config(const NodeBundle& bundle) {
  wire::ArrayConfig array_config;
  if (!array_config.ParseFromString(bundle.initial_config)) {
    return make_input_error("the bundle's initial_config is corrupt");
  }
  return array_config;
}

// The group gives the service access to block devices, and systemd limits that to `devices`.
Status grant_devices(const std::vector<std::string>& devices) {
  if (devices.empty()) {
    return {};
  }
  std::string text = "[Service]\nSupplementaryGroups=disk\nDevicePolicy=closed\n";
  for (const std::string& path : devices) {
    text += fmt::format("DeviceAllow={} rw\n", quote_unit_value(path));
  }
  return write_drop_in("dyad-enclosure.service", "devices.conf", text);
}

Status format_drives(const NodeBundle& bundle) {
  return run_program({"setpriv", "--reuid", service_user_name, "--regid", service_user_name,
                      bundle.drive_devices.empty() ? "--clear-groups" : "--groups=disk",
                      "dyad-enclosure", "--config", enclosure_config_path, "--format"});
}

// The service's drop-in file is written after the formatting. So if it exists, a directory without
// a store is unmounted or has lost its files.
Status check_drives_mounted(const std::string& drive_directory) {
  if (fs::exists("/etc/systemd/system/dyad-enclosure.service.d/mounts.conf") &&
      !fs::exists(fs::path(drive_directory) / "reservations.mdb")) {
    return make_error(StatusCode::kFailedPrecondition,
                      "drive_directory={} was formatted, but has no reservations.mdb: mount its "
                      "file system, or start over as install.md describes",
                      drive_directory);
  }
  return {};
}

StatusOr<std::vector<std::string>> write_trusted_keys(const std::vector<std::string>& pems,
                                                      std::string_view file_name_prefix) {
  std::vector<std::string> paths;
  for (const std::string& pem : pems) {
    paths.push_back(fmt::format("/etc/dyad/{}-{}.pub", file_name_prefix, paths.size() + 1));
    RETURN_IF_ERROR(write_file_atomically(paths.back(), pem, 0644));
  }
  return paths;
}

Status enable_enclosure_images(const std::vector<std::string>& key_pems, EnclosureConfig& config) {
  RETURN_IF_ERROR(claim_directory(installed_enclosure_firmware_directory));
  config.firmware_directory = installed_enclosure_firmware_directory;
  ASSIGN_OR_RETURN(config.trusted_key_files, write_trusted_keys(key_pems, "enclosure-trusted-key"));
  return {};
}

// Of /etc/dyad and /var/lib/dyad, the service then sees only the images and the public keys.
Status enable_portals_images(const ControllerConfig& config) {
  std::string key_arguments;
  std::string visible_paths = quote_unit_value("-" + config.firmware_directory);
  for (const std::string& path : config.trusted_key_files) {
    key_arguments += " --trusted-key " + quote_unit_value(path);
    visible_paths += " " + quote_unit_value("-" + path);
  }
  return write_drop_in(
      "dyad-portals.service", "firmware.conf",
      fmt::format("[Service]\nExecStart=\n"
                  "ExecStart=/usr/bin/dyad-portals --firmware-directory {} "
                  "--state-directory /run/dyad-portals/firmware{}\n"
                  "InaccessiblePaths=\nTemporaryFileSystem=/etc/dyad:ro /var/lib/dyad:ro\n"
                  "BindReadOnlyPaths={}\n",
                  quote_unit_value(config.firmware_directory), key_arguments, visible_paths));
}

Status install_enclosure(const NodeBundle& bundle) {
  RETURN_IF_ERROR(check_persistent("drive_directory", bundle.data_directory));
  ASSIGN_OR_RETURN(const wire::ArrayConfig array_config, parse_initial_config(bundle));
  const StatusOr<EnclosureConfig> existing = load_enclosure_config(enclosure_config_path);
  if (!absl::IsNotFound(existing.status())) {
    RETURN_IF_ERROR(existing.status());
    if (existing->drive_directory != bundle.data_directory ||
        (existing->drive_devices.empty() ? existing->drive_size : 0) != bundle.drive_bytes) {
      return make_error(StatusCode::kAlreadyExists, "{} has drive_directory={} and drive_size={}",
                        enclosure_config_path, existing->drive_directory, existing->drive_size);
    }
    RETURN_IF_ERROR(check_drives_mounted(existing->drive_directory));
  } else if (has_files(bundle.data_directory)) {
    return make_error(StatusCode::kAlreadyExists,
                      "drive_directory={} holds data, which initialization never overwrites",
                      bundle.data_directory);
  }
  RETURN_IF_ERROR(claim_directory(bundle.data_directory));
  RETURN_IF_ERROR(write_file_atomically(installed_secret_path, bundle.secret, secret_file_mode));
  // A repeated installation keeps the settings that the bundle does not have.
  EnclosureConfig config =
      existing.value_or(EnclosureConfig{.drive_directory = bundle.data_directory,
                                        .drive_size = bundle.drive_bytes,
                                        .poll_duration = poll_duration});
  // The list can be corrected until the formatting has succeeded.
  if (config.drive_devices != bundle.drive_devices &&
      fs::exists(fs::path(config.drive_directory) / "reservations.mdb")) {
    return make_error(StatusCode::kAlreadyExists, "{} has other drive_devices",
                      enclosure_config_path);
  }
  config.drive_devices = bundle.drive_devices;
  config.listen = bundle.enclosure_address;
  config.secret_file = installed_secret_path;
  config.cores = bundle.core_count;
  RETURN_IF_ERROR(enable_enclosure_images(bundle.trusted_key_pems, config));
  RETURN_IF_ERROR(save_enclosure_config(enclosure_config_path, config));
  RETURN_IF_ERROR(grant_devices(bundle.drive_devices));
  RETURN_IF_ERROR(format_drives(bundle));
  RETURN_IF_ERROR(start_service("dyad-enclosure.service", bundle.data_directory));
  const auto add_store = [&](uint64_t drive_bytes, wire::ArrayConfig& new_config) {
    return add_initial_store(new_config, drive_bytes, bundle.drive_devices.size());
  };
  Status status =
      initialize_array(bundle.enclosure_address, bundle.secret, array_config, add_store);
  return status.ok() || absl::IsInvalidArgument(status)
             ? status
             : make_error(status.code(), "{}; see 'journalctl -u dyad-enclosure'",
                          get_message(status));
}

// A replacement that cannot read the format level fetches its partner's firmware. In a new array,
// the partner may be unable to read it too.
Status check_initial_firmware(const NodeBundle& bundle, const std::string& image_path) {
  if (bundle.initial_config.empty()) {
    return {};
  }
  ASSIGN_OR_RETURN(const std::string contents, read_file(image_path, image::max_image_bytes));
  const StatusOr<image::Image> firmware = image::parse_image(contents);
  if (!firmware.ok()) {
    return make_input_error("cannot install {}: {}", image_path, get_message(firmware.status()));
  }
  if (!image::can_read_level(firmware->manifest, format_levels.max)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "firmware {} in {} cannot read the new array's format level {}: use the "
                      "package and firmware of the machine that runs 'dyad init'",
                      firmware->manifest.version(), image_path, format_levels.max);
  }
  return {};
}

// The supervisor runs as the service user, so that the user owns the files.
Status install_firmware(const std::string& factory_image_path) {
  RETURN_IF_ERROR(claim_directory(installed_firmware_directory));
  if (supervisor::FirmwareDirectory(installed_firmware_directory, {}).load_state().ok()) {
    return {};
  }
  return run_program({"setpriv", "--reuid", service_user_name, "--regid", service_user_name,
                      "--clear-groups", "dyad-supervisor", "--config", controller_config_path,
                      "--install", factory_image_path});
}

// Finds the causes for which a replacement would fail at every boot. It checks nothing while the
// enclosure is down.
Status check_replacement(const NodeBundle& bundle, Slot slot) {
  ASSIGN_OR_RETURN(EnclosureSession enclosure,
                   EnclosureSession::open(bundle.enclosure_address, bundle.secret));
  const StatusOr<ReservationTable> table = enclosure.read_table();
  if (absl::IsUnauthenticated(table.status())) {
    return make_error(StatusCode::kFailedPrecondition,
                      "{}: replace 'secret' beside the array file with the enclosure's {}",
                      get_message(table.status()), installed_secret_path);
  }
  if (!table.ok()) {
    return {};
  }
  ASSIGN_OR_RETURN(const wire::ArrayConfig config, decode_array_config(*table));
  const std::string& address = get_slot_config(config, slot).management_port().listen_address();
  if (!check_bindable({.host = parse_endpoint(address)->host}).ok()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "this machine lacks controller {}'s management address {}: give it the "
                      "addresses of the machine that it replaces",
                      to_string(slot), address);
  }
  return {};
}

Status install_controller(const NodeBundle& bundle, const std::string& factory_image_path) {
  RETURN_IF_ERROR(check_persistent("cache_directory", bundle.data_directory));
  RETURN_IF_ERROR(check_initial_firmware(bundle, factory_image_path));
  ControllerConfig config{.cache_file = fs::path(bundle.data_directory) / "cache",
                          .firmware_directory = installed_firmware_directory,
                          .poll_duration = poll_duration};
  ASSIGN_OR_RETURN(config.slot, parse_slot(bundle.node_name));
  if (bundle.initial_config.empty()) {
    RETURN_IF_ERROR(check_replacement(bundle, config.slot));
  }
  const StatusOr<ControllerConfig> existing = load_controller_config(controller_config_path);
  if (!absl::IsNotFound(existing.status())) {
    RETURN_IF_ERROR(existing.status());
    if (existing->slot != config.slot || existing->cache_file != config.cache_file) {
      return make_error(StatusCode::kAlreadyExists,
                        "this machine is already controller {} with cache_file={}",
                        to_string(existing->slot), existing->cache_file);
    }
    config = *existing;
  }
  config.enclosure = bundle.enclosure_address;
  config.secret_file = installed_secret_path;
  config.cache_battery_backed = bundle.cache_battery_backed;
  config.cores = bundle.core_count;
  RETURN_IF_ERROR(claim_directory(bundle.data_directory));
  RETURN_IF_ERROR(write_file_atomically(installed_secret_path, bundle.secret, secret_file_mode));
  ASSIGN_OR_RETURN(config.trusted_key_files,
                   write_trusted_keys(bundle.trusted_key_pems, "trusted-key"));
  RETURN_IF_ERROR(save_controller_config(controller_config_path, config));
  RETURN_IF_ERROR(install_firmware(factory_image_path));
  RETURN_IF_ERROR(enable_portals_images(config));
  return start_service("dyad-controller.service", bundle.data_directory);
}

Status begin_setup() {
  if (::geteuid() != 0) {
    return make_error(StatusCode::kPermissionDenied, "installing a node needs root");
  }
  ::umask(S_IWGRP | S_IWOTH);
  return {};
}

}  // namespace

Status upgrade_node(const std::vector<std::string>& key_paths) {
  RETURN_IF_ERROR(begin_setup());
  if (fs::exists(controller_config_path)) {
    ASSIGN_OR_RETURN(const ControllerConfig config, load_controller_config(controller_config_path));
    RETURN_IF_ERROR(enable_portals_images(config));
    RETURN_IF_ERROR(run_program({"systemctl", "daemon-reload"}));
    if (!fs::exists(enclosure_config_path)) {
      return {};
    }
  }
  ASSIGN_OR_RETURN(EnclosureConfig config, load_enclosure_config(enclosure_config_path));
  if (!config.firmware_directory.empty()) {
    return {};
  }
  RETURN_IF_ERROR(image::load_trusted_keys(key_paths).status());
  std::vector<std::string> key_pems;
  for (const std::string& path : key_paths) {
    ASSIGN_OR_RETURN(key_pems.emplace_back(), read_file(path, 4 * kib));
  }
  RETURN_IF_ERROR(enable_enclosure_images(key_pems, config));
  return save_enclosure_config(enclosure_config_path, config);
}

Status install_node(const NodeBundle& bundle, const std::string& factory_image_path) {
  RETURN_IF_ERROR(begin_setup());
  RETURN_IF_ERROR(check_same_array(bundle));
  return bundle.node_name == enclosure_node_name ? install_enclosure(bundle)
                                                 : install_controller(bundle, factory_image_path);
}

}  // namespace dyad::install
