// Drives in memory, on simulated time, for tests of the store's parts.
#pragma once

#include <map>

#include "common/base/limits.h"
#include "common/io/reactor.h"
#include "controller/store/runtime/store_drives.h"
#include "sim/runtime/simulation.h"

namespace dyad {

enum class DriveFault : uint8_t {
  none,
  failing,       // Every command fails.
  hung,          // Commands end only after the fault has ended.
  losing_writes  // Writes succeed, and have no effect.
};

// The durable contents of the drives, which outlast a holder.
class DriveMedia {
 public:
  void read(const DriveRange& range, MutableBytes destination) const;
  void write(const DriveRange& range, Bytes source);
  void deallocate(const DriveRange& range);
  size_t count_written_sectors(const DriveRange& range) const;
  // Overwrites the sectors of the range that have been written with random bytes.
  void corrupt(const DriveRange& range, sim::Random& random);
  void corrupt_drive(uint32_t drive_index, sim::Random& random) {
    corrupt({drive_index, 0, UINT64_MAX / 2}, random);
  }

  std::array<DriveFault, drive_count> faults{};
  uint64_t marker = 0;
  uint64_t file_system_free_bytes = UINT64_MAX;

 private:
  using Sector = std::array<std::byte, sector_bytes>;
  std::array<std::map<uint64_t, Sector>, drive_count> sectors_;  // By offset.
};

// One holder's commands. They complete in random order. A write that is cancelled, as by a crash
// that destroys the tasks, leaves none, all or a random subset of its sectors.
class MemoryDrives final : public StoreDrives {
 public:
  MemoryDrives(sim::Simulation& simulation, Reactor& reactor, DriveMedia& media)
      : simulation_(simulation), reactor_(reactor), media_(media) {}

  CommandId submit(const StoreCommand& command, StoreCommandHandler& handler,
                   uint32_t tag) override;
  void cancel(CommandId id) override;
  bool has_free_space(uint64_t required_bytes) const override {
    return media_.file_system_free_bytes >= required_bytes;
  }
  void write_detached(const DriveRange& range, Bytes source) override;
  DriveCondition get_condition(uint32_t drive_index) const override;

  size_t get_pending_count() const { return commands_.size(); }
  const DriveTraffic& get_traffic(DriveCause cause) const {
    return traffic_[static_cast<size_t>(cause)];
  }
  uint64_t get_completed_write_count() const { return completed_write_count_; }

 private:
  struct PendingCommand {
    StoreCommand command;
    StoreCommandHandler* handler = nullptr;
    uint32_t tag = 0;
    std::unique_ptr<Timer> timer;
  };

  void complete_command(CommandId id);
  CommandResult execute_command(const StoreCommand& command);
  DriveFault get_fault(const StoreCommand& command) const;

  sim::Simulation& simulation_;
  Reactor& reactor_;
  DriveMedia& media_;
  std::map<CommandId, PendingCommand> commands_;
  CommandId next_id_ = 0;
  std::array<std::optional<Duration>, drive_count> failure_times_;
  DriveTrafficByCause traffic_;
  uint64_t completed_write_count_ = 0;
};

}  // namespace dyad
