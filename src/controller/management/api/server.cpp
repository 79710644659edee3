#include "controller/management/api/server.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include <atomic>
#include "common/base/log.h"
#include "common/config/array_config.h"
#include "controller/management/api/access_control.h"
#include "controller/management/api/audit_forwarder.h"
#include "controller/management/api/console_routes.h"
#include "controller/management/api/roles.h"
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
  if (!match) {
    return make_error(StatusCode::kNotFound, "no route for {} {}", request.method, request.path);
  }
  if (const Route& route = *match->route; !route.is_public) {
    RETURN_IF_ERROR(check_role(
        context.get_token(), get_required_role(route.method, route.path_pattern), "this request"));
    context.set_routine(is_routine_route(route.method, route.path_pattern));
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
                  .monitor = monitor,
                  .audit_forwarder = &audit_forwarder_} {}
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
        is_public ? wire::TokenConfig() : authenticate_request(request);
    if (!token.ok()) {
      if (absl::IsUnauthenticated(token.status())) {
        log_refused_token(request);
      }
      return build_error_response(token.status());
    }
    RequestContext context(request, services_, *std::move(token));
    StatusOr<Response> result = dispatch_request(context, match);
    if (!is_public && request.method != "GET" && (!result.ok() || match->route->is_logged)) {
      log_change(context, result.status());
    }
    Response response = result.ok() ? *std::move(result) : build_error_response(result.status());
    if (const std::optional<uint64_t> generation = context.get_current_generation()) {
      response.headers[generation_header] = std::to_string(*generation);
    }
    return response;
  }

  // A token that this controller does not know may be newer than its configuration. Any client can
  // send one, so such requests share their confirmations, whose rate is limited.
  StatusOr<wire::TokenConfig> authenticate_request(const Request& request) {
    constexpr Duration min_confirmation_interval = 5ms;
    const std::string hash = hash_request_token(request);
    if (auto token = access_control_.authenticate_request(request); token.ok() || hash.empty()) {
      return token;
    }
    const TimePoint arrival_time = std::chrono::steady_clock::now();
    const std::lock_guard lock(confirmation_mutex_);
    if (confirmation_start_time_ < arrival_time) {
      std::this_thread::sleep_until(confirmation_start_time_ + min_confirmation_interval);
      confirmation_start_time_ = std::chrono::steady_clock::now();
      confirmed_config_ =
          RequestContext(request, services_, {}).get_confirmed_config().value_or(nullptr);
    }
    if (confirmed_config_ == nullptr) {
      return absl::UnavailableError("the controller cannot verify the token now");
    }
    return find_token(confirmed_config_->access(), hash);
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

  std::mutex confirmation_mutex_;  // Protects the next two members.
  TimePoint confirmation_start_time_;
  std::shared_ptr<const wire::ArrayConfig> confirmed_config_;  // Null if the confirmation failed.

  std::atomic<uint64_t> refused_token_count_ = 0;
  std::atomic<int64_t> last_refusal_second_ = -1;
  Services services_;
  AccessControl access_control_;
  AuditForwarder audit_forwarder_{services_};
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
