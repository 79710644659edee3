// A session's SCSI commands: their memory, their data and their responses.
#include <algorithm>

#include "controller/frontend/iscsi/session.h"

namespace dyad::iscsi {
namespace {

uint32_t get_capacity_bytes(uint32_t byte_count) {
  return byte_count == 0 ? 0 : static_cast<uint32_t>(BufferPool::get_capacity_bytes(byte_count));
}

// Returns the memory that a task needs beyond its immediate data.
uint32_t compute_transfer_charge(const Task& task) {
  const uint32_t buffer_bytes = task.plan.get_buffer_bytes();
  return (buffer_bytes > task.buffer.size() ? get_capacity_bytes(buffer_bytes) : 0) +
         get_capacity_bytes(task.plan.scratch_bytes) +
         task.plan.data_in_bytes / 8;  // The headers of Data-In PDUs of the smallest size.
}

Task::Phase get_memory_wait_phase(bool is_limited) {
  return is_limited ? Task::Phase::awaiting_limited_memory : Task::Phase::awaiting_memory;
}

void set_residual(ResponseHeader& response, uint32_t expected_bytes, uint32_t actual_bytes) {
  if (actual_bytes > expected_bytes) {
    response.flags |= flag_overflow;
    response.byte_count = actual_bytes - expected_bytes;
  } else if (actual_bytes < expected_bytes) {
    response.flags |= flag_underflow;
    response.byte_count = expected_bytes - actual_bytes;
  }
}

// `direction` is flag_read or flag_write.
uint32_t get_expected_bytes(const RequestHeader& header, uint8_t direction) {
  return header.has_flag(direction) ? uint32_t{header.argument} : 0;
}

}  // namespace

Task& Session::create_task(const RequestHeader& header) {
  Task& task = context_.tasks.acquire();
  task.transfer = {.header = header};
  task.lun = scsi::decode_lun(header.lun);
  task.start_time = receive_time_;
  get_tasks(Phase::arrived).push_back(task);
  ++task_count_;
  return task;
}

void Session::leave_phase(Task& task) {
  TaskList& tasks = get_tasks(task.transfer.phase);
  tasks.erase(task);
  if (task.transfer.phase == Phase::awaiting_data && tasks.empty() && is_ping_deferred()) {
    deferred_ping_timer_->start({});
  }
}

void Session::set_phase(Task& task, Phase phase) {
  leave_phase(task);
  task.transfer.phase = phase;
  get_tasks(phase).push_back(task);
}

void Session::handle_command(const Pdu& pdu, uint64_t access_generation) {
  Task& task = create_task(pdu.header);
  task.access_generation = access_generation;
  task.command.cdb = pdu.header.tail;
  task.offered_bytes = get_expected_bytes(pdu.header, flag_write);
  if (const scsi::Outcome outcome = nexus_.prepare_task(task); !outcome.is_good()) {
    complete_task(task, outcome);
    return;
  }
  start_task(task, pdu.data.first(std::min<size_t>(pdu.data.size(), task.plan.data_out_bytes)));
}

bool Session::try_charge_task(const Task& task, uint32_t charge_bytes) {
  const bool is_immediate_command =
      task.transfer.header.is_immediate() && task.command.type != scsi::CommandType::reset;
  if (task_count_ >
      (is_immediate_command ? max_task_count_for_immediate_command : max_task_count)) {
    return false;
  }
  MemoryAccount& account = command_account_.get_account(task.transfer.share.is_limited);
  if (account.try_charge(charge_bytes)) {
    return true;
  }
  account.cancel_wait();
  return scsi::is_fencing_command(task.command.type) &&
         account.try_charge_reserve(charge_bytes, /*may_exceed_total=*/true);
}

void Session::start_task(Task& task, Bytes immediate_data) {
  const auto immediate_bytes = static_cast<uint32_t>(immediate_data.size());
  // A fencing command must not wait for the memory of the writes that it is to stop.
  const bool is_fencing = scsi::is_fencing_command(task.command.type);
  const uint32_t charge_bytes = task_overhead_bytes + get_capacity_bytes(immediate_bytes) +
                                (is_fencing ? compute_transfer_charge(task) : 0);
  TransferCharge& share = task.transfer.share;
  share.is_limited = task.plan.is_limited;
  if (!try_charge_task(task, charge_bytes)) {
    complete_task(task, task_count_ > 1 ? scsi::outcomes::task_set_full : scsi::outcomes::busy);
    return;
  }
  task.transfer.command_charge_bytes = charge_bytes;
  task.transfer.received_bytes = immediate_bytes;
  if (immediate_bytes > 0) {
    task.buffer = context_.buffers.acquire(immediate_bytes);
    std::memcpy(task.buffer.data(), immediate_data.data(), immediate_bytes);
  }
  share.byte_count = is_fencing ? 0 : compute_transfer_charge(task);
  if (share.byte_count == 0) {
    acquire_buffers(task);
    request_data_or_execute(task);
  } else if (transfer_shares_.add_command(transfer_account_.get_account(share.is_limited), task.lun,
                                          share)) {
    start_transfer(task);
  } else {
    set_phase(task, get_memory_wait_phase(share.is_limited));
    start_waiting_tasks(share.is_limited);
  }
}

void Session::start_transfer(Task& task) {
  task.transfer.transfer_charge_bytes = task.transfer.share.byte_count;
  acquire_buffers(task);
  start_stall_timer();
  request_data_or_execute(task);
}

void Session::start_waiting_tasks(bool is_limited) {
  MemoryAccount& account = transfer_account_.get_account(is_limited);
  while (Task* task = get_tasks(get_memory_wait_phase(is_limited)).front()) {
    if (!account.try_charge(task->transfer.share.byte_count)) {
      return;
    }
    start_transfer(*task);
  }
  account.cancel_wait();  // An aborted task may have left its charge pending.
}

void Session::apply_new_limits() {
  for (TaskList& tasks : tasks_) {
    for (Task* next = tasks.front(); next != nullptr;) {
      Task& task = *std::exchange(next, next->transfer.next);
      if (!task.transfer.share.is_limited && nexus_.is_task_limited(task)) {
        move_to_limited_budgets(task);
      }
    }
  }
}

void Session::move_to_limited_budgets(Task& task) {
  Task::Transfer& transfer = task.transfer;
  const bool has_transfer_charge = transfer.transfer_charge_bytes > 0;
  if (!command_account_.can_move_to_limited() ||
      (has_transfer_charge && !transfer_account_.can_move_to_limited())) {
    return;
  }
  transfer.share.is_limited = true;
  command_account_.move_to_limited(transfer.command_charge_bytes);
  if (has_transfer_charge) {
    transfer_account_.move_to_limited(transfer.transfer_charge_bytes,
                                      std::exchange(transfer.share.reserve_level_mask, 0));
  } else if (transfer.phase == Phase::awaiting_memory) {
    set_phase(task, Phase::awaiting_limited_memory);
    on_memory_granted_->schedule();
  }
}

void Session::acquire_buffers(Task& task) {
  if (const uint32_t buffer_bytes = task.plan.get_buffer_bytes();
      buffer_bytes > task.buffer.size()) {
    const Buffer immediate_data =
        std::exchange(task.buffer, context_.buffers.acquire(buffer_bytes));
    std::copy_n(immediate_data.data(), immediate_data.size(), task.buffer.data());
  }
  if (task.plan.scratch_bytes > 0) {
    task.scratch = context_.buffers.acquire(task.plan.scratch_bytes);
  }
}

void Session::request_data_or_execute(Task& task) {
  if (task.transfer.received_bytes == task.plan.data_out_bytes) {
    set_phase(task, Phase::executing);
    nexus_.execute_task(task);
  } else if (is_ping_deferred()) {
    set_phase(task, Phase::awaiting_ping);
  } else {
    send_r2t(task);
  }
}

void Session::send_r2t(Task& task) {
  Task::Transfer& transfer = task.transfer;
  const uint32_t missing_bytes = task.plan.data_out_bytes - transfer.received_bytes;
  const uint32_t burst_bytes = std::min(missing_bytes, conversation_.parameters.max_burst_bytes);
  set_phase(task, Phase::awaiting_data);
  task.start_time = context_.reactor.get_time();
  transfer.transfer_tag = allocate_transfer_tag();
  transfer.burst_end_offset = transfer.received_bytes + burst_bytes;
  transfer.next_data_sn = 0;
  send_pdu({.opcode = Opcode::r2t,
            .lun = transfer.header.lun,
            .task_tag = transfer.header.task_tag,
            .transfer_tag = transfer.transfer_tag,
            .data_sn = transfer.r2t_count++,
            .buffer_offset = transfer.received_bytes,
            .byte_count = burst_bytes});
}

void Session::handle_data_out(const Pdu& pdu) {
  const RequestHeader& header = pdu.header;
  Task* task = get_tasks(Phase::awaiting_data).front();
  while (task != nullptr && task->transfer.transfer_tag != header.argument) {
    task = task->transfer.next;
  }
  if (task == nullptr) {
    return;  // Its task has been aborted.
  }
  Task::Transfer& transfer = task->transfer;
  const uint32_t missing_bytes = transfer.burst_end_offset - transfer.received_bytes;
  const bool is_final = header.has_flag(flag_final);
  transfer.has_sequence_error |= header.task_tag != transfer.header.task_tag ||
                                 header.get_data_sn() != transfer.next_data_sn ||
                                 header.get_buffer_offset() != transfer.received_bytes ||
                                 pdu.data.size() > missing_bytes ||
                                 (is_final && pdu.data.size() < missing_bytes);
  if (!transfer.has_sequence_error) {
    std::copy_n(pdu.data.data(), pdu.data.size(), task->buffer.data() + transfer.received_bytes);
    transfer.received_bytes += static_cast<uint32_t>(pdu.data.size());
    ++transfer.next_data_sn;
  }
  if (is_final && transfer.has_sequence_error) {
    context_.error_log.log_error(describe_peer(), "a Data-Out sequence does not match its R2T");
    complete_task(*task, scsi::outcomes::protocol_crc_error);
  } else if (is_final) {
    task->start_time = receive_time_;
    request_data_or_execute(*task);
  }
}

void Session::complete_task(scsi::Task& task, const scsi::Outcome& outcome) {
  auto& own_task = static_cast<Task&>(task);
  const bool is_aborted = task.plan.is_aborted;
  if (own_task.transfer.header.get_opcode() == Opcode::task_management_request) {
    complete_reset(own_task, outcome);
  } else {
    free_window_entry(own_task.transfer.header);
    if (!is_aborted && is_open()) {
      send_task_response(own_task, outcome);
    }
  }
  destroy_task(own_task);
  if (is_aborted) {
    --aborted_task_count_;
    send_deferred_responses();
  }
}

void Session::send_task_response(Task& task, const scsi::Outcome& outcome) {
  const RequestHeader& request = task.transfer.header;
  const scsi::Task::Plan& plan = task.plan;
  ResponseHeader response{.opcode = Opcode::scsi_response,
                          .status = outcome.status,
                          .task_tag = request.task_tag,
                          .data_sn = task.transfer.r2t_count};
  const uint32_t data_in_bytes = outcome.is_good() ? plan.data_in_bytes : 0;
  const uint32_t data_out_bytes = plan.data_out_bytes + plan.overflow_bytes;
  const uint32_t accepted_bytes = get_expected_bytes(request, flag_read);
  if (data_in_bytes > 0) {
    set_residual(response, accepted_bytes, data_in_bytes);
  } else {
    set_residual(response, data_out_bytes > 0 ? task.offered_bytes : uint32_t{request.argument},
                 data_out_bytes);
  }

  if (const uint32_t byte_count = std::min(data_in_bytes, accepted_bytes); byte_count > 0) {
    send_data_in(response, task.buffer.get_bytes().first(byte_count));
    // The task's charge now covers the copy in the output.
    transfer_account_.move_charge_to_output(task.transfer.share.is_limited,
                                            std::exchange(task.transfer.transfer_charge_bytes, 0));
  } else if (outcome.status == scsi::StatusByte::check_condition) {
    const SenseSegment segment{.sense = scsi::make_sense_data(outcome, task.miscompare_offset)};
    send_status(response, view_struct(segment));
  } else {
    send_status(response);
  }
}

// The last PDU carries the status, so a small read is answered with one PDU.
void Session::send_data_in(const ResponseHeader& response, Bytes data) {
  ResponseHeader header{
      .opcode = Opcode::data_in, .task_tag = response.task_tag, .transfer_tag = reserved_tag};
  uint32_t burst_bytes = conversation_.parameters.max_burst_bytes;
  while (data.size() > std::min(burst_bytes, conversation_.parameters.max_send_segment_bytes)) {
    const uint32_t byte_count =
        std::min(burst_bytes, conversation_.parameters.max_send_segment_bytes);
    const bool ends_burst = byte_count == burst_bytes;
    header.flags = ends_burst ? flag_final : uint8_t{0};
    send_pdu(header, data.first(byte_count));
    data = data.subspan(byte_count);
    burst_bytes = ends_burst ? conversation_.parameters.max_burst_bytes : burst_bytes - byte_count;
    header.data_sn = header.data_sn + 1;
    header.buffer_offset = header.buffer_offset + byte_count;
  }
  header.flags = response.flags | flag_status;
  header.byte_count = response.byte_count;
  send_status(header, data);
}

void Session::destroy_task(Task& task) {
  leave_phase(task);
  const TransferCharge& share = task.transfer.share;
  command_account_.get_account(share.is_limited).release(task.transfer.command_charge_bytes);
  MemoryAccount& account = transfer_account_.get_account(share.is_limited);
  transfer_shares_.remove_command(account, task.lun, share);
  if (task.transfer.transfer_charge_bytes > 0) {
    account.release(task.transfer.transfer_charge_bytes);
  }
  task.scratch.reset();
  context_.tasks.release(task);
  --task_count_;
  if (task_count_ == 0 && !is_open()) {
    context_.router.destroy_session(*state_);
  }
}

}  // namespace dyad::iscsi
