#include "admin/install/array_setup.h"

#include <unistd.h>

#include <regex>

#include <absl/strings/escaping.h>
#include "admin/install/node_bundle.h"
#include "admin/install/node_setup.h"
#include "admin/install/subprocess.h"
#include "admin/provision/initialize.h"
#include "admin/provision/secret_files.h"
#include "common/base/file.h"
#include "common/config/credentials.h"
#include "common/config/node_config.h"
#include "common/config/parity.h"
#include "common/config/profile.h"
#include "common/config/secret_watcher.h"
#include "common/image/signing.h"

namespace dyad::install {
namespace {

constexpr std::string_view token_file_name = "token";
constexpr std::string_view certificate_file_name = "certificate.pem";
// A serialized wire::ArrayConfig. It exists while an initialization is unfinished.
constexpr std::string_view initial_config_file_name = "initial-config";

bool file_exists(const std::string& path) { return ::access(path.c_str(), F_OK) == 0; }

std::string get_bundle_path(const ArrayFile& file, const NodeSpec& node) {
  return file.get_path(node.name + ".bundle");
}

std::vector<std::string> build_remote_command(const NodeSpec& node,
                                              const std::vector<std::string>& arguments) {
  std::vector<std::string> command = node.remote_shell;
  command.insert(command.end(), arguments.begin(), arguments.end());
  return command;
}

// Runs `dyad node ARGUMENTS FILE` on the node's machine, where FILE has `file_contents`.
Status run_node_command(const NodeSpec& node, const std::vector<std::string>& arguments,
                        const std::string& file_contents) {
  fmt::print(stderr, "{}: dyad node {}\n", node.name, arguments.front());
  std::vector<std::string> command = build_remote_command(node, {"dyad", "node"});
  command.insert(command.end(), arguments.begin(), arguments.end());
  command.emplace_back("/dev/stdin");
  return run_program(command, file_contents);
}

// Fails unless the node's machine has this array's current or staged secret, so that a wrong
// remote_shell receives no secret. It needs no `dyad` command there, whose package may be older.
Status check_membership(const ArrayFile& file, const NodeSpec& node, bool may_be_blank) {
  const std::vector<std::string> command = build_remote_command(
      node,
      {"find", "/etc/dyad/", "-path", installed_secret_path, "-exec", "sha256sum", "{}", "+"});
  ASSIGN_OR_RETURN(const std::string output, read_program_output(command));
  if (output.find(installed_secret_path) == std::string::npos) {
    return may_be_blank ? Status()
                        : make_error(StatusCode::kFailedPrecondition,
                                     "the remote_shell of node {} leads to a machine without {}",
                                     node.name, installed_secret_path);
  }
  const std::string secret_path = file.get_path(secret_file_name);
  for (const std::string& path : {secret_path, get_staged_secret_path(secret_path)}) {
    const StatusOr<std::string> secret = read_secret_file(path);
    for (const char* line_end : {"", "\n", "\r\n"}) {
      if (secret.ok() && output.find(absl::BytesToHexString(hash_token(*secret + line_end))) !=
                             std::string::npos) {
        return {};
      }
    }
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "the machine of node {} belongs to another array, or it or {} missed a "
                    "rotation: correct the remote_shell, copy the current {}, or run 'dyad node "
                    "erase' on a spare",
                    node.name, secret_path, installed_secret_path);
}

// The remote_shell of another node would restart a controller that is not drained.
Status check_role(const NodeSpec& node) {
  const bool is_enclosure = node.name == enclosure_node_name;
  const StatusOr<std::string> text = read_program_output(build_remote_command(
      node, {"cat", is_enclosure ? enclosure_config_path : controller_config_path}));
  const std::regex slot_line(fmt::format(R"((^|\n)\s*slot\s*=\s*["']{}["'])", node.name),
                             std::regex::icase);
  if (!text.ok() || (!is_enclosure && !std::regex_search(*text, slot_line))) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the remote_shell of node {} leads to the machine of another node",
                      node.name);
  }
  return {};
}

Status deliver_bundle(const ArrayFile& file, const NodeSpec& node,
                      const std::string& initial_config) {
  NodeBundle bundle{.node_name = node.name,
                    .enclosure_address = file.enclosure_address,
                    .data_directory = node.data_directory,
                    .core_count = file.spec.shard_count,
                    .initial_config = initial_config,
                    .drive_bytes = file.drive_bytes,
                    .drive_devices = node.name == enclosure_node_name ? file.drive_devices
                                                                      : std::vector<std::string>(),
                    .cache_battery_backed = node.cache_battery_backed};
  ASSIGN_OR_RETURN(bundle.secret, read_secret_file(file.get_path(secret_file_name)));
  for (const std::string& path : file.trusted_key_files) {
    ASSIGN_OR_RETURN(bundle.trusted_key_pems.emplace_back(), read_file(path, 4 * kib));
  }
  if (!node.remote_shell.empty()) {
    RETURN_IF_ERROR(check_membership(file, node, /*may_be_blank=*/true));
    return run_node_command(node, {"install"}, format_node_bundle(bundle));
  }
  const std::string path = get_bundle_path(file, node);
  RETURN_IF_ERROR(write_file_atomically(path, format_node_bundle(bundle)));
  fmt::print(stderr,
             "{0}: copy {1} to its machine, run 'dyad node install {0}.bundle' there as root, and "
             "delete the copy\n",
             node.name, path);
  return {};
}

Status write_profile(const ArrayFile& file, const std::string& nqn) {
  Profile profile{.nqn = nqn,
                  .certificate_file = std::string(certificate_file_name),
                  .token_file = std::string(token_file_name)};
  for (size_t index = 0; index < file.spec.slots.size(); ++index) {
    profile.management_addresses[index] = file.spec.slots[index].management_port.listen;
    for (const PortSpec& port : file.spec.slots[index].nvme_ports) {
      profile.nvme_portals[index].push_back(port.listen);
    }
  }
  return save_profile(file.get_path(profile_file_name), profile);
}

Status write_new_array(const ArrayFile& file, wire::ArrayConfig config) {
  for (const std::string_view name :
       {profile_file_name, secret_file_name, token_file_name, certificate_file_name}) {
    if (file_exists(file.get_path(name))) {
      return make_error(StatusCode::kAlreadyExists,
                        "{} exists, so an array was already initialized from this directory; "
                        "'dyad enroll' adds a replacement controller",
                        file.get_path(name));
    }
  }
  const auto& [slot_a, slot_b] = file.spec.slots;
  ASSIGN_OR_RETURN(
      const Credentials credentials,
      generate_credentials({slot_a.management_port.listen, slot_b.management_port.listen}));
  *config.mutable_access() = credentials.access;
  RETURN_IF_ERROR(write_file_atomically(file.get_path(secret_file_name), credentials.secret));
  RETURN_IF_ERROR(write_file_atomically(file.get_path(token_file_name), credentials.admin_token));
  RETURN_IF_ERROR(write_file_atomically(file.get_path(certificate_file_name),
                                        credentials.access.certificate_pem(), 0644));
  RETURN_IF_ERROR(write_profile(file, config.nqn()));
  return write_file_atomically(file.get_path(initial_config_file_name), config.SerializeAsString());
}

// The drives may already hold the first attempt's configuration, so a repetition must not differ.
Status check_unchanged(const ArrayFile& file, wire::ArrayConfig config) {
  const std::string path = file.get_path(initial_config_file_name);
  ASSIGN_OR_RETURN(const std::string stored_bytes, read_file(path, mib));
  wire::ArrayConfig stored_config;
  if (!stored_config.ParseFromString(stored_bytes)) {
    return make_input_error("{} is corrupt", path);
  }
  config.set_uuid(stored_config.uuid());
  config.set_nqn(stored_config.nqn());
  config.set_iqn(stored_config.iqn());
  *config.mutable_access() = stored_config.access();
  if (config.SerializeAsString() != stored_bytes) {
    return make_error(
        StatusCode::kFailedPrecondition,
        "name, cache_size, cores, parity or a controller's address has changed since {} was "
        "written: undo that edit, or start over as install.md describes",
        path);
  }
  return {};
}

// The enclosure's machine creates the store, since only it knows the size of block devices.
Status check_store_possible(const ArrayFile& file, wire::ArrayConfig config) {
  return file.drive_devices.empty()
             ? add_initial_store(config, file.drive_bytes, /*block_device_count=*/0)
             : check_parity_possible(file.parity_count, file.drive_devices.size());
}

std::vector<std::string> build_commit_arguments(const NodeSpec& node,
                                                const std::vector<Slot>& skipped_slots) {
  std::vector<std::string> arguments{"commit-secret"};
  for (const Slot slot : all_slots) {
    // The enclosure's machine may have no route to the image ports. It commits last, after the
    // controllers have made the same check.
    if (node.name == enclosure_node_name || std::ranges::count(skipped_slots, slot) > 0) {
      arguments.push_back(fmt::format("--skip={}", to_string(slot)));
    }
  }
  return arguments;
}

Status distribute_next_secret(const std::string& secret_path, const std::vector<NodeSpec>& nodes,
                              const std::vector<Slot>& skipped_slots) {
  const std::string staged_path = get_staged_secret_path(secret_path);
  ASSIGN_OR_RETURN(const std::string secret, load_or_generate_secret(staged_path));
  for (const NodeSpec& node : nodes) {
    RETURN_IF_ERROR(run_node_command(node, {"stage-secret"}, secret));
  }
  for (const NodeSpec& node : nodes) {
    RETURN_IF_ERROR(run_node_command(node, build_commit_arguments(node, skipped_slots), secret));
  }
  return rename_file(staged_path, secret_path);
}

// The file holds the hash of the secret that the replaced machine has.
std::string get_enrollment_path(const std::string& directory, Slot slot) {
  return fmt::format("{}/{}.enrollment", directory, to_string(slot));
}

StatusOr<std::string> hash_current_secret(const std::string& directory) {
  ASSIGN_OR_RETURN(const std::string secret,
                   read_secret_file(fmt::format("{}/{}", directory, secret_file_name)));
  return absl::BytesToHexString(hash_token(secret));
}

}  // namespace

Status start_initialization(const ArrayFile& file) {
  RETURN_IF_ERROR(image::load_trusted_keys(file.trusted_key_files).status());
  ASSIGN_OR_RETURN(wire::ArrayConfig config, build_initial_config(file.spec, fill_secure_random));
  RETURN_IF_ERROR(set_parity_count(config, file.parity_count));
  RETURN_IF_ERROR(check_store_possible(file, config));
  const bool is_repetition = file_exists(file.get_path(initial_config_file_name));
  RETURN_IF_ERROR(is_repetition ? check_unchanged(file, config) : write_new_array(file, config));
  ASSIGN_OR_RETURN(const std::string initial_config,
                   read_file(file.get_path(initial_config_file_name), mib));
  for (const NodeSpec& node : file.nodes) {
    RETURN_IF_ERROR(deliver_bundle(file, node, initial_config));
  }
  return {};
}

void finish_initialization(const ArrayFile& file) {
  for (const NodeSpec& node : file.nodes) {
    remove_secret_file(get_bundle_path(file, node)).IgnoreError();
  }
  remove_secret_file(file.get_path(initial_config_file_name)).IgnoreError();
}

Status start_enrollment(const ArrayFile& file, Slot slot) {
  if (file_exists(get_staged_secret_path(file.get_path(secret_file_name)))) {
    return make_error(StatusCode::kFailedPrecondition,
                      "a rotation of the array secret is unfinished: run 'dyad secret rotate' with "
                      "--skip {} first",
                      to_string(slot));
  }
  RETURN_IF_ERROR(image::load_trusted_keys(file.trusted_key_files).status());
  ASSIGN_OR_RETURN(const std::string secret_hash, hash_current_secret(file.directory));
  RETURN_IF_ERROR(write_file_atomically(get_enrollment_path(file.directory, slot), secret_hash));
  return deliver_bundle(file, file.get_controller(slot), /*initial_config=*/"");
}

bool is_rotation_pending(const std::string& directory, Slot slot) {
  const StatusOr<std::string> secret_hash = read_file(get_enrollment_path(directory, slot), kib);
  return secret_hash.ok() && secret_hash == hash_current_secret(directory);
}

void clear_pending_rotation(const ArrayFile& file, Slot slot) {
  ::unlink(get_enrollment_path(file.directory, slot).c_str());
}

void finish_enrollment(const ArrayFile& file, Slot slot) {
  remove_secret_file(get_bundle_path(file, file.get_controller(slot))).IgnoreError();
}

Status check_remote_shells(const ArrayFile& file) {
  for (const NodeSpec& node : file.nodes) {
    if (node.remote_shell.empty()) {
      return make_input_error("node {} has no remote_shell: install.md has the manual steps",
                              node.name);
    }
    RETURN_IF_ERROR(check_membership(file, node, /*may_be_blank=*/false));
    RETURN_IF_ERROR(check_role(node));
  }
  return {};
}

Status install_package(const ArrayFile& file, const NodeSpec& node,
                       const std::string& package_path) {
  // Only root can write to /var/lib/dyad.
  const std::string directory = "/var/lib/dyad/package-step-" + node.name;
  const auto run_command = [&](const std::vector<std::string>& arguments) {
    return run_program(build_remote_command(node, arguments));
  };
  const auto send_file = [&](const std::string& path, const std::string& remote_path) {
    return run_program_on_file(
        build_remote_command(node, {"dd", "status=none", "bs=64k", "of=" + remote_path}), path);
  };
  fmt::print(stderr, "{}: installing {} on node {}\n", file.spec.name, package_path, node.name);
  RETURN_IF_ERROR(run_command({"mkdir", "-p", directory}));
  RETURN_IF_ERROR(send_file(package_path, directory + "/dyad.deb"));
  RETURN_IF_ERROR(run_command({"env", "DEBIAN_FRONTEND=noninteractive", "apt-get", "install",
                               "--yes", "--quiet=2", "--no-remove",
                               "--option=DPkg::Lock::Timeout=600", directory + "/dyad.deb"}));
  std::vector<std::string> arguments{"dyad", "node", "upgrade"};
  for (const std::string& path : file.trusted_key_files) {
    arguments.push_back(fmt::format("{}/{}.pub", directory, arguments.size()));
    RETURN_IF_ERROR(send_file(path, arguments.back()));
  }
  RETURN_IF_ERROR(run_command(arguments));
  return run_command({"rm", "-r", directory});
}

Status restart_service(const NodeSpec& node, const std::string& unit_name) {
  return run_program(build_remote_command(node, {"systemctl", "restart", unit_name}));
}

Status rotate_secret(const ArrayFile& file, const std::vector<Slot>& skipped_slots) {
  std::vector<NodeSpec> nodes(file.nodes.rbegin(), file.nodes.rend());
  for (const Slot slot : skipped_slots) {
    std::erase_if(nodes, [&](const NodeSpec& node) { return node.name == to_string(slot); });
  }
  for (const NodeSpec& node : nodes) {
    if (node.remote_shell.empty()) {
      return make_input_error("node {} has no remote_shell: access.md has the manual steps",
                              node.name);
    }
    RETURN_IF_ERROR(check_membership(file, node, /*may_be_blank=*/false));
  }
  const std::string secret_path = file.get_path(secret_file_name);
  // Some nodes may require the secret of an unfinished rotation, but a skipped one may have it too.
  if (!skipped_slots.empty() && file_exists(get_staged_secret_path(secret_path))) {
    RETURN_IF_ERROR(distribute_next_secret(secret_path, nodes, skipped_slots));
  }
  RETURN_IF_ERROR(distribute_next_secret(secret_path, nodes, skipped_slots));
  for (const Slot slot : all_slots) {
    clear_pending_rotation(file, slot);
  }
  fmt::print(stderr, "The array secret is rotated. Back up {}.\n", secret_path);
  return {};
}

}  // namespace dyad::install
