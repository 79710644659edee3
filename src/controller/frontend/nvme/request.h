#pragma once

#include "common/nvme_wire/nvme.h"
#include "controller/frontend/common/buffer_pool.h"
#include "controller/frontend/common/command_effect.h"
#include "controller/frontend/common/io_request.h"
#include "controller/frontend/common/transfer_shares.h"
#include "controller/frontend/nvme/target_limits.h"

namespace dyad::nvme {

class Queue;

// A command that has its memory.
struct Request : IoRequest {
  Queue* queue = nullptr;
  Command command;
  Buffer buffer;   // As long as the command's SGL.
  Buffer scratch;  // What the volume layer takes or fills, if that is not `buffer`.
  MemoryAccount* account = nullptr;
  TransferCharge transfer_charge;  // Empty unless its data needs a transfer.

  // The state of an R2T transfer.
  uint32_t received_bytes = 0;
  bool has_digest_error = false;

  CommandEffect effect;
  uint32_t block_bytes = 0;
  uint32_t next_range_index = 0;  // Of Dataset Management.

  // In its queue's list.
  struct Links {
    Request* previous = nullptr;
    Request* next = nullptr;
  } links;
  struct GetLinks {
    Links& operator()(Request& request) const { return request.links; }
  };
};
static_assert(sizeof(Request) <= request_overhead_bytes);

}  // namespace dyad::nvme
