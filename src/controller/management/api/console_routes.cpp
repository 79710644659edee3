#include "controller/management/api/console_routes.h"

#include "controller/management/console/assets.h"

namespace dyad::api {
namespace {

// The files are the same for every array, so they need no token.
StatusOr<Response> handle_get_asset(RequestContext&, const std::string& name) {
  std::optional<console::Asset> asset = console::find_asset(name.empty() ? "array.html" : name);
  if (!asset) {
    return make_error(StatusCode::kNotFound, "the console has no file named '{}'", name);
  }
  return Response{.headers = std::move(asset->headers),
                  .content_type = std::move(asset->content_type),
                  .body = std::move(asset->contents)};
}

constexpr auto console_routes = std::to_array<Route>({
    {.method = "GET", .path_pattern = "/", .handle_raw = handle_get_asset, .is_public = true},
    {.method = "GET",
     .path_pattern = "/console/*",
     .handle_raw = handle_get_asset,
     .is_public = true},
});

}  // namespace

std::span<const Route> get_console_routes() { return console_routes; }

HttpsServer::Handler allow_cross_origin_requests(HttpsServer::Handler handler) {
  return [handler = std::move(handler)](const Request& request) {
    Response response;
    if (request.method == "OPTIONS") {
      response.http_status = 204;
      response.headers = {
          {"Access-Control-Allow-Headers", fmt::format("Authorization, {}", request_id_header)},
          {"Access-Control-Allow-Methods", "DELETE"},
          {"Access-Control-Max-Age", "3600"}};
    } else {
      response = handler(request);
    }
    response.headers.insert({{"Access-Control-Allow-Origin", "*"},
                             {"Access-Control-Expose-Headers", generation_header},
                             {"Cache-Control", "no-store"}});
    return response;
  };
}

}  // namespace dyad::api
