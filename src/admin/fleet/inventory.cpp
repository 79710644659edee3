#include "admin/fleet/inventory.h"

#include <filesystem>
#include <set>

#include <algorithm>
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
                         .is_canary = table.get_bool("canary", false),
                         .array_file_path = table.get_path("array_file", "")});
    if (InventoryEntry& entry = inventory.back(); entry.array_file_path.empty()) {
      entry.array_file_path =
          std::filesystem::path(entry.profile_path).replace_filename("array.toml");
    }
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

Status select_arrays(const std::vector<std::string>& only_names,
                     const std::vector<std::string>& excluded_names, Inventory& inventory) {
  for (const auto* names : {&only_names, &excluded_names}) {
    for (const std::string& name : *names) {
      if (std::ranges::count(inventory, name, &InventoryEntry::name) == 0) {
        return make_input_error("the inventory has no array '{}'", name);
      }
    }
  }
  std::erase_if(inventory, [&](const InventoryEntry& entry) {
    return std::ranges::count(excluded_names, entry.name) > 0 ||
           (!only_names.empty() && std::ranges::count(only_names, entry.name) == 0);
  });
  return inventory.empty() ? make_input_error("--only and --exclude leave no array") : Status();
}

}  // namespace dyad::fleet
