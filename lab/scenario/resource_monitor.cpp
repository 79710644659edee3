#include "lab/scenario/resource_monitor.h"

#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <condition_variable>
#include <sstream>

#include "common/base/file_tree.h"
#include "common/base/polling.h"
#include "lab/scenario/free_space.h"

namespace dyad::scenario {
namespace {

constexpr Duration usage_interval = 100ms;
constexpr Duration interruption_interval = 500ms;

// Returns false once a stop is requested.
bool sleep_unless_stopped(Duration duration, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, duration, [] { return false; });
  return !stop_token.stop_requested();
}

// Returns the integers that a file begins with.
std::vector<uint64_t> read_integers(const std::string& path) {
  std::istringstream stream(read_file(path, 64 * kib).value_or(""));
  return {std::istream_iterator<uint64_t>(stream), {}};
}

std::optional<DiskUsage> read_disk_totals(const std::string& directory) {
  // The fields of Linux's Documentation/block/stat.rst.
  enum : uint8_t {
    read_ios = 0,
    read_sectors = 2,
    write_ios = 4,
    write_sectors = 6,
    io_ticks = 9,
    time_in_queue = 10
  };
  struct stat attributes{};
  ::stat(directory.c_str(), &attributes);
  const std::vector<uint64_t> fields = read_integers(
      fmt::format("/sys/dev/block/{}:{}/stat", major(attributes.st_dev), minor(attributes.st_dev)));
  if (fields.size() <= time_in_queue) {
    return std::nullopt;
  }
  return DiskUsage{.totals = {fields[read_ios], fields[read_sectors] * sector_bytes,
                              fields[write_ios], fields[write_sectors] * sector_bytes},
                   .busy_time = std::chrono::milliseconds(fields[io_ticks]),
                   .queue_time = std::chrono::milliseconds(fields[time_in_queue]),
                   .growth_bytes = -static_cast<int64_t>(get_free_bytes(directory))};
}

// A takeover begins at the last contact, before its fault, and its backlog can outlast the event.
TimePoint find_fence_time(const lab::Interruption& interruption) {
  TimePoint time = get_time() - (std::chrono::system_clock::now() - interruption.start_time);
  for (const auto& [name, duration] : interruption.phases) {
    time += duration;
    if (name == "fence") {
      break;
    }
  }
  return time;
}

// Turns the counters of a node's threads into the usage since the previous call.
class NodeMeter {
 public:
  NodeUsage measure_usage(const std::vector<lab::ProcessId>& leaders) {
    NodeUsage usage;
    const std::map<pid_t, lab::ProcessInfo> previous_threads = std::exchange(threads_, {});
    for (const lab::ProcessId& leader : leaders) {
      read_process_tree(leader.pid, usage);
    }
    for (const auto& [thread_id, thread] : threads_) {
      CpuTime time{thread.user_time, thread.kernel_time};
      if (const auto previous = previous_threads.find(thread_id);
          previous != previous_threads.end() && previous->second.id == thread.id) {
        time += {-previous->second.user_time, -previous->second.kernel_time};
      }
      usage.cpu_time += time;
      if (time.get_total() > 0s) {
        CpuTime& busiest = usage.thread_times[thread.name];
        busiest = std::ranges::max(busiest, time, {}, &CpuTime::get_total);
      }
    }
    return usage;
  }

 private:
  void read_process_tree(pid_t pid, NodeUsage& usage) {
    usage.peak_anonymous_bytes =
        std::max(usage.peak_anonymous_bytes,
                 read_memory_bytes(fmt::format("/proc/{}/status", pid), "RssAnon"));
    for (lab::ProcessInfo& thread : lab::list_threads(pid)) {
      threads_[thread.id.pid] = std::move(thread);
    }
    for (const lab::ProcessInfo& child : lab::list_children(pid)) {
      read_process_tree(child.id.pid, usage);
    }
  }

  std::map<pid_t, lab::ProcessInfo> threads_;
};

}  // namespace

ResourceMonitor::ResourceMonitor(const lab::LabArray& array, lab::StatusReader reader)
    : reader_(std::move(reader)),
      usage_thread_([this, &array](const std::stop_token& stop) { sample_usage(array, stop); }),
      interruption_thread_([this](const std::stop_token& stop) { poll_interruptions(stop); }) {}

void ResourceMonitor::finish(Timeline& timeline) {
  usage_thread_ = {};
  interruption_thread_ = {};
  timeline.usage_samples = std::move(usage_samples_);
  for (auto& [id, interruption] : interruptions_) {
    timeline.interruptions.push_back(std::move(interruption));
  }
  std::ranges::sort(timeline.interruptions, {}, &InterruptionSample::time);
}

void ResourceMonitor::sample_usage(const lab::LabArray& array, const std::stop_token& stop_token) {
  const std::string directory = array.get_layout().get_path(array.get_layout().drive_directory);
  std::array<NodeMeter, measured_nodes.size()> meters;
  std::optional<TimePoint> previous_time;
  std::optional<DiskUsage> previous_disk;
  do {
    const TimePoint time = get_time();
    ResourceUsage usage;
    for (size_t index = 0; index < meters.size(); ++index) {
      usage.nodes[index] =
          meters[index].measure_usage(array.list_leaders({&measured_nodes[index], 1}));
    }
    const std::optional<DiskUsage> disk = read_disk_totals(directory);
    if (disk && previous_disk) {
      usage.disk = {disk->totals.subtract(previous_disk->totals),
                    disk->busy_time - previous_disk->busy_time,
                    disk->queue_time - previous_disk->queue_time,
                    disk->growth_bytes - previous_disk->growth_bytes};
    }
    if (previous_time) {
      usage.duration = time - *previous_time;
      usage_samples_.push_back({time - usage.duration / 2, std::move(usage)});
    }
    previous_time = time;
    previous_disk = disk;
  } while (sleep_unless_stopped(usage_interval, stop_token));
}

// A replaced controller loses its event log, so the end of the run would be too late.
void ResourceMonitor::poll_interruptions(const std::stop_token& stop_token) {
  const TimePoint begin_time = get_time();
  for (bool is_running = true; is_running;) {
    is_running = sleep_unless_stopped(interruption_interval, stop_token);
    for (const Slot slot : all_slots) {
      const auto interruptions = reader_.list_recent_interruptions(slot);
      for (const lab::Interruption& entry :
           interruptions.value_or(std::vector<lab::Interruption>())) {
        if (const TimePoint time = find_fence_time(entry); time >= begin_time) {
          interruptions_[entry.id] = {time, entry};
        }
      }
    }
  }
}

}  // namespace dyad::scenario
