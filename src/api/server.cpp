#include "api/server.h"

#include <absl/strings/match.h>
#include <openssl/crypto.h>

#include <algorithm>
#include <nlohmann/json.hpp>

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

// Returns the segment that "*" matches, which is empty if `pattern` has none.
std::optional<std::string> match_path(std::string_view pattern, std::string_view path) {
  const size_t start = std::min(pattern.find('*'), pattern.size());
  if (!path.starts_with(pattern.substr(0, start))) {
    return std::nullopt;
  }
  pattern.remove_prefix(start);
  path.remove_prefix(start);
  const std::string name(pattern.empty() ? "" : path.substr(0, path.find('/')));
  const bool is_match = path.substr(name.size()) == pattern.substr(pattern.empty() ? 0 : 1);
  return is_match ? std::optional(name) : std::nullopt;
}

StatusOr<Json> dispatch_request(RequestContext& context) {
  const Request& request = context.get_request();
  for (const std::span<const Route> routes : {get_array_routes(), get_upgrade_routes()}) {
    for (const Route& route : routes) {
      const std::optional<std::string> name = match_path(route.path_pattern, request.path);
      if (name && route.method == request.method) {
        return route.handle(context, *name);
      }
    }
  }
  return make_error(StatusCode::kNotFound, "no route for {} {}", request.method, request.path);
}

Response build_response(int http_status, const Json& document) {
  return {.http_status = http_status,
          .json_body = document.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n"};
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

class RunningServer final : public Server {
 public:
  RunningServer(Reactor& reactor, ControlPlane& control_plane, upgrade::Agent* upgrade_agent)
      : services_{.bridge = ControlBridge(reactor),
                  .control_plane = &control_plane,
                  .upgrade_agent = upgrade_agent} {}
  ~RunningServer() override { services_.bridge.stop(); }

  Status start_listening(const ArrayView& view) {
    const wire::AccessConfig& access = view.config->access();
    const wire::PortConfig& port = get_slot_config(*view.config, view.local_slot).management_port();
    token_hash_ = access.admin_token_sha256();
    ASSIGN_OR_RETURN(const Endpoint endpoint, parse_endpoint(port.listen_address()));
    ASSIGN_OR_RETURN(TlsContext context,
                     create_tls_context(access.certificate_pem(), access.private_key_pem()));
    const auto on_request = [this](const Request& request) { return handle_request(request); };
    ASSIGN_OR_RETURN(https_server_, HttpsServer::start(endpoint, std::move(context), on_request));
    return {};
  }

  Endpoint get_endpoint() const override { return https_server_->get_endpoint(); }

 private:
  Response handle_request(const Request& request) {
    if (const Status status = authenticate_request(request, token_hash_); !status.ok()) {
      return build_error_response(status);
    }
    RequestContext context(request, services_);
    const StatusOr<Json> result = dispatch_request(context);
    if (result.ok() && request.method != "GET") {
      log_info("management request from {}: {} {}", to_string(request.peer), request.method,
               request.path);
    }
    Response response =
        result.ok() ? build_response(200, *result) : build_error_response(result.status());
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
                                                upgrade::Agent* upgrade_agent) {
  auto server = std::make_unique<RunningServer>(control_reactor, control_plane, upgrade_agent);
  RETURN_IF_ERROR(server->start_listening(control_plane.get_view()));
  return server;
}

}  // namespace dyad::api
