#pragma once

#include <string>

#include "base/bytes.h"
#include "base/status.h"
#include "wire/array_config.pb.h"

namespace dyad {

struct Credentials {
  // Authenticates enclosure and mirror connections. Both are text for read_secret_file.
  std::string secret;
  std::string admin_token;
  // A self-signed certificate that both controllers present, its key, and the token's hash.
  wire::AccessConfig access;
};

StatusOr<Credentials> generate_credentials();

}  // namespace dyad
