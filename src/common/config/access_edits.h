// Pure functions on the configuration's tokens and certificates. An edit that fails changes
// nothing.
#pragma once

#include "common/config/array_config.h"

namespace dyad {

// This token always exists, so that no edit can lock the administrator out.
constexpr std::string_view admin_token_name = "admin";
constexpr size_t max_token_count = 64;

// Each role includes the rights of the earlier ones.
enum class Role : uint8_t { read_only, provisioner, admin };
// The names are "read-only", "provisioner" and "admin".
std::string_view to_string(Role role);
StatusOr<Role> parse_role(std::string_view name);

struct TokenSpec {
  std::string name;
  std::string sha256;
  Role role = Role::read_only;
  int64_t expiry_unix_time_ms = 0;  // 0: it never expires.
};

Role get_role(const wire::TokenConfig& token);
inline bool has_expired(const wire::TokenConfig& token, int64_t unix_time_ms) {
  return token.expiry_unix_time_ms() != 0 && unix_time_ms >= token.expiry_unix_time_ms();
}

// The token named "admin" comes first. Each result has its hash in sha256.
std::vector<wire::TokenConfig> list_tokens(const wire::AccessConfig& access);

Status create_token(wire::AccessConfig& access, const TokenSpec& spec);
// The token keeps its role and its expiry.
Status rotate_token(wire::AccessConfig& access, std::string_view name, const std::string& sha256);
Status revoke_token(wire::AccessConfig& access, std::string_view name);

void remove_imported_certificate(wire::AccessConfig& access);

}  // namespace dyad
