#include "lab/scenario/player.h"

#include <algorithm>
#include <csignal>

#include "common/base/file_tree.h"
#include "common/base/polling.h"
#include "common/base/pressure_meter.h"
#include "common/base/units.h"
#include "common/format/journal_pool_layout.h"
#include "common/format/recovery_record.h"
#include "lab/array/enclosure_admin.h"
#include "lab/scenario/access_probe.h"
#include "lab/scenario/fill_rate_regulator.h"
#include "lab/scenario/free_space.h"
#include "lab/scenario/observer.h"
#include "lab/scenario/resource_monitor.h"
#include "lab/scenario/restore_probe.h"

namespace dyad::scenario {
namespace {

using lab::ArrayStatus;
using lab::FaultKind;

constexpr Duration sample_interval = 20ms;
// The margin above full_cache_fraction covers destage between the fill and the next step.
constexpr double fill_target_fraction = 0.97;
// Each shard leaves 1 MiB to the barriers of snapshots, and holds some free frames. So a small
// cache with many shards cannot reach that target.
constexpr uint64_t shard_reserve_bytes = 1280 * kib;
constexpr double min_fill_fraction = full_cache_fraction + 0.01;
// The cache is saturated once dirty data has grown by less than 1% of it for this long.
constexpr Duration saturation_duration = 2s;
// While the cache fills, the drives would take this many seconds to write all of it.
constexpr uint64_t throttled_destage_seconds = 100;
// Without a battery, the drives must also journal the fill. The journal gets 80% of their rate, and
// writes about 1.25 bytes for each of a host.
constexpr double journaled_fill_rate_factor = 1.6;
// Drives without a cap count as writing this share of the cache in a second: 1.2 GB/s for 8 GB.
constexpr double uncapped_cache_fraction = 0.15;
// A run ends before it fills the machine: at this fraction of Scenario::renewal_free_bytes, or at
// max_reserve_bytes if that is less.
constexpr uint64_t reserve_divisor = 8;
constexpr uint64_t max_reserve_bytes = 2 * gib;

// Returns a timeout that allows for transferring `total_bytes` at a low rate.
Duration get_pass_timeout(const Scenario& scenario, uint64_t total_bytes) {
  constexpr uint64_t min_bytes_per_second = 4 * mib;
  return scenario.step_timeout + std::chrono::seconds(total_bytes / min_bytes_per_second);
}

StatusOr<uint32_t> count_solo_volumes(const lab::LabArray& array) {
  ASSIGN_OR_RETURN(ReservationTable table, lab::read_reservation_table(array));
  std::erase_if(table.reservations, [](const auto& entry) { return !is_volume(entry.first); });
  uint32_t solo_count = 0;
  for (const auto& [volume_id, reservation] : table.reservations) {
    ASSIGN_OR_RETURN(const RecoveryRecord record, decode_recovery_record(reservation.value));
    solo_count += record.mode == VolumeMode::solo ? 1 : 0;
  }
  return solo_count;
}

class Player {
 public:
  Player(const Scenario& scenario, const lab::LabArray& array, const PlayerOptions& options,
         lab::StatusReader reader, Recording& recording)
      : scenario_(scenario),
        array_(array),
        options_(options),
        recording_(recording),
        observer_(std::move(reader), recording.timeline),
        launcher_(array.get_layout(), scenario.load, options.output_directory, options.seed,
                  recording.histories),
        drive_write_rate_(scenario.array.drive_write_rate) {}

  Status play() {
    ASSIGN_OR_RETURN(lab::StatusReader reader, lab::StatusReader::create(array_.get_layout()));
    if (scenario_.load.has_prefill) {
      RETURN_IF_ERROR(prefill_volumes());
    }
    RETURN_IF_ERROR(start_load());
    PressureMeter cpu_pressure({"cpu"});
    std::optional<ThreadLoadMonitor> proxy_monitor;
    for (const lab::ProcessId& proxy : array_.list_leaders(std::array{lab::Node::proxy})) {
      proxy_monitor.emplace(proxy.pid);
    }
    ResourceMonitor resource_monitor(array_, std::move(reader));
    Status status = play_steps(scenario_.steps);
    recording_.timeline.end_time = get_time();
    recording_.cpu_pressure_percent = cpu_pressure.read_percentage();
    recording_.proxy_load = proxy_monitor ? proxy_monitor->get_peak_load() : std::nullopt;
    status.Update(stop_load());
    resource_monitor.finish(recording_.timeline);
    status.Update(wait_for_fill_hosts());
    RETURN_IF_ERROR(status);

    // The load has read from the caches all along. This checks what reaches the drives.
    options_.report_progress("destaging and reading back all volumes");
    RETURN_IF_ERROR(lab::override_drive_write_rate(array_, 0));
    RETURN_IF_ERROR(wait_for_condition({ConditionKind::cache_clean}, scenario_.step_timeout));
    return run_pass(PassKind::read_back);
  }

 private:
  Status prefill_volumes() {
    options_.report_progress("prefilling all volumes");
    RETURN_IF_ERROR(lab::override_drive_write_rate(array_, 0));
    RETURN_IF_ERROR(run_pass(PassKind::prefill));
    for (uint32_t pass = 1; pass <= scenario_.load.overwrite_pass_count; ++pass) {
      options_.report_progress(fmt::format("overwriting all volumes at random, pass {}", pass));
      RETURN_IF_ERROR(run_pass(PassKind::overwrite));
    }
    RETURN_IF_ERROR(wait_for_condition({ConditionKind::cache_clean}, scenario_.step_timeout));
    return lab::override_drive_write_rate(array_, drive_write_rate_);
  }

  Status start_load() {
    options_.report_progress("starting the load");
    if (std::ranges::none_of(scenario_.steps, [](const Step& step) {
          return std::holds_alternative<StartNeighbors>(step.action);
        })) {
      RETURN_IF_ERROR(start_neighbors());
    }
    RETURN_IF_ERROR(launcher_.start_load(load_hosts_));
    running_host_count_ = scenario_.load.host_count;
    RETURN_IF_ERROR(observe_until("the hosts to begin I/O", scenario_.step_timeout,
                                  [&] { return launcher_.have_all_begun(); }));
    observer_.begin_event("start");
    return {};
  }

  Status start_neighbors() {
    return std::exchange(has_started_neighbors_, true)
               ? make_input_error("the neighbor hosts are already running")
               : launcher_.start_neighbors(load_hosts_);
  }

  Status stop_load() {
    running_host_count_ = 0;
    load_hosts_.signal_children(SIGTERM);
    Status status;
    RETURN_IF_ERROR(wait_until("the hosts to finish their I/O", 60s, [&] {
      const StatusOr<bool> have_exited = load_hosts_.have_all_exited();
      status.Update(have_exited.status());
      return have_exited.value_or(false);
    }));
    return status;
  }

  Status run_pass(PassKind kind) {
    ChildGroup hosts;
    RETURN_IF_ERROR(launcher_.start_pass(hosts, kind));
    RETURN_IF_ERROR(observe_until(fmt::format("the hosts to {} all volumes", to_string(kind)),
                                  get_pass_timeout(scenario_, launcher_.get_pass_bytes()),
                                  [&] { return hosts.have_all_exited(); }));
    return launcher_.check_pass_coverage();
  }

  Status play_steps(const std::vector<Step>& steps) {
    for (size_t index = 0; index < steps.size() && !recording_.next_cycle_index; ++index) {
      if (const Status status = play_step(steps[index]); !status.ok()) {
        return make_error(status.code(), "step {} ({}): {}", index + 1, steps[index].text,
                          get_message(status));
      }
    }
    return {};
  }

  Status play_step(const Step& step) {
    options_.report_progress(step.text);
    if (step.condition) {
      RETURN_IF_ERROR(wait_for_condition(*step.condition, step.timeout));
    } else if (!step.event_name.empty()) {
      observer_.take_sample().IgnoreError();
    }
    if (!step.event_name.empty()) {
      observer_.begin_event(step.event_name);
    }
    return std::visit([&](const auto& action) { return perform_action(action, step); },
                      step.action);
  }

  Status perform_action(const Wait& wait, const Step& step) {
    return wait_for_condition(wait.condition, step.timeout);
  }

  Status perform_action(const Run& run, const Step& step) {
    const TimePoint end_time = get_time() + run.duration;
    return observe_until(step.text, run.duration + step.timeout,
                         [&] { return get_time() >= end_time; });
  }

  FillRateRegulator make_fill_rate_regulator() const {
    const uint64_t throttled_rate = scenario_.array.cache_bytes / throttled_destage_seconds;
    if (!scenario_.array.lacks_battery) {
      return {throttled_rate, throttled_rate};
    }
    const auto journal_rate = static_cast<uint64_t>(
        journaled_fill_rate_factor * static_cast<double>(launcher_.get_fill_bytes_per_second()));
    // Below this rate, the drives might not journal the load itself.
    const uint64_t load_rate =
        drive_write_rate_ > 0
            ? drive_write_rate_
            : static_cast<uint64_t>(uncapped_cache_fraction *
                                    static_cast<double>(scenario_.array.cache_bytes));
    return {std::min(std::max(load_rate, throttled_rate), journal_rate), load_rate + journal_rate};
  }

  Status perform_action(const FillCache& fill, const Step& step) {
    RETURN_IF_ERROR(wait_for_fill_hosts());
    const uint64_t cache_bytes = scenario_.array.cache_bytes;
    const uint64_t writable_bytes =
        subtract_saturating(cache_bytes, scenario_.array.core_count * shard_reserve_bytes);
    const double target_bytes = std::clamp(static_cast<double>(writable_bytes),
                                           min_fill_fraction * static_cast<double>(cache_bytes),
                                           fill_target_fraction * static_cast<double>(cache_bytes));
    observer_.get_current_event().pause_limit = failure_pause_limit;  // Slow drives are a fault.
    FillRateRegulator regulator = fill.throttles_drives
                                      ? make_fill_rate_regulator()
                                      : FillRateRegulator(drive_write_rate_, drive_write_rate_);
    std::optional<TimePoint> peak_time;
    uint64_t peak_bytes = 0;
    RETURN_IF_ERROR(lab::override_drive_write_rate(array_, regulator.get_rate()));
    RETURN_IF_ERROR(launcher_.start_cache_fill(fill_hosts_));
    Status status = observe_until("the cache to fill", step.timeout, [&]() -> StatusOr<bool> {
      const StatusOr<ArrayStatus>& sample = observer_.get_last_sample();
      if (!launcher_.have_all_begun() || !sample.ok()) {
        return false;
      }
      if (regulator.add_sample(get_time(), sample->dirty_bytes)) {
        RETURN_IF_ERROR(lab::override_drive_write_rate(array_, regulator.get_rate()));
      }
      if (!peak_time || sample->dirty_bytes > peak_bytes + cache_bytes / 100) {
        peak_time = get_time();
        peak_bytes = sample->dirty_bytes;
      }
      return static_cast<double>(sample->dirty_bytes) >= target_bytes ||
             (!fill.throttles_drives && get_time() - *peak_time >= saturation_duration);
    });
    fill_hosts_.signal_children(SIGTERM);
    follows_fill_ = true;
    status.Update(lab::override_drive_write_rate(array_, drive_write_rate_));
    // The cache drains from here on, so the next step must not wait for the writers to exit.
    return status;
  }

  Status wait_for_fill_hosts() {
    return wait_until("the fill hosts to exit", scenario_.step_timeout,
                      [&] { return fill_hosts_.have_all_exited(); });
  }

  Status perform_action(const ReadBack&, const Step&) { return run_pass(PassKind::read_back); }

  Status perform_action(const StartNeighbors&, const Step& step) {
    RETURN_IF_ERROR(start_neighbors());
    return observe_until("the neighbor hosts to begin I/O", step.timeout,
                         [&] { return launcher_.have_all_begun(); });
  }

  Status perform_action(AccessStep action, const Step& step) {
    if ((action == AccessStep::hold_writes) != (access_probe_ == nullptr)) {
      return make_input_error("expected the order hold-writes, revoke-access, check-access");
    }
    if (action == AccessStep::hold_writes) {
      ASSIGN_OR_RETURN(access_probe_,
                       AccessProbe::create(array_.get_layout().directory, step.timeout));
      return access_probe_->hold_writes();
    }
    return action == AccessStep::revoke_access
               ? access_probe_->revoke_access()
               : std::exchange(access_probe_, nullptr)->check_access();
  }

  Status perform_action(const RestoreSnapshot&, const Step& step) {
    ASSIGN_OR_RETURN(
        const std::vector<CommandLine> commands,
        prepare_restore_probe(array_.get_layout().directory, options_.output_directory));
    for (const CommandLine& command : commands) {
      RETURN_IF_ERROR(run_program(command, step.timeout));
    }
    return {};
  }

  Status perform_action(const SetDriveRate& rate, const Step&) {
    drive_write_rate_ = rate.bytes_per_second;
    observer_.get_current_event().pause_limit = failure_pause_limit;
    return lab::set_drive_write_rate(array_, drive_write_rate_);
  }

  Status perform_action(OperatorCommand command, const Step& step) {
    // A fill's hosts exit during the next step, and one path of each may close before the other.
    if (command.is_drain && std::exchange(follows_fill_, false)) {
      command.arguments.emplace_back("--force");
    }
    if (!command.changes_firmware) {
      observer_.expect_failback();
      return run_command(command, step.timeout);
    }
    ASSIGN_OR_RETURN(const ArrayStatus before, observer_.get_last_sample());
    RETURN_IF_ERROR(run_command(command, step.timeout));
    return observe_until("both controllers to report another image", step.timeout, [&] {
      const StatusOr<ArrayStatus>& after = observer_.get_last_sample();
      return after.ok() && before.controllers[0].image_id != after->controllers[0].image_id &&
             before.controllers[1].image_id != after->controllers[1].image_id;
    });
  }

  Status perform_action(const lab::Fault& fault, const Step& step) {
    observer_.record_fault(fault);
    const bool stops_controller = !fault.nodes.empty() && fault.kind != FaultKind::resume &&
                                  fault.nodes.front() != lab::Node::enclosure;
    Status status;
    if (stops_controller && step.condition) {
      status = record_resync_progress(fault, step.condition->kind);
    }
    status.Update(lab::inject_fault(array_, fault));
    return status;
  }

  Status perform_action(const Repeat& repeat, const Step& step) {
    const bool is_top_level = std::ranges::any_of(
        scenario_.steps, [&](const Step& candidate) { return &candidate == &step; });
    for (uint64_t cycle = 1; cycle <= repeat.count && !recording_.next_cycle_index; ++cycle) {
      if (is_top_level && !admit_cycle()) {
        continue;
      }
      options_.report_progress(fmt::format("cycle {} of {}", cycle, repeat.count));
      if (const Status status = play_steps(repeat.steps); !status.ok()) {
        return make_error(status.code(), "cycle {}: {}", cycle, get_message(status));
      }
    }
    return {};
  }

  // Returns whether this array plays the next top-level cycle. Each array plays at least one.
  bool admit_cycle() {
    const uint64_t index = cycle_count_++;
    if (index > options_.first_cycle_index &&
        get_free_bytes(get_drive_directory()) < scenario_.renewal_free_bytes) {
      recording_.next_cycle_index = index;
    }
    return index >= options_.first_cycle_index && !recording_.next_cycle_index;
  }

  std::string get_drive_directory() const {
    return array_.get_layout().get_path(array_.get_layout().drive_directory);
  }

  Status check_free_space() const {
    const uint64_t reserve_bytes =
        std::min(scenario_.renewal_free_bytes / reserve_divisor, max_reserve_bytes);
    if (reserve_bytes > 0 && get_free_bytes(get_drive_directory()) < reserve_bytes) {
      return make_error(StatusCode::kResourceExhausted,
                        "less than {} is free for {}, so the run ends before it is full",
                        format_size(reserve_bytes), get_drive_directory());
    }
    return {};
  }

  // The resync may have ended since the last sample. So stop the controller first, and then ask the
  // enclosure, which holds the recovery records.
  Status record_resync_progress(const lab::Fault& fault, ConditionKind condition) {
    if (condition != ConditionKind::resyncing && condition != ConditionKind::paired) {
      return {};
    }
    array_.signal_nodes(fault.nodes, SIGSTOP);
    ASSIGN_OR_RETURN(const uint32_t solo_count, count_solo_volumes(array_));
    observer_.get_current_event().note = fmt::format("{} volumes not yet mirrored", solo_count);
    return solo_count > 0 || condition == ConditionKind::paired
               ? Status()
               : absl::AbortedError("the resync finished before the fault");
  }

  Status run_command(const OperatorCommand& command, Duration timeout) {
    CommandLine arguments{get_program_path("dyad"), "--array", array_.get_layout().directory};
    std::ranges::copy(command.arguments, std::back_inserter(arguments));
    return run_program(arguments, timeout);
  }

  Status run_program(const CommandLine& arguments, Duration timeout) {
    ChildGroup child;
    RETURN_IF_ERROR(child.start_child({.arguments = arguments,
                                       .working_directory = scenario_.directory,
                                       .log_path = options_.output_directory + "/commands.log"}));
    return observe_until("the command to exit", timeout, [&] { return child.have_all_exited(); });
  }

  Status wait_for_condition(const Condition& condition, Duration timeout) {
    std::optional<ArrayStatus> previous_status;
    return observe_until(fmt::format("'{}'", format_condition(condition)), timeout, [&] {
      const StatusOr<ArrayStatus>& status = observer_.get_last_sample();
      return status.ok() &&
             is_satisfied(condition, {.status = *status,
                                      .previous_status =
                                          std::exchange(previous_status, *status).value_or(*status),
                                      .cache_bytes = scenario_.array.cache_bytes,
                                      .host_count = running_host_count_});
    });
  }

  // Takes a sample before each call of `predicate`, and fails if a process ends unexpectedly.
  Status observe_until(std::string_view description, Duration timeout,
                       absl::FunctionRef<StatusOr<bool>()> predicate) {
    const auto sample_and_test = [&]() -> StatusOr<bool> {
      RETURN_IF_ERROR(check_processes());
      RETURN_IF_ERROR(check_free_space());
      observer_.take_sample().IgnoreError();
      return predicate();
    };
    Status status = wait_until(description, timeout, sample_and_test, sample_interval);
    if (!absl::IsDeadlineExceeded(status)) {
      return status;
    }
    const StatusOr<ArrayStatus>& sample = observer_.get_last_sample();
    return make_error(status.code(), "{}; last status: {}", get_message(status),
                      sample.ok() ? lab::describe_status(*sample) : get_message(sample.status()));
  }

  Status check_processes() {
    for (const lab::Node node : lab::all_nodes) {
      if (observer_.get_fault_model().is_responsive(node) &&
          (node != lab::Node::proxy || scenario_.array.uses_link_proxy())) {
        RETURN_IF_ERROR(array_.check_running(node));
      }
    }
    RETURN_IF_ERROR(fill_hosts_.poll_children().status());
    ASSIGN_OR_RETURN(const size_t host_count, load_hosts_.poll_children());
    if (host_count < running_host_count_) {
      return make_input_error(
          "the job ended before the last step; set time_based and a longer runtime");
    }
    return {};
  }

  const Scenario& scenario_;
  const lab::LabArray& array_;
  const PlayerOptions& options_;
  Recording& recording_;
  Observer observer_;
  HostLauncher launcher_;
  ChildGroup load_hosts_;
  ChildGroup fill_hosts_;
  bool follows_fill_ = false;  // A fill has ended since the last drain.
  std::unique_ptr<AccessProbe> access_probe_;
  uint32_t running_host_count_ = 0;
  bool has_started_neighbors_ = false;
  uint64_t cycle_count_ = 0;  // Of the top-level repeats, skipped cycles included.
  uint64_t drive_write_rate_;
};

}  // namespace

Status play_scenario(const Scenario& scenario, const lab::LabArray& array,
                     const PlayerOptions& options, Recording& recording) {
  ASSIGN_OR_RETURN(lab::StatusReader reader, lab::StatusReader::create(array.get_layout()));
  return Player(scenario, array, options, std::move(reader), recording).play();
}

}  // namespace dyad::scenario
