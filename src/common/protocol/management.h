// What the management API's server and client agree on. docs/api.md lists the routes.
#pragma once

#include <array>
#include <nlohmann/json_fwd.hpp>
#include <string_view>

#include "common/base/bytes.h"
#include "common/base/status.h"
#include "common/base/time.h"

namespace dyad::api {

using Json = nlohmann::ordered_json;

// In a change: the same value for each retry.
constexpr const char* request_id_header = "Idempotency-Key";
// In a reply: the generation that it describes. It is absent unless the controller is serving and
// reaches the enclosure.
constexpr const char* generation_header = "Dyad-Generation";

// A TLS client that sends this server name gets the built-in certificate, even if the operator has
// imported another.
constexpr const char* built_in_server_name = "built-in.dyad.invalid";

// Returns how long after accepting its connection the server abandons a request.
constexpr Duration get_request_timeout(uint64_t body_bytes) {
  return 5s + std::chrono::seconds(body_bytes / mib);
}

struct ErrorKind {
  StatusCode code;
  std::string_view name;
  int http_status;
};

// The first entry stands for every code that is not listed.
constexpr std::array<ErrorKind, 10> error_kinds{{
    {StatusCode::kInternal, "internal", 500},
    {StatusCode::kInvalidArgument, "invalid_argument", 400},
    {StatusCode::kUnauthenticated, "unauthenticated", 401},
    {StatusCode::kPermissionDenied, "permission_denied", 403},
    {StatusCode::kNotFound, "not_found", 404},
    {StatusCode::kAlreadyExists, "already_exists", 409},
    {StatusCode::kFailedPrecondition, "failed_precondition", 409},
    {StatusCode::kResourceExhausted, "resource_exhausted", 409},
    {StatusCode::kUnavailable, "unavailable", 503},
    {StatusCode::kUnknown, "outcome_unknown", 504},
}};

}  // namespace dyad::api
