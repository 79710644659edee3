#pragma once

#include "common/format/extent.h"
#include "common/io/reactor.h"
#include "common/protocol/enclosure_protocol.h"
#include "enclosure/client/access.h"

namespace dyad {

class DriveCompletionHandler {
 public:
  virtual ~DriveCompletionHandler() = default;
  // `data` is a successful read's result, valid only during the call. The handler may submit more
  // commands if DriveClient::get_free_command_count allows it.
  virtual void on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) = 0;
};

// What every drive command carries. `handler` is called exactly once, from the reactor's loop,
// unless the client is destroyed first.
struct DriveCommand {
  VolumeId volume_id = 0;
  Epoch epoch = 0;
  DriveCompletionHandler* handler = nullptr;
  uint64_t tag = 0;
};

// Foreground commands pass background ones that they do not overlap, at each drive and under the
// write rate cap, but cannot starve them.
enum class DrivePriority : uint8_t { foreground, background };
// A FUA write makes only its own data durable.
enum class Durability : uint8_t { volatile_cache, force_unit_access };

// One batched connection for drive commands. It allocates only for a command beyond its window.
//
// Overlapping commands take effect in the order submitted. Others take effect, and all complete, in
// any order.
// Offsets and lengths are multiples of sector_bytes. A read or write is at most stripe_unit_bytes.
class DriveClient {
 public:
  static constexpr size_t max_command_count = enclosure::max_pending_command_count;

  // `on_connected` runs after each successful connect. When a connection ends, the free command
  // count drops to 0, then `on_disconnected` runs, then its commands complete as `disconnected`.
  DriveClient(Reactor& reactor, const EnclosureAccess& access, uint32_t shard_index,
              DrivePriority priority, Callback<void()> on_connected,
              Callback<void()> on_disconnected);
  ~DriveClient();

  // Returns how many commands may be submitted now: 0 while disconnected.
  size_t get_free_command_count() const;
  // While commands and results of `byte_count` bytes are in flight, later commands wait here, in
  // their order, instead of in the network. It is above 0, and initially unlimited.
  void set_window_bytes(uint64_t byte_count);

  void read(const DriveCommand& command, const DriveRange& range);
  // Returns the buffer for the data, to be filled before the next call on this client.
  MutableBytes write(const DriveCommand& command, const DriveRange& range, Durability durability);
  // The same for data that already exists, which saves a copy. Its size is that of `range`.
  void write(const DriveCommand& command, const DriveRange& range, Durability durability,
             Bytes data);
  // Makes a range of any length read as zeros. It is durable after a flush.
  void deallocate(const DriveCommand& command, const DriveRange& range);
  // Makes durable all writes and deallocations, of any volume, that had completed on this
  // connection when it was submitted. After a failure they must be written again. The rate cap
  // does not delay it, and concurrent flushes share their syncs. A failed sync also ends the
  // connection, so that no later flush can report the lost writes as durable.
  void flush(const DriveCommand& command);
  // Its result is a uint64_t: how many bytes at the start of a range of any length are unallocated,
  // and so read as zeros. It may understate them, and ignores writes that have not completed. With
  // protocol 1, the result is empty.
  void find_data(const DriveCommand& command, const DriveRange& range);
  // Succeeds if the epoch is current, without touching a drive.
  void confirm_epoch(const DriveCommand& command);
  // Durably raises the reservation's marker. Concurrent updates share one sync.
  // Unless `partition_id` is 0, the command is also fenced once that reservation has another
  // holder.
  void advance_marker(const DriveCommand& command, uint64_t marker, VolumeId partition_id = 0);

 private:
  class CommandQueue;
  std::unique_ptr<CommandQueue> queue_;
};

}  // namespace dyad
