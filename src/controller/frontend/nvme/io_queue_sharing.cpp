// The I/O commands with which hosts share a volume: Compare, fused Compare and Write, and the
// reservation commands.
#include "controller/frontend/nvme/io_queue.h"
#include "controller/frontend/nvme/reservation_commands.h"

namespace dyad::nvme {
namespace {

CommandStatus check_fused_pair(const Command& compare, const Command& write, uint32_t block_bytes) {
  if (static_cast<IoOpcode>(compare.opcode) != IoOpcode::compare ||
      static_cast<IoOpcode>(write.opcode) != IoOpcode::write || compare.nsid != write.nsid ||
      compare.get_first_block() != write.get_first_block() ||
      compare.sgl.length != write.sgl.length) {
    return CommandStatus::invalid_field;
  }
  const uint64_t offset_in_page = compare.get_first_block() * block_bytes % page_bytes;
  return offset_in_page + compare.sgl.length <= page_bytes
             ? CommandStatus::success
             : CommandStatus::atomic_write_unit_exceeded;
}

}  // namespace

void IoQueue::execute_fused_command(Request& request) {
  const auto pair = fused_commands_->add_request(request);
  if (!pair) {
    return;
  }
  const auto [compare, write] = *pair;
  const size_t length_bytes = compare->buffer.size();
  const CommandStatus status =
      check_fused_pair(compare->command, write->command, compare->block_bytes);
  if (status != CommandStatus::success) {
    complete_request(*compare, {.status = status});
  } else if (acquire_scratch(*compare, 2 * length_bytes)) {
    std::memcpy(compare->scratch.data(), compare->buffer.data(), length_bytes);
    std::memcpy(compare->scratch.data() + length_bytes, write->buffer.data(), length_bytes);
    submit_range(*compare, IoOperation::compare_and_write,
                 compare->command.get_first_block() * compare->block_bytes, length_bytes,
                 compare->scratch);
  }
}

void IoQueue::start_compare(Request& request) {
  if (acquire_scratch(request, request.buffer.size())) {
    submit_range(request, IoOperation::read,
                 request.command.get_first_block() * request.block_bytes, request.buffer.size(),
                 request.scratch);
  }
}

void IoQueue::start_reservation_command(Request& request) {
  if (static_cast<IoOpcode>(request.command.opcode) == IoOpcode::reservation_report) {
    if (acquire_scratch(request, max_encoded_reservations_bytes)) {
      submit_range(request, IoOperation::report_reservations, 0, request.scratch.size(),
                   request.scratch);
    }
  } else if (auto parsed = parse_reservation_command(request.command, request.buffer.get_bytes())) {
    parsed->host_identifier = association_->host_identifier;
    submit_reservation_command(request, *parsed);
  } else {
    complete_request(request, {.status = CommandStatus::invalid_field});
  }
}

// A write is durable when it completes, so a Flush can only conflict with a reservation.
void IoQueue::start_flush(Request& request, const CatalogVolume& volume) {
  if (volume.reservations.allows_write(initiator_)) {
    complete_request(request, {});
  } else {
    submit_reservation_command(request, {.action = ReservationAction::check_write});
  }
}

void IoQueue::submit_reservation_command(Request& request, const ReservationCommand& command) {
  if (acquire_scratch(request, sizeof(command))) {
    std::memcpy(request.scratch.data(), &command, sizeof(command));
    submit_range(request, IoOperation::change_reservations, 0, sizeof(command), request.scratch);
  }
}

bool IoQueue::acquire_scratch(Request& request, size_t byte_count) {
  const bool is_acquired = context_.try_acquire_scratch(request, byte_count);
  if (!is_acquired) {
    complete_request(request, {.status = CommandStatus::internal_path_error});
  }
  return is_acquired;
}

Reply IoQueue::build_reply_from_scratch(Request& request) {
  if (request.operation == IoOperation::read) {
    const bool is_equal =
        std::ranges::equal(request.buffer.get_bytes(), request.scratch.get_bytes());
    return {.status = is_equal ? CommandStatus::success : CommandStatus::compare_failure};
  }
  if (request.operation != IoOperation::report_reservations) {
    return {};
  }
  const auto state = decode_host_reservations(request.scratch.get_bytes());
  return state.ok() ? build_reservation_report(*state, request.buffer.get_bytes())
                    : Reply{.status = CommandStatus::internal_error};
}

}  // namespace dyad::nvme
