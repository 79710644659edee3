#pragma once

#include "admin/cli/command.h"
#include "admin/fleet/inventory.h"

namespace dyad::cli {

// The options --only and --exclude of a fleet command.
class InventorySelection {
 public:
  InventorySelection(const Command& command, const std::string& inventory_path)
      : inventory_path_(inventory_path),
        only_names_(command.add_list("--only", "Limit it to this array; repeatable")),
        excluded_names_(command.add_list("--exclude", "Leave out this array; repeatable")) {}

  StatusOr<fleet::Inventory> load_arrays() const {
    ASSIGN_OR_RETURN(fleet::Inventory inventory, fleet::load_inventory(inventory_path_));
    RETURN_IF_ERROR(fleet::select_arrays(only_names_, excluded_names_, inventory));
    return inventory;
  }

 private:
  const std::string& inventory_path_;
  const std::vector<std::string>& only_names_;
  const std::vector<std::string>& excluded_names_;
};

}  // namespace dyad::cli
