#pragma once

#include <string>
#include <vector>

#include "common/base/status.h"

namespace dyad::fleet {

constexpr uint32_t max_array_count = 4096;

struct InventoryEntry {
  std::string name;
  std::string profile_path;
  std::string failure_domain;  // Empty if the array shares none.
  bool is_canary = false;
  std::string array_file_path;  // For the package step. It need not exist.
};

using Inventory = std::vector<InventoryEntry>;

// Does not open the profiles: a missing one makes only its array unreachable.
StatusOr<Inventory> load_inventory(const std::string& path);

// Keeps the arrays in `only_names`, or all if it is empty, except those in `excluded_names`.
Status select_arrays(const std::vector<std::string>& only_names,
                     const std::vector<std::string>& excluded_names, Inventory& inventory);

}  // namespace dyad::fleet
