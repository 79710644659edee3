#pragma once

#include <optional>

#include "common/protocol/management.h"
#include "common/protocol/obstacle.h"

namespace dyad::api {

// Returns an obstacle if the array with the status document `status` runs firmware before 1.3.0.
// That firmware cannot name the release to install, and its restart fails single-path iSCSI I/O,
// which only the client of release 1.3.0 checks.
upgrade::Obstacles find_upgrade_path_obstacles(const Json& status);

// Parses a list of obstacles in a document. Null has none.
upgrade::Obstacles parse_obstacles(const Json& documents);

// Returns the nodes that need the package step, or nothing if the firmware predates release 2.0.0.
std::optional<std::vector<std::string>> find_outdated_nodes(const Json& status);

// Returns what the status shows would refuse the activation of firmware whose highest format level
// is `level`. Firmware does not check that for an image that it has not received, nor at all before
// release 2.0.0.
upgrade::Obstacles predict_activation_obstacles(const Json& status, uint32_t level);

// Returns the choice of parity 0, if the activation of `level` needs it on the array whose document
// /v1/drives is `drives`. Firmware before release 2.0.0 can neither check nor store that choice.
upgrade::Obstacles predict_parity_obstacles(const Json& drives, uint32_t level);

// Returns the body of the request that activates the firmware of the document `upgrade`. It reads
// the operator's copy of the array secret only if that activation verifies it.
StatusOr<Json> build_activation_body(const Json& upgrade, const std::string& secret_path);

}  // namespace dyad::api
