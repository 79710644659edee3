#pragma once

#include <string>
#include <vector>

#include "common/base/bytes.h"
#include "common/io/endpoint.h"
#include "common/protocol/array_config.pb.h"

namespace dyad {

struct Credentials {
  // Authenticates enclosure and mirror connections. Both are text for read_secret_file.
  std::string secret;
  std::string admin_token;
  // A self-signed certificate that both controllers present, its key, and the token's hash.
  wire::AccessConfig access;
};

// The certificate lists the hosts of `management_addresses`, for clients that check its names.
StatusOr<Credentials> generate_credentials(const std::vector<Endpoint>& management_addresses);

// Returns the advertised management addresses of a valid configuration.
std::vector<Endpoint> list_management_addresses(const wire::ArrayConfig& config);

// Returns 256 random bits as hexadecimal digits.
std::string generate_secret();

// Returns the SHA-256 of `token`, as AccessConfig stores it.
std::string hash_token(std::string_view token);

// A RandomSource for programs that have no reactor.
void fill_secure_random(MutableBytes output);

}  // namespace dyad
