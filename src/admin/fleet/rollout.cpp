#include "admin/fleet/rollout.h"

#include <algorithm>
#include <map>
#include <set>

#include "common/base/bytes.h"

namespace dyad::fleet {
namespace {

constexpr size_t wave_growth_factor = 4;
// A wave has at most a quarter of the fleet, unless that is less than this.
constexpr size_t min_wave_size_limit = 16;
constexpr Duration default_array_duration = 15s;
// Arrays with no operation in progress get at most 100 queries per second in total.
constexpr Duration idle_poll_interval_per_array = 10ms;
// Prevents the reversal of an old upgrade in place of one that never began.
constexpr Duration max_implicit_rollback_age = 72h;

bool is_active(const ArrayTask& task) {
  return task.get_state() == ArrayState::running || task.get_state() == ArrayState::soaking;
}

// An array continues its operation after it has timed out or stopped answering.
bool may_be_changing(const ArrayTask& task) {
  return task.get_state() == ArrayState::running ||
         (task.get_record() && task.get_record()->milestone == Milestone::started &&
          task.get_snapshot()->in_progress);
}

// Canaries come first. The failure domains then take turns, so each wave spreads over them.
std::vector<size_t> compute_start_order(const Inventory& inventory) {
  std::map<std::string_view, size_t> domain_sizes;
  std::set<std::pair<size_t, size_t>> ranked_indexes;
  for (size_t index = 0; index < inventory.size(); ++index) {
    const InventoryEntry& entry = inventory[index];
    ranked_indexes.emplace(entry.is_canary ? 0 : ++domain_sizes[entry.failure_domain], index);
  }
  std::vector<size_t> order;
  order.reserve(inventory.size());
  for (const auto& [rank, index] : ranked_indexes) {
    order.push_back(index);
  }
  return order;
}

Time get_upgrade_time(const Snapshot& snapshot) {
  const bool is_current = snapshot.record && snapshot.record->image_id == snapshot.target_id;
  return is_current ? snapshot.record->upgrade_time : Time();
}

}  // namespace

Rollout::Rollout(const Inventory& inventory, RolloutOptions options)
    : options_(std::move(options)), start_order_(compute_start_order(inventory)) {
  const auto poll_interval =
      std::max<Duration>(1s, idle_poll_interval_per_array * std::ssize(inventory));
  for (const InventoryEntry& entry : inventory) {
    tasks_.emplace_back(entry, options_, poll_interval);
    canary_count_ += entry.is_canary ? 1 : 0;
  }
}

size_t Rollout::count_arrays(ArrayState state) const {
  return std::ranges::count(tasks_, state, &ArrayTask::get_state);
}

size_t Rollout::get_wave_size(uint32_t wave) const {
  if (options_.operation == Operation::rollback) {
    return tasks_.size();
  }
  const size_t limit = std::max(min_wave_size_limit, divide_round_up(tasks_.size(), 4));
  size_t size = std::max<size_t>(canary_count_, 1);
  for (; wave > 1 && size < limit; --wave) {
    size = std::min(size * wave_growth_factor, limit);
  }
  return size;
}

size_t Rollout::count_wave_members(std::optional<ArrayState> state) const {
  return std::ranges::count_if(tasks_, [&](const ArrayTask& task) {
    return task.get_record() && task.get_record()->wave == current_wave_ &&
           (!state || task.get_state() == state);
  });
}

std::vector<size_t> Rollout::list_startable_arrays() const {
  size_t stuck_count = 0;
  std::map<std::string_view, size_t> domain_counts;
  for (const ArrayTask& task : tasks_) {
    if (may_be_changing(task) && task.get_state() != ArrayState::running) {
      ++stuck_count;
      ++domain_counts[task.get_entry().failure_domain];
    }
  }
  std::vector<size_t> indexes = start_order_;
  std::erase_if(indexes, [&](size_t index) {
    const ArrayTask& task = tasks_[index];
    return task.get_state() != ArrayState::pending ||
           !may_admit(task, stuck_count, domain_counts[task.get_entry().failure_domain]);
  });
  return indexes;
}

bool Rollout::may_admit(const ArrayTask& task, size_t total_count, size_t domain_count) const {
  const bool has_capacity =
      total_count < options_.concurrency &&
      (task.get_entry().failure_domain.empty() || domain_count < options_.domain_concurrency);
  // The rollback of an upgrade in progress disturbs no further array, so it does not wait.
  return has_capacity || task.get_snapshot()->in_progress;
}

std::vector<PlannedWave> Rollout::plan_waves() const {
  std::vector<size_t> pending_indexes = list_startable_arrays();
  uint32_t number = current_wave_;
  size_t member_count = count_wave_members();
  if (number == 1 && member_count < get_wave_size(number)) {
    // An array without hosts would not reveal an image that fails under load.
    const auto canary = std::ranges::find_if(pending_indexes, [&](size_t index) {
      return tasks_[index].get_entry().is_canary ||
             tasks_[index].get_snapshot()->health.host_path_count > 0;
    });
    if (canary != pending_indexes.end()) {
      std::rotate(pending_indexes.begin(), canary, canary + 1);
    }
  }
  std::vector<PlannedWave> waves;
  for (const size_t index : pending_indexes) {
    if (++member_count > get_wave_size(number)) {
      ++number;
      member_count = 1;
    }
    if (waves.empty() || waves.back().number != number) {
      waves.push_back({.number = number});
    }
    waves.back().array_indexes.push_back(index);
  }
  for (PlannedWave& wave : waves) {
    wave.duration = estimate_wave_duration(wave.array_indexes);
  }
  return waves;
}

Duration Rollout::estimate_array_duration() const {
  double total_ms = 0;
  double count = 0;
  for (const ArrayTask& task : tasks_) {
    if (task.get_record() && task.get_record()->duration_ms) {
      total_ms += std::clamp(*task.get_record()->duration_ms, 0.0, to_milliseconds(1h));
      ++count;
    }
  }
  return count > 0 ? static_cast<int64_t>(total_ms / count) * 1ms : default_array_duration;
}

Duration Rollout::estimate_wave_duration(std::span<const size_t> array_indexes) const {
  size_t round_count = divide_round_up(array_indexes.size(), options_.concurrency);
  std::map<std::string_view, size_t> domain_sizes;
  for (const size_t index : array_indexes) {
    if (const std::string& domain = tasks_[index].get_entry().failure_domain; !domain.empty()) {
      round_count = std::max(round_count,
                             divide_round_up(++domain_sizes[domain], options_.domain_concurrency));
    }
  }
  return static_cast<int64_t>(round_count) * estimate_array_duration() +
         options_.get_soak_duration();
}

Duration Rollout::estimate_remaining_duration() const {
  const Duration array_duration = estimate_array_duration();
  Duration total{};
  for (const ArrayTask& task : tasks_) {
    if (is_active(task)) {
      const bool is_running = task.get_state() == ArrayState::running;
      total = std::max(total, task.get_remaining_soak() + (is_running ? array_duration / 2 : 0s));
    }
  }
  for (const PlannedWave& wave : plan_waves()) {
    total = wave.number == current_wave_ ? wave.duration : total + wave.duration;
  }
  return total;
}

const ArrayTask* Rollout::find_unready_canary() const {
  if (options_.operation != Operation::upgrade) {
    return nullptr;
  }
  const auto canary = std::ranges::find_if(tasks_, [](const ArrayTask& task) {
    return task.get_entry().is_canary &&
           (task.has_query_failed() || task.get_state() == ArrayState::blocked ||
            task.get_state() == ArrayState::failed);
  });
  return canary != tasks_.end() ? &*canary : nullptr;
}

void Rollout::advance_wave() {
  if (options_.operation == Operation::rollback) {
    return;
  }
  for (const ArrayTask& task : tasks_) {
    current_wave_ = std::max(current_wave_, task.get_record() ? task.get_record()->wave : 0);
  }
  const size_t member_count = count_wave_members();
  if (member_count < get_wave_size(current_wave_) || std::ranges::any_of(tasks_, is_active) ||
      count_arrays(ArrayState::pending) == 0) {
    return;
  }
  // The image may be why the others time out or do not answer.
  const size_t passed_count = count_wave_members(ArrayState::done);
  if (2 * passed_count < member_count) {
    halt_cause_ = fmt::format("only {} of {} arrays passed wave {}", passed_count, member_count,
                              current_wave_);
  } else if (find_unready_canary() == nullptr) {
    ++current_wave_;
  }
}

void Rollout::admit_arrays(Time now) {
  const std::vector<PlannedWave> waves = plan_waves();
  if (waves.empty() || waves.front().number != current_wave_) {
    return;
  }
  size_t running_count = 0;
  std::map<std::string_view, size_t> domain_counts;
  for (const ArrayTask& task : tasks_) {
    if (may_be_changing(task)) {
      ++running_count;
      ++domain_counts[task.get_entry().failure_domain];
    }
  }
  for (const size_t index : waves.front().array_indexes) {
    ArrayTask& task = tasks_[index];
    if (!task.get_entry().is_canary && find_unready_canary() != nullptr) {
      return;
    }
    const std::string& domain = task.get_entry().failure_domain;
    if (may_admit(task, running_count, domain_counts[domain])) {
      task.admit_to_wave(current_wave_, now);
      ++running_count;
      ++domain_counts[domain];
    }
  }
}

bool Rollout::has_work(Time now) const {
  if (!halt_cause_.empty() || (has_checked_all_ && options_.scope != Scope::full)) {
    return false;
  }
  const bool may_start = now < options_.deadline.value_or(Time::max());
  const bool awaits_canary = find_unready_canary() != nullptr;
  const std::vector<size_t> startable_indexes = list_startable_arrays();
  const bool has_pending_array = !startable_indexes.empty();
  const auto may_continue = [&](const ArrayTask& task) {
    return may_start && (!awaits_canary || task.get_entry().is_canary);
  };
  if (std::ranges::any_of(startable_indexes,
                          [&](size_t index) { return may_continue(tasks_[index]); })) {
    return true;
  }
  return std::ranges::any_of(tasks_, [&](const ArrayTask& task) {
    return is_active(task) || task.get_state() == ArrayState::checking ||
           (may_continue(task) && (task.is_recovery_expected(now) ||
                                   (has_pending_array && task.is_answer_expected(now))));
  });
}

std::vector<std::pair<size_t, Request>> Rollout::take_requests(Time now, size_t max_count) {
  has_checked_all_ = has_checked_all_ || count_arrays(ArrayState::checking) == 0;
  if (has_checked_all_ && halt_cause_.empty()) {
    advance_wave();
  }
  final_query_time_ = has_work(now) ? std::nullopt : std::optional(final_query_time_.value_or(now));
  if (has_checked_all_ && !final_query_time_ && now < options_.deadline.value_or(Time::max())) {
    admit_arrays(now);
  }

  std::vector<std::pair<size_t, Request>> requests;
  auto upload_count =
      std::ranges::count(tasks_, RequestKind::check, &ArrayTask::get_request_in_flight);
  for (size_t count = 0; count < tasks_.size() && requests.size() < max_count; ++count) {
    const size_t index = std::exchange(next_task_index_, (next_task_index_ + 1) % tasks_.size());
    ArrayTask& task = tasks_[index];
    std::optional<RequestKind> kind;
    if (!final_query_time_) {
      kind = task.find_due_request(now);
    } else if (!task.get_request_in_flight() && task.get_request_time() < final_query_time_) {
      task.cancel_admission();
      kind = RequestKind::query;
    }
    if (kind && (kind != RequestKind::check || ++upload_count <= options_.concurrency)) {
      requests.emplace_back(index, task.start_request(*kind, now));
    }
  }
  return requests;
}

void Rollout::check_identity(size_t array_index) {
  const std::optional<Snapshot>& snapshot = tasks_[array_index].get_snapshot();
  if (!snapshot || snapshot->nqn.empty()) {
    return;
  }
  const size_t first_index =
      array_indexes_by_nqn_.emplace(snapshot->nqn, array_index).first->second;
  if (first_index != array_index && halt_cause_.empty()) {
    halt_cause_ = fmt::format("the profiles of {} and {} lead to the same array, {}",
                              tasks_[first_index].get_entry().name,
                              tasks_[array_index].get_entry().name, snapshot->nqn);
  }
}

void Rollout::handle_reply(size_t array_index, Reply reply, Time now) {
  ArrayTask& task = tasks_[array_index];
  task.handle_reply(std::move(reply), now);
  check_identity(array_index);
  if (halt_cause_.empty() &&
      (task.get_state() == ArrayState::regressed || task.was_reversed_by_other_command())) {
    halt_cause_ = fmt::format("{}: {}", task.get_entry().name, task.describe_state());
  }
}

bool Rollout::has_ended() const {
  return final_query_time_ && std::ranges::all_of(tasks_, [&](const ArrayTask& task) {
           return !task.get_request_in_flight() && task.get_request_time() >= final_query_time_;
         });
}

std::vector<size_t> Rollout::list_arrays_to_roll_back() const {
  if (options_.scope != Scope::full || count_arrays(ArrayState::regressed) == 0) {
    return {};
  }
  std::set<std::optional<uint32_t>> waves;
  for (const ArrayTask& task : tasks_) {
    if (task.get_state() == ArrayState::regressed || is_active(task)) {
      waves.insert(task.find_wave());
    }
  }
  std::vector<size_t> indexes = start_order_;
  std::erase_if(indexes, [&](size_t index) {
    const ArrayTask& task = tasks_[index];
    return task.get_state() != ArrayState::regressed &&
           !(task.get_record() && waves.contains(task.find_wave()));
  });
  return indexes;
}

Status select_rollback_image(std::span<const Snapshot> snapshots, const std::string& name, Time now,
                             RolloutOptions& options) {
  const Snapshot* latest = nullptr;
  std::set<std::string_view> image_ids;
  for (const Snapshot& snapshot : snapshots) {
    if (!snapshot.source_id.empty() &&
        (name.empty() || name == snapshot.target_id || name == snapshot.target_version)) {
      image_ids.insert(snapshot.target_id);
      if (latest == nullptr || get_upgrade_time(snapshot) > get_upgrade_time(*latest)) {
        latest = &snapshot;
      }
    }
  }
  if (latest == nullptr) {
    return make_error(StatusCode::kFailedPrecondition,
                      "none of the {} reachable arrays has an upgrade{} to roll back",
                      snapshots.size(), name.empty() ? "" : " to " + name);
  }
  const Time upgrade_time = get_upgrade_time(*latest);
  if (image_ids.size() > 1 && (!name.empty() || upgrade_time == Time())) {
    return make_input_error("the arrays were upgraded to {} images: give the ID of one to --from",
                            image_ids.size());
  }
  if (name.empty() && upgrade_time != Time() && now - upgrade_time > max_implicit_rollback_age) {
    return make_input_error("the latest fleet upgrade is {} days old: confirm with --from {}",
                            (now - upgrade_time) / 24h, latest->target_version);
  }
  options.image_id = latest->target_id;
  options.image_version = latest->target_version;
  return {};
}

}  // namespace dyad::fleet
