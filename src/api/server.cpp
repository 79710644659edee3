#include "api/server.h"

#include <absl/strings/match.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "api/console_routes.h"
#include "api/routes.h"
#include "base/log.h"
#include "config/array_config.h"
#include "provision/credentials.h"

namespace dyad::api {
namespace {

Status authenticate_request(const Request& request, const std::string& token_hash) {
  const std::string scheme = "Bearer ";
  if (absl::StartsWithIgnoreCase(request.authorization, scheme)) {
    const std::string hash = hash_token(request.authorization.substr(scheme.size()));
    if (hash.size() == token_hash.size() &&
        CRYPTO_memcmp(hash.data(), token_hash.data(), hash.size()) == 0) {
      return {};
    }
  }
  return make_error(StatusCode::kUnauthenticated, "the token is missing, or is not this array's");
}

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
  if (!match) {
    const Request& request = context.get_request();
    return make_error(StatusCode::kNotFound, "no route for {} {}", request.method, request.path);
  }
  if (match->route->handle_raw != nullptr) {
    return match->route->handle_raw(context, match->name);
  }
  ASSIGN_OR_RETURN(const Json document, match->route->handle(context, match->name));
  return build_response(200, document);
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
    const wire::AccessConfig& access = view.config->access();
    const wire::PortConfig& port = get_slot_config(*view.config, view.local_slot).management_port();
    token_hash_ = access.admin_token_sha256();
    ASSIGN_OR_RETURN(const Endpoint endpoint, parse_endpoint(port.listen_address()));
    ASSIGN_OR_RETURN(TlsContext context,
                     create_tls_context(access.certificate_pem(), access.private_key_pem()));
    const auto on_request = allow_cross_origin_requests(
        [this](const Request& request) { return handle_request(request); });
    ASSIGN_OR_RETURN(https_server_,
                     HttpsServer::start(endpoint, [context] { return context; }, on_request));
    return {};
  }

  Endpoint get_endpoint() const override { return https_server_->get_endpoint(); }

 private:
  Response handle_request(const Request& request) {
    const std::optional<RouteMatch> match = find_route(request);
    if (const Status status = authenticate_request(request, token_hash_);
        !status.ok() && !(match && match->route->is_public)) {
      return build_error_response(status);
    }
    RequestContext context(request, services_);
    StatusOr<Response> result = dispatch_request(context, match);
    if (result.ok() && request.method != "GET") {
      log_info("management request from {}: {} {}", to_string(request.peer), request.method,
               request.path);
    }
    Response response = result.ok() ? *std::move(result) : build_error_response(result.status());
    if (const std::optional<uint64_t> generation = context.get_current_generation()) {
      response.headers[generation_header] = std::to_string(*generation);
    }
    return response;
  }

  Services services_;
  std::string token_hash_;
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
