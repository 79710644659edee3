#include "admin/fleet/fleet_client.h"

#include <curl/curl.h>

#include <atomic>
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/api_client/offline_status.h"
#include "admin/api_client/upgrade_path.h"
#include "admin/install/array_setup.h"
#include "admin/install/package_step.h"
#include "common/base/check.h"
#include "common/base/file_tree.h"
#include "common/base/process_setup.h"
#include "common/image/signing.h"

namespace dyad::fleet {
namespace {

using api::Json;

// A controller that is booting gives no current answer, so a query is repeated for this long.
constexpr Duration query_timeout = 1s;
constexpr size_t max_visit_thread_count = 128;

StatusOr<api::Client> create_client(const InventoryEntry& entry) {
  ASSIGN_OR_RETURN(Profile profile, load_profile(entry.profile_path));
  return api::Client::create(std::move(profile));
}

std::string escape_parameter(const std::string& value) {
  const std::unique_ptr<char, void (*)(void*)> text(curl_easy_escape(nullptr, value.c_str(), 0),
                                                    curl_free);
  CHECK(text != nullptr);
  return text.get();
}

StatusOr<install::ArrayFile> load_machines(const InventoryEntry& entry) {
  return install::load_array_file(entry.array_file_path,
                                  get_firmware_path(image::public_key_file_name));
}

// Changes nothing on the machines.
upgrade::Obstacles check_package_step(const InventoryEntry& entry) {
  const StatusOr<install::ArrayFile> file = load_machines(entry);
  const Status status = file.ok() ? install::check_remote_shells(*file) : file.status();
  if (status.ok()) {
    return {};
  }
  return {{"package_step_impossible", std::string(get_message(status)),
           "correct the array file, or name it with array_file in the inventory"}};
}

Status install_packages(const InventoryEntry& entry, const RolloutOptions& options,
                        api::Client& client) {
  ASSIGN_OR_RETURN(const install::ArrayFile file, load_machines(entry));
  return install::run_package_step(file, options.package_path, client, options.array_timeout);
}

Status check_upgrade(api::Client& client, std::string_view image, Reply& reply) try {
  ASSIGN_OR_RETURN(const Json report, client.send_change("POST", "/v1/upgrade/check", image));
  std::ranges::move(api::parse_obstacles(report.at("obstacles")),
                    std::back_inserter(reply.obstacles));
  reply.later_obstacles = api::parse_obstacles(report.value("activation_obstacles", Json()));
  return {};
} catch (const Json::exception& error) {
  return make_error(StatusCode::kInternal, "the array sent an unexpected check: {}", error.what());
}

StatusOr<Json> build_activation_body(const InventoryEntry& entry, const Json& upgrade) {
  ASSIGN_OR_RETURN(const std::string secret_path, resolve_secret_path(entry.profile_path));
  return api::build_activation_body(upgrade, secret_path);
}

Status send_command(const InventoryEntry& entry, api::Client& client, const Request& request,
                    std::string_view image) try {
  constexpr std::array start_actions{"start", "rollback", "activate"};
  const bool is_start = request.kind == RequestKind::start;
  const std::string path = fmt::format(
      "/v1/upgrade/{}?if_revision={}&note={}",
      is_start ? start_actions.at(static_cast<size_t>(request.record.operation)) : "note",
      escape_parameter(request.revision), escape_parameter(encode_record(request.record)));
  if (is_start && request.record.operation == Operation::activation) {
    ASSIGN_OR_RETURN(const Json upgrade, client.get_document("/v1/upgrade"));
    ASSIGN_OR_RETURN(const Json body, build_activation_body(entry, upgrade));
    return client.send_change("POST", path, body.dump()).status();
  }
  return client.send_change("POST", path, is_start ? image : "").status();
} catch (const Json::exception& error) {
  return make_error(StatusCode::kInternal, "the array sent an unexpected upgrade status: {}",
                    error.what());
}

StatusOr<Snapshot> query_snapshot(const InventoryEntry& entry, api::Client& client,
                                  const RolloutOptions& options) try {
  const auto accept_any = [](const Json&) { return true; };
  ASSIGN_OR_RETURN(const Json status, client.wait_until("/v1/status", accept_any, query_timeout));
  ASSIGN_OR_RETURN(Snapshot snapshot, parse_snapshot(status));
  snapshot.client_obstacles = api::find_upgrade_path_obstacles(status);
  const Json& upgrade = status.at("upgrade");
  const Json& target = upgrade.at("target");
  snapshot.activation_obstacles =
      upgrade.contains("activation_obstacles") || target.is_null()
          ? api::parse_obstacles(upgrade.value("activation_obstacles", Json()))
          : api::predict_activation_obstacles(status, target.at("max_format_level"));
  if (const Status cause = build_activation_body(entry, upgrade).status(); !cause.ok()) {
    snapshot.activation_obstacles.push_back(
        {"secret_copy_missing", std::string(get_message(cause)), "correct that first"});
  }
  snapshot.rollback_obstacles = api::parse_obstacles(upgrade.value("rollback_obstacles", Json()));
  snapshot.later_obstacles = api::predict_activation_obstacles(status, options.image_format_level);
  const auto outdated_nodes = api::find_outdated_nodes(status);
  snapshot.needs_package = !outdated_nodes || !outdated_nodes->empty();
  return snapshot;
} catch (const Json::exception& error) {
  return make_error(StatusCode::kInternal, "the array sent an unexpected upgrade status: {}",
                    error.what());
}

Json describe_array(const InventoryEntry& entry, const StatusOr<Json>& status) {
  Json document = status.ok()
                      ? *status
                      : api::describe_unreachable_array(
                            load_profile(entry.profile_path).value_or(Profile()), status.status());
  // Only the array judges its health, and releases before 2.0.0 do not.
  document.emplace("health", nullptr);
  document["inventory_name"] = entry.name;
  document["failure_domain"] = entry.failure_domain;
  document["reachable"] = status.ok();
  document["error"] = get_message(status.status());
  return document;
}

}  // namespace

FleetClient::FleetClient(Inventory inventory) : inventory_(std::move(inventory)) {
  raise_descriptor_limit();
  clients_.reserve(inventory_.size());
  for (const InventoryEntry& entry : inventory_) {
    clients_.push_back(create_client(entry));
  }
}

void FleetClient::visit_arrays(absl::FunctionRef<void(size_t)> visit) const {
  std::atomic<size_t> next_index = 0;
  std::vector<std::jthread> threads(std::min(inventory_.size(), max_visit_thread_count));
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (size_t index = next_index++; index < inventory_.size(); index = next_index++) {
        visit(index);
      }
    });
  }
}

StatusOr<api::Client*> FleetClient::get_client(size_t array_index) {
  RETURN_IF_ERROR(clients_[array_index].status());
  return &*clients_[array_index];
}

StatusOr<Json> FleetClient::get_status(size_t array_index) {
  ASSIGN_OR_RETURN(api::Client * client, get_client(array_index));
  ASSIGN_OR_RETURN(Json status, client->get_document("/v1/status"));
  RETURN_IF_ERROR(parse_snapshot(status).status());
  return status;
}

void FleetClient::end_package_drains() {
  for (size_t index = 0; index < inventory_.size(); ++index) {
    if (const auto file = load_machines(inventory_[index]); file.ok() && clients_[index].ok()) {
      install::end_package_drain(*file, *clients_[index]).IgnoreError();
    }
  }
}

Reply FleetClient::execute_request(size_t array_index, const Request& request,
                                   const RolloutOptions& options, std::string_view image) {
  StatusOr<api::Client>& client = clients_[array_index];
  if (!client.ok()) {
    return {.snapshot = client.status()};
  }
  const InventoryEntry& entry = inventory_[array_index];
  Reply reply;
  if (request.kind == RequestKind::check) {
    reply.obstacles = request.needs_package ? check_package_step(entry) : upgrade::Obstacles();
    reply.change_status = check_upgrade(*client, image, reply);
  } else if (request.kind != RequestKind::query) {
    reply.change_status =
        request.needs_package ? install_packages(entry, options, *client) : Status();
    if (reply.change_status.ok()) {
      reply.change_status = send_command(entry, *client, request, image);
    }
  }
  reply.snapshot = query_snapshot(entry, *client, options);
  return reply;
}

Json query_fleet_status(FleetClient& client) {
  const Inventory& inventory = client.get_inventory();
  Json::array_t documents(inventory.size());
  client.visit_arrays([&](size_t index) {
    documents[index] = describe_array(inventory[index], client.get_status(index));
  });
  return {{"arrays", std::move(documents)}};
}

}  // namespace dyad::fleet
