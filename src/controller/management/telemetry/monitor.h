#pragma once

#include <deque>

#include <functional>
#include "common/protocol/obstacle.h"
#include "controller/control_plane/control_plane.h"
#include "controller/control_plane/failover_observer.h"
#include "controller/management/telemetry/measurements.h"

namespace dyad {
class Reactor;
class VolumeService;
}  // namespace dyad

namespace dyad::telemetry {

// One second of the whole array.
struct TimelineSample {
  uint64_t time_us = 0;  // Its end, as Unix time.
  double reads_per_second = 0;
  double writes_per_second = 0;
  std::optional<double> latency_p50_ms;
  std::optional<double> latency_p99_ms;
  uint64_t longest_pause_us = 0;
  uint64_t dirty_bytes = 0;
  uint64_t single_copy_bytes = 0;
};
using Timeline = std::deque<TimelineSample>;

struct MonitorOptions {
  Slot slot = Slot::a;
  std::string firmware_version;
  std::string event_file_path;
  Reactor* control_reactor = nullptr;
  std::vector<Reactor*> io_reactors;
  std::function<ThreadStatistics()> read_thread_statistics = [] { return ThreadStatistics(); };
  std::function<std::vector<std::string>()> list_listen_errors = [] {
    return std::vector<std::string>();
  };
  // The warnings of the status. Each one's start and end become events.
  std::function<upgrade::Obstacles(const ArrayView&)> find_warnings = [](const ArrayView&) {
    return upgrade::Obstacles();
  };
};

// The telemetry of one boot of a controller. It only observes: the controller behaves the same
// without it, except that partitions are then not placed or balanced by load. Its functions run on
// the control reactor. Destroy it after all reactors have stopped.
class Monitor : public FailoverObserver {
 public:
  // Reads the event file, so call it before the reactors run.
  static std::unique_ptr<Monitor> create(const MonitorOptions& options);

  virtual void attach_control_plane(ControlPlane& control_plane) = 0;
  // Returns a service that measures each request and passes it to `volumes`.
  virtual VolumeService* wrap_volumes(VolumeService* volumes) = 0;

  // In order of time.
  virtual std::vector<wire::Event> list_events() const = 0;
  // Returns the last five minutes, or the time since the boot.
  virtual Timeline get_timeline() const = 0;
  // `on_done` runs on an I/O reactor.
  virtual void list_counters(Callback<void(CounterDirectory)> on_done) = 0;
};

}  // namespace dyad::telemetry
