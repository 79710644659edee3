#include "controller/failover/snapshot_worker.h"

#include "common/config/retention_edits.h"
#include "common/config/schedule_edits.h"
#include "controller/control_plane/early_expiry.h"
#include "controller/control_plane/snapshot_commands.h"

namespace dyad {
namespace {

constexpr Duration partner_grace_period = 1s;
constexpr Duration worker_retry_delay = 100ms;
constexpr Duration maintenance_interval = 1s;
constexpr Duration space_check_interval = 500ms;
// A schedule that cannot proceed delays the others by this much.
constexpr Duration schedule_timeout = 300ms;
constexpr Duration restore_timeout = 10s;
// A failure of both controllers sets the retention clock back by at most this much.
constexpr Duration clock_store_interval = 60s;
constexpr size_t max_running_restore_count = 16;

bool has_offline_volume(const ArrayView& view, std::string_view schedule_name) {
  const wire::ScheduleConfig& schedule = *find_schedule(*view.config, schedule_name).value();
  return std::ranges::any_of(
      list_scheduled_volumes(*view.config, schedule),
      [&](const wire::VolumeConfig* volume) { return !view.volumes.at(volume->id()).owner; });
}

}  // namespace

SnapshotWorker::SnapshotWorker(Services services) : services_(std::move(services)) {
  tasks_.spawn(run_schedules());
  tasks_.spawn(run_restores());
  tasks_.spawn(run_expiry());
  tasks_.spawn(run_early_expiry());
  tasks_.spawn(run_maintenance());
}

bool SnapshotWorker::is_due(uint64_t time_us) const {
  // A partner that still commits transactions is working through a backlog, and two workers would
  // only void each other's attempts.
  if (services_.should_yield()) {
    time_us =
        std::max(time_us, get_config().store().retention_time_us()) + partner_grace_period / 1us;
  }
  return services_.clock.read_time_us(services_.reactor.get_time()) >= time_us;
}

std::vector<std::string> SnapshotWorker::list_due_schedules() const {
  std::vector<std::string> names;
  for (const wire::ScheduleConfig& schedule : get_config().store().schedules()) {
    if (is_due(schedule.due_time_us())) {
      names.push_back(schedule.name());
    }
  }
  return names;
}

std::vector<std::string> SnapshotWorker::list_due_restores() const {
  std::vector<std::string> undo_names;
  for (const wire::VolumeConfig& volume : get_config().volumes()) {
    const wire::VolumeRestore& restore = volume.last_restore();
    if (is_restoring(volume) && is_due(restore.start_time_us()) &&
        !running_undo_names_.contains(restore.undo_name())) {
      undo_names.push_back(restore.undo_name());
    }
  }
  return undo_names;
}

bool SnapshotWorker::is_expiry_due() const {
  const std::optional<uint64_t> time_us =
      find_next_expiry_time(get_config(), *services_.store.get_state().records);
  return time_us && is_due(*time_us);
}

Task<> SnapshotWorker::run_schedules() {
  const auto has_work = [this] { return !list_due_schedules().empty(); };
  for (;;) {
    co_await condition_.wait_until(has_work);
    const ArrayView view = services_.control_plane.get_view();
    for (const std::string& name : list_due_schedules()) {
      // It would delay the others by its timeout.
      if (has_offline_volume(view, name)) {
        continue;
      }
      const Status status = co_await services_.updates.run_update(
          make_version_update(make_scheduled_command(name, get_unix_time_ms())),
          services_.reactor.get_time() + schedule_timeout);
      status.IgnoreError();  // It stays due, and the status warns once it is late.
    }
    co_await condition_.sleep_for(worker_retry_delay);
  }
}

Task<> SnapshotWorker::run_restores() {
  const auto has_work = [this] {
    return running_undo_names_.size() < max_running_restore_count && !list_due_restores().empty();
  };
  for (;;) {
    co_await condition_.wait_until(has_work);
    tasks_.spawn(finish_restore(list_due_restores().front()));
  }
}

Task<> SnapshotWorker::finish_restore(std::string undo_name) {
  running_undo_names_.insert(undo_name);
  const Status status = co_await services_.updates.run_update(
      make_version_update(make_restore_completion(undo_name, get_unix_time_ms())),
      services_.reactor.get_time() + restore_timeout);
  if (!status.ok()) {
    co_await condition_.sleep_for(worker_retry_delay);
  }
  running_undo_names_.erase(undo_name);
}

Task<> SnapshotWorker::run_expiry() {
  const auto has_work = [this] { return is_expiry_due(); };
  const auto erase = [](const ArrayView&, wire::ArrayConfig& config, RecordEditor& records) {
    erase_expired_objects(config, records);
    return Status();
  };
  for (;;) {
    co_await condition_.wait_until(has_work);
    const Status status = co_await commit_mutation(erase);
    co_await condition_.sleep_for(status.ok() ? worker_retry_delay / 10 : worker_retry_delay);
  }
}

Task<> SnapshotWorker::run_early_expiry() {
  const auto has_work = [this] {
    return get_config().store().early_expiries().expected_bytes() > 0 ||
           find_next_expiry_time(get_config(), *services_.store.get_state().records);
  };
  for (;;) {
    co_await condition_.wait_until(has_work);
    if (is_early_expiry_due(services_.control_plane.get_view())) {
      const Status status = co_await commit_mutation(apply_early_expiry);
      status.IgnoreError();
    }
    co_await condition_.sleep_for(space_check_interval);
  }
}

Task<> SnapshotWorker::run_maintenance() {
  const auto has_store = [this] { return get_config().has_store(); };
  for (;;) {
    co_await condition_.wait_until(has_store);
    co_await condition_.sleep_for(maintenance_interval);
    const wire::ArrayConfig& current = get_config();
    const bool is_clock_used = !current.store().schedules().empty() ||
                               find_next_expiry_time(current, *services_.store.get_state().records);
    const auto attempt_ids = services_.exchange.list_orphaned_attempts(current);
    const auto settle = [&](const ArrayView&, wire::ArrayConfig& config, RecordEditor&) {
      for (const auto& [volume_id, attempt_id] : attempt_ids) {
        if (wire::VolumeConfig* volume = find_stored_volume(config, volume_id)) {
          volume->set_settled_attempt_id(std::max(volume->settled_attempt_id(), attempt_id));
        }
      }
      return Status();
    };
    // Every transaction stores the clock.
    if (!attempt_ids.empty() || (is_clock_used && is_due(current.store().retention_time_us() +
                                                         clock_store_interval / 1us))) {
      const Status status = co_await commit_mutation(settle);
      status.IgnoreError();
    }
  }
}

Task<Status> SnapshotWorker::commit_mutation(ArrayMutation mutation) {
  co_return co_await await_callback<Status>(
      [&](auto on_done) { services_.control_plane.update_array(std::move(mutation), on_done); });
}

}  // namespace dyad
