#include "enclosure/server/state_committer.h"

#include "common/base/check.h"
#include "common/base/log.h"

namespace dyad::enclosure {
namespace {

constexpr Duration commit_retry_delay = 100ms;

}  // namespace

StateCommitter::StateCommitter(Reactor& reactor, ReservationStore& store, Drives& drives,
                               DriveScheduler& scheduler, RecoveredState recovered)
    : reactor_(reactor),
      store_(store),
      drives_(drives),
      supports_version_1_(drives.supports_version_1()),
      run_id_(reactor.generate_id()),
      state_(std::move(recovered.state)),
      cache_registry_(state_.caches),
      is_history_required_(requires_history(state_.table.reservations)),
      labels_(reactor, drives, scheduler, state_,
              select_drives([&](uint32_t index) { return !recovered.drive_errors[index].ok(); })),
      copies_(reactor, drives),
      base_writer_(reactor, drives, state_, [this] { commit_pending_changes(); }),
      is_store_stale_(recovered.is_store_stale),
      start_call_(reactor.create_deferred_call([this] { start_commit(); })),
      retry_timer_(reactor.create_timer([this] { submit_update(); })),
      refresh_timer_(reactor.create_timer([this] { refresh_counters(); })) {
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    if (const Status& error = recovered.drive_errors[drive_index]; !error.ok()) {
      drives.exclude_drive(drive_index, error, get_recorded_change_count(state_, drive_index));
    }
  }
  if (state_.drive_use) {
    drives.set_use(state_.drive_use);
  }
}

// A copy of a drive may have a change_count that a power loss took back, and the last commit may
// not have reached a label. So a run begins by advancing both.
void StateCommitter::start_run(Callback<void()> on_started) {
  if (state_.history) {
    labels_.advance_change_counts(count_tolerated_labels(),
                                  [this, on_started = std::move(on_started)]() mutable {
                                    commit_first_updates(std::move(on_started));
                                    refresh_timer_->start(refresh_interval);
                                  });
  } else if (is_history_required_) {
    commit_first_updates(std::move(on_started));
  } else {
    on_started();
  }
}

// An absent drive may have the previous run's incomplete commit, with the count of this run's
// first. After a second one, no later start can prefer it to a state that a client has seen.
void StateCommitter::commit_first_updates(Callback<void()> on_started) {
  if (!state_.drive_use) {
    commit_pending_changes(std::move(on_started));
    return;
  }
  commit_pending_changes([this, on_started = std::move(on_started)]() mutable {
    commit_pending_changes(std::move(on_started));
  });
}

void StateCommitter::commit_transaction(ReservationTransaction transaction,
                                        Callback<void()> on_durable) {
  CHECK(!next_transaction_ && transaction.expected_generation == state_.table.generation);
  next_transaction_ = std::move(transaction);
  commit_pending_changes(std::move(on_durable));
}

void StateCommitter::commit_markers(MarkerBatch batch, Callback<void(MarkerBatch)> on_durable) {
  auto queue_request =
      [this, request = MarkerRequest{std::move(batch), std::move(on_durable)}]() mutable {
        next_markers_.push_back(std::move(request));
        commit_pending_changes();
      };
  // The request waits for the labels outside the commit queue, so a slow drive delays no takeover.
  if (state_.history && count_tolerated_drives() == 0) {
    labels_.advance_change_counts(0, std::move(queue_request));
  } else {
    queue_request();
  }
}

void StateCommitter::commit_pending_changes(Callback<void()> on_durable) {
  if (on_durable) {
    next_callbacks_.push_back(std::move(on_durable));
  }
  is_commit_requested_ = true;
  start_call_->schedule();
}

bool StateCommitter::requires_history(const std::map<VolumeId, Reservation>& reservations) const {
  const std::optional<uint32_t> format_level = find_format_level(reservations);
  return state_.history || !supports_version_1_ || find_drive_use(reservations) ||
         (format_level && *format_level >= counted_store_format_level);
}

uint32_t StateCommitter::count_tolerated_drives() const {
  const auto entry = state_.table.reservations.lower_bound(first_partition_id);
  return entry != state_.table.reservations.end() && is_redundant_reservation(entry->first)
             ? tolerated_drive_count
             : 0;
}

// The holders of redundant data verify what they read, so the counts may lag for any drive.
uint32_t StateCommitter::count_tolerated_labels() const {
  return state_.drive_use && state_.drive_use->is_all_data_redundant ? drive_count
                                                                     : count_tolerated_drives();
}

void StateCommitter::refresh_counters() {
  refresh_timer_->start(refresh_interval);
  if (!is_refreshing_) {
    is_refreshing_ = true;
    labels_.advance_change_counts(count_tolerated_labels(), [this] {
      is_refreshing_ = false;
      if (labels_.get_change_counts() != state_.history->counters.change_counts) {
        commit_pending_changes();
      }
    });
  }
}

void StateCommitter::start_commit() {
  if (update_ || !is_commit_requested_) {
    return;
  }
  is_commit_requested_ = false;
  update_ = std::make_shared<StateUpdate>();
  callbacks_ = std::exchange(next_callbacks_, {});
  for (MarkerRequest& request : std::exchange(next_markers_, {})) {
    for (MarkerUpdate& marker_update : request.batch) {
      marker_update.status = add_marker(marker_update.command, *update_);
    }
    callbacks_.emplace_back(
        [request = std::move(request)]() mutable { request.on_durable(std::move(request.batch)); });
  }
  if (next_transaction_) {
    is_history_required_ = requires_history(next_transaction_->updates);
    add_transaction(*std::exchange(next_transaction_, std::nullopt), *update_);
  }
  add_record_upkeep(*update_);
  if (is_history_required_) {
    add_history(*update_);
  }
  const bool is_copied = keeps_drive_use(*update_);
  if (state_.drive_use && !is_copied) {
    // The copies and a replaced device's old contents may be anywhere in the unreserved space.
    update_->history->counters.used_bytes = state_.table.drive_bytes;
    copies_.retire_holders();
    has_copies_ = false;
  }
  cache_registry_.record_sequence(commit_counter_id, get_position(state_).commit_count + 1);
  cache_registry_.take_changes(*update_);
  pending_part_count_ = is_copied ? 2 : 1;
  submit_update();
  if (is_copied) {
    copies_.commit_update(state_, *update_, [this](bool is_copied) { finish_copies(is_copied); });
  }
}

DriveStatus StateCommitter::add_marker(const CommandHeader& command, StateUpdate& update) const {
  const auto entry = state_.table.reservations.find(command.volume_id);
  if (entry == state_.table.reservations.end() || entry->second.epoch != command.epoch) {
    return DriveStatus::fenced;
  }
  if (const VolumeId partition_id = command.get_partition_id(); partition_id != 0) {
    const auto partition = state_.table.reservations.find(partition_id);
    if (partition == state_.table.reservations.end() ||
        partition->second.holder_boot_id != entry->second.holder_boot_id) {
      return DriveStatus::fenced;
    }
  }
  uint64_t& marker =
      update.markers.try_emplace(command.volume_id, entry->second.marker).first->second;
  marker = std::max(marker, command.marker);
  return DriveStatus::ok;
}

void StateCommitter::add_transaction(ReservationTransaction transaction,
                                     StateUpdate& update) const {
  for (const auto& [volume_id, reservation] : transaction.updates) {
    if (!state_.table.reservations.contains(volume_id)) {
      update.markers[volume_id] = reservation.marker;
    }
  }
  update.generation = state_.table.generation + 1;
  update.reservations = std::move(transaction.updates);
  update.removed_volumes = std::move(transaction.removals);
  update.record_changes = std::move(transaction.record_changes);
}

void StateCommitter::add_record_upkeep(StateUpdate& update) {
  const RecordSet& records = state_.table.records;
  if (records.is_empty() && update.record_changes.empty()) {
    return;
  }
  if (permits_records_after(state_.table, update.reservations)) {
    extend_overlay(update);
    base_writer_.add_switch(update);
    return;
  }
  // The enclosure of release 1.3.0 refuses a store that has records.
  records.visit_records([&](const KeyedRecord& record) {
    update.record_changes[std::string(record.key)] = std::nullopt;
  });
}

bool StateCommitter::keeps_drive_use(const StateUpdate& update) const {
  return state_.drive_use &&
         (!update.reservations.contains(system_volume_id) || find_drive_use(update.reservations));
}

void StateCommitter::add_history(StateUpdate& update) const {
  const ReservationTable& table = state_.table;
  // Version 1 does not record which offsets have been granted.
  const StoreCounters initial_counters{
      .base_generation = update.generation.value_or(table.generation),
      .used_bytes = table.generation > 0 ? table.drive_bytes : 0};
  update.history = state_.history.value_or(StoreHistory{.counters = initial_counters});

  StoreCounters& counters = update.history->counters;
  counters.commit_count = get_position(state_).commit_count + 1;
  counters.change_counts = labels_.get_change_counts();
  for (const auto& [volume_id, reservation] : update.reservations) {
    for (const Extent& extent : reservation.extents) {
      counters.used_bytes =
          std::max(counters.used_bytes, extent.offset_bytes + extent.length_bytes);
    }
  }

  std::vector<StoreRun>& runs = update.history->runs;
  if (runs.empty() || runs.back().id != run_id_) {
    runs.push_back({.id = run_id_, .first_commit_count = counters.commit_count});
  }
  if (runs.size() > StoreHistory::max_run_count) {
    runs.erase(runs.begin());
  }
}

void StateCommitter::submit_update() {
  auto update =
      is_store_stale_ ? std::make_shared<StateUpdate>(make_snapshot(state_, *update_)) : update_;
  store_.commit_update(std::move(update), reactor_, [this](const Status& status) {
    // The drives show that this process has the current state, whatever has happened to the file.
    is_store_stale_ = !status.ok() && state_.drive_use;
    status.ok() ? finish_part() : retry_commit(status);
  });
}

void StateCommitter::finish_copies(bool is_copied) {
  if (std::exchange(has_copies_, is_copied) && !is_copied) {
    log_warning("the drives have no room for a copy of the store");
  }
  finish_part();
}

void StateCommitter::finish_part() {
  if (--pending_part_count_ == 0) {
    update_->history && !has_copies_ ? record_commit_in_labels() : finish_commit();
  }
}

void StateCommitter::record_commit_in_labels() {
  labels_.record_commit_count(update_->history->counters.commit_count, count_tolerated_drives(),
                              [this](const Status& status) {
                                if (status.ok()) {
                                  finish_commit();
                                } else {
                                  ++pending_part_count_;  // The store's part is repeated too.
                                  retry_commit(status);
                                }
                              });
}

void StateCommitter::retry_commit(const Status& error) {
  if (!std::exchange(is_retrying_, true)) {
    log_error("retrying a failed commit of the reservation table: {}", get_message(error));
  }
  retry_timer_->start(commit_retry_delay);
}

void StateCommitter::finish_commit() {
  if (std::exchange(is_retrying_, false)) {
    log_info("the retried commit of the reservation table succeeded");
  }
  if (update_->history && !state_.history) {
    log_info("the enclosure's files now have version 2");
    refresh_timer_->start(Duration::zero());
  }
  const std::optional<DriveUse> previous_use = state_.drive_use;
  if (update_->generation) {
    change_log_.add_transaction(*update_);
  }
  apply_update(*update_, state_);
  if (state_.drive_use != previous_use) {
    drives_.set_use(state_.drive_use);
    is_commit_requested_ |= !previous_use;  // It creates the copies.
  }
  base_writer_.note_commit(*std::exchange(update_, nullptr));
  if (previous_use) {
    labels_.set_commit_count(get_position(state_).commit_count);
  }
  for (Callback<void()>& callback : std::exchange(callbacks_, {})) {
    callback();
  }
  start_call_->schedule();
}

}  // namespace dyad::enclosure
