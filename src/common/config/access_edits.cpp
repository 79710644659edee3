#include "common/config/access_edits.h"

#include <algorithm>

#include "common/config/names.h"

namespace dyad {
namespace {

constexpr auto role_names = std::to_array<std::string_view>({"read-only", "provisioner", "admin"});

void set_token_hash(wire::TokenConfig& token, const std::string& sha256) {
  const bool expires = token.expiry_unix_time_ms() != 0;
  token.set_sha256(expires ? "" : sha256);
  token.set_expiring_sha256(expires ? sha256 : "");
}

Status check_hash_unused(const wire::AccessConfig& access, const std::string& sha256) {
  for (const wire::TokenConfig& token : list_tokens(access)) {
    if (token.sha256() == sha256) {
      return make_error(StatusCode::kAlreadyExists, "token '{}' has the same value", token.name());
    }
  }
  return {};
}

StatusOr<int> find_token_index(const wire::AccessConfig& access, std::string_view name) {
  for (int index = 0; index < access.tokens_size(); ++index) {
    if (access.tokens(index).name() == name) {
      return index;
    }
  }
  return make_error(StatusCode::kNotFound, "token '{}' does not exist", name);
}

}  // namespace

std::string_view to_string(Role role) { return role_names.at(static_cast<size_t>(role)); }

StatusOr<Role> parse_role(std::string_view name) {
  const auto* match = std::ranges::find(role_names, name == "administrator" ? "admin" : name);
  if (match == role_names.end()) {
    return make_input_error("invalid role '{}': expected read-only, provisioner or admin", name);
  }
  return static_cast<Role>(match - role_names.begin());
}

Role get_role(const wire::TokenConfig& token) {
  if (token.is_provisioner()) {
    return Role::provisioner;
  }
  return token.read_only() ? Role::read_only : Role::admin;
}

std::vector<wire::TokenConfig> list_tokens(const wire::AccessConfig& access) {
  std::vector<wire::TokenConfig> tokens(1);
  tokens.front().set_name(std::string(admin_token_name));
  tokens.front().set_sha256(access.admin_token_sha256());
  for (const wire::TokenConfig& token : access.tokens()) {
    tokens.push_back(token);
    if (token.sha256().empty()) {
      tokens.back().set_sha256(token.expiring_sha256());
    }
  }
  return tokens;
}

Status create_token(wire::AccessConfig& access, const TokenSpec& spec) {
  RETURN_IF_ERROR(validate_name("token", spec.name));
  if (spec.name == admin_token_name || find_token_index(access, spec.name).ok()) {
    return make_error(StatusCode::kAlreadyExists, "token '{}' already exists", spec.name);
  }
  if (list_tokens(access).size() >= max_token_count) {
    return make_error(StatusCode::kResourceExhausted, "the array has its limit of {} tokens",
                      max_token_count);
  }
  RETURN_IF_ERROR(check_hash_unused(access, spec.sha256));
  wire::TokenConfig& token = *access.add_tokens();
  token.set_name(spec.name);
  token.set_read_only(spec.role != Role::admin);
  token.set_is_provisioner(spec.role == Role::provisioner);
  token.set_expiry_unix_time_ms(spec.expiry_unix_time_ms);
  set_token_hash(token, spec.sha256);
  return {};
}

Status rotate_token(wire::AccessConfig& access, std::string_view name, const std::string& sha256) {
  RETURN_IF_ERROR(check_hash_unused(access, sha256));
  if (name == admin_token_name) {
    access.set_admin_token_sha256(sha256);
    return {};
  }
  ASSIGN_OR_RETURN(const int index, find_token_index(access, name));
  set_token_hash(*access.mutable_tokens(index), sha256);
  return {};
}

Status revoke_token(wire::AccessConfig& access, std::string_view name) {
  if (name == admin_token_name) {
    return make_error(StatusCode::kFailedPrecondition,
                      "token '{}' can be rotated but not revoked: the array needs an administrator",
                      name);
  }
  ASSIGN_OR_RETURN(const int index, find_token_index(access, name));
  access.mutable_tokens()->DeleteSubrange(index, 1);
  return {};
}

void remove_imported_certificate(wire::AccessConfig& access) {
  access.clear_imported_chain_pem();
  access.clear_imported_private_key_pem();
  access.clear_imported_expiry_unix_time_ms();
}

}  // namespace dyad
