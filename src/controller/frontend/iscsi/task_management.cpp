// A session's task management functions, and its logout.
#include "controller/frontend/iscsi/session.h"

namespace dyad::iscsi {
namespace {

enum class ManagementFunction : uint8_t {
  abort_task = 1,
  abort_task_set = 2,
  clear_task_set = 4,  // The same as abort_task_set, since each nexus has its own task set.
  logical_unit_reset = 5,
  target_warm_reset = 6,
};

constexpr uint8_t function_or_reason_bits = 0x7F;
constexpr uint8_t logout_reason_close_connection = 1;
constexpr uint8_t logout_response_no_recovery = 2;

}  // namespace

void Session::handle_task_management(const RequestHeader& header) {
  if (deferred_responses_.size() >= max_deferred_response_count) {
    fail(fmt::format("more than {} task management functions are outstanding",
                     max_deferred_response_count));
    return;
  }
  const auto is_command_for_lun = [lun = scsi::decode_lun(header.lun)](const Task& task) {
    return task.lun == lun && task.command.type != scsi::CommandType::reset;
  };
  switch (static_cast<ManagementFunction>(header.flags & function_or_reason_bits)) {
    case ManagementFunction::abort_task:
      defer_management_response(header, abort_referenced_task(header));
      break;
    case ManagementFunction::abort_task_set:
    case ManagementFunction::clear_task_set:
      abort_tasks(is_command_for_lun);
      defer_management_response(header, ManagementResponse::complete);
      break;
    case ManagementFunction::logical_unit_reset:
      abort_tasks(is_command_for_lun);
      start_reset(header, /*is_target_reset=*/false);
      break;
    case ManagementFunction::target_warm_reset:
      abort_tasks([](const Task& task) { return task.command.type != scsi::CommandType::reset; });
      start_reset(header, /*is_target_reset=*/true);
      break;
    default:
      defer_management_response(header, ManagementResponse::not_supported);
  }
}

Session::ManagementResponse Session::abort_referenced_task(const RequestHeader& header) {
  if (abort_tasks(
          [&](const Task& task) { return task.transfer.header.task_tag == header.argument; })) {
    return ManagementResponse::complete;
  }
  // The abort has overtaken its command inside the initiator. Counting the command as received
  // makes it a duplicate, which is ignored if it still arrives.
  const bool precedes_abort = static_cast<int32_t>(header.cmd_sn - conversation_.exp_cmd_sn) > 0;
  if (header.get_ref_cmd_sn() == conversation_.exp_cmd_sn && precedes_abort) {
    ++conversation_.exp_cmd_sn;
    ++conversation_.max_cmd_sn;
    return ManagementResponse::complete;
  }
  // A later command that has yet to arrive must not be reported as gone.
  const bool is_undelivered = precedes_abort && header.get_ref_cmd_sn() - conversation_.exp_cmd_sn <
                                                    header.cmd_sn - conversation_.exp_cmd_sn;
  return is_undelivered ? ManagementResponse::rejected : ManagementResponse::no_such_task;
}

bool Session::abort_tasks(absl::FunctionRef<bool(const Task&)> is_selected) {
  std::vector<Task*> selected_tasks;
  for (const TaskList& tasks : tasks_) {
    for (Task* task = tasks.front(); task != nullptr; task = task->transfer.next) {
      if (is_selected(*task)) {
        aborted_task_count_ += std::exchange(task->plan.is_aborted, true) ? 0 : 1;
        selected_tasks.push_back(task);
      }
    }
  }
  for (Task* task : selected_tasks) {
    if (task->transfer.phase != Phase::executing) {
      complete_task(*task, scsi::outcomes::busy);
    }
  }
  if (!selected_tasks.empty()) {
    nexus_.cancel_confirmations();
  }
  on_memory_granted_->schedule();  // Another task may now be the first that waits.
  return !selected_tasks.empty();
}

void Session::start_reset(const RequestHeader& header, bool is_target_reset) {
  Task& task = create_task(header);
  nexus_.prepare_reset(task, is_target_reset);
  start_task(task, {});
}

void Session::complete_reset(const Task& task, const scsi::Outcome& outcome) {
  const ManagementResponse failure = outcome == scsi::outcomes::lun_not_supported
                                         ? ManagementResponse::no_such_lun
                                         : ManagementResponse::rejected;
  defer_management_response(task.transfer.header,
                            outcome.is_good() ? ManagementResponse::complete : failure);
}

void Session::defer_management_response(const RequestHeader& header, ManagementResponse response) {
  deferred_responses_.push_back({.opcode = Opcode::task_management_response,
                                 .response = static_cast<uint8_t>(response),
                                 .task_tag = header.task_tag});
  send_deferred_responses();
}

void Session::handle_logout(const RequestHeader& header) {
  ResponseHeader response{.opcode = Opcode::logout_response, .task_tag = header.task_tag};
  if ((header.flags & function_or_reason_bits) > logout_reason_close_connection) {
    response.response = logout_response_no_recovery;
    send_status(response);
    return;
  }
  stop_input();
  abort_tasks([](const Task&) { return true; });
  nexus_.stop();
  deferred_responses_.push_back(response);
  const auto is_reserved_here = [this](const CatalogVolume* volume) {
    const std::optional<UnitReservation>& reservation = volume->reservations.unit_reservation;
    return reservation && reservation->association_id == state_->id;
  };
  if (std::ranges::any_of(nexus_.get_units().get_view().list_volumes(), is_reserved_here)) {
    awaits_unit_release_ = true;
    context_.router.release_units(*state_);
  }
  send_deferred_responses();
}

void Session::continue_logout() {
  awaits_unit_release_ = false;
  send_deferred_responses();
}

void Session::send_deferred_responses() {
  if (aborted_task_count_ > 0 || awaits_unit_release_ || !is_open()) {
    return;
  }
  for (const ResponseHeader& response : deferred_responses_) {
    send_status(response);
    if (response.opcode == Opcode::logout_response) {
      close_after_output();
    }
  }
  deferred_responses_.clear();
}

}  // namespace dyad::iscsi
