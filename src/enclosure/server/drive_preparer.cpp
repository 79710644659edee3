#include "enclosure/server/drive_preparer.h"

#include <algorithm>

#include "common/base/log.h"

namespace dyad::enclosure {
namespace {

Status check_use_change(const DriveUse& present, const DriveUse& next) {
  if (next.drive_sizes.size() < present.drive_sizes.size() ||
      !std::equal(present.drive_sizes.begin(), present.drive_sizes.end(),
                  next.drive_sizes.begin())) {
    return make_input_error("drive_sizes can only be appended to");
  }
  for (uint32_t index = 0; index < drive_count; ++index) {
    const bool stays_in_use = !present.unused_drives[index] && !next.unused_drives[index];
    if (next.incarnations[index] != present.incarnations[index] &&
        (next.incarnations[index] < present.incarnations[index] || stays_in_use ||
         !present.is_all_data_redundant)) {
      return make_input_error("drive {} may be in use, so it cannot get incarnation={}", index,
                              next.incarnations[index]);
    }
  }
  return {};
}

// On a block device, the copies of the store take what follows the first size.
Status check_first_use(const ReservationTable& table, const DriveUse& next) {
  if (next.incarnations != DriveUse().incarnations || next.drive_sizes.size() > 1) {
    return make_input_error("the first use of the drives can neither replace nor enlarge them");
  }
  for (const auto& [volume_id, reservation] : table.reservations) {
    for (const Extent& extent : reservation.extents) {
      if (extent.offset_bytes + extent.length_bytes > next.drive_sizes.back()) {
        return make_input_error("volume {} has an extent beyond drive_bytes={}", volume_id,
                                next.drive_sizes.back());
      }
    }
  }
  return {};
}

// Without a DriveUse, every drive is needed, and has its formatted size.
Status check_use_removal(const DriveUse& present, const ReservationTransaction& transaction) {
  if (permits_records(transaction.updates).value_or(true)) {
    return make_input_error("at format level 4, the system volume must keep its drive_use");
  }
  if (present.unused_drives.any()) {
    return make_input_error("drive {} is out of use: replace it before the rollback",
                            std::countr_zero(present.unused_drives.to_ulong()));
  }
  return present.drive_sizes.size() == 1
             ? Status()
             : make_input_error("the pool has grown, so the drives cannot return to level 3");
}

}  // namespace

StatusOr<DriveMask> DrivePreparer::request_drives(const ReservationTransaction& transaction,
                                                  const std::shared_ptr<Progress>& progress) {
  const StoredState& state = committer_.get_durable_state();
  const std::optional<DriveUse>& present = state.drive_use;
  std::optional<DriveUse> next = find_drive_use(transaction.updates);
  if (present && std::ranges::count(transaction.removals, system_volume_id) > 0) {
    return make_input_error("the system volume must keep its drive_use");
  }
  const bool removes_use = present && !next && transaction.updates.contains(system_volume_id);
  if (removes_use) {
    RETURN_IF_ERROR(check_use_removal(*present, transaction));
    next = present;
  }
  if (!next || reverting_drives_.any()) {
    return next ? reverting_drives_ : DriveMask();
  }
  RETURN_IF_ERROR(present ? check_use_change(*present, *next)
                          : check_first_use(state.table, *next));
  if (!progress->error.ok()) {
    return make_input_error("{}", get_message(progress->error));
  }
  const bool checks_all = !present || removes_use || present->drive_sizes != next->drive_sizes;
  DriveMask pending_drives;
  for (uint32_t index = 0; index < drive_count; ++index) {
    const bool is_replaced = present && present->unused_drives[index] &&
                             !next->unused_drives[index] && next->incarnations[index] > 0;
    pending_drives[index] = !progress->prepared_drives[index] &&
                            (is_replaced || (checks_all && !next->unused_drives[index]));
    if (pending_drives[index] && !progress->started_drives[index] && !busy_drives_[index]) {
      start_preparation(
          index,
          {.use = *next,
           .replacement_counters =
               is_replaced ? std::optional(committer_.get_labels().get_next_counters(index))
                           : std::nullopt},
          progress);
    }
  }
  return pending_drives;
}

void DrivePreparer::remove_use(DriveMask drives, Callback<void()> on_done) {
  if (drives.none()) {
    on_done();
    return;
  }
  reverting_drives_ = drives;
  on_use_removed_ = std::move(on_done);
  for (uint32_t index = 0; index < drive_count; ++index) {
    if (!drives[index]) {
      continue;
    }
    drives_.prepare_drive(
        index, {.removes_use = true}, reactor_, [this, index](const Status& status) {
          if (!status.ok()) {
            log_error("drive {} keeps the layout of format level 4 until the next start: {}", index,
                      get_message(status));
          }
          if (reverting_drives_.reset(index).none()) {
            std::exchange(on_use_removed_, nullptr)();
            on_progress_();
          }
        });
  }
}

void DrivePreparer::start_preparation(uint32_t drive_index, const DriveChange& change,
                                      const std::shared_ptr<Progress>& progress) {
  progress->started_drives.set(drive_index);
  busy_drives_.set(drive_index);
  drives_.prepare_drive(drive_index, change, reactor_,
                        [this, drive_index, progress](const Status& status) {
                          busy_drives_.reset(drive_index);
                          progress->prepared_drives[drive_index] = status.ok();
                          progress->error.Update(status);
                          on_progress_();
                        });
}

}  // namespace dyad::enclosure
