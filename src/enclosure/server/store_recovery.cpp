#include "enclosure/server/store_recovery.h"

#include "common/base/log.h"
#include "enclosure/server/deleted_volumes.h"
#include "enclosure/server/drive_labels.h"
#include "enclosure/server/record_base.h"
#include "enclosure/server/store_copies.h"
#include "enclosure/server/store_copy_format.h"

namespace dyad::enclosure {
namespace {

Status verify_drive(const StoredState& state, const Drives& drives, uint32_t drive_index) {
  const InitialDriveState& initial = drives.get_initial_state(drive_index);
  RETURN_IF_ERROR(initial.status);
  // A label keeps its incarnation if the enclosure stops right after a rollback's commit.
  if (state.drive_use) {
    RETURN_IF_ERROR(check_incarnation(drives.get_name(drive_index), initial.incarnation,
                                      state.drive_use->incarnations[drive_index]));
  }
  return verify_change_count(state, drives, drive_index);
}

Status check_unusable_drives(const RecoveredState& recovered) {
  const std::optional<DriveUse>& use = recovered.state.drive_use;
  const bool is_redundant = use && use->is_all_data_redundant;
  Status first_error;
  const DriveMask unusable_drives = select_drives([&](uint32_t index) {
    if (!is_redundant || !use->unused_drives[index]) {
      first_error.Update(recovered.drive_errors[index]);
    }
    return !recovered.drive_errors[index].ok();
  });
  if (!is_redundant) {
    return first_error;
  }
  const uint32_t unusable_count = use->count_devices(unusable_drives);
  // With its file, the store survives more losses than the data, whose I/O then waits. But the
  // drives may as well be another enclosure's, or all be old.
  const uint32_t max_count =
      recovered.is_store_stale
          ? count_required_copies(*use) - 1
          : std::max(use->count_devices(DriveMask().set()) / 2, count_required_copies(*use) - 1);
  if (unusable_count <= max_count) {
    return {};
  }
  return make_error(
      StatusCode::kFailedPrecondition, "{} devices are unusable, expected at most {}{}: {}",
      unusable_count, max_count,
      recovered.is_store_stale ? " while reservations.mdb must be rebuilt from the drives" : "",
      get_message(first_error));
}

}  // namespace

std::optional<StoredState> find_newest_copy(const Drives& drives) {
  std::optional<StoredState> newest;
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    auto copy = decode_copy_log(view_bytes(drives.get_initial_state(drive_index).copy_log));
    if (copy && copy->drive_use && copy->enclosure_id == drives.get_identity().enclosure_id &&
        (!newest || get_position(*copy).commit_count > get_position(*newest).commit_count)) {
      newest = std::move(copy);
    }
  }
  return newest;
}

StatusOr<RecoveredState> recover_state(StatusOr<StoredState> stored, const Drives& drives) {
  std::optional<StoredState> copy = find_newest_copy(drives);
  RecoveredState recovered{.is_store_stale =
                               copy && (!stored.ok() || get_position(*copy).commit_count >
                                                            get_position(*stored).commit_count)};
  std::string store_fault;
  if (recovered.is_store_stale) {
    store_fault = stored.ok() ? fmt::format("reservations.mdb has only commit_count={}",
                                            get_position(*stored).commit_count)
                              : std::string(get_message(stored.status()));
    recovered.state = *std::move(copy);
    ReservationTable& table = recovered.state.table;
    table.drive_bytes = std::max(table.drive_bytes, drives.get_identity().drive_bytes);
  } else {
    ASSIGN_OR_RETURN(recovered.state, std::move(stored));
  }
  RETURN_IF_ERROR(verify_commit_count(recovered.state, drives));
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    recovered.drive_errors[drive_index] = verify_drive(recovered.state, drives, drive_index);
  }
  RETURN_IF_ERROR(check_unusable_drives(recovered));
  RETURN_IF_ERROR(verify_deletions(recovered.state.table, drives));
  if (recovered.is_store_stale) {
    RecordSet& records = recovered.state.table.records;
    ASSIGN_OR_RETURN(records, restore_records(records, drives));
    log_warning("rebuilding the store from the drives, which have commit_count={}: {}",
                get_position(recovered.state).commit_count, store_fault);
  }
  return recovered;
}

}  // namespace dyad::enclosure
