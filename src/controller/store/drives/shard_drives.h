// What the partitions of one shard share: its connections, and the health of the drives. It
// outlasts their epochs, as a command on a hung drive does.
#pragma once

#include "controller/datapath/drive_io/drive_queue.h"
#include "controller/store/drive_health/drive_health.h"

namespace dyad {

class EnclosureDrives;

class ShardDrives {
 public:
  ShardDrives(Reactor& reactor, DriveQueue& foreground, DriveQueue& background);

  // The first call begins the patrol.
  void follow_drives(const DriveSet& drives);
  const DriveHealth& get_health() const { return health_; }

  DriveTrafficByCause traffic;

 private:
  friend class EnclosureDrives;

  struct Connection final : DriveQueueObserver {
    Connection(ShardDrives& owner, DriveQueue& observed_queue, Lane observed_lane);
    Connection(const Connection&) = delete;
    Connection& operator=(const Connection&) = delete;
    ~Connection() override { queue.set_observer(nullptr); }
    void on_command_end(uint32_t command_index, DriveStatus status) override;

    ShardDrives& drives;
    DriveQueue& queue;
    const Lane lane;
  };

  DriveQueue& get_queue(Lane lane) { return connections_[static_cast<size_t>(lane)].queue; }
  // Call it right after the command has been submitted to the lane's queue.
  void record_start(Lane lane, StoreCommand::Kind kind, const DriveRange& range);
  void schedule_tick();
  void run_tick();
  void run_patrol();
  void send_probe(const DriveHealth::Probe& probe);

  Reactor& reactor_;
  DriveHealth health_;
  std::array<Connection, lane_count> connections_;
  std::vector<EnclosureDrives*> partitions_;
  const std::unique_ptr<Timer> tick_timer_;
  const std::unique_ptr<Timer> patrol_timer_;
};

}  // namespace dyad
