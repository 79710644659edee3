#pragma once

#include "common/protocol/enclosure.pb.h"
#include "enclosure/server/drive_file.h"
#include "enclosure/server/fault_injector.h"
#include "enclosure/server/worker_pool.h"

namespace dyad::enclosure {

// Probes each drive about once a second, so that a failure shows even while no host does I/O. A
// probe times one read, and measures the space of the drive and of a few volumes.
class DriveMonitor {
 public:
  // A drive is FAILING for this long after a command has failed.
  static constexpr Duration error_window = 10s;
  // A drive is UNRESPONSIVE once its probe has been pending for this long.
  static constexpr Duration probe_timeout = 5s;

  // The files must outlive the monitor, and `faults` must stop before it is destroyed.
  DriveMonitor(std::span<const std::unique_ptr<DriveFile>> files, FaultInjector& faults);

  // Starts the next probe if it is due, and waits for no device. The result is a new object once a
  // second, and whenever a drive's health has changed. One thread calls it.
  std::shared_ptr<const wire::DriveInventory> poll_inventory(const ReservationTable& table,
                                                             TimePoint now);

 private:
  using VolumeExtents = std::map<VolumeId, std::vector<Extent>>;

  struct Drive {
    DriveFile* file = nullptr;

    // Only the running probe uses these three. They describe the current pass over the volumes.
    std::shared_ptr<const VolumeExtents> pass_extents;
    VolumeExtents::const_iterator next_volume;
    uint64_t pass_used_bytes = 0;

    // `mutex_` protects the remaining members.
    std::optional<TimePoint> probe_start_time;  // Set while a probe is pending.
    Status probe_status;
    Duration latency{};
    uint64_t used_bytes = 0;
    std::map<VolumeId, uint64_t> volume_used_bytes;
    uint64_t error_count = 0;
    uint64_t return_count = 0;
    uint64_t max_size_bytes = 0;
    TimePoint error_window_end_time = TimePoint::min();
    wire::DriveInventory::Health health = wire::DriveInventory::OK;
  };

  void update_extents(const ReservationTable& table);
  void start_probe(Drive& drive, TimePoint now);
  void run_probe(Drive& drive, const std::shared_ptr<const VolumeExtents>& extents,
                 Duration injected_delay = {});
  void measure_volumes(Drive& drive, const std::shared_ptr<const VolumeExtents>& extents,
                       uint64_t used_bytes);

  // These two require `mutex_`. The first returns whether the health or size has changed.
  static bool update_health(Drive& drive, TimePoint now);
  wire::DriveInventory build_inventory() const;

  FaultInjector& faults_;
  std::shared_ptr<const VolumeExtents> extents_ = std::make_shared<VolumeExtents>();
  uint64_t extents_generation_ = 0;
  size_t next_drive_index_ = 0;
  TimePoint next_probe_time_ = TimePoint::min();
  TimePoint next_inventory_time_ = TimePoint::min();
  std::shared_ptr<const wire::DriveInventory> inventory_;

  std::mutex mutex_;
  std::vector<Drive> drives_;
  WorkerPool workers_{drive_count};  // Last, so that its threads end first.
};

}  // namespace dyad::enclosure
