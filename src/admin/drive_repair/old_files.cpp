#include "admin/drive_repair/old_files.h"

#include "admin/drive_repair/forgotten_deletions.h"
#include "admin/drive_repair/forgotten_identifiers.h"
#include "admin/drive_repair/forgotten_ranges.h"
#include "admin/drive_repair/replaced_drives.h"
#include "admin/drive_repair/system_volume.h"
#include "common/base/log.h"
#include "common/format/recovery_record.h"
#include "enclosure/server/deleted_volumes.h"
#include "enclosure/server/drive_labels.h"
#include "enclosure/server/store_recovery.h"

namespace dyad::drive_repair {
namespace {

// At file version 1, no label shows whether the store is old, or by how many transactions.
constexpr uint64_t assumed_lost_commit_count = 1 << 16;
// Nothing shows the age of a whole directory. A busy store commits about once per second.
constexpr uint64_t skipped_commit_count = 1 << 22;

Status make_level_4_error() {
  return make_error(StatusCode::kFailedPrecondition,
                    "--accept-data-loss does not apply to format level 4, and has changed no "
                    "data. Start the enclosure: it rebuilds a lost or old reservations.mdb "
                    "from the drives, and 'dyad drive replace' replaces a lost or old drive");
}

// Returns nothing below format level 4.
StatusOr<std::optional<DriveUse>> load_drive_use(const enclosure::MediaSpec& spec) {
  const StatusOr<enclosure::DriveDirectory> directory = open_drive_directory(spec);
  StatusOr<enclosure::StoredState> state;
  if (directory.ok()) {
    const std::optional<enclosure::StoredState> copy = find_newest_copy(*directory->drives);
    state = copy ? *copy : directory->store->load_state();
  } else {
    ASSIGN_OR_RETURN(const enclosure::LockedStore locked_store, open_locked_store(spec));
    state = locked_store.store->load_state();
  }
  RETURN_IF_ERROR(state.status());
  return state->drive_use;
}

// What repair_drives does once it has formatted the replacements.
enum class RepairScope : uint8_t { format_only, record_losses, clear_forgotten_ranges };

// Makes the drives fit the store.
Status repair_drives(const enclosure::MediaSpec& spec, RepairScope scope) {
  ASSIGN_OR_RETURN(const enclosure::LockedStore locked_store, open_locked_store(spec));
  ASSIGN_OR_RETURN(const enclosure::StoredState state, locked_store.store->load_state());
  ASSIGN_OR_RETURN(const auto invalid_sectors, list_invalid_sectors(state.table));
  ASSIGN_OR_RETURN(const auto files, replace_lost_drives(spec, locked_store, invalid_sectors));
  if (scope >= RepairScope::record_losses) {
    RETURN_IF_ERROR(record_replaced_drives(state.table, files));
  }
  return scope == RepairScope::clear_forgotten_ranges ? clear_forgotten_ranges(state.table, files)
                                                      : Status();
}

// The lost commits get a run of their own, so a controller that has seen them still notices.
void add_lost_run(enclosure::StoreHistory& history, uint64_t run_id) {
  history.runs.push_back({run_id, history.counters.commit_count + 1});
}

Status commit_and_wait(enclosure::ReservationStore& store, const enclosure::StateUpdate& update,
                       EventLoop& loop) {
  Status status;
  store.commit_update(std::make_shared<enclosure::StateUpdate>(update), loop, [&](Status result) {
    status = std::move(result);
    loop.stop();
  });
  loop.run();
  return status;
}

enclosure::StoreHistory adopt_label_counters(const enclosure::StoredState& state,
                                             const enclosure::Drives& drives, uint64_t run_id) {
  enclosure::StoreHistory history = state.history.value_or(
      enclosure::StoreHistory{.counters = {.base_generation = state.table.generation}});
  enclosure::StoreCounters& counters = history.counters;
  counters.used_bytes = state.table.drive_bytes;
  add_lost_run(history, run_id);
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    const enclosure::LabelCounters label = drives.get_initial_counters(drive_index);
    counters.change_counts[drive_index] = label.change_count;
    counters.commit_count = std::max(counters.commit_count, label.commit_count);
  }
  return history;
}

// The extents of an old store may have become regions since.
Status check_store_current(const enclosure::MediaSpec& spec) {
  ASSIGN_OR_RETURN(const enclosure::DriveDirectory directory, open_drive_directory(spec));
  const StatusOr<enclosure::StoredState> state = directory.store->load_state();
  const std::optional<enclosure::StoredState> copy = find_newest_copy(*directory.drives);
  const bool is_current =
      state.ok() && verify_commit_count(*state, *directory.drives).ok() &&
      (!copy || get_position(*copy).commit_count <= get_position(*state).commit_count);
  return is_current ? Status() : make_level_4_error();
}

// The extents of such a copy have lost blocks, which its source still has.
Status restart_copies_to_home(const ReservationTable& table, enclosure::StateUpdate& update) {
  ASSIGN_OR_RETURN(const wire::ArrayConfig config, parse_system_volume(table));
  for (const wire::VolumeConfig& volume : config.volumes()) {
    if (volume.layout() == wire::VolumeConfig::TO_HOME) {
      Reservation& reservation = update.reservations[volume.id()] =
          table.reservations.at(volume.id());
      ASSIGN_OR_RETURN(RecoveryRecord record, decode_recovery_record(reservation.value));
      record.conversion_cursor = 0;
      reservation.value = encode_recovery_record(record);
    }
  }
  return {};
}

// The server needs every drive while a volume is in extents. To the partitions, a replacement is a
// drive that has lost writes, which parity covers.
Status accept_drives_in_conversion(const enclosure::MediaSpec& spec) {
  RETURN_IF_ERROR(repair_drives(spec, RepairScope::format_only));
  RETURN_IF_ERROR(check_store_current(spec));
  RETURN_IF_ERROR(repair_drives(spec, RepairScope::record_losses));
  ASSIGN_OR_RETURN(const auto loop, create_event_loop(IoBackend::epoll));
  ASSIGN_OR_RETURN(const enclosure::DriveDirectory directory, open_drive_directory(spec));
  ASSIGN_OR_RETURN(const enclosure::StoredState state, directory.store->load_state());
  enclosure::StateUpdate update{
      .generation = state.table.generation + 1,
      .history = adopt_label_counters(state, *directory.drives, loop->generate_id())};
  RETURN_IF_ERROR(restart_copies_to_home(state.table, update));
  RETURN_IF_ERROR(commit_and_wait(*directory.store, update, *loop));
  log_warning("run 'dyad pool scrub' to restore the parity of the converted volumes");
  return {};
}

}  // namespace

Status accept_old_files(const enclosure::MediaSpec& spec) {
  ASSIGN_OR_RETURN(const std::optional<DriveUse> use, load_drive_use(spec));
  if (use) {
    return use->is_all_data_redundant ? make_level_4_error() : accept_drives_in_conversion(spec);
  }
  RETURN_IF_ERROR(repair_drives(spec, RepairScope::clear_forgotten_ranges));
  ASSIGN_OR_RETURN(const auto loop, create_event_loop(IoBackend::epoll));
  ASSIGN_OR_RETURN(const enclosure::DriveDirectory directory, open_drive_directory(spec));
  ASSIGN_OR_RETURN(const enclosure::StoredState state, directory.store->load_state());
  enclosure::StateUpdate update{.history = state.history};
  uint64_t lost_commit_count = assumed_lost_commit_count;
  if (!verify_counters(state, *directory.drives).ok()) {
    update.history = adopt_label_counters(state, *directory.drives, loop->generate_id());
    lost_commit_count = update.history->counters.commit_count -
                        (state.history ? state.history->counters.commit_count : 0);
  } else if ((state.history || state.table.generation == 0) &&
             verify_deletions(state.table, *directory.drives).ok()) {
    log_info("the store in {} agrees with the drives", spec.directory);
    if (!update.history) {
      return {};
    }
    // A controller that serves this store can then tell that a position of the lost commits is
    // past.
    add_lost_run(*update.history, loop->generate_id());
    update.history->counters.commit_count += skipped_commit_count;
    return commit_and_wait(*directory.store, update, *loop);
  }
  ReservationTable table = state.table;
  update.removed_volumes = apply_deletions(*directory.drives, table);
  RETURN_IF_ERROR(skip_forgotten_identifiers(table, lost_commit_count, update));
  return commit_and_wait(*directory.store, update, *loop);
}

}  // namespace dyad::drive_repair
