// How an I/O queue moves to another worker without a pause. Its connection goes to a new queue
// there, the successor. The old queue finishes the commands that it has, and relays their replies.
//
// Invariants:
// - A queue is cut only between PDUs of commands that need no further input. So each command
//   belongs to exactly one of the two queues, and gets one completion, which the successor sends.
// - The successor counts the old queue's commands as outstanding, and does not move before it has
//   their replies.
// - If either queue fails, the association ends, which closes the other.
#pragma once

#include <memory>
#include <vector>

#include "controller/frontend/common/connection_placement.h"
#include "controller/frontend/nvme/association.h"
#include "controller/frontend/nvme/reply.h"

namespace dyad::nvme {

// What stays the same for the life of a connection.
struct QueueIdentity {
  std::shared_ptr<Association> association;
  std::shared_ptr<ConnectionPlacement> placement;
  size_t admitted_worker_index = 0;  // AssociationRegistry counts the queue there.
  PduFormat format;
  ConnectCommand connect_command;
};

struct MovedQueue {
  QueueIdentity identity;
  std::unique_ptr<Socket> socket;
  uint16_t sqhd = 0;
  size_t outstanding_command_count = 0;
  uint64_t access_generation = 0;  // Of the unread input.
  LivenessProof proof;
};

struct RelayedReply {
  uint16_t cid = 0;
  Reply reply;
  std::vector<std::byte> data;  // With reply.has_data.
};

}  // namespace dyad::nvme
