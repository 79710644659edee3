#include "admin/install/package_step.h"

#include <future>
#include <nlohmann/json.hpp>

#include "admin/api_client/upgrade_path.h"
#include "admin/install/array_setup.h"
#include "common/base/file.h"
#include "common/base/file_tree.h"

namespace dyad::install {
namespace {

using api::Json;

bool is_steady(const Json& status) {
  const Json& controllers = status.at("controllers");
  return status.at("state") == "redundant" && status.at("balanced") == true &&
         status.at("enclosure_reachable") == true &&
         std::all_of(controllers.begin(), controllers.end(), [](const Json& controller) {
           return controller.at("serving") == true && controller.at("drained") == false;
         });
}

// Without this, the next restart could take a host's last path.
bool has_redundant_paths(const Json& status) {
  const Json& controllers = status.at("controllers");
  return std::all_of(controllers.begin(), controllers.end(), [](const Json& controller) {
    return controller.at("dependent_hosts").empty();
  });
}

// The file exists while the drain of `slot` is the package step's, and not an operator's.
std::string get_drain_marker_path(const ArrayFile& file, Slot slot) {
  return file.get_path(fmt::format("{}.package-drain", to_string(slot)));
}

// An installation restarts nothing, so all run at once. One that shares a machine with another
// waits for dpkg's lock.
Status install_packages(const ArrayFile& file, const std::string& package_path) {
  std::vector<std::future<Status>> results;
  results.reserve(file.nodes.size());
  for (const NodeSpec& node : file.nodes) {
    results.push_back(
        std::async(std::launch::async, [&] { return install_package(file, node, package_path); }));
  }
  Status status;
  for (std::future<Status>& result : results) {
    status.Update(result.get());
  }
  return status;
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
    RETURN_IF_ERROR(write_file_atomically(get_drain_marker_path(file_, slot), ""));
    Status status = drain_and_restart(node, slot);
    status.Update(end_package_drain(file_, client_));
    return status;
  }

  Status drain_and_restart(const NodeSpec& node, Slot slot) {
    ASSIGN_OR_RETURN(
        const Json drained,
        client_.send_change("POST", fmt::format("/v1/controllers/{}/drain", node.name)));
    RETURN_IF_ERROR(wait_for_status("the drain", [&](const Json& status) {
      return status.at("controllers").at(to_index(slot)).at("safe_to_remove") == true;
    }));
    RETURN_IF_ERROR(restart_service(node, "dyad-controller.service"));
    return wait_for_status("the controller's boot", [&](const Json& status) {
      const Json& controller = status.at("controllers").at(to_index(slot));
      return controller.at("boot_id") != drained.at("boot_id") && controller.at("serving") == true;
    });
  }

  const ArrayFile& file_;
  api::Client& client_;
  Duration timeout_;
};

}  // namespace

Status end_package_drain(const ArrayFile& file, api::Client& client) {
  for (const Slot slot : all_slots) {
    if (const std::string path = get_drain_marker_path(file, slot); path_exists(path)) {
      RETURN_IF_ERROR(
          client.send_change("POST", fmt::format("/v1/controllers/{}/rejoin", to_string(slot)))
              .status());
      RETURN_IF_ERROR(remove_tree(path));
    }
  }
  return {};
}

Status run_package_step(const ArrayFile& file, const std::string& package_path, api::Client& client,
                        Duration timeout) try {
  ASSIGN_OR_RETURN(const Json status, client.get_document("/v1/status"));
  if (status.at("name") != file.spec.name) {
    return make_input_error("the array file is that of {}, but the profile leads to {}",
                            file.spec.name, status.at("name").dump());
  }
  if (status.at("upgrade").at("in_progress") == true) {
    return make_error(StatusCode::kFailedPrecondition,
                      "the package step cannot run during an upgrade: see 'dyad upgrade status'");
  }
  RETURN_IF_ERROR(end_package_drain(file, client));
  RETURN_IF_ERROR(check_remote_shells(file));
  RETURN_IF_ERROR(install_packages(file, package_path));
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
