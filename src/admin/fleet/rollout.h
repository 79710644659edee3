// Decides which arrays start an upgrade, a rollback or an activation, and when. It does no I/O,
// and holds nothing that it could not read from the arrays again.
//
// Invariants:
// - No array starts before every reachable array has been checked.
// - A wave begins only when no array is running or soaking.
// - If the inventory names canaries, an upgrade starts no other array before all of them, nor
//   while one of them is blocked, has timed out or does not answer.
// - Arrays start in one order, which the inventory defines. So concurrent commands choose the same
//   arrays, and the arrays' revisions let only one of them start each.
#pragma once

#include <span>

#include <map>
#include "admin/fleet/array_task.h"

namespace dyad::fleet {

struct PlannedWave {
  uint32_t number = 0;
  std::vector<size_t> array_indexes;
  Duration duration{};  // An estimate, with the soak.
};

class Rollout {
 public:
  Rollout(const Inventory& inventory, RolloutOptions options);
  Rollout(const Rollout&) = delete;
  Rollout& operator=(const Rollout&) = delete;

  const RolloutOptions& get_options() const { return options_; }
  // In the inventory's order.
  const std::vector<ArrayTask>& get_tasks() const { return tasks_; }
  size_t count_arrays(ArrayState state) const;
  // Divides the pending arrays into waves.
  std::vector<PlannedWave> plan_waves() const;
  Duration estimate_remaining_duration() const;

  // Returns at most `max_count` requests, each with its array's index.
  std::vector<std::pair<size_t, Request>> take_requests(Time now, size_t max_count);
  void handle_reply(size_t array_index, Reply reply, Time now);

  // Valid after take_requests.
  bool has_ended() const;
  // Empty unless the rollout has halted.
  const std::string& get_halt_cause() const { return halt_cause_; }
  // Returns a canary of the inventory that keeps the other arrays from starting, or null.
  const ArrayTask* find_unready_canary() const;
  // After a regression: the arrays of its wave and of the wave in progress.
  std::vector<size_t> list_arrays_to_roll_back() const;

 private:
  size_t get_wave_size(uint32_t wave) const;
  size_t count_wave_members(std::optional<ArrayState> state = {}) const;
  // Returns the pending arrays in their order, except those for which the arrays that have timed
  // out or stopped answering leave no capacity.
  std::vector<size_t> list_startable_arrays() const;
  // The counts are of the arrays that are changing, in all and in the failure domain of `task`.
  bool may_admit(const ArrayTask& task, size_t total_count, size_t domain_count) const;
  Duration estimate_array_duration() const;
  Duration estimate_wave_duration(std::span<const size_t> array_indexes) const;
  void check_identity(size_t array_index);
  void advance_wave();
  void admit_arrays(Time now);
  bool has_work(Time now) const;

  RolloutOptions options_;
  std::vector<ArrayTask> tasks_;
  std::vector<size_t> start_order_;
  size_t canary_count_ = 0;
  std::map<std::string, size_t> array_indexes_by_nqn_;

  bool has_checked_all_ = false;
  uint32_t current_wave_ = 1;
  std::string halt_cause_;
  // From this time, every array is queried once more, so that the result is current.
  std::optional<Time> final_query_time_;
  size_t next_task_index_ = 0;
};

// Sets the image that a rollback removes. `name` is a version or an image ID. If it is empty, the
// image is that of the latest fleet upgrade.
Status select_rollback_image(std::span<const Snapshot> snapshots, const std::string& name, Time now,
                             RolloutOptions& options);

}  // namespace dyad::fleet
