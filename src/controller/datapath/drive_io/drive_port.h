#pragma once

#include "common/format/volume_layout.h"
#include "common/protocol/enclosure_status.h"
#include "controller/datapath/drive_io/drive_queue.h"

namespace dyad {

// How long to wait before commands that a drive failed are tried again.
constexpr Duration drive_retry_delay = 20ms;

// One ownership of one volume, as the drives see it.
struct DriveTarget {
  VolumeId volume_id = 0;
  Epoch epoch = 0;
  uint64_t size_bytes = 0;
  VolumeLayout layout;
};

// Issues commands in a volume's address space, each with the owner's epoch (safety rule 4).
// Functions that may need several commands return how many they submitted.
class DrivePort {
 public:
  DrivePort(DriveQueue& queue, const DriveTarget& target, DriveCompletionHandler& handler)
      : queue_(queue), target_(target), route_index_(queue.add_route(handler)) {}
  DrivePort(const DrivePort&) = delete;
  DrivePort& operator=(const DrivePort&) = delete;
  ~DrivePort() { queue_.remove_route(route_index_); }

  const DriveTarget& get_target() const { return target_; }
  const VolumeLayout& get_layout() const { return target_.layout; }
  TimePoint get_time() const { return queue_.reactor_.get_time(); }
  // Returns false if the drives are files, and their file system had less free space when measured.
  bool has_free_space(uint64_t required_bytes) const;
  // Returns whether only the enclosure's reserve is left.
  bool is_space_exhausted() const;
  bool can_submit(size_t command_count) const {
    return queue_.client_->get_free_command_count() >= command_count;
  }
  // A host request that has drive commands cannot be answered `busy`. If it queued behind so many
  // that its host timed out, the retry would only lengthen the queue.
  bool can_start_request() const { return queue_.can_start_request(route_index_); }
  // Changes whenever completed writes that were not yet flushed may have been lost.
  uint64_t get_write_loss_count() const { return queue_.write_loss_count_; }

  // Drops the completions of the commands in flight.
  void cancel_completions() { ++queue_.routes_[route_index_].cancel_count; }

  // These three take a range of a drive instead of an address. The scheduler's windows bound such
  // writes, so their bytes do not count for can_start_request.
  void read_range(const DriveRange& range, uint64_t tag);
  void write_range(const DriveRange& range, Bytes data, Durability durability, uint64_t tag);
  void deallocate_range(const DriveRange& range, uint64_t tag);

  // Reads a range within one stripe unit, whose data goes to the handler.
  void read(uint64_t address, uint64_t length_bytes, uint64_t tag);
  uint32_t read_into(uint64_t address, MutableBytes destination, uint64_t tag);
  // Writes a range within one stripe unit. Fill the result before the next call.
  MutableBytes begin_write(uint64_t address, uint64_t length_bytes, Durability durability,
                           uint64_t tag);
  uint32_t write(uint64_t address, Bytes data, Durability durability, uint64_t tag);
  size_t get_max_deallocate_command_count() const {
    return drive_count * get_layout().extents.size();
  }
  uint32_t deallocate(uint64_t address, uint64_t length_bytes, uint64_t tag);
  // Asks each drive for the hole that begins at `address`, a multiple of stripe_bytes. The minimum
  // of count_empty_stripes over all results is a number of whole stripes that read as zeros. It
  // ends at the extent's end.
  uint32_t find_data(uint64_t address, uint64_t tag);
  static uint64_t count_empty_stripes(Bytes result) {
    return count_hole_bytes(result) / stripe_unit_bytes;
  }
  // Asks only the drive of `address` for the hole that begins there, up to the extent's end.
  void find_hole(uint64_t address, uint64_t tag);
  static uint64_t count_hole_bytes(Bytes result) {
    return round_down(take_struct<uint64_t>(result).value_or(0), sector_bytes);
  }
  // Returns false for block devices and for enclosure protocol 1, where each hole has 0 bytes.
  bool can_find_holes() const { return get_space().total_bytes != 0; }
  void flush(uint64_t tag);
  void confirm_epoch(uint64_t tag);
  // See DriveClient::advance_marker for `partition_id`.
  void persist_checkpoint(Lsn checkpoint_lsn, uint64_t tag, VolumeId partition_id = 0);

 private:
  FileSystemSpace get_space() const;
  DriveCommand register_command(DriveQueue::Command command);

  DriveQueue& queue_;
  const DriveTarget& target_;
  const uint32_t route_index_;
};

}  // namespace dyad
