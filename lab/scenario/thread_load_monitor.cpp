#include "lab/scenario/thread_load_monitor.h"

#include <map>
#include <sstream>

#include "common/base/bytes.h"
#include "common/base/file.h"
#include "common/base/file_tree.h"
#include "common/base/polling.h"

namespace dyad::scenario {
namespace {

struct ThreadTimes {
  std::string name;
  double running_nanoseconds = 0;
  double waiting_nanoseconds = 0;
  TimePoint sample_time;
};

// The keys are thread IDs.
std::map<std::string, ThreadTimes> read_thread_times(pid_t pid) {
  std::map<std::string, ThreadTimes> threads;
  const std::string directory = fmt::format("/proc/{}/task", pid);
  for (const std::string& thread_id : list_directory(directory)) {
    const auto open_entry = [&](std::string_view name) {
      return std::istringstream(
          read_file(fmt::format("{}/{}/{}", directory, thread_id, name), kib).value_or(""));
    };
    ThreadTimes times{.sample_time = get_time()};
    if (open_entry("schedstat") >> times.running_nanoseconds >> times.waiting_nanoseconds &&
        open_entry("comm") >> times.name) {
      threads[thread_id] = times;
    }
  }
  return threads;
}

ThreadLoad compute_thread_load(const ThreadTimes& begin, const ThreadTimes& end) {
  const double one_percent = static_cast<double>((end.sample_time - begin.sample_time) / 1ns) / 100;
  // The kernel accounts a wait when it ends, so it can include time of an earlier interval.
  const double running_percent =
      std::min(100.0, (end.running_nanoseconds - begin.running_nanoseconds) / one_percent);
  const double waiting_percent = std::min(
      100 - running_percent, (end.waiting_nanoseconds - begin.waiting_nanoseconds) / one_percent);
  return {end.name, running_percent, waiting_percent};
}

}  // namespace

ThreadLoadMonitor::ThreadLoadMonitor(pid_t pid)
    : thread_([this, pid](const std::stop_token& stop_token) { sample_threads(pid, stop_token); }) {
}

std::optional<ThreadLoad> ThreadLoadMonitor::get_peak_load() const {
  const std::scoped_lock lock(mutex_);
  return peak_load_;
}

void ThreadLoadMonitor::sample_threads(pid_t pid, const std::stop_token& stop_token) {
  std::map<std::string, ThreadTimes> previous_threads;
  while (!stop_token.stop_requested()) {
    auto threads = read_thread_times(pid);
    std::unique_lock lock(mutex_);
    for (const auto& [thread_id, begin] : previous_threads) {
      if (const auto end = threads.find(thread_id); end != threads.end()) {
        ThreadLoad load = compute_thread_load(begin, end->second);
        if (!peak_load_ || load.get_busy_percent() > peak_load_->get_busy_percent()) {
          peak_load_ = std::move(load);
        }
      }
    }
    previous_threads = std::move(threads);
    stop_condition_.wait_for(lock, stop_token, ThreadLoad::interval, [] { return false; });
  }
}

}  // namespace dyad::scenario
