#include "common/config/profile.h"

#include <sys/stat.h>

#include <cstdlib>

#include "common/base/file.h"
#include "common/base/ids.h"
#include "common/config/toml_table.h"

namespace dyad {
namespace {

StatusOr<std::string> resolve_profile_path(const std::string& location) {
  const char* path = location.empty() ? std::getenv("DYAD_ARRAY") : location.c_str();
  if (path == nullptr || *path == '\0') {
    return make_input_error(
        "no array given: set --array or DYAD_ARRAY to a lab directory or a connection profile");
  }
  struct stat attributes{};
  if (::stat(path, &attributes) != 0) {
    return make_errno_error(fmt::format("cannot open lab directory or profile {}", path));
  }
  return S_ISDIR(attributes.st_mode) ? fmt::format("{}/{}", path, profile_file_name)
                                     : std::string(path);
}

}  // namespace

StatusOr<Profile> load_profile(const std::string& location) {
  ASSIGN_OR_RETURN(const std::string path, resolve_profile_path(location));
  ASSIGN_OR_RETURN(const TomlTable file, TomlTable::load(path));
  Profile profile{.nqn = file.get_string("nqn"),
                  .certificate_file = file.get_path("certificate_file"),
                  .token_file = file.get_path("token_file"),
                  .network_namespace = file.get_path("network_namespace", "")};
  for (const Slot slot : all_slots) {
    const TomlTable controllers = file.get_table("controller");
    if (!controllers.contains(to_string(slot))) {
      file.reject_value(fmt::format("[controller.{}]", to_string(slot)), "missing required table");
    }
    const TomlTable controller = controllers.get_table(to_string(slot));
    profile.management_addresses[to_index(slot)] = controller.get_endpoint("management_address");
    profile.nvme_portals[to_index(slot)] = controller.get_endpoints("nvme_portals");
  }
  RETURN_IF_ERROR(file.validate());
  return profile;
}

StatusOr<std::string> resolve_secret_path(const std::string& location) {
  ASSIGN_OR_RETURN(const std::string path, resolve_profile_path(location));
  return path.substr(0, path.rfind('/') + 1).append(secret_file_name);
}

Status save_profile(const std::string& path, const Profile& profile) {
  std::string text = fmt::format(
      "nqn = {}\ncertificate_file = {}\ntoken_file = {}\n", format_toml_string(profile.nqn),
      format_toml_string(profile.certificate_file), format_toml_string(profile.token_file));
  if (!profile.network_namespace.empty()) {
    text += fmt::format("network_namespace = {}\n", format_toml_string(profile.network_namespace));
  }
  for (const Slot slot : all_slots) {
    std::vector<std::string> portals;
    for (const Endpoint& portal : profile.nvme_portals[to_index(slot)]) {
      portals.push_back(to_string(portal));
    }
    text += fmt::format("\n[controller.{}]\nmanagement_address = {}\nnvme_portals = {}\n",
                        to_string(slot),
                        format_toml_string(to_string(profile.management_addresses[to_index(slot)])),
                        format_toml_strings(portals));
  }
  return write_file_atomically(path, text, 0644);
}

}  // namespace dyad
