#include "controller/management/api/server.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include <atomic>
#include "common/base/log.h"
#include "common/config/array_config.h"
#include "controller/management/api/access_control.h"
#include "controller/management/api/console_routes.h"
#include "controller/management/api/routes.h"

namespace dyad::api {
namespace {

Response build_response(int http_status, const Json& document) {
  return {.http_status = http_status,
          .body = document.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n"};
}

Response build_error_response(const Status& error) {
  const auto* listed_kind = std::ranges::find(error_kinds, error.code(), &ErrorKind::code);
  const ErrorKind& kind = listed_kind != error_kinds.end() ? *listed_kind : error_kinds.front();
  Response response = build_response(
      kind.http_status, {{"error", {{"code", kind.name}, {"message", get_message(error)}}}});
  if (kind.code == StatusCode::kUnauthenticated) {
    response.headers["WWW-Authenticate"] = "Bearer";
  }
  return response;
}

StatusOr<Response> dispatch_request(RequestContext& context,
                                    const std::optional<RouteMatch>& match) {
  const Request& request = context.get_request();
  if (!match || !match->route->is_public) {
    RETURN_IF_ERROR(context.confirm_token());
  }
  RETURN_IF_ERROR(authorize_request(request, context.get_token()));
  if (!match) {
    return make_error(StatusCode::kNotFound, "no route for {} {}", request.method, request.path);
  }
  if (match->route->handle_raw != nullptr) {
    return match->route->handle_raw(context, match->name);
  }
  ASSIGN_OR_RETURN(const Json document, match->route->handle(context, match->name));
  return build_response(200, document);
}

void log_change(const RequestContext& context, const Status& outcome) {
  log_info("audit: token={} client={} outcome={} request={:.4096}", context.get_token().name(),
           context.get_request().peer.host, absl::StatusCodeToString(outcome.code()),
           context.describe_request());
}

class RunningServer final : public Server {
 public:
  RunningServer(Reactor& reactor, ControlPlane& control_plane, upgrade::Agent* upgrade_agent,
                telemetry::Monitor* monitor)
      : services_{.bridge = ControlBridge(reactor),
                  .control_plane = &control_plane,
                  .upgrade_agent = upgrade_agent,
                  .monitor = monitor} {}
  ~RunningServer() override { services_.bridge.stop(); }

  Status start_listening(const ArrayView& view) {
    const wire::PortConfig& port = get_slot_config(*view.config, view.local_slot).management_port();
    ASSIGN_OR_RETURN(const Endpoint endpoint, parse_endpoint(port.listen_address()));
    access_control_.set_config(view.config);
    RETURN_IF_ERROR(access_control_.get_tls_context().status());
    const auto get_tls_context = [this] { return *access_control_.get_tls_context(); };
    const auto on_request = allow_cross_origin_requests(
        [this](const Request& request) { return handle_request(request); });
    ASSIGN_OR_RETURN(https_server_, HttpsServer::start(endpoint, get_tls_context, on_request));
    services_.control_plane->add_observer(
        [this] { access_control_.set_config(services_.control_plane->get_view().config); });
    return {};
  }

  Endpoint get_endpoint() const override { return https_server_->get_endpoint(); }

 private:
  Response handle_request(const Request& request) {
    const std::optional<RouteMatch> match = find_route(request);
    const bool is_public = match && match->route->is_public;
    StatusOr<wire::TokenConfig> token =
        is_public ? wire::TokenConfig() : access_control_.authenticate_request(request);
    if (!token.ok()) {
      log_refused_token(request);
      return build_error_response(token.status());
    }
    // The token may be revoked while a slow client sends its body.
    Request checked_request = request;
    checked_request.read_body = [&](size_t max_bytes) -> StatusOr<std::string> {
      ASSIGN_OR_RETURN(std::string body, request.read_body(max_bytes));
      RETURN_IF_ERROR(access_control_.authenticate_request(request).status());
      return body;
    };
    RequestContext context(checked_request, services_, *std::move(token));
    StatusOr<Response> result = dispatch_request(context, match);
    if (!is_public && request.method != "GET") {
      log_change(context, result.status());
    }
    Response response = result.ok() ? *std::move(result) : build_error_response(result.status());
    if (const std::optional<uint64_t> generation = context.get_current_generation()) {
      response.headers[generation_header] = std::to_string(*generation);
    }
    return response;
  }

  // Logs at most one line per second, because any client can cause it.
  void log_refused_token(const Request& request) {
    const uint64_t refusal_count = ++refused_token_count_;
    const int64_t second = std::chrono::steady_clock::now().time_since_epoch() / 1s;
    if (last_refusal_second_.exchange(second) != second) {
      log_warning("audit: client={} outcome=UNAUTHENTICATED count_since_boot={}", request.peer.host,
                  refusal_count);
    }
  }

  std::atomic<uint64_t> refused_token_count_ = 0;
  std::atomic<int64_t> last_refusal_second_ = -1;
  Services services_;
  AccessControl access_control_;
  std::unique_ptr<HttpsServer> https_server_;  // Last, so that its threads end first.
};

}  // namespace

StatusOr<std::unique_ptr<Server>> Server::start(Reactor& control_reactor,
                                                ControlPlane& control_plane,
                                                upgrade::Agent* upgrade_agent,
                                                telemetry::Monitor* monitor) {
  auto server =
      std::make_unique<RunningServer>(control_reactor, control_plane, upgrade_agent, monitor);
  RETURN_IF_ERROR(server->start_listening(control_plane.get_view()));
  return server;
}

}  // namespace dyad::api
