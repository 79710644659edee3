#include "admin/cli/administration_commands.h"
#include "admin/cli/array_session.h"
#include "admin/install/array_setup.h"
#include "admin/install/cache_maintenance.h"
#include "admin/install/node_erasure.h"
#include "admin/install/node_maintenance.h"
#include "admin/install/node_setup.h"
#include "admin/provision/secret_files.h"
#include "common/base/file_tree.h"
#include "common/base/units.h"
#include "common/config/node_config.h"
#include "common/image/signing.h"

namespace dyad::cli {
namespace {

using install::ArrayFile;
using install::LocalNode;

constexpr const char* skip_description = "A controller that is down, and loses access: a or b";

StatusOr<std::vector<Slot>> parse_slots(const std::vector<std::string>& names) {
  std::vector<Slot> slots;
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(slots.emplace_back(), parse_slot(name));
  }
  return slots;
}

// Adds the argument ARRAY_FILE, and returns a function that loads that file.
std::function<StatusOr<ArrayFile>()> add_array_file_argument(const Command& command) {
  return [&path = command.add_argument("ARRAY_FILE", "The TOML file that describes the machines")] {
    return install::load_array_file(path, get_firmware_path(image::public_key_file_name));
  };
}

bool is_redundant(const Json& status) {
  const Json& controllers = status.at("controllers");
  return status.at("state") == "redundant" && controllers.at(0).at("serving") == true &&
         controllers.at(1).at("serving") == true;
}

// Whether `slot` has joined as far as it can. The array cannot become redundant while a slot is
// drained, the partner is offline, or a volume waits for an absent cache.
bool has_joined(const Json& status, Slot slot) {
  const Json& controller = status.at("controllers").at(to_index(slot));
  const Json& partner = status.at("controllers").at(to_index(get_partner(slot)));
  const bool can_mirror = partner.at("online") == true && partner.at("drained") == false &&
                          controller.at("drained") == false;
  const auto is_settled = [&](const Json& volume) {
    return !volume.at("required_cache_ids").empty() ||
           (can_mirror ? volume.at("state") == "redundant" : volume.at("served") == true);
  };
  const Json& volumes = status.at("volumes");
  return controller.at("serving") == true && partner.at("serving") == partner.at("online") &&
         (!can_mirror || status.at("mirror_connected") == true) &&
         std::all_of(volumes.begin(), volumes.end(), is_settled);
}

StatusOr<Json> wait_for_controllers(ArraySession& session, Duration timeout,
                                    absl::FunctionRef<StatusOr<bool>(const Json&)> is_done) {
  return explain_timeout(
      session.client.wait_until("/v1/status", is_done, timeout),
      "read 'journalctl -u dyad-controller' on the controllers, and repeat the command");
}

Status print_state(ArraySession& session, const StatusOr<Json>& status) {
  return session.print_result(status, [](const Json& document) {
    const std::string remedy = format_member(document, "remedy");
    return fmt::format("Array {} is {}.{}{}\n", format_member(document, "name"),
                       format_member(document, "state"), remedy.empty() ? "" : " ", remedy);
  });
}

void add_init_command(const Command& program) {
  const Command command = program.add_subcommand(
      "init", "Install a new array on three machines, and write its connection profile");
  const auto load_file = add_array_file_argument(command);
  const std::string& timeout_text = command.add_option("--timeout", "How long to wait", "10m");
  command.set_action([&, load_file](const GlobalOptions& options) -> Status {
    ASSIGN_OR_RETURN(const Duration timeout, parse_duration(timeout_text));
    ASSIGN_OR_RETURN(const ArrayFile file, load_file());
    RETURN_IF_ERROR(install::start_initialization(file));
    fmt::print(stderr, "The connection profile is {}\n", file.get_path(profile_file_name));
    fmt::print(stderr, "Back up the array secret {}: no data can be read without it.\n",
               file.get_path(secret_file_name));
    return run_array_action({file.directory, options.json}, [&](ArraySession& session) {
      RETURN_IF_ERROR(print_state(session, wait_for_controllers(session, timeout, is_redundant)));
      install::finish_initialization(file);
      return Status();
    });
  });
}

// Ends the access of the replaced machine. A rotation would also lock out a partner that is down,
// whose cache the array may need.
Status rotate_after_enrollment(const ArrayFile& file, const Json& partner) {
  const auto lacks_shell = [](const install::NodeSpec& node) { return node.remote_shell.empty(); };
  const char* remedy = nullptr;
  if (std::ranges::any_of(file.nodes, lacks_shell)) {
    remedy = "rotate it as access.md describes";
  } else if (partner.at("serving") == false) {
    remedy = "enroll the other controller, or start it and run 'dyad secret rotate'";
  }
  if (remedy != nullptr) {
    fmt::print(stderr, "Warning: the replaced machine still has the array secret: {}.\n", remedy);
    return {};
  }
  const Status status = install::rotate_secret(file, {});
  return status.ok() ? Status()
                     : make_error(status.code(),
                                  "the controller has joined, but the replaced machine keeps its "
                                  "access until 'dyad secret rotate' succeeds: {}",
                                  get_message(status));
}

// It installs nothing if an earlier, unfinished enrollment has started the controller.
Status install_replacement(ArraySession& session, const ArrayFile& file, Slot slot) {
  // If neither controller answers, both may be in need of a replacement.
  const StatusOr<Json> controller =
      session.client.get_document(fmt::format("/v1/controllers/{}", to_string(slot)));
  RETURN_IF_ERROR(absl::IsUnavailable(controller.status()) ? Status() : controller.status());
  if (!controller.ok() && !install::is_rotation_pending(file.directory, slot)) {
    // An untrusted certificate does not show that this controller has stopped serving.
    ASSIGN_OR_RETURN(auto client,
                     api::Client::create(session.client.get_profile(), {.slot = slot}));
    const Status status = client.get_document("/v1/ping").status();
    RETURN_IF_ERROR(absl::IsUnavailable(status) ? Status() : status);
  }
  if (!controller.ok() || controller->at("serving") == false) {
    return install::start_enrollment(file, slot);
  }
  if (!install::is_rotation_pending(file.directory, slot)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "controller {0} is online: run 'dyad controller drain {0}' and stop its "
                      "machine first",
                      to_string(slot));
  }
  fmt::print(stderr, "{}: it is online; continuing its unfinished enrollment\n", to_string(slot));
  return {};
}

Status enroll_controller(ArraySession& session, const ArrayFile& file, Slot slot, Duration timeout,
                         bool keeps_secret) {
  RETURN_IF_ERROR(install_replacement(session, file, slot));
  const auto is_done = [slot](const Json& status) { return has_joined(status, slot); };
  ASSIGN_OR_RETURN(const Json status, wait_for_controllers(session, timeout, is_done));
  install::finish_enrollment(file, slot);
  if (keeps_secret) {
    install::clear_pending_rotation(file, slot);
  } else {
    RETURN_IF_ERROR(
        rotate_after_enrollment(file, status.at("controllers").at(to_index(get_partner(slot)))));
  }
  return print_state(session, status);
}

void add_enroll_command(const Command& program) {
  const Command command = program.add_subcommand(
      "enroll", "Install a replacement controller, and rotate the array secret");
  const auto load_file = add_array_file_argument(command);
  const std::string& slot_name = command.add_argument("CONTROLLER", "a or b");
  const bool& keeps_secret =
      command.add_flag("--keep-secret", "Do not rotate: the replaced machine keeps its access");
  const std::string& timeout_text = command.add_option("--timeout", "How long to wait", "10m");
  command.set_action([&, load_file](const GlobalOptions& options) -> Status {
    ASSIGN_OR_RETURN(const Slot slot, parse_slot(slot_name));
    ASSIGN_OR_RETURN(const Duration timeout, parse_duration(timeout_text));
    ASSIGN_OR_RETURN(const ArrayFile file, load_file());
    return run_array_action({file.directory, options.json}, [&](ArraySession& session) {
      return enroll_controller(session, file, slot, timeout, keeps_secret);
    });
  });
}

void add_secret_command(const Command& program) {
  const Command command =
      program.add_subcommand("secret", "Change the secret that authenticates the array's links")
          .add_subcommand("rotate", "Replace the array secret on all machines, while hosts run");
  const auto load_file = add_array_file_argument(command);
  const std::vector<std::string>& skipped_names = command.add_list("--skip", skip_description);
  command.set_action([&, load_file](const GlobalOptions&) -> Status {
    ASSIGN_OR_RETURN(const std::vector<Slot> skipped_slots, parse_slots(skipped_names));
    ASSIGN_OR_RETURN(const ArrayFile file, load_file());
    return install::rotate_secret(file, skipped_slots);
  });
}

// Adds the option --config, and sets an action that first loads that node.
void set_node_action(const Command& command, std::function<Status(const LocalNode&)> action) {
  const std::string& config_path = command.add_option(
      "--config", "A controller's or the enclosure's file (default: the one in /etc/dyad)");
  command.set_action([&, action = std::move(action)](const GlobalOptions&) -> Status {
    ASSIGN_OR_RETURN(const LocalNode node, install::load_local_node(config_path));
    return action(node);
  });
}

void add_node_secret_commands(const Command& parent) {
  const Command stage =
      parent.add_subcommand("stage-secret", "Accept a new array secret beside the current one");
  const std::string& staged_path = stage.add_argument("FILE", "The new secret");
  set_node_action(stage, [&](const LocalNode& node) -> Status {
    ASSIGN_OR_RETURN(const std::string secret, read_secret_file(staged_path));
    return install::stage_secret(node, secret);
  });

  const Command commit = parent.add_subcommand(
      "commit-secret", "Drop the old array secret, if every node accepts the new one");
  const std::string& committed_path = commit.add_argument("FILE", "The new secret");
  const std::vector<std::string>& skipped_names = commit.add_list("--skip", skip_description);
  set_node_action(commit, [&](const LocalNode& node) -> Status {
    ASSIGN_OR_RETURN(const std::vector<Slot> skipped_slots, parse_slots(skipped_names));
    ASSIGN_OR_RETURN(const std::string secret, read_secret_file(committed_path));
    return install::commit_secret(node, secret, skipped_slots);
  });
}

void add_node_cache_commands(const Command& parent) {
  const auto add_config_option = [](const Command& command) -> const std::string& {
    return command.add_option("--config", "The controller's file", install::controller_config_path);
  };
  const Command sync =
      parent.add_subcommand("sync-cache", "Make a stopped controller's cache survive a reboot");
  sync.set_action([&config_path = add_config_option(sync)](const GlobalOptions&) {
    return install::sync_cache_file(config_path);
  });

  const Command restore =
      parent.add_subcommand("restore-cache", "Replace a stopped controller's cache by a saved one");
  const std::string& source_path = restore.add_argument("FILE", "A cache file of this array");
  const bool& allows_corruption = restore.add_flag(
      "--allow-corrupt", "Accept corrupt records, which the boot then treats as lost");
  restore.set_action([&, &config_path = add_config_option(restore)](const GlobalOptions&) {
    return install::restore_cache_file(config_path, source_path, allows_corruption);
  });
}

}  // namespace

void add_install_commands(const Command& program) {
  add_init_command(program);
  add_enroll_command(program);
  add_secret_command(program);
}

void add_node_commands(const Command& program) {
  const Command parent = program.add_subcommand("node", "Work on this machine's node, as root");

  const Command setup = parent.add_subcommand("install", "Configure and start a node");
  const std::string& bundle_path =
      setup.add_argument("BUNDLE", "A file from 'dyad init' or 'dyad enroll'");
  const std::string& image_path =
      setup.add_option("--firmware", "A controller's first image (default: the package's)");
  setup.set_action([&](const GlobalOptions&) -> Status {
    ASSIGN_OR_RETURN(const install::NodeBundle bundle, install::load_node_bundle(bundle_path));
    return install::install_node(
        bundle, image_path.empty() ? get_firmware_path("current.img") : image_path);
  });

  const Command upgrade = parent.add_subcommand(
      "upgrade", "Set a node of release 1.3.0 up so that images upgrade all its programs");
  const auto& key_paths =
      upgrade.add_list("KEY", "A public key for the enclosure to trust (default: the package's)");
  upgrade.set_action([&](const GlobalOptions&) {
    return install::upgrade_node(key_paths.empty()
                                     ? std::vector{get_firmware_path(image::public_key_file_name)}
                                     : key_paths);
  });

  add_node_secret_commands(parent);

  const Command erase =
      parent.add_subcommand("erase", "Destroy a stopped node's cache, secrets and configuration");
  const bool& force = erase.add_flag("--force", "Without it, only list the files");
  erase.set_action([&](const GlobalOptions&) { return install::erase_node(force); });

  const Command credentials =
      parent.add_subcommand("reset-credentials", "Replace what a lost array secret had encrypted");
  const std::string& certificate_path =
      credentials.add_argument("--output", "A file for the new certificate");
  set_node_action(credentials, [&](const LocalNode& node) {
    return install::reset_credentials(node, certificate_path);
  });

  const Command reset = parent.add_subcommand("reset-token", "Replace a lost 'admin' token");
  const std::string& token_path = reset.add_argument("--output", "A new file for the token");
  set_node_action(reset, [&](const LocalNode& node) -> Status {
    ASSIGN_OR_RETURN(const std::string token, generate_secret_file(token_path));
    return install::reset_admin_token(node, token);
  });

  add_node_cache_commands(parent);
}

}  // namespace dyad::cli
