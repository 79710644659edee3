#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/time/time.h>

#include <nlohmann/json.hpp>

#include "common/config/access_edits.h"
#include "common/config/credentials.h"
#include "controller/management/api/access_control.h"
#include "controller/management/api/routes.h"

namespace dyad::api {
namespace {

Status update_access(RequestContext& context, Callback<Status(wire::AccessConfig&)> edit_access) {
  return context.update_config([edit_access = std::move(edit_access)](
                                   const ArrayView& /*view*/, wire::ArrayConfig& config) mutable {
    return edit_access(*config.mutable_access());
  });
}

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
    tokens.push_back({{"name", token.name()}, {"role", get_role_name(token)}});
  }
  return Json{{"tokens", std::move(tokens)}};
}

StatusOr<Json> handle_create_token(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const RequestFields fields,
                   context.read_fields({"name", "read_only", "secret_sha256"}));
  wire::TokenConfig token;
  ASSIGN_OR_RETURN(*token.mutable_name(), fields.get_value<std::string>("name"));
  ASSIGN_OR_RETURN(*token.mutable_sha256(), get_token_hash(fields));
  ASSIGN_OR_RETURN(const bool is_read_only, fields.get_value<bool>("read_only"));
  token.set_read_only(is_read_only);
  RETURN_IF_ERROR(update_access(
      context, [token](wire::AccessConfig& access) { return create_token(access, token); }));
  return handle_list_tokens(context, "");
}

StatusOr<Json> handle_rotate_token(RequestContext& context, const std::string& name) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"secret_sha256"}));
  ASSIGN_OR_RETURN(const std::string hash, get_token_hash(fields));
  RETURN_IF_ERROR(update_access(
      context, [=](wire::AccessConfig& access) { return rotate_token(access, name, hash); }));
  return handle_list_tokens(context, "");
}

StatusOr<Json> handle_revoke_token(RequestContext& context, const std::string& name) {
  RETURN_IF_ERROR(context.read_fields({}).status());
  RETURN_IF_ERROR(update_access(
      context, [name](wire::AccessConfig& access) { return revoke_token(access, name); }));
  return Json{{"name", name}, {"deleted", true}};
}

StatusOr<Json> handle_get_certificate(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  const wire::AccessConfig& access = view.config->access();
  return Json{{"current", access.certificate_pem()}, {"staged", access.next_certificate_pem()}};
}

StatusOr<Json> handle_stage_certificate(RequestContext& context, const std::string&) {
  RETURN_IF_ERROR(context.read_fields({}).status());
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  ASSIGN_OR_RETURN(const Credentials credentials,
                   generate_credentials(list_management_addresses(*view.config)));
  const auto stage_certificate = [next = credentials.access](wire::AccessConfig& access) {
    // Clients may already trust a certificate that was staged earlier.
    if (access.next_certificate_pem().empty()) {
      access.set_next_certificate_pem(next.certificate_pem());
      access.set_next_private_key_pem(next.private_key_pem());
    }
    return Status();
  };
  RETURN_IF_ERROR(update_access(context, stage_certificate));
  return handle_get_certificate(context, "");
}

Status commit_certificate(wire::AccessConfig& access) {
  if (access.next_certificate_pem().empty()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "no certificate is staged: run 'dyad certificate stage' first");
  }
  access.set_certificate_pem(std::exchange(*access.mutable_next_certificate_pem(), ""));
  access.set_private_key_pem(std::exchange(*access.mutable_next_private_key_pem(), ""));
  return {};
}

StatusOr<Json> handle_commit_certificate(RequestContext& context, const std::string&) {
  RETURN_IF_ERROR(context.read_fields({}).status());
  RETURN_IF_ERROR(update_access(context, commit_certificate));
  return handle_get_certificate(context, "");
}

StatusOr<Json> handle_get_audit_log(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  Json entries = Json::array();
  for (const wire::AuditEntry& entry : view.config->audit_entries()) {
    const absl::Time time = absl::FromUnixMillis(entry.unix_time_ms());
    entries.push_back({{"sequence", entry.sequence()},
                       {"time", absl::FormatTime("%FT%H:%M:%E3SZ", time, absl::UTCTimeZone())},
                       {"token", entry.token_name()},
                       {"client_address", entry.client_address()},
                       {"request", entry.request()}});
  }
  return Json{{"entries", std::move(entries)}};
}

constexpr auto access_routes = std::to_array<Route>({
    {"GET", "/v1/tokens", handle_list_tokens},
    {"POST", "/v1/tokens", handle_create_token},
    {"POST", "/v1/tokens/*/rotate", handle_rotate_token},
    {"DELETE", "/v1/tokens/*", handle_revoke_token},
    {"GET", "/v1/certificate", handle_get_certificate},
    {"POST", "/v1/certificate/stage", handle_stage_certificate},
    {"POST", "/v1/certificate/commit", handle_commit_certificate},
    {"GET", "/v1/audit", handle_get_audit_log},
});

}  // namespace

std::span<const Route> get_access_routes() { return access_routes; }

}  // namespace dyad::api
