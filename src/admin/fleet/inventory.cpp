#include "admin/fleet/inventory.h"

#include <set>

#include "common/config/names.h"
#include "common/config/toml_table.h"

namespace dyad::fleet {
namespace {

StatusOr<std::string> parse_array_name(std::string_view name) {
  RETURN_IF_ERROR(validate_name("array", name));
  return std::string(name);
}

}  // namespace

StatusOr<Inventory> load_inventory(const std::string& path) {
  ASSIGN_OR_RETURN(const TomlTable file, TomlTable::load(path));
  Inventory inventory;
  std::set<std::string> names;
  std::set<std::string> profile_paths;
  for (const TomlTable& table : file.get_tables("array")) {
    inventory.push_back({.name = table.get_parsed("name", parse_array_name),
                         .profile_path = table.get_path("profile"),
                         .failure_domain = table.get_string("failure_domain", ""),
                         .is_canary = table.get_bool("canary", false)});
    if (table.contains("name") && !names.insert(inventory.back().name).second) {
      table.reject_value("name", "another array has the same name");
    }
    if (table.contains("profile") && !profile_paths.insert(inventory.back().profile_path).second) {
      table.reject_value("profile", "another array has the same profile");
    }
  }
  RETURN_IF_ERROR(file.validate());
  if (inventory.empty() || inventory.size() > max_array_count) {
    return make_input_error("{}: expected 1 to {} [[array]] tables, found {}", path,
                            max_array_count, inventory.size());
  }
  return inventory;
}

}  // namespace dyad::fleet
