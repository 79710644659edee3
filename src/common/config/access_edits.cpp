#include "common/config/access_edits.h"

#include <algorithm>

#include "common/config/names.h"

namespace dyad {
namespace {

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

std::vector<wire::TokenConfig> list_tokens(const wire::AccessConfig& access) {
  std::vector<wire::TokenConfig> tokens(1);
  tokens.front().set_name(std::string(admin_token_name));
  tokens.front().set_sha256(access.admin_token_sha256());
  tokens.insert(tokens.end(), access.tokens().begin(), access.tokens().end());
  return tokens;
}

Status create_token(wire::AccessConfig& access, const wire::TokenConfig& token) {
  RETURN_IF_ERROR(validate_name("token", token.name()));
  if (token.name() == admin_token_name || find_token_index(access, token.name()).ok()) {
    return make_error(StatusCode::kAlreadyExists, "token '{}' already exists", token.name());
  }
  if (list_tokens(access).size() >= max_token_count) {
    return make_error(StatusCode::kResourceExhausted, "the array has its limit of {} tokens",
                      max_token_count);
  }
  RETURN_IF_ERROR(check_hash_unused(access, token.sha256()));
  *access.add_tokens() = token;
  return {};
}

Status rotate_token(wire::AccessConfig& access, std::string_view name, const std::string& sha256) {
  RETURN_IF_ERROR(check_hash_unused(access, sha256));
  if (name == admin_token_name) {
    access.set_admin_token_sha256(sha256);
    return {};
  }
  ASSIGN_OR_RETURN(const int index, find_token_index(access, name));
  access.mutable_tokens(index)->set_sha256(sha256);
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

void append_audit_entry(wire::ArrayConfig& config, wire::AuditEntry entry) {
  auto& entries = *config.mutable_audit_entries();
  entry.set_sequence(entries.empty() ? 1 : entries.rbegin()->sequence() + 1);
  if (entry.request().size() > max_audit_request_length) {
    entry.set_request(entry.request().substr(0, max_audit_request_length - 3) + "...");
  }
  entries.Add(std::move(entry));
  entries.DeleteSubrange(0, std::max(entries.size() - max_audit_entry_count, 0));
}

}  // namespace dyad
