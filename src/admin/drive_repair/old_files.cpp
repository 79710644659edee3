#include "admin/drive_repair/old_files.h"

#include "admin/drive_repair/forgotten_deletions.h"
#include "admin/drive_repair/forgotten_identifiers.h"
#include "admin/drive_repair/forgotten_ranges.h"
#include "admin/drive_repair/replaced_drives.h"
#include "common/base/log.h"
#include "enclosure/server/deleted_volumes.h"
#include "enclosure/server/drive_labels.h"
#include "enclosure/server/store_recovery.h"

namespace dyad::drive_repair {
namespace {

// At file version 1, no label shows whether the store is old, or by how many transactions.
constexpr uint64_t assumed_lost_commit_count = 1 << 16;
// Nothing shows the age of a whole directory. A busy store commits about once per second.
constexpr uint64_t skipped_commit_count = 1 << 22;

// The steps below know only the layouts of levels 1 to 3, and would overwrite regions of the store.
Status check_below_level_4(const enclosure::MediaSpec& spec) {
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
  return !state->drive_use
             ? Status()
             : make_error(
                   StatusCode::kFailedPrecondition,
                   "--accept-data-loss does not apply to format level 4, and has changed "
                   "nothing. Start the enclosure: it rebuilds a lost or old reservations.mdb "
                   "from the drives, and 'dyad drive replace' replaces a lost or old drive");
}

// Makes the drives fit the store.
Status repair_drives(const enclosure::MediaSpec& spec) {
  ASSIGN_OR_RETURN(const enclosure::LockedStore locked_store, open_locked_store(spec));
  ASSIGN_OR_RETURN(const enclosure::StoredState state, locked_store.store->load_state());
  ASSIGN_OR_RETURN(const auto invalid_sectors, list_invalid_sectors(state.table));
  ASSIGN_OR_RETURN(const auto files, replace_lost_drives(spec, locked_store, invalid_sectors));
  RETURN_IF_ERROR(record_replaced_drives(state.table, files));
  return clear_forgotten_ranges(state.table, files);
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

}  // namespace

Status accept_old_files(const enclosure::MediaSpec& spec) {
  RETURN_IF_ERROR(check_below_level_4(spec));
  RETURN_IF_ERROR(repair_drives(spec));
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
