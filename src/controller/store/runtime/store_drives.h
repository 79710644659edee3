// The drives, as one epoch of one partition sees them.
//
// A command ends as `ok` or `failed`, never with an unknown outcome: after a lost connection it is
// submitted again, and after a fence it never ends. So no code above this interface handles either.
#pragma once

#include <array>
#include <string_view>

#include "common/base/bytes.h"
#include "common/format/extent.h"

namespace dyad {

// Why a command was issued. It selects the command's priority, and its counters.
enum class DriveCause : uint8_t {
  host_read,
  map_read,  // For a host's read.
  journal,
  replay,
  root,  // Roots and the segment table.
  destage,
  destage_read,  // The rest of a page that a host has written in part.
  map,           // Runs and merges.
  collection,
  repair,
  scrub,
  rebuild,
  deallocation,
  conversion,  // Reads for a rollback.
};
constexpr size_t drive_cause_count = static_cast<size_t>(DriveCause::conversion) + 1;

std::string_view to_string(DriveCause cause);
// Returns whether a host's request can be waiting for such a command.
constexpr bool is_foreground(DriveCause cause) { return cause <= DriveCause::root; }

struct DriveTraffic {
  uint64_t read_count = 0;
  uint64_t read_bytes = 0;
  uint64_t write_count = 0;  // With deallocations.
  uint64_t write_bytes = 0;
};
using DriveTrafficByCause = std::array<DriveTraffic, drive_cause_count>;

enum class CommandResult : uint8_t {
  pending,
  ok,
  failed,     // The drive failed it, or it timed out. A write may have taken effect in part.
  abandoned,  // Its CommandBatch has stopped waiting, which says nothing about the range.
};

// How one shard sees a drive at present. Each value has the effects of those before it.
enum class DriveCondition : uint8_t {
  healthy,
  suspect,       // It has recently failed a command. Writes avoid it if they can.
  slow,          // It is late, or fails every command. Reads reconstruct its pages if they can.
  unresponsive,  // Its writes time out, and a replay or a new holder does without it.
};

struct StoreCommand {
  enum class Kind : uint8_t {
    read,
    write,           // Durable once it has completed.
    deallocate,      // Not durable. The range's contents are unspecified afterwards.
    confirm_epoch,   // A round trip that touches no drive.
    advance_marker,  // Durably raises the marker of the partition's reservation.
  };

  Kind kind = Kind::read;
  DriveCause cause = DriveCause::host_read;
  DriveRange range;  // In sectors. A read or write has at most 256 KiB.
  // Either must stay valid until the command has ended or was cancelled.
  MutableBytes destination;
  Bytes source;
  uint64_t marker = 0;
  bool is_urgent = false;  // It has foreground priority, whatever its cause.

  bool uses_drive() const { return kind <= Kind::deallocate; }
};

void count_command(const StoreCommand& command, DriveTrafficByCause& traffic);

class StoreCommandHandler {
 public:
  virtual ~StoreCommandHandler() = default;
  // It runs from the reactor's loop, and may submit and cancel commands.
  virtual void on_command_result(uint32_t tag, CommandResult result) = 0;
  // Likewise. It is repeated while a read waits for a drive that is slow or unresponsive. Reads
  // have no timeout, since only their callers know whether they can do without one.
  virtual void on_late_read(uint32_t tag) = 0;
};

// With less free in the drives' file system, the store gives back all the space that it can.
constexpr uint64_t scarce_file_system_bytes = 4 * gib;

class StoreDrives {
 public:
  using CommandId = uint32_t;

  virtual ~StoreDrives() = default;

  // It queues what the connection cannot take, so each caller bounds its own commands. A command
  // takes effect after every overlapping one that has ended or was cancelled.
  virtual CommandId submit(const StoreCommand& command, StoreCommandHandler& handler,
                           uint32_t tag) = 0;
  // The command has not ended. Its buffer is no longer used, but a write may still take effect.
  virtual void cancel(CommandId id) = 0;
  // Repairs a range without a result. It is dropped unless it can be sent at once, and is otherwise
  // ordered as a cancelled write. `source` is not used after the call.
  virtual void write_detached(const DriveRange& range, Bytes source) = 0;
  virtual DriveCondition get_condition(uint32_t drive_index) const = 0;
  bool is_suspect(uint32_t drive_index) const {
    return get_condition(drive_index) >= DriveCondition::suspect;
  }

  // Returns false while no foreground command can end: after a fence, or without a connection.
  virtual bool is_connected() const { return true; }
  // Returns whether the commands of another host request would be sent without a long wait.
  virtual bool can_start_request() const { return true; }
  // Returns false if the drives are files, and their file system has less than this free.
  virtual bool has_free_space(uint64_t /*required_bytes*/) const { return true; }
};

}  // namespace dyad
