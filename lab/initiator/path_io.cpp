// A path's I/O commands, and Linux's rules for their statuses (nvme_decide_disposition).
#include "common/base/limits.h"
#include "lab/initiator/path.h"

namespace dyad::host {
namespace {

using nvme::CommandStatus;
using nvme::IoOpcode;

constexpr uint32_t max_retry_count = 5;
constexpr uint64_t max_block_count = 65536;
// By OperationType.
constexpr std::array opcodes{IoOpcode::read, IoOpcode::write, IoOpcode::write_zeroes,
                             IoOpcode::dataset_management, IoOpcode::flush};

}  // namespace

void Path::submit_request(Request& request) {
  if (get_queue(get_queue_id(request)).get_command_count() < queue_depth_) {
    send_command(request);
  } else {
    backlogs_[get_queue_id(request) - 1].insert_in_order(request);
  }
}

void Path::send_command(Request& request) {
  Request::Progress& progress = request.progress;
  const uint64_t first_block =
      (request.offset_bytes + progress.completed_bytes) / progress.block_bytes;
  nvme::Command command{.opcode = static_cast<uint8_t>(opcodes[static_cast<size_t>(request.type)]),
                        .nsid = request.nsid};
  MutableBytes data;
  progress.command_bytes = request.length_bytes - progress.completed_bytes;

  if (request.type == OperationType::deallocate) {
    progress.range = {.block_count = progress.command_bytes / progress.block_bytes,
                      .first_block = first_block};
    command.cdw11 = nvme::dataset_deallocate;
    data = view_output(progress.range);
  } else if (request.type != OperationType::flush) {
    const bool has_data = request.type != OperationType::write_zeroes;
    const bool has_limit = has_data && controller_.mdts > 0 && controller_.mdts < 12;
    const uint64_t limit_bytes =
        has_limit ? page_bytes << controller_.mdts : max_block_count * progress.block_bytes;
    progress.command_bytes = std::min<uint64_t>(progress.command_bytes, limit_bytes);
    command.set_block_range(first_block, progress.command_bytes / progress.block_bytes);
    data = has_data ? MutableBytes(request.data + progress.completed_bytes, progress.command_bytes)
                    : data;
  }
  request.attempt_count += std::exchange(progress.starts_attempt, false) ? 1 : 0;
  ++command_count_;
  get_queue(get_queue_id(request))
      .submit_command(command, data, true, [this, &request](const nvme::Completion& completion) {
        handle_completion(request, completion);
      });
}

void Path::handle_completion(Request& request, const nvme::Completion& completion) {
  if (Request* next = is_live_ ? backlogs_[get_queue_id(request) - 1].pop() : nullptr) {
    send_command(*next);
  }
  Request::Progress& progress = request.progress;
  const CommandStatus status = completion.get_status();
  bool is_finished = false;
  if (status == CommandStatus::success) {
    progress.completed_bytes += progress.command_bytes;
    is_finished = progress.completed_bytes == request.length_bytes;
  } else {
    progress.starts_attempt = true;
    is_finished = completion.has_do_not_retry() || progress.error_count >= max_retry_count;
    if (!nvme::is_path_error(status)) {
      ++progress.error_count;
      progress.last_error = status;
    }
  }
  if (status >= CommandStatus::ana_persistent_loss && status <= CommandStatus::ana_transition &&
      request.nsid < ana_states_.size()) {
    ana_states_[request.nsid] = nvme::AnaState::inaccessible;
    needs_ana_log_ = true;
    wake_event_loop();
  }
  request.status = status;
  is_finished ? request.on_complete(request) : on_retry_(request);
}

}  // namespace dyad::host
