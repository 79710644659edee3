#include "enclosure/server/drive_preparer.h"

#include <algorithm>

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

}  // namespace

StatusOr<DriveMask> DrivePreparer::request_drives(const ReservationTransaction& transaction,
                                                  const std::shared_ptr<Progress>& progress) {
  const StoredState& state = committer_.get_durable_state();
  const std::optional<DriveUse>& present = state.drive_use;
  const std::optional<DriveUse> next = find_drive_use(transaction.updates);
  if (!next) {
    const bool changes_system_volume =
        transaction.updates.contains(system_volume_id) ||
        std::ranges::count(transaction.removals, system_volume_id) > 0;
    if (present && changes_system_volume) {
      return make_input_error("the system volume must keep its drive_use");
    }
    return DriveMask();
  }
  RETURN_IF_ERROR(present ? check_use_change(*present, *next)
                          : check_first_use(state.table, *next));
  if (!progress->error.ok()) {
    return make_input_error("{}", get_message(progress->error));
  }
  const bool changes_size = !present || present->drive_sizes != next->drive_sizes;
  DriveMask pending_drives;
  for (uint32_t index = 0; index < drive_count; ++index) {
    const bool is_replaced = present && present->unused_drives[index] &&
                             !next->unused_drives[index] && next->incarnations[index] > 0;
    pending_drives[index] = !progress->prepared_drives[index] &&
                            (is_replaced || (changes_size && !next->unused_drives[index]));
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
