#include "controller/management/console/assets.h"

#include <array>

namespace dyad::console {
namespace {

using namespace std::string_view_literals;

constexpr auto contents_by_name = std::to_array<std::pair<std::string_view, std::string_view>>({
#include "asset_table.inc"
});

// connect-src cannot name the two controllers, because a source cannot be an IPv6 address.
constexpr const char* content_security_policy =
    "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; "
    "connect-src 'self' https:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
    "require-trusted-types-for 'script'";

std::string get_media_type(std::string_view name) {
  if (name.ends_with(".html")) {
    return "text/html";
  }
  if (name.ends_with(".css")) {
    return "text/css";
  }
  return name.ends_with(".svg") ? "image/svg+xml" : "text/javascript";
}

}  // namespace

std::optional<Asset> find_asset(std::string_view name) {
  for (const auto& [asset_name, contents] : contents_by_name) {
    if (asset_name == name) {
      return Asset{.content_type = get_media_type(name) + "; charset=utf-8",
                   .headers = {{"Cache-Control", "no-cache"},
                               {"Content-Security-Policy", content_security_policy},
                               {"Referrer-Policy", "no-referrer"},
                               {"X-Content-Type-Options", "nosniff"}},
                   .contents = std::string(contents)};
    }
  }
  return std::nullopt;
}

}  // namespace dyad::console
