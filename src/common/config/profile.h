#pragma once

#include <array>
#include <string>
#include <vector>

#include "common/io/endpoint.h"

namespace dyad {

// The name of the profile in a lab directory.
constexpr std::string_view profile_file_name = "profile.toml";
// The operator's copy of the array secret, which `dyad init` and the lab write beside the profile.
constexpr std::string_view secret_file_name = "secret";

// What a client needs to reach one array. Relative paths behave as in common/config/node_config.h.
struct Profile {
  std::string nqn;
  std::array<Endpoint, 2> management_addresses;       // By slot.
  std::array<std::vector<Endpoint>, 2> nvme_portals;  // By slot.
  std::string certificate_file;
  std::string token_file;
  // The path of the network namespace that reaches a lab array's addresses, or empty.
  std::string network_namespace;

  bool operator==(const Profile&) const = default;
};

// `location` is the value of --array: a profile or a lab directory. If it is empty, the
// environment variable DYAD_ARRAY is used.
StatusOr<Profile> load_profile(const std::string& location);
// Returns the path of the array secret beside that profile. The file need not exist.
StatusOr<std::string> resolve_secret_path(const std::string& location);
Status save_profile(const std::string& path, const Profile& profile);

}  // namespace dyad
