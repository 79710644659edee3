#include "sim/array/cluster_host.h"

namespace dyad::sim {

using nvme::CommandStatus;
using nvme::IoOpcode;

ClusterHost::ClusterHost(SimulatedArray& array, uint32_t host_index, VolumeId volume_id)
    : simulation_(array.get_simulation()),
      volume_id_(volume_id),
      options_{.host_nqn = get_host_nqn(host_index),
               .subsystem_nqn = array.get_stored_config().nqn()},
      process_(array.get_network(),
               array.get_network().add_machine(fmt::format("host{}", host_index), 1h), {}),
      sleep_timer_(
          process_.get_reactor(0).create_timer([this] { std::exchange(resume_, nullptr)(); })) {
  for (const Slot slot : all_slots) {
    paths_.emplace_back(process_.get_reactor(0), options_,
                        Endpoint{array.get_controller(slot).get_machine().address, nvme_ports[0]});
  }
}

dyad::Task<CommandStatus> ClusterHost::execute_command(nvme::Command command, MutableBytes data) {
  host::QueuePair* queue = co_await select_queue();
  command.nsid = volume_id_;
  const auto completion = co_await await_callback<nvme::Completion>(
      [&](auto on_completion) { queue->submit_command(command, data, true, on_completion); });
  co_return completion.get_status();
}

dyad::Task<CommandStatus> ClusterHost::transfer_block(IoOpcode opcode, uint32_t block_index,
                                                      MutableBytes data) {
  return execute_command({.opcode = static_cast<uint8_t>(opcode), .cdw10 = block_index}, data);
}

dyad::Task<CommandStatus> ClusterHost::compare_and_write(uint32_t block_index,
                                                         MutableBytes expected, MutableBytes data) {
  host::QueuePair* queue = co_await select_queue();
  std::map<IoOpcode, CommandStatus> statuses;
  co_await await_callback([&](auto resume) {
    const auto submit_command = [&](IoOpcode opcode, uint8_t fused_flag, MutableBytes buffer) {
      const nvme::Command command{
          .opcode = static_cast<uint8_t>(opcode),
          .flags = static_cast<uint8_t>(nvme::command_flag_sgl | fused_flag),
          .nsid = volume_id_,
          .cdw10 = block_index};
      // An R2T lets the data of the second command arrive first.
      queue->set_capsule_data_limit(simulation_.get_random().draw_percent(25) ? 0 : page_bytes);
      queue->submit_command(
          command, buffer, true,
          [&statuses, opcode, resume](const nvme::Completion& completion) mutable {
            statuses[opcode] = completion.get_status();
            if (statuses.size() == 2) {
              resume();
            }
          });
    };
    submit_command(IoOpcode::compare, nvme::command_flag_fused_first, expected);
    submit_command(IoOpcode::write, nvme::command_flag_fused_second, data);
  });
  const CommandStatus status = statuses[IoOpcode::compare];
  const CommandStatus write_status = statuses[IoOpcode::write];
  const CommandStatus expected_write_status =
      status == CommandStatus::success ? status : CommandStatus::failed_fused_command;
  if (write_status != expected_write_status && !nvme::is_path_error(write_status)) {
    simulation_.report_violation("a fused Compare has status {:#x}, and its Write {:#x}",
                                 static_cast<int>(status), static_cast<int>(write_status));
  }
  co_return status;
}

dyad::Task<> ClusterHost::sleep(Duration max_duration) {
  sleep_timer_->start(simulation_.get_random().draw_duration(10us, max_duration));
  co_await await_callback([&](auto resume) { resume_ = resume; });
}

void ClusterHost::interrupt_sleep() {
  process_.get_reactor(0).post([this] {
    if (sleep_timer_->is_pending()) {
      sleep_timer_->start({});
    }
  });
}

dyad::Task<host::QueuePair*> ClusterHost::select_queue() {
  // The first sleep leaves the completion callback of the previous command.
  for (Duration delay = 20us;; delay = std::min<Duration>(4 * delay, 500ms)) {
    co_await sleep(delay);
    if (host::QueuePair* queue = simulation_.get_random().choose_element(paths_).find_queue(1)) {
      co_return queue;
    }
  }
}

// Each new request is a liveness proof (safety rule 12).
}  // namespace dyad::sim
