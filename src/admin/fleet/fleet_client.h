#pragma once

#include "admin/api_client/client.h"
#include "admin/fleet/inventory.h"
#include "admin/fleet/snapshot.h"

namespace dyad::fleet {

// Blocking clients of an inventory's arrays. Calls for different arrays may run concurrently.
class FleetClient {
 public:
  explicit FleetClient(Inventory inventory);

  const Inventory& get_inventory() const { return inventory_; }

  // Calls `visit` with each array's index, on several threads.
  void visit_arrays(absl::FunctionRef<void(size_t)> visit) const;
  // Fails if the array's profile is invalid.
  StatusOr<api::Client*> get_client(size_t array_index);
  StatusOr<api::Json> get_status(size_t array_index);
  // Rejoins the controllers that an interrupted package step has left drained. After a failure,
  // the rollout reports that array's drained controller.
  void end_package_drains();
  // `image` is the contents of the image file, for an upgrade.
  Reply execute_request(size_t array_index, const Request& request, const RolloutOptions& options,
                        std::string_view image);

 private:
  Inventory inventory_;
  std::vector<StatusOr<api::Client>> clients_;
};

// Queries all arrays in parallel. Returns {"arrays": [...]}: each array's status document, with
// the additional members inventory_name, failure_domain, reachable and error.
api::Json query_fleet_status(FleetClient& client);

}  // namespace dyad::fleet
