#include "controller/control_plane/partition_loads.h"

namespace dyad {

// A controller counts the requests that its hosts send, whichever controller holds the partition.
PartitionLoads measure_partition_loads(const ArrayView& view) {
  PartitionLoads loads;
  for (const wire::PartitionConfig& partition : view.config->store().partitions()) {
    loads[partition.id()] = {};
  }
  for (const ControllerView& controller : view.controllers) {
    if (!controller.online) {
      continue;
    }
    const wire::StoreReport& report = controller.report.store();
    for (int index = 0; auto& [partition_id, load] : loads) {
      if (index < report.partition_load_permilles_size()) {
        load.load_percent += report.partition_load_permilles(index++) / 10.0;
      }
    }
    for (const wire::PartitionReport& partition : report.partitions()) {
      if (const auto entry = loads.find(partition.id()); entry != loads.end()) {
        entry->second.free_bytes = partition.free_bytes();
      }
    }
  }
  return loads;
}

}  // namespace dyad
