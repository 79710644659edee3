#include "conformance/iscsi/scripted_hosts.h"

#include "common/nvme_wire/nvme_reservations.h"

namespace dyad::sim {
namespace {

using State = Exchange::State;

constexpr Duration login_timeout = 500ms;

State classify_outcome(const std::optional<scsi::Outcome>& outcome) {
  constexpr uint8_t not_ready = 0x2;
  constexpr uint8_t unit_attention = 0x6;
  constexpr uint8_t aborted_command = 0xB;
  if (!outcome || outcome->is_good()) {
    return outcome ? State::succeeded : State::disconnected;
  }
  const uint8_t key = outcome->sense_key;
  return outcome == scsi::outcomes::busy || key == not_ready || key == unit_attention ||
                 key == aborted_command
             ? State::retryable
             : State::failed;
}

State classify_status(nvme::CommandStatus status) {
  if (status == nvme::CommandStatus::success) {
    return State::succeeded;
  }
  return nvme::is_path_error(status) ? State::retryable : State::failed;
}

}  // namespace

const Exchange& ScriptedNvmeHost::write_block(Slot slot, uint64_t block_index, std::byte value) {
  const nvme::Command command{.opcode = static_cast<uint8_t>(nvme::IoOpcode::write),
                              .cdw10 = static_cast<uint32_t>(block_index)};
  return submit_command(slot, 1, command, std::vector(sector_bytes, value));
}

const Exchange& ScriptedNvmeHost::register_key(Slot slot, uint64_t key) {
  return submit_command(slot, 1,
                        {.opcode = static_cast<uint8_t>(nvme::IoOpcode::reservation_register)},
                        view_struct(nvme::ReservationKeys{0, key}));
}

const Exchange& ScriptedNvmeHost::probe_path(Slot slot) {
  return submit_command(slot, 1, {.opcode = static_cast<uint8_t>(nvme::IoOpcode::flush)}, {});
}

const Exchange& ScriptedNvmeHost::read_capacity(Slot slot) {
  return submit_command(slot, 0, {.opcode = static_cast<uint8_t>(nvme::AdminOpcode::identify)},
                        std::vector<std::byte>(page_bytes));
}

uint64_t ScriptedNvmeHost::decode_block_count(const Exchange& capacity) const {
  Bytes data = capacity.data;
  return take_struct<uint64_t>(data).value();
}

void ScriptedNvmeHost::set_data_paused(Slot slot, bool is_paused) {
  host_.get_reactor().post([this, slot, is_paused] {
    if (host::QueuePair* queue = host_.find_queue(slot, 1)) {
      queue->set_capsule_data_limit(is_paused ? 0 : page_bytes);
      queue->set_data_paused(is_paused);
    }
  });
}

const Exchange& ScriptedNvmeHost::submit_command(Slot slot, size_t queue_id, nvme::Command command,
                                                 Bytes data) {
  Exchange& exchange = add_exchange(data);
  command.nsid = nsid_;
  host_.get_reactor().post([this, slot, queue_id, command, &exchange] {
    host::QueuePair* queue = host_.find_queue(slot, queue_id);
    if (queue == nullptr) {
      exchange.state = State::disconnected;
      return;
    }
    queue->submit_command(command, exchange.data, /*is_timed=*/false,
                          [&exchange](const nvme::Completion& completion) {
                            exchange.state = classify_status(completion.get_status());
                          });
  });
  return exchange;
}

ScriptedIscsiHost::ScriptedIscsiHost(SimulatedArray& array, Machine& machine,
                                     const std::string& iqn, uint32_t lun)
    : lun_(lun), process_(array.get_network(), machine, {}) {
  for (const Slot slot : all_slots) {
    const Endpoint portal{array.get_controller(slot).get_machine().address, scripted_iscsi_port};
    sessions_.emplace_back(
        reactor_,
        iscsi::InitiatorSession::Options{
            .portal = portal, .host_iqn = iqn, .target_iqn = array.get_stored_config().iqn()});
  }
  login_timer_->start(login_timeout);
}

void ScriptedIscsiHost::maintain_sessions() {
  for (const Slot slot : all_slots) {
    iscsi::InitiatorSession& session = sessions_[to_index(slot)];
    if (session.is_logged_in()) {
      session.send_nop_out();
    } else if (!is_path_removed_[to_index(slot)]) {
      session.close();
      session.start_login();
    }
  }
  login_timer_->start(login_timeout);
}

const Exchange& ScriptedIscsiHost::write_block(Slot slot, uint64_t block_index, std::byte value) {
  const std::vector data(sector_bytes, value);
  return submit_command(slot,
                        {.cdb = iscsi::make_block_cdb(0x8A, block_index, 1), .data_out = data});
}

const Exchange& ScriptedIscsiHost::register_key(Slot slot, uint64_t key) {
  constexpr uint8_t register_ignoring_key = 6;
  return change_reservation(slot, register_ignoring_key, 0, key);
}

const Exchange& ScriptedIscsiHost::probe_path(Slot slot) {
  constexpr scsi::Cdb test_unit_ready{};
  return submit_command(slot, {.cdb = test_unit_ready});
}

const Exchange& ScriptedIscsiHost::read_capacity(Slot slot) {
  return submit_command(slot, {.cdb = {0x25}}, 8);
}

uint64_t ScriptedIscsiHost::decode_block_count(const Exchange& capacity) const {
  return scsi::load_field<4>(capacity.data, 0) + 1;
}

void ScriptedIscsiHost::set_data_paused(Slot slot, bool is_paused) {
  reactor_.post([this, slot, is_paused] { sessions_[to_index(slot)].set_data_paused(is_paused); });
}

const Exchange& ScriptedIscsiHost::read_block(Slot slot, uint64_t block_index) {
  return submit_command(slot, {.cdb = iscsi::make_block_cdb(0x88, block_index, 1)}, sector_bytes);
}

const Exchange& ScriptedIscsiHost::preempt_key(Slot slot, uint64_t key, uint64_t victim_key) {
  constexpr uint8_t preempt_and_abort = 5;
  return change_reservation(slot, preempt_and_abort, key, victim_key);
}

const Exchange& ScriptedIscsiHost::send_management_function(Slot slot, uint8_t function) {
  return submit_command(slot, {.management_function = function});
}

void ScriptedIscsiHost::close_session(Slot slot) {
  reactor_.post([this, slot] { sessions_[to_index(slot)].close(); });
}

void ScriptedIscsiHost::remove_path(Slot slot) {
  is_path_removed_[to_index(slot)] = true;
  close_session(slot);
}

const Exchange& ScriptedIscsiHost::change_reservation(Slot slot, uint8_t action, uint64_t key,
                                                      uint64_t argument_key) {
  const std::array<scsi::BigEndian<8>, 3> parameters{key, argument_key, 0};
  return submit_command(slot, {.cdb = {0x5F, action, 0, 0, 0, 0, 0, 0, sizeof(parameters)},
                               .data_out = view_struct(parameters)});
}

const Exchange& ScriptedIscsiHost::submit_command(Slot slot, iscsi::InitiatorCommand command,
                                                  size_t data_in_bytes) {
  Exchange& exchange = add_exchange(command.data_out);
  if (data_in_bytes > 0) {
    exchange.data.resize(data_in_bytes);
    command.data_in = exchange.data;
  } else {
    command.data_out = exchange.data;
  }
  command.lun = command.lun != 0 ? command.lun : lun_;
  command.on_complete = [&exchange](std::optional<scsi::Outcome> outcome) {
    exchange.state = classify_outcome(outcome);
    exchange.outcome = outcome;
  };
  reactor_.post([&session = sessions_[to_index(slot)], &exchange,
                 &stored_command = commands_.emplace_back(std::move(command))] {
    if (session.is_logged_in()) {
      session.submit_command(stored_command);
    } else {
      session.start_login();
      exchange.state = State::disconnected;
    }
  });
  return exchange;
}

}  // namespace dyad::sim
