// The answers that need a current catalog (safety rule 15): sizes, identities, the list of LUNs,
// and failures for a LUN, an LBA or write protection, which a host does not retry on any path.
#include "controller/frontend/scsi/nexus.h"

namespace dyad::scsi {

bool Nexus::try_defer_rejection(Task& task, const Outcome& outcome) {
  if (outcome != outcomes::lba_out_of_range && outcome != outcomes::lun_not_supported &&
      outcome != outcomes::write_protected) {
    return false;
  }
  task.plan.is_rejected = true;
  task.rejection = {.outcome = outcome, .geometry = units_.get_geometry(task.lun)};
  return true;
}

void Nexus::confirm_catalog(Task& task) {
  confirmer_.confirm_catalog([this, &task](bool is_confirmed) {
    if (!is_confirmed) {
      complete_task(task, outcomes::busy);
    } else if (!task.plan.is_rejected) {
      complete_or_submit(task, start_task(task));
    } else {
      const bool is_final = units_.get_geometry(task.lun) == task.rejection.geometry;
      complete_task(task, is_final ? task.rejection.outcome : outcomes::busy);
    }
  });
}

}  // namespace dyad::scsi
