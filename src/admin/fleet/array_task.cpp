#include "admin/fleet/array_task.h"

#include <absl/strings/str_split.h>
#include <algorithm>
#include <cstring>

#include "controller/management/upgrade/level_requirements.h"

namespace dyad::fleet {
namespace {

constexpr Duration active_poll_interval = 250ms;
// A shorter outage of the API is no fault: a planned restart can fail one query.
constexpr Duration min_fault_duration = 1s;
constexpr Duration max_soak_poll_interval = 5s;  // Half of the array's measurement window.
constexpr Duration max_backoff = 1min;
constexpr Duration retry_delay = 1s;
constexpr uint32_t max_change_error_count = 3;

// The baseline and the check are renewed before a start if they are older than this.
constexpr Duration max_snapshot_age = 2s;
constexpr Duration max_check_age = 1min;

// How long the end of a rollout waits for an array that is unreachable or has an obstacle.
constexpr Duration grace_period = 10s;
// How long a wave waits for one of its arrays that has stopped answering.
constexpr Duration unreachable_timeout = 1min;

// During an upgrade, the components are changing, and a controller with old firmware may answer.
bool needs_package_step(const RolloutOptions& options, const Snapshot& snapshot) {
  return !options.package_path.empty() && snapshot.needs_package && !snapshot.in_progress;
}

// Whether the array needs no command, because the operation is in progress or complete.
bool is_started(const RolloutOptions& options, const Snapshot& snapshot) {
  const auto assigned_count = std::ranges::count(snapshot.assigned_ids, options.image_id);
  switch (options.operation) {
    case Operation::upgrade:
      return assigned_count == std::ssize(snapshot.assigned_ids) &&
             !needs_package_step(options, snapshot);
    case Operation::rollback:
      return assigned_count == 0 || snapshot.target_id != options.image_id ||
             snapshot.source_id.empty();
    case Operation::activation:
      return snapshot.phase == "activating" || !snapshot.needs_activation;
  }
}

bool is_in_progress(const RolloutOptions& options, const Snapshot& snapshot) {
  constexpr std::array phases{"upgrading", "rolling-back", "activating"};
  return snapshot.phase == phases.at(static_cast<size_t>(options.operation));
}

// Returns why the array must not start, if the image is older than its firmware.
std::string find_downgrade(const RolloutOptions& options, const Snapshot& snapshot) {
  if (options.allows_downgrade) {
    return "";
  }
  for (const absl::string_view version : absl::StrSplit(snapshot.running_version, '/')) {
    if (::strverscmp(options.image_version.c_str(), std::string(version).c_str()) < 0) {
      return fmt::format("firmware {} is older than the running {} (use --allow-downgrade)",
                         options.image_version, snapshot.running_version);
    }
  }
  return "";
}

const std::string& get_image_id(const RolloutOptions& options, const Snapshot& snapshot) {
  return options.operation == Operation::activation ? snapshot.target_id : options.image_id;
}

std::string format_obstacles(const RolloutOptions& options, const upgrade::Obstacles& obstacles) {
  std::string text;
  for (const auto& [code, cause, remedy] : obstacles) {
    if (code != "load_too_high" || !options.ignores_load) {
      text += fmt::format("{}{}{}", text.empty() ? "" : "; ", cause,
                          remedy.empty() ? "" : fmt::format(" ({})", remedy));
    }
  }
  return text;
}

// Returns why the array must not start, although its own check may pass.
std::string find_client_refusal(const RolloutOptions& options, const Snapshot& snapshot) {
  if (options.operation != Operation::upgrade) {
    return format_obstacles(options, options.operation == Operation::activation
                                         ? snapshot.activation_obstacles
                                         : snapshot.rollback_obstacles);
  }
  const std::string downgrade = find_downgrade(options, snapshot);
  return downgrade.empty() ? format_obstacles(options, snapshot.client_obstacles) : downgrade;
}

// Returns the stored record, of any operation, if it concerns the rollout's image.
const RolloutRecord* find_stored_record(const RolloutOptions& options, const Snapshot& snapshot) {
  const bool matches =
      snapshot.record && snapshot.record->image_id == get_image_id(options, snapshot);
  return matches ? &*snapshot.record : nullptr;
}

}  // namespace

std::string_view get_state_name(ArrayState state) {
  constexpr std::array names{"checking", "blocked",   "pending",   "running", "soaking",
                             "done",     "unchanged", "regressed", "failed",  "unreachable"};
  return names.at(static_cast<size_t>(state));
}

ArrayTask::ArrayTask(InventoryEntry entry, const RolloutOptions& options,
                     Duration idle_poll_interval)
    : entry_(std::move(entry)),
      options_(&options),
      idle_poll_interval_(idle_poll_interval),
      monitor_(options) {}

std::string ArrayTask::describe_state() const {
  if (!regression_.empty() || !failure_.empty()) {
    return regression_.empty() ? failure_ : regression_;
  }
  if (!query_error_.ok() || !snapshot_) {
    return std::string(get_message(query_error_));
  }
  const std::string prefix = state_ == ArrayState::failed ? "timed out: " : "";
  if (snapshot_->in_progress) {
    return fmt::format("{}{}, {}", prefix, snapshot_->phase, snapshot_->step);
  }
  if (state_ == ArrayState::blocked && !find_client_refusal(*options_, *snapshot_).empty()) {
    return find_client_refusal(*options_, *snapshot_);
  }
  return prefix + (snapshot_->is_redundant && !has_started_ ? obstacles_ : snapshot_->cause);
}

std::string ArrayTask::describe_later_obstacles() const {
  if (!snapshot_ || options_->operation != Operation::upgrade) {
    return "";
  }
  upgrade::Obstacles obstacles = snapshot_->later_obstacles;
  // The status shows the others, and is more recent.
  const auto concerns_package = [](const upgrade::Obstacle& obstacle) {
    return obstacle.code == upgrade::outdated_package_code ||
           obstacle.code == upgrade::unconfirmed_package_code;
  };
  std::ranges::copy_if(later_obstacles_, std::back_inserter(obstacles), [&](const auto& obstacle) {
    return !concerns_package(obstacle) && obstacle.code != upgrade::low_drive_space_code;
  });
  if (!options_->package_path.empty()) {
    std::erase_if(obstacles, concerns_package);
  }
  return format_obstacles(*options_, obstacles);
}

std::optional<uint32_t> ArrayTask::find_wave() const {
  if (record_) {
    return record_->wave;
  }
  const RolloutRecord* stored = snapshot_ ? find_stored_record(*options_, *snapshot_) : nullptr;
  return stored != nullptr ? std::optional(stored->wave) : std::nullopt;
}

bool ArrayTask::is_recovery_expected(Time now) const {
  if (state_ == ArrayState::blocked && !can_start() && !snapshot_->has_drained_controller) {
    return now - wait_start_time_ < options_->array_timeout;
  }
  return (state_ == ArrayState::blocked || state_ == ArrayState::unreachable) &&
         now - wait_start_time_ < std::min(grace_period, options_->array_timeout);
}

bool ArrayTask::is_answer_expected(Time now) const {
  return state_ == ArrayState::done && has_query_failed() &&
         now - wait_start_time_ < std::min(unreachable_timeout, options_->array_timeout);
}

void ArrayTask::admit_to_wave(uint32_t wave, Time now) {
  record_ = make_record(wave, now);
  state_ = compute_state();
}

void ArrayTask::cancel_admission() {
  if (!may_have_started_ && !has_started_ && request_in_flight_ != RequestKind::start) {
    record_.reset();
    state_ = compute_state();
  }
}

RolloutRecord ArrayTask::make_record(uint32_t wave, Time now) const {
  RolloutRecord record{.operation = options_->operation,
                       .image_id = get_image_id(*options_, *snapshot_),
                       .wave = wave,
                       .initial_version = snapshot_->running_version,
                       .start_time = now,
                       .baseline = snapshot_->health,
                       .regression = options_->regression};
  if (record.operation == Operation::upgrade) {
    record.upgrade_time = now;
  } else if (const RolloutRecord* stored = find_stored_record(*options_, *snapshot_)) {
    record.upgrade_time = stored->upgrade_time;
    record.wave = record.operation == Operation::rollback ? stored->wave : wave;
  }
  return record;
}

bool ArrayTask::can_start() const {
  return options_->operation == Operation::rollback ||
         (snapshot_->is_redundant && !snapshot_->in_progress);
}

bool ArrayTask::needs_first_check() const {
  return options_->operation == Operation::upgrade && !check_time_;
}

bool ArrayTask::has_unstored_milestone() const {
  return record_ && stored_milestone_ < record_->milestone && options_->scope == Scope::full;
}

Duration ArrayTask::get_poll_interval() const {
  switch (state_) {
    case ArrayState::running:
      return active_poll_interval;
    case ArrayState::soaking:
      return std::clamp(get_remaining_soak(), active_poll_interval,
                        std::min(idle_poll_interval_, max_soak_poll_interval));
    case ArrayState::unreachable:
      return std::clamp((reply_time_ - wait_start_time_) / 4, retry_delay, max_backoff);
    case ArrayState::blocked:
      return std::min(idle_poll_interval_, grace_period / 2);
    default:
      return idle_poll_interval_;
  }
}

ArrayState ArrayTask::compute_state() const {
  if (!regression_.empty() || !failure_.empty()) {
    return regression_.empty() ? ArrayState::failed : ArrayState::regressed;
  }
  if (record_ && record_->milestone == Milestone::passed && !has_unstored_milestone()) {
    return ArrayState::done;
  }
  const Duration timeout = std::min(unreachable_timeout, options_->array_timeout);
  if (!query_error_.ok() && (!record_ || reply_time_ - wait_start_time_ >= timeout)) {
    return ArrayState::unreachable;
  }
  if (record_ && monitor_.has_timed_out()) {
    return ArrayState::failed;
  }
  if (record_) {
    const bool is_soaking =
        record_->milestone != Milestone::started && options_->get_soak_duration() > 0s;
    return is_soaking ? ArrayState::soaking : ArrayState::running;
  }
  if (has_started_) {
    return ArrayState::unchanged;
  }
  if (!snapshot_ || needs_first_check()) {
    return ArrayState::checking;
  }
  return can_start() && obstacles_.empty() && find_client_refusal(*options_, *snapshot_).empty()
             ? ArrayState::pending
             : ArrayState::blocked;
}

std::optional<RequestKind> ArrayTask::find_due_request(Time now) const {
  if (request_in_flight_ || now < retry_time_) {
    return std::nullopt;
  }
  const bool accepts_changes =
      snapshot_ && query_error_.ok() && regression_.empty() && failure_.empty();
  if (accepts_changes && record_ && !has_started_) {
    if (check_time_ && now - *check_time_ > max_check_age) {
      return RequestKind::check;
    }
    return now - reply_time_ > max_snapshot_age ? RequestKind::query : RequestKind::start;
  }
  if (accepts_changes && has_unstored_milestone()) {
    return RequestKind::store_record;
  }
  const bool is_recheck_due = state_ == ArrayState::blocked && can_start() && check_time_ &&
                              now - *check_time_ >= recheck_interval_;
  if (accepts_changes && (state_ == ArrayState::checking || is_recheck_due)) {
    return RequestKind::check;
  }
  return now - reply_time_ >= get_poll_interval() ? std::optional(RequestKind::query)
                                                  : std::nullopt;
}

Request ArrayTask::start_request(RequestKind kind, Time now) {
  request_in_flight_ = kind;
  request_time_ = now;
  const bool needs_package = (kind == RequestKind::check || kind == RequestKind::start) &&
                             needs_package_step(*options_, *snapshot_);
  if (kind == RequestKind::query || kind == RequestKind::check) {
    return {.kind = kind, .needs_package = needs_package};
  }
  if (kind == RequestKind::start) {
    record_ = make_record(record_->wave, now);
    monitor_.record_start(now);
  }
  return {.kind = kind,
          .revision = snapshot_->revision,
          .record = *record_,
          .needs_package = needs_package};
}

void ArrayTask::handle_reply(Reply reply, Time now) {
  const RequestKind kind = *std::exchange(request_in_flight_, std::nullopt);
  reply_time_ = now;
  if (kind != RequestKind::query) {
    handle_change_result(kind, reply);
  }
  if (query_error_.ok() != reply.snapshot.ok()) {
    wait_start_time_ = now;
    if (query_error_.ok()) {
      outage_start_time_ = request_time_;
    } else if (now - outage_start_time_ >= min_fault_duration) {
      monitor_.record_fault(now);
    }
  }
  query_error_ = reply.snapshot.status();
  if (reply.snapshot.ok()) {
    handle_snapshot(*std::move(reply.snapshot));
  }
  if (!query_error_.ok() || !can_start() || !obstacles_.empty() || !failure_.empty() ||
      !find_client_refusal(*options_, *snapshot_).empty()) {
    cancel_admission();
  }
  state_ = compute_state();
}

void ArrayTask::handle_change_result(RequestKind kind, const Reply& reply) {
  const Status& status = reply.change_status;
  if (kind == RequestKind::check) {
    const upgrade::Obstacle error{.cause = std::string(get_message(status))};
    handle_obstacles(status.ok() ? reply.obstacles : upgrade::Obstacles{error});
    later_obstacles_ = reply.later_obstacles;
  } else if (kind == RequestKind::start) {
    has_started_ = status.ok();
    may_have_started_ = status.ok() || absl::IsUnknown(status);
  }
  if (status.ok()) {
    change_error_count_ = 0;
    return;
  }
  // If another client changed the array first, the new snapshot leads to a new decision.
  if (!reply.snapshot.ok() || reply.snapshot->revision != snapshot_->revision) {
    return;
  }
  retry_time_ = reply_time_ + retry_delay;
  if (++change_error_count_ >= max_change_error_count) {
    failure_ = get_message(status);
  }
}

void ArrayTask::handle_obstacles(const upgrade::Obstacles& obstacles) {
  obstacles_ = format_obstacles(*options_, obstacles);
  check_time_ = reply_time_;
  recheck_interval_ =
      obstacles_.empty() ? 0s : std::clamp(2 * recheck_interval_, retry_delay, max_backoff);
}

void ArrayTask::handle_snapshot(Snapshot snapshot) {
  const bool could_start = snapshot_ && can_start();
  if (!snapshot_) {
    first_revision_ = snapshot.revision;
  }
  snapshot_ = std::move(snapshot);
  if (could_start != can_start()) {
    recheck_interval_ = {};
  }
  if (could_start != can_start() || state_ != ArrayState::blocked) {
    wait_start_time_ = reply_time_;
  }
  if (is_started(*options_, *snapshot_)) {
    has_started_ = true;
    track_operation();
  } else {
    detect_reversal();
  }
}

void ArrayTask::track_operation() {
  const RolloutRecord* stored = find_stored_record(*options_, *snapshot_);
  if (stored != nullptr && stored->operation == options_->operation) {
    stored_milestone_ = stored->milestone;
    if (!record_ || record_->milestone < stored->milestone ||
        std::chrono::abs(record_->start_time - stored->start_time) >= 1ms) {
      record_ = *stored;
    }
  } else if (!record_ && is_in_progress(*options_, *snapshot_)) {
    record_ = make_record(0, reply_time_);
  }
  if (snapshot_->phase == "failed") {
    (options_->operation == Operation::upgrade ? regression_ : failure_) = snapshot_->failure;
  } else if (record_ && record_->milestone != Milestone::passed && regression_.empty()) {
    regression_ = monitor_.add_sample(*snapshot_, reply_time_, *record_);
  }
}

void ArrayTask::detect_reversal() {
  const bool is_ignored =
      options_->ignores_earlier_regression && snapshot_->revision == first_revision_;
  if (options_->operation == Operation::upgrade && snapshot_->target_id == options_->image_id &&
      !is_ignored && regression_.empty()) {
    const RolloutRecord* stored = find_stored_record(*options_, *snapshot_);
    regression_ =
        snapshot_->failure.empty() && stored != nullptr ? stored->regression : snapshot_->failure;
  }
  if (!regression_.empty()) {
    return;
  }
  if (has_started_ && record_) {
    was_reversed_ = true;
    failure_ =
        fmt::format("another command reversed the {}", get_operation_name(record_->operation));
  } else {
    has_started_ = false;
    may_have_started_ = false;
  }
}

}  // namespace dyad::fleet
