// The messages between the enclosure and its clients. See docs/enclosure.md.
#pragma once

#include "common/base/ids.h"
#include "common/base/limits.h"
#include "common/base/time.h"
#include "common/format/extent.h"
#include "common/format/record_set.h"
#include "common/format/reservation_ids.h"

namespace dyad {

enum class DriveStatus : uint8_t {
  ok,
  fenced,        // The volume has no reservation with this epoch and holder.
  media_error,   // The drive failed the command.
  out_of_range,  // The range is outside the reservation's extents.
  disconnected,  // The connection ended first, so the outcome is unknown. Never sent.
  no_space,      // The drive's file system is full. Protocol 1 sends media_error instead.
};

namespace enclosure {

// A `firmware` connection has its own messages: see common/firmware/service_protocol.h.
enum class ConnectionKind : uint16_t {
  reservation,
  heartbeat,
  foreground,
  background,
  firmware = 16
};

constexpr uint32_t max_shard_count = 256;

// It adds frame checksums, the store's summary and position, find_data, no_space and free space.
constexpr uint16_t verified_enclosure_protocol = 2;
// It adds keyed records, and replies that have only what changed.
constexpr uint16_t incremental_enclosure_protocol = 3;

// Every controller may read the reservations from this ID on, at any epoch: a replay needs both
// halves of the journal pool.
constexpr VolumeId first_shared_read_id = 0xfffffffe;

// The holder of a redundant reservation verifies all that it reads, and survives the loss of
// tolerated_drive_count drives. See "Redundant reservations" in docs/enclosure.md.
constexpr bool is_redundant_reservation(VolumeId id) { return is_partition(id); }
constexpr uint32_t tolerated_drive_count = 2;

// LinkIdentity::channel_index holds the kind in its high half and the shard index in its low half.
constexpr uint32_t make_channel_index(ConnectionKind kind, uint32_t shard_index = 0) {
  return static_cast<uint32_t>(kind) << 16 | shard_index;
}
constexpr ConnectionKind get_connection_kind(uint32_t channel_index) {
  return static_cast<ConnectionKind>(channel_index >> 16);
}
constexpr uint32_t get_shard_index(uint32_t channel_index) { return channel_index & 0xffff; }

enum MessageType : uint16_t {
  // From the client.
  control_request_message = 1,  // wire::EnclosureRequest
  drive_command_message = 2,    // CommandHeader, then a write's data

  // From the enclosure.
  control_reply_message = 3,     // wire::EnclosureReply, in request order
  drive_completion_message = 4,  // CompletionHeader, then a successful command's result
  // The replaced connection is drained. The client sends nothing earlier, so a connection attempt
  // that it has abandoned cannot deliver commands after those of a later attempt. In protocol 2,
  // the body is a wire::StoreSummary.
  ready_message = 5,
  keep_alive_message = 6,  // Replies are still pending.
  // Unflushed writes of this connection may be lost, so none of its flushes can succeed any more.
  sync_failure_message = 7,
};

constexpr Duration keep_alive_interval = 250ms;

enum class Opcode : uint16_t {
  read,
  write,
  write_fua,
  deallocate,
  flush,
  confirm_epoch,
  advance_marker,
  find_data,  // Its result is the length of the hole at the start of the range, as uint64_t.
};

struct CommandHeader {
  uint16_t command_id = 0;
  Opcode opcode = Opcode::read;
  VolumeId volume_id = 0;
  Epoch epoch = 0;
  uint32_t drive_index = 0;
  uint64_t offset_bytes = 0;
  uint64_t length_bytes = 0;
  uint64_t marker = 0;

  bool is_write() const { return opcode == Opcode::write || opcode == Opcode::write_fua; }
  bool has_range() const { return opcode <= Opcode::deallocate || opcode == Opcode::find_data; }
  DriveRange get_range() const { return {drive_index, offset_bytes, length_bytes}; }
  // Of advance_marker, which has no range. See DriveClient::advance_marker.
  VolumeId get_partition_id() const { return drive_index; }
};

struct CompletionHeader {
  uint16_t command_id = 0;
  DriveStatus status = DriveStatus::ok;
  uint8_t reserved = 0;
};

static_assert(sizeof(CommandHeader) == 40 && sizeof(CompletionHeader) == 4);

constexpr size_t max_pending_command_count = 4096;
constexpr size_t max_heartbeat_payload_bytes = 4 * kib;
constexpr uint64_t max_table_bytes = 16 * mib;
constexpr uint32_t max_control_message_bytes = max_table_bytes + 64 * kib;
// A delta can have each mirrored record that exists, and the keys of ChangeLog::max_item_count
// more.
constexpr uint32_t max_control_reply_bytes =
    max_control_message_bytes + 2 * max_mirrored_record_bytes;
// A takeover's transaction may wait behind one page.
constexpr uint32_t max_record_page_count = 4096;
constexpr uint64_t max_record_page_bytes = mib;
constexpr uint32_t max_drive_message_bytes = sizeof(CommandHeader) + stripe_unit_bytes;

// Returns whether the opcode is known, and the range is aligned and within the transfer limit.
constexpr bool is_well_formed(const CommandHeader& command) {
  return command.opcode <= Opcode::find_data && command.offset_bytes % sector_bytes == 0 &&
         command.length_bytes % sector_bytes == 0 &&
         (command.opcode == Opcode::deallocate || command.opcode == Opcode::find_data ||
          command.length_bytes <= stripe_unit_bytes);
}

}  // namespace enclosure
}  // namespace dyad
