#include "admin/fleet/runner.h"

#include <algorithm>
#include <future>
#include <list>
#include <thread>

#include "common/base/units.h"

namespace dyad::fleet {
namespace {

constexpr Duration tick_interval = 20ms;
// Each request has a thread. One that is slow does not count against the first limit, so arrays
// that do not answer cannot use it up.
constexpr size_t max_recent_call_count = 64;
constexpr size_t max_call_count = 512;
constexpr Duration slow_call_duration = 1s;

constexpr Duration min_summary_interval = 2s;
constexpr Duration max_summary_interval = 30s;

struct Call {
  size_t array_index = 0;
  Time start_time;
  std::future<Reply> reply;
};

class ProgressPrinter {
 public:
  explicit ProgressPrinter(const Rollout& rollout)
      : rollout_(rollout), states_(rollout.get_tasks().size(), ArrayState::pending) {}

  // Returns whether any array has changed its state.
  bool print_changes(Time now) {
    bool has_changed = false;
    for (size_t index = 0; index < states_.size(); ++index) {
      const ArrayTask& task = rollout_.get_tasks()[index];
      if (task.get_state() != ArrayState::checking &&
          std::exchange(states_[index], task.get_state()) != task.get_state()) {
        print_array(task, now);
        has_changed = true;
      }
    }
    return has_changed;
  }

  void print_summary(Time now) {
    if (now - summary_time_ < min_summary_interval) {
      return;
    }
    const std::string summary = summarize_states(rollout_);
    if (summary == summary_ && now - summary_time_ < max_summary_interval) {
      return;
    }
    // Without a change since the last summary, show what the running arrays wait for.
    for (const ArrayTask& task : rollout_.get_tasks()) {
      if (summary == summary_ && task.get_state() == ArrayState::running) {
        print_array(task, now);
      }
    }
    summary_ = summary;
    summary_time_ = now;
    const bool is_checking = rollout_.count_arrays(ArrayState::checking) > 0;
    fmt::print(stderr, "{} {}: {}; ETA {}\n", format_time(now),
               get_operation_name(rollout_.get_options().operation), summary,
               is_checking ? "unknown" : format_duration(rollout_.estimate_remaining_duration()));
  }

 private:
  static void print_array(const ArrayTask& task, Time now) {
    const std::string detail = task.describe_state();
    const uint32_t wave = task.get_record() ? task.get_record()->wave : 0;
    fmt::print(stderr, "{}   {}{}: {}{}{}\n", format_time(now), task.get_entry().name,
               wave != 0 ? fmt::format(" (wave {})", wave) : "", get_state_name(task.get_state()),
               detail.empty() ? "" : ": ", detail);
  }

  const Rollout& rollout_;
  std::vector<ArrayState> states_;
  std::string summary_;
  Time summary_time_;
};

void roll_back_arrays(const Inventory& inventory, std::span<const size_t> array_indexes,
                      Report& report) {
  Inventory affected_arrays;
  for (const size_t index : array_indexes) {
    affected_arrays.push_back(inventory[index]);
  }
  RolloutOptions options = report.options;
  options.operation = Operation::rollback;
  options.deadline.reset();
  options.package_path.clear();
  options.regression = "rolled back because of " + report.cause;
  Rollout rollback(affected_arrays, options);
  FleetClient client(affected_arrays);
  run_rollout(rollback, client, "");
  add_rollback_results(rollback, array_indexes, report);
  report.end_time = get_time();
}

}  // namespace

Time get_time() {
  static const Time origin =
      std::chrono::system_clock::now() - std::chrono::steady_clock::now().time_since_epoch();
  return origin + std::chrono::steady_clock::now().time_since_epoch();
}

std::string format_later_obstacles(const Rollout& rollout) {
  std::string text;
  for (const ArrayTask& task : rollout.get_tasks()) {
    if (const std::string detail = task.describe_later_obstacles(); !detail.empty()) {
      text +=
          fmt::format("{}: the activation would be refused: {}\n", task.get_entry().name, detail);
    }
  }
  return text;
}

void run_rollout(Rollout& rollout, FleetClient& client, std::string_view image,
                 const std::function<void()>& on_state_change) {
  ProgressPrinter printer(rollout);
  std::list<Call> calls;
  while (!rollout.has_ended()) {
    std::this_thread::sleep_for(tick_interval);
    const Time now = get_time();
    size_t recent_count = 0;
    for (Call& call : calls) {
      if (call.reply.wait_for(0s) == std::future_status::ready) {
        rollout.handle_reply(call.array_index, call.reply.get(), now);
      } else if (now - call.start_time < slow_call_duration) {
        ++recent_count;
      }
    }
    calls.remove_if([](const Call& call) { return !call.reply.valid(); });
    const size_t max_count =
        std::min(max_recent_call_count - recent_count, max_call_count - calls.size());
    for (auto& [index, request] : rollout.take_requests(now, max_count)) {
      calls.push_back({index, now,
                       std::async(std::launch::async, &FleetClient::execute_request, &client, index,
                                  std::move(request), rollout.get_options(), image)});
    }
    if (rollout.get_options().scope == Scope::full) {
      if (printer.print_changes(now)) {
        on_state_change();
      }
      printer.print_summary(now);
    }
  }
}

StatusOr<Report> run_operation(FleetClient& client, const RolloutOptions& options,
                               std::string_view image, const std::string& report_path_prefix) {
  const Time start_time = get_time();
  Rollout rollout(client.get_inventory(), options);
  const auto save_report = [&] {
    return write_report(make_report(rollout, start_time, get_time()), report_path_prefix);
  };
  // An unwritable report fails the command before any array changes.
  RETURN_IF_ERROR(save_report());
  if (!options.package_path.empty()) {
    client.end_package_drains();
  }
  run_rollout(rollout, client, image, [&] { save_report().IgnoreError(); });
  fmt::print(stderr, "{}", format_later_obstacles(rollout));
  Report report = make_report(rollout, start_time, get_time());
  if (const auto indexes = rollout.list_arrays_to_roll_back(); !indexes.empty()) {
    roll_back_arrays(client.get_inventory(), indexes, report);
  }
  RETURN_IF_ERROR(write_report(report, report_path_prefix));
  return report;
}

}  // namespace dyad::fleet
