// Operations on the files of an installed node, on its own machine.
#pragma once

#include <string>
#include <vector>

#include "common/base/ids.h"
#include "common/io/endpoint.h"

namespace dyad::install {

// What the configuration files of a controller and of the enclosure have in common.
struct LocalNode {
  std::string secret_path;
  Endpoint enclosure_address;
  bool is_enclosure = false;
};

// With an empty `config_path`, it uses the package's controller or enclosure file.
StatusOr<LocalNode> load_local_node(const std::string& config_path);

// Makes the node accept `new_secret` beside its current secret.
Status stage_secret(const LocalNode& node, const std::string& new_secret);
// Makes `new_secret` the node's only secret. Refuses unless the enclosure and each controller
// outside `skipped_slots` accept it. On the enclosure, it returns once the old secret is refused.
Status commit_secret(const LocalNode& node, const std::string& new_secret,
                     const std::vector<Slot>& skipped_slots);

// For an array whose secret was lost: gives it a new certificate, which it writes to
// `certificate_path`, and locks out the hosts whose secrets can no longer be decrypted.
Status reset_credentials(const LocalNode& node, const std::string& certificate_path);

// Replaces the token "admin" directly on the drives, on the authority of the array secret.
Status reset_admin_token(const LocalNode& node, const std::string& new_token);

}  // namespace dyad::install
