// One epoch of one partition's commands, on its shard's two connections to the enclosure.
//
// Invariants:
// - A command that a lost connection interrupts is sent again. That repeats a write with the same
//   data, after the enclosure has drained the old connection, so its outcome becomes known (S2).
// - The enclosure orders overlapping commands by their arrival, and a later one could pass a
//   cancelled write on the other connection. So none is sent until that write has ended.
// - Once a command is fenced, none ends any more.
#pragma once

#include <deque>

#include "controller/datapath/drive_io/drive_port.h"
#include "controller/store/format/partition_assignment.h"
#include "controller/store/runtime/store_drives.h"

namespace dyad {

// What the partitions of one shard share. It outlasts their epochs.
struct ShardDrives {
  Reactor& reactor;
  DriveQueue& foreground;
  DriveQueue& background;
  DriveTrafficByCause traffic;
  std::array<std::optional<TimePoint>, drive_count> last_failure_times;
};

class EnclosureDrives final : public StoreDrives {
 public:
  EnclosureDrives(ShardDrives& shard, PartitionId partition_id, Epoch epoch)
      : shard_(shard), target_{.volume_id = partition_id, .epoch = epoch} {}

  CommandId submit(const StoreCommand& command, StoreCommandHandler& handler,
                   uint32_t tag) override;
  void cancel(CommandId id) override;
  bool is_suspect(uint32_t drive_index) const override;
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
  struct Entry {
    StoreCommand command;
    StoreCommandHandler* handler = nullptr;  // Null once it is cancelled.
    uint32_t tag = 0;
    bool is_sent = false;  // On the present connection.
    bool was_sent = false;
  };
  struct Connection final : DriveCompletionHandler {
    Connection(EnclosureDrives& owner, DriveQueue& queue)
        : drives(owner), port(queue, owner.target_, *this) {}
    void on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) override {
      drives.complete_command(static_cast<CommandId>(tag), status, data);
    }

    EnclosureDrives& drives;
    DrivePort port;
    std::deque<CommandId> unsent_ids;
  };

  Connection& get_connection(const Entry& entry) {
    return is_foreground(entry.command.cause) ? foreground_ : background_;
  }
  // Returns false if the command must wait.
  bool send_command(CommandId id);
  bool overlaps_cancelled_write(const StoreCommand& command);
  void complete_command(CommandId id, DriveStatus status, Bytes data);
  void release_command(CommandId id);

  ShardDrives& shard_;
  const DriveTarget target_;
  IndexTable<Entry> entries_;
  std::vector<CommandId> cancelled_write_ids_;  // They may still take effect.
  Connection foreground_{*this, shard_.foreground};
  Connection background_{*this, shard_.background};
  bool is_fenced_ = false;
};

}  // namespace dyad
