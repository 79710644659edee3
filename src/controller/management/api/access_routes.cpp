#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>

#include <nlohmann/json.hpp>

#include "common/config/access_edits.h"
#include "common/config/field_checks.h"
#include "controller/management/api/access_control.h"
#include "controller/management/api/routes.h"

namespace dyad::api {
namespace {

// The client generates a token and sends only its hash, so a lost reply cannot lose the token.
StatusOr<std::string> get_token_hash(const RequestFields& fields) {
  constexpr size_t digit_count = 64;
  ASSIGN_OR_RETURN(const std::string text, fields.get_value<std::string>("secret_sha256"));
  if (text.size() != digit_count || !std::ranges::all_of(text, absl::ascii_isxdigit)) {
    return make_input_error("field 'secret_sha256' must be {} hexadecimal digits", digit_count);
  }
  return absl::HexStringToBytes(text);
}

StatusOr<Json> handle_list_tokens(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  Json tokens = Json::array();
  for (const wire::TokenConfig& token : list_tokens(view.config->access())) {
    const int64_t expiry_ms = token.expiry_unix_time_ms();
    tokens.push_back({{"name", token.name()},
                      {"role", get_role_name(token)},
                      {"expires", expiry_ms != 0 ? Json(format_unix_time(expiry_ms)) : Json()},
                      {"expired", has_expired(token, get_unix_time_ms())}});
  }
  return Json{{"tokens", std::move(tokens)}};
}

// The field "read_only" is the form that release 1.3.0 has.
StatusOr<Role> get_requested_role(const RequestFields& fields) {
  if (fields.contains("role") == fields.contains("read_only")) {
    return make_input_error("expected either the field 'role' or the field 'read_only'");
  }
  if (fields.contains("role")) {
    ASSIGN_OR_RETURN(const std::string name, fields.get_value<std::string>("role"));
    return parse_role(name);
  }
  ASSIGN_OR_RETURN(const bool is_read_only, fields.get_value<bool>("read_only"));
  return is_read_only ? Role::read_only : Role::admin;
}

// Returns 0 for a token that never expires.
StatusOr<int64_t> get_requested_expiry(const RequestFields& fields) {
  constexpr uint64_t max_lifetime_seconds = 10 * 366 * 24h / 1s;
  if (!fields.contains("lifetime_seconds")) {
    return 0;
  }
  ASSIGN_OR_RETURN(const uint64_t seconds, fields.get_value<uint64_t>("lifetime_seconds"));
  RETURN_IF_ERROR(check_range("lifetime_seconds", seconds, 1, max_lifetime_seconds));
  return get_unix_time_ms() + std::chrono::seconds(seconds) / 1ms;
}

StatusOr<Json> handle_create_token(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(
      const RequestFields fields,
      context.read_fields({"name", "role", "read_only", "lifetime_seconds", "secret_sha256"}));
  TokenSpec token;
  ASSIGN_OR_RETURN(token.name, fields.get_value<std::string>("name"));
  ASSIGN_OR_RETURN(token.sha256, get_token_hash(fields));
  ASSIGN_OR_RETURN(token.role, get_requested_role(fields));
  ASSIGN_OR_RETURN(token.expiry_unix_time_ms, get_requested_expiry(fields));
  RETURN_IF_ERROR(context.update_access(
      [token](wire::AccessConfig& access) { return create_token(access, token); }));
  return handle_list_tokens(context, "");
}

StatusOr<Json> handle_rotate_token(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"secret_sha256"}));
  ASSIGN_OR_RETURN(const std::string hash, get_token_hash(fields));
  RETURN_IF_ERROR(context.update_access(
      [=](wire::AccessConfig& access) { return rotate_token(access, name, hash); }));
  return handle_list_tokens(context, "");
}

StatusOr<Json> handle_revoke_token(RequestContext& context, const std::string& name) {
  RETURN_IF_ERROR(context.read_fields({}).status());
  RETURN_IF_ERROR(context.update_access(
      [name](wire::AccessConfig& access) { return revoke_token(access, name); }));
  return Json{{"name", name}, {"deleted", true}};
}

constexpr auto access_routes = std::to_array<Route>({
    {"GET", "/v1/tokens", handle_list_tokens},
    {"POST", "/v1/tokens", handle_create_token},
    {"POST", "/v1/tokens/*/rotate", handle_rotate_token},
    {"DELETE", "/v1/tokens/*", handle_revoke_token},
});

}  // namespace

std::span<const Route> get_access_routes() { return access_routes; }

}  // namespace dyad::api
