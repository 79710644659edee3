// Pure functions on the configuration's tokens and audit log. An edit that fails changes nothing.
#pragma once

#include "common/config/array_config.h"

namespace dyad {

// This token always exists, so that no edit can lock the administrator out.
constexpr std::string_view admin_token_name = "admin";
constexpr size_t max_token_count = 64;
// The audit log is part of every takeover's transaction, so it is kept small.
constexpr int max_audit_entry_count = 256;
constexpr size_t max_audit_request_length = 256;

// The token named "admin" comes first.
std::vector<wire::TokenConfig> list_tokens(const wire::AccessConfig& access);

Status create_token(wire::AccessConfig& access, const wire::TokenConfig& token);
Status rotate_token(wire::AccessConfig& access, std::string_view name, const std::string& sha256);
Status revoke_token(wire::AccessConfig& access, std::string_view name);

// Assigns the entry's sequence, shortens its request, and drops the oldest entry if necessary.
void append_audit_entry(wire::ArrayConfig& config, wire::AuditEntry entry);

}  // namespace dyad
