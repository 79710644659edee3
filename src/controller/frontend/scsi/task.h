#pragma once

#include "controller/frontend/common/buffer_pool.h"
#include "controller/frontend/common/command_effect.h"
#include "controller/frontend/common/host_view.h"
#include "controller/frontend/common/io_request.h"
#include "controller/frontend/scsi/command.h"
#include "controller/frontend/scsi/copy_parameters.h"

namespace dyad::scsi {

class Nexus;

struct CopyProgress {
  CopyParameters parameters;
  uint32_t request_lun = 0;  // Of the present volume request.
  uint32_t segment_index = 0;
  // In that segment: the next byte to write, and the part that the scratch buffer holds.
  uint64_t position = 0;
  uint64_t chunk_start = 0;
  uint64_t chunk_end = 0;
  uint64_t copied_bytes = 0;
};

// One command, from its arrival to its status.
struct Task : IoRequest {
  // The transport sets these, and access_generation, before Nexus::prepare_task.
  uint32_t lun = 0;
  uint32_t offered_bytes = 0;  // The size of the initiator's Data-Out buffer.
  Command command;

  // Nexus::prepare_task resets these.
  struct Plan {
    uint32_t data_out_bytes = 0;  // To receive into `buffer`. At most offered_bytes.
    uint32_t overflow_bytes = 0;  // What the CDB asked for beyond offered_bytes.
    uint32_t data_in_bytes = 0;   // To send from `buffer`. Execution may lower it.
    uint32_t scratch_bytes = 0;
    // The part of the command that is not yet submitted.
    uint64_t next_offset_bytes = 0;
    uint64_t end_offset_bytes = 0;
    uint32_t next_descriptor_index = 0;
    uint32_t block_bytes = 0;
    bool is_target_reset = false;
    bool is_limited = false;  // Its volume's limit can delay it.
    CommandEffect effect;
    bool is_rejected = false;
    bool is_aborted = false;  // The transport sets it to prevent further submissions.

    uint32_t get_buffer_bytes() const { return data_out_bytes + data_in_bytes; }
  } plan;

  // The transport provides these, with the plan's sizes, before Nexus::execute_task.
  Buffer buffer;
  Buffer scratch;

  std::unique_ptr<CopyProgress> copy;  // Of an EXTENDED COPY from its start to its completion.
  Nexus* nexus = nullptr;
  TimePoint first_submission_time;  // Of its present volume request.

  // With plan.is_rejected: a failure that the host gets only if a current catalog agrees.
  struct Rejection {
    Outcome outcome;
    VolumeGeometry geometry;  // In the catalog that caused it.
  } rejection;
};

}  // namespace dyad::scsi
