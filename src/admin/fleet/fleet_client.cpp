#include "admin/fleet/fleet_client.h"

#include <curl/curl.h>

#include <atomic>
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/api_client/offline_status.h"
#include "admin/api_client/upgrade_path.h"
#include "common/base/check.h"
#include "common/base/process_setup.h"

namespace dyad::fleet {
namespace {

using api::Json;

// A controller that is booting gives no current answer, so a query is repeated for this long.
constexpr Duration query_timeout = 1s;
constexpr size_t max_status_thread_count = 128;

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

Status check_upgrade(api::Client& client, std::string_view image,
                     upgrade::Obstacles& obstacles) try {
  ASSIGN_OR_RETURN(const Json report, client.send_change("POST", "/v1/upgrade/check", image));
  for (const Json& obstacle : report.at("obstacles")) {
    obstacles.push_back({obstacle.at("code"), obstacle.at("cause"), obstacle.at("remedy")});
  }
  return {};
} catch (const Json::exception& error) {
  return make_error(StatusCode::kInternal, "the array sent an unexpected check: {}", error.what());
}

Status send_command(api::Client& client, const Request& request, std::string_view image) {
  constexpr std::array start_actions{"start", "rollback", "activate"};
  const bool is_start = request.kind == RequestKind::start;
  const std::string path = fmt::format(
      "/v1/upgrade/{}?if_revision={}&note={}",
      is_start ? start_actions.at(static_cast<size_t>(request.record.operation)) : "note",
      escape_parameter(request.revision), escape_parameter(encode_record(request.record)));
  return client.send_change("POST", path, is_start ? image : "").status();
}

StatusOr<Snapshot> query_snapshot(api::Client& client) try {
  const auto accept_any = [](const Json&) { return true; };
  ASSIGN_OR_RETURN(const Json status, client.wait_until("/v1/status", accept_any, query_timeout));
  ASSIGN_OR_RETURN(Snapshot snapshot, parse_snapshot(status));
  snapshot.client_obstacles = api::find_upgrade_path_obstacles(status);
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

StatusOr<Json> FleetClient::get_status(size_t array_index) {
  RETURN_IF_ERROR(clients_[array_index].status());
  ASSIGN_OR_RETURN(Json status, clients_[array_index]->get_document("/v1/status"));
  RETURN_IF_ERROR(parse_snapshot(status).status());
  return status;
}

Reply FleetClient::execute_request(size_t array_index, const Request& request,
                                   std::string_view image) {
  StatusOr<api::Client>& client = clients_[array_index];
  if (!client.ok()) {
    return {.snapshot = client.status()};
  }
  Reply reply;
  if (request.kind == RequestKind::check) {
    reply.change_status = check_upgrade(*client, image, reply.obstacles);
  } else if (request.kind != RequestKind::query) {
    reply.change_status = send_command(*client, request, image);
  }
  reply.snapshot = query_snapshot(*client);
  return reply;
}

Json query_fleet_status(FleetClient& client) {
  const Inventory& inventory = client.get_inventory();
  Json::array_t documents(inventory.size());
  std::atomic<size_t> next_index = 0;
  const auto query_arrays = [&] {
    for (size_t index = next_index++; index < inventory.size(); index = next_index++) {
      documents[index] = describe_array(inventory[index], client.get_status(index));
    }
  };
  std::vector<std::jthread> threads(std::min(inventory.size(), max_status_thread_count));
  for (std::jthread& thread : threads) {
    thread = std::jthread(query_arrays);
  }
  threads.clear();
  return {{"arrays", std::move(documents)}};
}

}  // namespace dyad::fleet
