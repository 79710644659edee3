// A host does not retry a command that fails for its LUN or its LBA, on any path. So such a failure
// waits for a catalog refresh, and becomes BUSY if that changes the logical unit.
#include "controller/frontend/scsi/nexus.h"

namespace dyad::scsi {
namespace {

// Returns 0 if `lun` is not mapped.
uint64_t get_unit_bytes(const LogicalUnits& units, uint32_t lun) {
  const CatalogVolume* volume = units.find_volume(lun);
  return volume != nullptr ? volume->size_bytes : 0;
}

}  // namespace

bool Nexus::try_defer_rejection(Task& task, const Outcome& outcome) {
  if (outcome != outcomes::lba_out_of_range && outcome != outcomes::lun_not_supported) {
    return false;
  }
  task.plan.is_rejected = true;
  task.rejection = {.outcome = outcome,
                    .unit_bytes = get_unit_bytes(units_, task.lun),
                    .refresh_sequence = started_refresh_count_ + 1};
  return true;
}

void Nexus::continue_rejected_task(Task& task) {
  if (get_unit_bytes(units_, task.lun) != task.rejection.unit_bytes) {
    transport_.complete_task(task, outcomes::busy);
  } else if (finished_refresh_count_ >= task.rejection.refresh_sequence) {
    transport_.complete_task(task, task.rejection.outcome);
  } else {
    if (started_refresh_count_ == finished_refresh_count_) {
      ++started_refresh_count_;
      transport_.request_catalog_refresh();
    }
    delay_task(task);
  }
}

void Nexus::finish_catalog_refresh() {
  ++finished_refresh_count_;
  resubmit_delayed_tasks();
}

}  // namespace dyad::scsi
