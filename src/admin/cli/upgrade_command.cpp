#include <thread>

#include "admin/api_client/upgrade_path.h"
#include "admin/cli/array_commands.h"
#include "admin/cli/array_session.h"
#include "admin/install/package_step.h"
#include "common/base/file.h"
#include "common/base/file_tree.h"
#include "common/base/units.h"
#include "common/config/node_config.h"
#include "common/image/image.h"
#include "controller/management/upgrade/level_requirements.h"
#include "controller/management/upgrade/steps.h"

namespace dyad::cli {
namespace {

struct RollOptions {
  std::optional<Slot> slot;
  std::string pause_step;
  bool wait = false;
  Duration timeout{};
};

std::string format_image(const Json& image) {
  if (image.is_null()) {
    return "unknown";
  }
  const std::string id = format_member(image, "id");
  return format_member(image, "version") + (id.empty() ? "" : " (" + id + ")");
}

std::string format_obstacles(const Json& document) {
  std::string text;
  for (const auto& [key, label] :
       {std::pair("obstacles", "obstacle"), std::pair("later_steps", "to activate")}) {
    for (const Json& obstacle : document.value(key, Json())) {
      text += fmt::format("{:>12}: {}\n      remedy: {}\n", label, format_member(obstacle, "cause"),
                          format_member(obstacle, "remedy"));
    }
  }
  return text;
}

std::string format_step(const Json& upgrade) {
  const std::string slot_name = format_member(upgrade, "controller");
  return fmt::format("        step: {}{}{}\n", format_member(upgrade, "step"),
                     slot_name.empty() ? "" : ", controller " + slot_name,
                     upgrade.at("paused") == true ? ", paused" : "");
}

std::string format_upgrade(const Json& upgrade) {
  std::string text = fmt::format("       phase: {}{}\n", format_member(upgrade, "phase"),
                                 upgrade.at("on_trial") == true ? ", on trial" : "");
  if (upgrade.at("in_progress") == true) {
    text += format_step(upgrade) + format_obstacles(upgrade);
  }
  if (const std::string failure = format_member(upgrade, "failure"); !failure.empty()) {
    text += fmt::format("     failure: {}\n", failure);
  }
  if (!upgrade.at("source").is_null()) {
    text += fmt::format("      source: {}\n      target: {}\n", format_image(upgrade.at("source")),
                        format_image(upgrade.at("target")));
  }
  for (const auto& [slot_name, image] : upgrade.at("running").items()) {
    text += fmt::format("controller {}: {}\n", slot_name, format_image(image));
  }
  if (!upgrade.value("outdated_nodes", Json()).empty()) {
    text += fmt::format("     package: outdated on {}; see 'dyad upgrade package'\n",
                        format_member(upgrade, "outdated_nodes"));
  }
  return text + fmt::format("format level: {}\n", format_member(upgrade, "format_level"));
}

std::string build_roll_path(std::string_view action, const RollOptions& options) {
  std::string path = fmt::format("/v1/upgrade/{}", action);
  if (options.slot) {
    path += fmt::format("?controller={}", to_string(*options.slot));
  }
  if (!options.pause_step.empty()) {
    path += fmt::format("{}pause_at={}", options.slot ? '&' : '?', options.pause_step);
  }
  return path;
}

// Prints each step, and the obstacles of a step that is slow. Returns once the operation has ended,
// or has paused at `pause_step`. Fails if the operation failed.
StatusOr<Json> wait_for_operation(ArraySession& session, Duration timeout,
                                  const std::string& pause_step = "") {
  constexpr Duration slow_step_duration = 3s;
  std::string current_step;
  TimePoint step_start_time;
  const auto is_done = [&](const Json& upgrade) {
    if (upgrade.at("in_progress") == false ||
        (upgrade.at("paused") == true && upgrade.at("step") == pause_step)) {
      return true;
    }
    const TimePoint now = std::chrono::steady_clock::now();
    if (const std::string step = format_step(upgrade); step != current_step) {
      current_step = step;
      step_start_time = now;
    }
    const bool is_slow = now - step_start_time > slow_step_duration;
    session.print_progress(current_step + (is_slow ? format_obstacles(upgrade) : ""));
    return false;
  };
  StatusOr<Json> upgrade = explain_timeout(
      session.client.wait_until("/v1/upgrade", is_done, timeout), "the operation continues");
  RETURN_IF_ERROR(session.print_result(upgrade, format_upgrade));
  if (const std::string failure = format_member(*upgrade, "failure"); !failure.empty()) {
    return make_error(StatusCode::kAborted, "the operation failed: {}", failure);
  }
  return upgrade;
}

// `reply` is the answer to the command that starts to install `expected_image`.
Status finish_roll(ArraySession& session, const RollOptions& options, const Json& reply,
                   const Json& expected_image) {
  if (!options.wait) {
    return session.print_result(reply, format_upgrade);
  }
  ASSIGN_OR_RETURN(const Json upgrade,
                   wait_for_operation(session, options.timeout, options.pause_step));
  for (const Slot slot : all_slots) {
    const Json& image = upgrade.at("running").at(std::string(to_string(slot)));
    const bool must_match =
        upgrade.at("in_progress") == false && options.slot.value_or(slot) == slot;
    if (must_match && (image.is_null() || image.at("id") != expected_image.at("id"))) {
      return make_error(StatusCode::kAborted, "controller {} runs firmware {}, expected {}",
                        to_string(slot), format_image(image), format_image(expected_image));
    }
  }
  return {};
}

// Adds the obstacles that the array's own firmware does not report. Those that nothing can remove
// while that firmware runs are `later_steps`, and leave the array ready.
StatusOr<Json> request_check(ArraySession& session, const RollOptions& options,
                             const std::string& image) {
  ASSIGN_OR_RETURN(Json report,
                   session.client.send_change("POST", build_roll_path("check", options), image));
  ASSIGN_OR_RETURN(const Json status, session.client.get_document("/v1/status"));
  upgrade::Obstacles obstacles = api::find_upgrade_path_obstacles(status);
  upgrade::Obstacles activation_obstacles =
      api::parse_obstacles(report.value("activation_obstacles", Json()));
  upgrade::Obstacles later_steps;
  if (report.erase("activation_obstacles") == 0) {
    const uint32_t level = report.at("image").at("max_format_level");
    activation_obstacles = api::predict_activation_obstacles(status, level);
    // Releases before 1.3.0 lack the route.
    if (const StatusOr<Json> drives = session.client.get_document("/v1/drives"); drives.ok()) {
      later_steps = api::predict_parity_obstacles(*drives, level);
    }
  }
  for (upgrade::Obstacle& obstacle : activation_obstacles) {
    if (obstacle.code == upgrade::unconfirmed_package_code) {
      later_steps.push_back(std::move(obstacle));
    } else {
      obstacle.cause.insert(0, "the activation would be refused: ");
      obstacles.push_back(std::move(obstacle));
    }
  }
  const auto append_obstacles = [](Json& documents, const upgrade::Obstacles& entries) {
    for (const auto& [code, cause, remedy] : entries) {
      documents.push_back({{"code", code}, {"cause", cause}, {"remedy", remedy}});
    }
  };
  append_obstacles(report["obstacles"], obstacles);
  append_obstacles(report["later_steps"] = Json::array(), later_steps);
  report["ready"] = report.at("obstacles").empty();
  return report;
}

Status check_upgrade(ArraySession& session, const RollOptions& options, const std::string& image) {
  constexpr Duration retry_interval = 1s;
  const TimePoint deadline = std::chrono::steady_clock::now() + options.timeout;
  StatusOr<Json> report = request_check(session, options, image);
  while (options.wait && report.ok() && report->at("ready") == false &&
         std::chrono::steady_clock::now() < deadline) {
    session.print_progress(format_obstacles(*report));
    std::this_thread::sleep_for(retry_interval);
    report = request_check(session, options, image);
  }
  RETURN_IF_ERROR(session.print_result(report, [](const Json& document) {
    return fmt::format("       image: {}\n       ready: {}\n{}", format_image(document.at("image")),
                       document.at("ready") == true ? "yes" : "no", format_obstacles(document));
  }));
  if (report->at("ready") == false) {
    return make_error(StatusCode::kFailedPrecondition, "the array is not ready to upgrade: {}",
                      format_member(report->at("obstacles").at(0), "cause"));
  }
  return {};
}

Status start_upgrade(ArraySession& session, const RollOptions& options, const std::string& image) {
  ASSIGN_OR_RETURN(const Json status, session.client.get_document("/v1/status"));
  const upgrade::Obstacles obstacles = api::find_upgrade_path_obstacles(status);
  if (!obstacles.empty()) {
    return make_error(StatusCode::kFailedPrecondition, "{} ({})", obstacles.front().cause,
                      obstacles.front().remedy);
  }
  ASSIGN_OR_RETURN(const Json reply,
                   session.client.send_change("POST", build_roll_path("start", options), image));
  return finish_roll(session, options, reply, reply.at("image"));
}

Status start_rollback(ArraySession& session, const RollOptions& options) {
  ASSIGN_OR_RETURN(const Json reply, session.post_change(build_roll_path("rollback", options)));
  return finish_roll(session, options, reply, reply.at("source"));
}

const std::string& add_timeout_option(const Command& command) {
  return command.add_option("--timeout", "How long to wait", "30m");
}

const std::string& add_pause_option(const Command& command, const std::string& example_step) {
  return command.add_option("--pause-at", "Pause on entering this step, such as " + example_step);
}

void set_roll_action(const Command& command, const std::string& wait_description,
                     std::function<Status(ArraySession&, const RollOptions&)> action) {
  const std::string& slot_name =
      command.add_option("--controller", "Only this controller: a or b (default: both)");
  const std::string& pause_step = add_pause_option(command, "restart");
  const bool& wait = command.add_flag("--wait", wait_description);
  const std::string& timeout = add_timeout_option(command);
  set_array_action(command, [&, action = std::move(action)](ArraySession& session) -> Status {
    RollOptions options{.pause_step = pause_step, .wait = wait};
    if (!slot_name.empty()) {
      ASSIGN_OR_RETURN(options.slot, parse_slot(slot_name));
    }
    RETURN_IF_ERROR(pause_step.empty() ? Status() : upgrade::parse_step(pause_step).status());
    ASSIGN_OR_RETURN(options.timeout, parse_duration(timeout));
    return action(session, options);
  });
}

void set_image_action(const Command& command, const std::string& wait_description,
                      Status (*action)(ArraySession&, const RollOptions&, const std::string&)) {
  const std::string& image_path = command.add_argument("IMAGE", "A signed firmware image");
  set_roll_action(command, wait_description,
                  [&, action](ArraySession& session, const RollOptions& options) {
                    const auto image = read_file(image_path, image::max_image_bytes);
                    return image.ok() ? action(session, options, *image) : image.status();
                  });
}

void add_activate_command(const Command& parent) {
  const Command command = parent.add_subcommand(
      "activate", "End the trial and raise the format level; volumes convert afterwards");
  const std::string& pause_step = add_pause_option(command, "raise-format");
  const std::string& timeout_text = add_timeout_option(command);
  const std::string& secret_file = command.add_option(
      "--secret-file", "Your copy of the array secret (default: 'secret' beside the profile)");
  command.set_action([&](const GlobalOptions& options) {
    return run_array_action(options, [&](ArraySession& session) -> Status {
      ASSIGN_OR_RETURN(const Duration timeout, parse_duration(timeout_text));
      RETURN_IF_ERROR(pause_step.empty() ? Status() : upgrade::parse_step(pause_step).status());
      ASSIGN_OR_RETURN(const std::string default_path, resolve_secret_path(options.array));
      ASSIGN_OR_RETURN(const Json upgrade, session.client.get_document("/v1/upgrade"));
      ASSIGN_OR_RETURN(
          const Json body,
          api::build_activation_body(upgrade, secret_file.empty() ? default_path : secret_file));
      const std::string path = build_roll_path("activate", {.pause_step = pause_step});
      RETURN_IF_ERROR(session.post_change(path, body).status());
      return wait_for_operation(session, timeout, pause_step).status();
    });
  });
}

void add_package_command(const Command& parent) {
  const Command command = parent.add_subcommand(
      "package", "Install a Debian package on each machine, and restart services of release 1.3.0");
  const std::string& package_path = command.add_argument("PACKAGE", "A dyad_*.deb file");
  const std::string& file_path =
      command.add_argument("ARRAY_FILE", "The TOML file that describes the machines");
  const std::string& timeout_text = add_timeout_option(command);
  set_array_action(command, [&](ArraySession& session) -> Status {
    ASSIGN_OR_RETURN(const Duration timeout, parse_duration(timeout_text));
    ASSIGN_OR_RETURN(
        const install::ArrayFile file,
        install::load_array_file(file_path, get_firmware_path(image::public_key_file_name)));
    RETURN_IF_ERROR(install::run_package_step(file, package_path, session.client, timeout));
    return session.print_result(session.client.get_document("/v1/upgrade"), format_upgrade);
  });
}

void add_state_command(const Command& parent, const std::string& action,
                       const std::string& description) {
  set_array_action(parent.add_subcommand(action, description), [action](ArraySession& session) {
    return session.print_result(session.post_change("/v1/upgrade/" + action), format_upgrade);
  });
}

Status print_upgrade_status(ArraySession& session) {
  return session.print_result(session.client.get_document("/v1/upgrade"), format_upgrade);
}

}  // namespace

void add_upgrade_commands(const Command& program) {
  const Command parent = program.add_subcommand("upgrade", "Change the firmware while hosts run");
  set_image_action(parent.add_subcommand("check", "Verify an image, and list every obstacle"),
                   "Wait until there is no obstacle", check_upgrade);
  set_image_action(parent.add_subcommand("start", "Install an image, one component at a time"),
                   "Wait until the upgrade has finished", start_upgrade);
  set_array_action(parent.add_subcommand("status", "Show the progress of an upgrade or rollback"),
                   print_upgrade_status);
  add_state_command(parent, "pause", "Pause the upgrade or rollback");
  add_state_command(parent, "resume", "Continue after a pause, or retry after a failure");
  add_activate_command(parent);
  add_package_command(parent);
  set_roll_action(parent.add_subcommand("rollback", "Return to the previous firmware"),
                  "Wait until the rollback has finished", start_rollback);
}

}  // namespace dyad::cli
