#include "enclosure/server/drive_labels.h"

#include <algorithm>
#include <numeric>

#include "common/base/check.h"

namespace dyad::enclosure {

uint64_t get_recorded_change_count(const StoredState& state, uint32_t drive_index) {
  return state.history ? state.history->counters.change_counts[drive_index] : 0;
}

Status verify_commit_count(const StoredState& state, const Drives& drives) {
  const uint64_t commit_count = state.history ? state.history->counters.commit_count : 0;
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    const LabelCounters label = drives.get_initial_counters(drive_index);
    if (label.commit_count > commit_count || (!state.history && label != LabelCounters())) {
      return make_error(StatusCode::kFailedPrecondition,
                        "reservations.mdb is an old copy: it has commit_count={}, but {} records "
                        "{}; restore the current file",
                        commit_count, drives.get_name(drive_index), label.commit_count);
    }
  }
  return {};
}

Status verify_change_count(const StoredState& state, const Drives& drives, uint32_t drive_index) {
  const uint64_t change_count = drives.get_initial_counters(drive_index).change_count;
  const uint64_t recorded_count = get_recorded_change_count(state, drive_index);
  return change_count >= recorded_count
             ? Status()
             : make_error(StatusCode::kFailedPrecondition,
                          "{} is an old copy: it has change_count={}, but reservations.mdb records "
                          "{}; restore the current file",
                          drives.get_name(drive_index), change_count, recorded_count);
}

Status verify_counters(const StoredState& state, const Drives& drives) {
  RETURN_IF_ERROR(verify_commit_count(state, drives));
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    RETURN_IF_ERROR(verify_change_count(state, drives, drive_index));
  }
  return {};
}

Status check_incarnation(std::string_view drive_name, uint32_t incarnation, uint32_t expected) {
  return incarnation == expected
             ? Status()
             : make_error(StatusCode::kFailedPrecondition,
                          "{} {}: it has incarnation={}, expected {}", drive_name,
                          incarnation < expected ? "is a drive that has been replaced"
                                                 : "awaits 'dyad drive replace'",
                          incarnation, expected);
}

DriveLabels::DriveLabels(Reactor& reactor, Drives& drives, DriveScheduler& scheduler,
                         const StoredState& state, DriveMask absent_drives)
    : reactor_(reactor), drives_(drives), scheduler_(scheduler) {
  // A label of version 1 has forgotten its count, and that of an absent drive is unknown. But the
  // store counts its commits at each version.
  constexpr uint64_t max_advances_per_commit = 1 << 20;
  const uint64_t count_bound = get_position(state).commit_count * max_advances_per_commit;
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    Label& label = labels_[drive_index];
    if (absent_drives[drive_index]) {
      label.durable.change_count = get_recorded_change_count(state, drive_index);
      label.max_change_count = std::max(count_bound, label.durable.change_count);
    } else {
      label.durable = drives.get_initial_counters(drive_index);
      label.max_change_count =
          label.durable.change_count > 0 ? label.durable.change_count : count_bound;
    }
    label.next = label.durable;
    commit_count_ = std::max(commit_count_, label.durable.commit_count);
  }
}

std::array<uint64_t, drive_count> DriveLabels::get_change_counts() const {
  std::array<uint64_t, drive_count> counts{};
  std::ranges::transform(labels_, counts.begin(),
                         [](const Label& label) { return label.durable.change_count; });
  return counts;
}

void DriveLabels::advance_change_counts(uint32_t tolerated_count, Callback<void()> on_done) {
  const auto waiter = std::make_shared<Waiter>();
  waiter->tolerated_count = tolerated_count;
  waiter->on_done = [on_done = std::move(on_done)](const Status& /*status*/) mutable { on_done(); };
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    Label& label = labels_[drive_index];
    if (scheduler_.take_changed_flag(drive_index) || label.next.change_count == 0) {
      label.next.change_count = ++label.max_change_count;
    }
    if (label.next.change_count > label.durable.change_count) {
      request_write(drive_index, waiter);
    }
  }
  waiter->finish_write({});
}

void DriveLabels::record_commit_count(uint64_t commit_count, uint32_t tolerated_count,
                                      Callback<void(Status)> on_done) {
  commit_count_ = commit_count;
  std::array<uint32_t, drive_count> candidates{};
  std::iota(candidates.begin(), candidates.end(), 0);
  round_robin_index_ = (round_robin_index_ + 1) % drive_count;
  std::ranges::sort(candidates, {}, [this](uint32_t drive_index) {
    const Label& label = labels_[drive_index];
    return std::tuple(label.has_failed, !label.current_waiters.empty(),
                      (drive_index + round_robin_index_) % drive_count);
  });
  const auto waiter = std::make_shared<Waiter>(
      Waiter{.pending_count = 0, .needs_only_one = true, .on_done = std::move(on_done)});
  for (const uint32_t drive_index :
       std::span(candidates).first(std::max(tolerated_count, 1U) + 1)) {
    request_write(drive_index, waiter);
  }
}

void DriveLabels::request_write(uint32_t drive_index, const std::shared_ptr<Waiter>& waiter) {
  ++waiter->pending_count;
  labels_[drive_index].next.commit_count = commit_count_;
  // Those that have stopped waiting would accumulate behind a hung write.
  std::erase_if(labels_[drive_index].next_waiters,
                [](const auto& other) { return !other->on_done; });
  labels_[drive_index].next_waiters.push_back(waiter);
  start_write(drive_index);
}

void DriveLabels::start_write(uint32_t drive_index) {
  Label& label = labels_[drive_index];
  if (label.current_waiters.empty() && !label.next_waiters.empty()) {
    std::swap(label.current_waiters, label.next_waiters);
    drives_.write_label(drive_index, label.next, reactor_,
                        [this, drive_index, counters = label.next](const Status& status) {
                          finish_write(drive_index, counters, status);
                        });
  }
}

void DriveLabels::finish_write(uint32_t drive_index, const LabelCounters& counters,
                               const Status& status) {
  Label& label = labels_[drive_index];
  label.has_failed = !status.ok();
  if (status.ok()) {
    label.durable = counters;
  }
  const Waiters waiters = std::exchange(label.current_waiters, {});
  start_write(drive_index);
  DEBUG_ONLY(check_invariants());
  for (const auto& waiter : waiters) {
    waiter->finish_write(status);
  }
}

void DriveLabels::Waiter::finish_write(const Status& status) {
  first_error.Update(status);
  --pending_count;
  const bool has_succeeded = needs_only_one && status.ok();
  if (on_done && (has_succeeded || pending_count <= tolerated_count)) {
    std::exchange(on_done, nullptr)(has_succeeded ? status : first_error);
  }
}

void DriveLabels::check_invariants() const {
  for (const Label& label : labels_) {
    DCHECK_LE(label.durable.change_count, label.next.change_count);
    DCHECK(label.next_waiters.empty() || !label.current_waiters.empty());
  }
}

}  // namespace dyad::enclosure
