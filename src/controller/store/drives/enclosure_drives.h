// One epoch of one partition's commands, on its shard's two connections to the enclosure.
//
// Invariants:
// - A command that a lost connection interrupts is sent again. That repeats a write with the same
//   data, which the enclosure orders after the first attempt, so its outcome becomes known (S2).
// - The enclosure orders overlapping commands by their arrival, and a later one could pass a
//   cancelled write on the other connection. So none is sent until that write has ended.
// - A write that times out ends as failed, and is then a cancelled one.
// - Once a command is fenced, none ends any more.
#pragma once

#include <deque>

#include "controller/datapath/drive_io/drive_port.h"
#include "controller/store/drives/shard_drives.h"

namespace dyad {

class EnclosureDrives final : public StoreDrives {
 public:
  EnclosureDrives(ShardDrives& shard, const PartitionAssignment& assignment);
  EnclosureDrives(const EnclosureDrives&) = delete;
  EnclosureDrives& operator=(const EnclosureDrives&) = delete;
  ~EnclosureDrives() override { std::erase(shard_.partitions_, this); }

  CommandId submit(const StoreCommand& command, StoreCommandHandler& handler,
                   uint32_t tag) override;
  void cancel(CommandId id) override;
  void write_detached(const DriveRange& range, Bytes source) override;
  DriveCondition get_condition(uint32_t drive_index) const override {
    return shard_.health_.get_condition(drive_index);
  }
  bool is_connected() const override { return !is_fenced_ && foreground_.port.can_submit(1); }
  bool can_start_request() const override {
    return !is_fenced_ && foreground_.port.can_start_request();
  }
  bool has_free_space(uint64_t required_bytes) const override {
    return background_.port.has_free_space(required_bytes);
  }

  // Sends the commands that have had to wait. Call it after any activity of either DriveQueue.
  void poll();
  bool is_fenced() const { return is_fenced_; }
  const DrivePort& get_foreground_port() const { return foreground_.port; }

 private:
  friend class ShardDrives;

  static constexpr uint64_t probe_tag = UINT64_MAX;

  struct Entry {
    StoreCommand command;
    StoreCommandHandler* handler = nullptr;  // Null once it is cancelled.
    uint32_t tag = 0;
    bool is_sent = false;  // On the present connection.
    bool was_sent = false;
    std::optional<uint64_t> repair_checksum;
  };
  struct Connection final : DriveCompletionHandler {
    Connection(EnclosureDrives& owner, Lane own_lane)
        : drives(owner), lane(own_lane), port(owner.shard_.get_queue(lane), owner.target_, *this) {}
    void on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) override {
      if (tag != probe_tag) {
        drives.complete_command(static_cast<CommandId>(tag), status, data);
      } else {
        drives.is_fenced_ |= status == DriveStatus::fenced;
      }
    }

    EnclosureDrives& drives;
    const Lane lane;
    DrivePort port;
    std::deque<CommandId> unsent_ids;
  };

  // Reads one repaired page of each drive back at a time, to find a drive that keeps none.
  struct RepairChecks final : StoreCommandHandler {
    struct Check {
      uint64_t checksum = 0;
      std::array<std::byte, page_bytes> page{};
    };

    explicit RepairChecks(EnclosureDrives& owner) : drives(owner) {}
    // Call it when the write has succeeded.
    void start_check(const DriveRange& range, uint64_t checksum);
    void on_command_result(uint32_t drive_index, CommandResult result) override;
    void on_late_read(uint32_t /*tag*/) override {}

    EnclosureDrives& drives;
    std::array<std::unique_ptr<Check>, drive_count> checks;
  };

  Connection& get_connection(const Entry& entry) {
    return entry.command.is_urgent || is_foreground(entry.command.cause) ? foreground_
                                                                         : background_;
  }
  // Returns false if the command must wait.
  bool send_command(CommandId id);
  bool must_wait_for_drive(const StoreCommand& command);
  bool has_timed_out(const StoreCommand& command) const;
  bool overlaps_cancelled_write(const DriveRange& range);
  void complete_command(CommandId id, DriveStatus status, Bytes data);
  void release_command(CommandId id);
  void send_probe(const DriveHealth::Probe& probe);
  // Fails the writes that have timed out, and tells the handlers of late reads.
  void expire_commands();

  ShardDrives& shard_;
  const DriveTarget target_;
  const Extent root_extent_;
  DriveMask probes_last_sector_;
  IndexTable<Entry> entries_;
  std::vector<CommandId> cancelled_write_ids_;  // They may still take effect.
  Connection foreground_{*this, Lane::foreground};
  Connection background_{*this, Lane::background};
  RepairChecks repair_checks_{*this};
  bool is_fenced_ = false;
};

}  // namespace dyad
