#include "admin/install/package_step.h"

#include <nlohmann/json.hpp>

#include "admin/api_client/upgrade_path.h"
#include "admin/install/array_setup.h"

namespace dyad::install {
namespace {

using api::Json;

bool is_steady(const Json& status) {
  const Json& controllers = status.at("controllers");
  return status.at("state") == "redundant" && status.at("balanced") == true &&
         status.at("enclosure_reachable") == true && controllers.at(0).at("serving") == true &&
         controllers.at(1).at("serving") == true;
}

// Without this, the next restart could take a host's last path.
bool has_redundant_paths(const Json& status) {
  const Json& controllers = status.at("controllers");
  return std::all_of(controllers.begin(), controllers.end(), [](const Json& controller) {
    return controller.at("dependent_hosts").empty();
  });
}

class PackageStep {
 public:
  PackageStep(const ArrayFile& file, api::Client& client, Duration timeout)
      : file_(file), client_(client), timeout_(timeout) {}

  Status restart_node(const NodeSpec& node) {
    RETURN_IF_ERROR(wait_until_steady());
    fmt::print(stderr, "{}: restarting the services of node {}\n", file_.spec.name, node.name);
    if (node.name == enclosure_node_name) {
      return restart_enclosure(node);
    }
    return restart_controller(node, node.name == to_string(Slot::a) ? Slot::a : Slot::b);
  }

  Status wait_until_steady() {
    return wait_for_status(
        "a redundant array, with each host's paths to both controllers",
        [](const Json& status) { return is_steady(status) && has_redundant_paths(status); });
  }

 private:
  Status wait_for_status(std::string_view description,
                         absl::FunctionRef<StatusOr<bool>(const Json&)> is_done) {
    const Status status = client_.wait_until("/v1/status", is_done, timeout_).status();
    return status.ok()
               ? status
               : make_error(status.code(), "waiting for {}: {}", description, get_message(status));
  }

  // The status may not show the outage yet, but a change completes only after the new process has
  // committed it.
  Status restart_enclosure(const NodeSpec& node) {
    RETURN_IF_ERROR(restart_service(node, "dyad-enclosure.service"));
    return wait_for_status("the enclosure", [&](const Json& status) {
      return is_steady(status) && client_.send_change("POST", "/v1/upgrade/note").ok();
    });
  }

  Status restart_controller(const NodeSpec& node, Slot slot) {
    RETURN_IF_ERROR(restart_service(node, "dyad-portals.service"));
    const std::string path = fmt::format("/v1/controllers/{}", node.name);
    ASSIGN_OR_RETURN(const Json drained, client_.send_change("POST", path + "/drain"));
    Status status = restart_drained_controller(node, slot, drained.at("boot_id"));
    status.Update(client_.send_change("POST", path + "/rejoin").status());
    return status;
  }

  Status restart_drained_controller(const NodeSpec& node, Slot slot, const Json& boot_id) {
    RETURN_IF_ERROR(wait_for_status("the drain", [&](const Json& status) {
      return status.at("controllers").at(to_index(slot)).at("safe_to_remove") == true;
    }));
    RETURN_IF_ERROR(restart_service(node, "dyad-controller.service"));
    return wait_for_status("the controller's boot", [&](const Json& status) {
      const Json& controller = status.at("controllers").at(to_index(slot));
      return controller.at("boot_id") != boot_id && controller.at("serving") == true;
    });
  }

  const ArrayFile& file_;
  api::Client& client_;
  Duration timeout_;
};

}  // namespace

Status run_package_step(const ArrayFile& file, const std::string& package_path, api::Client& client,
                        Duration timeout) try {
  ASSIGN_OR_RETURN(const Json status, client.get_document("/v1/status"));
  if (status.at("name") != file.spec.name) {
    return make_input_error("the array file is that of {}, but the profile leads to {}",
                            file.spec.name, status.at("name").dump());
  }
  if (status.at("state") != "redundant" || status.at("upgrade").at("in_progress") == true) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the package step needs a redundant array with no upgrade in progress: see "
                      "'dyad status'");
  }
  RETURN_IF_ERROR(check_remote_shells(file));
  for (const NodeSpec& node : file.nodes) {
    RETURN_IF_ERROR(install_package(file, node, package_path));
  }
  const auto outdated_nodes = api::find_outdated_nodes(status);
  PackageStep step(file, client, timeout);
  for (const NodeSpec& node : file.nodes) {
    if (!outdated_nodes || std::ranges::count(*outdated_nodes, node.name) > 0) {
      RETURN_IF_ERROR(step.restart_node(node));
    }
  }
  return step.wait_until_steady();
} catch (const Json::exception& error) {
  return make_error(StatusCode::kInternal, "the array sent an unexpected status: {}", error.what());
}

}  // namespace dyad::install
