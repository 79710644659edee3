// `dyad fleet console` serves a read-only grid over plain HTTP, so it listens only on loopback. A
// random key keeps out the machine's other users, and other pages in the browser.
#include "admin/cli/fleet_console_command.h"

#include <httplib.h>

#include <nlohmann/json.hpp>

#include "admin/cli/fleet_summary.h"
#include "admin/cli/option_set.h"
#include "admin/fleet/fleet_client.h"
#include "common/config/array_config.h"
#include "common/config/credentials.h"
#include "controller/management/console/assets.h"

namespace dyad::cli {
namespace {

using api::Json;

constexpr const char* listen_host = "127.0.0.1";
constexpr Duration min_query_interval = 2s;

void add_status_members(const Json& status, Json& cell) {
  std::set<std::string> versions;
  for (const Json& controller : status.at("controllers")) {
    if (controller.at("firmware") != "") {
      versions.insert(controller.at("firmware").get<std::string>());
    }
    if (controller.at("slot") == status.at("reported_by")) {
      cell["management_address"] = controller.at("management_address");
    }
  }
  const Json& upgrade = status.at("upgrade");
  cell["upgrade_phase"] = upgrade.at("in_progress") == true ? upgrade.at("phase") : Json();
  cell["versions"] = versions;
  cell["cause"] = find_problem(status);
  cell["health"] = status.at("health");
  cell["tolerated_drive_failures"] = get_pool_member(status, "tolerated_drive_failures");
  cell["rebuild"] = get_pool_member(status, "rebuild");
  cell["state"] = status.at("state");
}

Json describe_cell(const Json& status) {
  Json cell{{"name", status.at("inventory_name")},
            {"failure_domain", status.at("failure_domain")},
            {"state", "unreachable"},
            {"cause", status.at("error")},
            {"versions", Json::array()}};
  try {
    if (status.at("reachable") == true) {
      add_status_members(status, cell);
    }
  } catch (const Json::exception& error) {
    cell["cause"] = fmt::format("the array sent an unexpected document: {}", error.what());
  }
  return cell;
}

// Queries the arrays only on demand, and no more often for many viewers than for one.
class GridCache {
 public:
  explicit GridCache(fleet::Inventory inventory) : client_(std::move(inventory)) {}

  std::string get_document() {
    const std::lock_guard lock(mutex_);
    if (std::chrono::steady_clock::now() >= expiry_time_) {
      const Json fleet_status = fleet::query_fleet_status(client_);
      Json cells = Json::array();
      for (const Json& status : fleet_status.at("arrays")) {
        cells.push_back(describe_cell(status));
      }
      document_ =
          Json{{"arrays", std::move(cells)}}.dump(-1, ' ', false, Json::error_handler_t::replace);
      expiry_time_ = std::chrono::steady_clock::now() + min_query_interval;
    }
    return document_;
  }

 private:
  std::mutex mutex_;
  fleet::FleetClient client_;
  std::string document_;
  TimePoint expiry_time_;
};

void send_asset(const httplib::Request& request, httplib::Response& response) {
  const auto asset =
      console::find_asset(request.path == "/" ? "fleet.html" : request.matches.str(1));
  if (!asset) {
    response.status = 404;
    return;
  }
  response.headers.insert(asset->headers.begin(), asset->headers.end());
  response.set_content(asset->contents, asset->content_type);
}

Status serve_grid(fleet::Inventory inventory, int port) {
  GridCache grid(std::move(inventory));
  const std::string key = format_uuid(generate_uuid(fill_secure_random));
  httplib::Server server;
  server.set_payload_max_length(0).Get("/", send_asset).Get("/console/([a-z.]{1,32})", send_asset);
  server.Get("/v1/grid", [&](const httplib::Request& request, httplib::Response& response) {
    if (hash_token(request.get_header_value("Authorization")) == hash_token("Bearer " + key)) {
      response.set_content(grid.get_document(), "application/json; charset=utf-8");
    } else {
      response.status = 401;
      response.set_content("Open the whole address that the command printed.", "text/plain");
    }
  });
  // The default is SO_REUSEPORT, with which two commands could share a port.
  server.set_socket_options([](socket_t socket) {
    const int is_enabled = 1;
    ::setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  });
  const int bound_port = port == 0 ? server.bind_to_any_port(listen_host) : port;
  if (bound_port < 0 || (port != 0 && !server.bind_to_port(listen_host, port))) {
    return make_error(StatusCode::kUnavailable, "cannot listen on {}:{}", listen_host, port);
  }
  fmt::print("http://{}:{}/#{}\n", listen_host, bound_port, key);
  std::fflush(stdout);
  server.listen_after_bind();
  return make_error(StatusCode::kUnavailable, "cannot accept connections on port {}", bound_port);
}

}  // namespace

void set_fleet_console_action(const Command& command, const std::string& inventory_path) {
  const std::string& port_text =
      command.add_option("--port", "The loopback port, or 0 for any free one", "0");
  command.set_action([&](const GlobalOptions&) -> Status {
    const StatusOr<int> port = parse_integer<int, 0, UINT16_MAX>(port_text);
    if (!port.ok()) {
      return make_input_error("--port: {}", get_message(port.status()));
    }
    ASSIGN_OR_RETURN(fleet::Inventory inventory, fleet::load_inventory(inventory_path));
    return serve_grid(std::move(inventory), *port);
  });
}

}  // namespace dyad::cli
