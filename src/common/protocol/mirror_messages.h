// The messages of a mirror session: one control channel, and one link for each shard.
#pragma once

#include "common/format/record.h"

namespace dyad {

enum class SessionMessage : uint16_t {
  heartbeat = 1,         // The sender's latest generation, as uint64_t.
  report = 2,            // wire::ControllerReport
  generation_probe = 3,  // No body.
  generation_reply = 4,  // As `heartbeat`. It answers the oldest unanswered probe.
  version = 5,           // wire::VersionMessage. Only at format level 4.
};

enum class MirrorMessage : uint16_t {
  link_progress = 1,  // LinkProgress

  // From the owner.
  live_record = 2,     // RecordDescriptor and data, in LSN order.
  backlog_record = 3,  // RecordDescriptor and data, in any order.
  resync_start = 4,    // LogPosition: live records follow from above commit_lsn.
  resync_end = 5,      // LogPosition: every live record of the owner has been sent.
  log_position = 6,    // LogPosition
  repair_request = 7,  // RecordDescriptor
  forward_reply = 8,   // ForwardReply and a successful read's data.
  forward_start = 14,  // ForwardStart. It precedes the records that it names.

  // From the partner.
  attach = 9,            // VolumeLsn: the partner needs only the records above it.
  record_ack = 10,       // VolumeLsn: the last live record stored.
  resync_ack = 11,       // VolumeLsn: as record_ack, and resync_end has been stored.
  repair_reply = 12,     // RecordDescriptor and data.
  forward_request = 13,  // ForwardRequest, and a write's data or a VersionQuery.
  forward_query = 15,    // ForwardQuery. A forward_reply answers it.
};

// The counts run from the start of the link.
struct LinkProgress {
  uint64_t received_record_count = 0;
  uint64_t granted_record_count = 0;  // The sender has reserved cache space for this many.
  uint64_t probe_sequence = 0;
  uint64_t answered_probe_sequence = 0;
  uint64_t needs_space = 0;  // The flags below.

  bool operator==(const LinkProgress&) const = default;
};

// The sender's writes wait for frames, perhaps for the receiver's destage.
constexpr uint64_t cache_space_flag = 1;
// The sender's journal pool is over half full, and has records of the receiver's volumes.
constexpr uint64_t journal_space_flag = 2;

struct VolumeLsn {
  VolumeId volume_id;
  Epoch epoch;
  Lsn lsn;
};

struct LogPosition {
  VolumeId volume_id;
  Epoch epoch;
  Lsn commit_lsn;
  Lsn checkpoint_lsn;

  bool operator==(const LogPosition&) const = default;
};

struct WireClockStamp {
  BootId boot_id;
  int64_t time_ns;
};

struct ForwardRequest {
  uint32_t request_index;
  VolumeId volume_id;
  uint64_t offset_bytes;
  uint64_t length_bytes;
  AssociationId association_id;
  HostId host_id;
  uint16_t operation;
  uint16_t can_prove_liveness;
  uint64_t keep_alive_remaining_ns;
  WireClockStamp proof;  // On the owner's clock.
  uint64_t initiator_port_id;
  uint64_t access_generation;
  // Unique within the session. 0: the outcome is not tracked. With it, forward_start and
  // forward_query tell the partner what became of a request whose session ended before its reply.
  uint64_t request_id;
  uint64_t age_ns;  // The time since its host first sent it.
};
static_assert(sizeof(ForwardRequest) == 96);

// A tracked write, or one of its slices, has its records.
struct ForwardStart {
  uint32_t request_index;
  uint32_t is_last_slice;
  Lsn first_lsn;
  Lsn last_lsn;
};

// Asks for the reply to a tracked request of an earlier session, which keeps its request_index.
struct ForwardQuery {
  uint64_t request_index;
  SessionId session_id;
  uint64_t request_id;
};

// With the status `miscompare`, the offset follows as uint32_t.
struct ForwardReply {
  uint32_t request_index;
  uint32_t status;
  WireClockStamp challenge;
};

}  // namespace dyad
