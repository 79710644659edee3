#pragma once

#include "controller/datapath/home/home_context.h"

namespace dyad {

// Commands on a volume's home area that a task awaits together. Offsets are the volume's.
class CommandGroup : private DriveCompletionHandler {
 public:
  CommandGroup(HomeContext& context, DriveQueue& queue, const DriveTarget& target)
      : context_(context), port_(queue, target, *this) {}

  void read(uint64_t offset_bytes, MutableBytes destination);
  void write(uint64_t offset_bytes, Bytes data, Durability durability);
  void deallocate(PageRange pages);
  void confirm_epoch();
  void persist_checkpoint(Lsn checkpoint_lsn);

  uint32_t get_command_count() const { return command_count_; }
  uint64_t get_write_loss_count() const { return port_.get_write_loss_count(); }
  // Waits for every command so far, even after one has failed. The group can then be used again.
  Task<DriveStatus> wait_for_commands();
  // Makes the connection's completed writes durable. It fails if they may have been lost, which is
  // if get_write_loss_count no longer returns `write_loss_count`.
  Task<DriveStatus> flush(uint64_t write_loss_count);
  // Lowers pages.end to the end of the hole in the drives that begins at pages.first, which is the
  // first page of a stripe. Only whole stripes count.
  Task<DriveStatus> find_hole(PageRange& pages);

 private:
  // Returns false, and fails the group, if the connection cannot take `command_count` commands.
  bool reserve_commands(size_t command_count);
  void on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) override;

  HomeContext& context_;
  DrivePort port_;
  uint32_t command_count_ = 0;
  DriveStatus status_ = DriveStatus::ok;
  uint64_t empty_stripe_count_ = 0;
};

}  // namespace dyad
