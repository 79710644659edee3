#include "fuzz/nvme_fixture.h"
#include "fuzz/targets.h"

namespace dyad::fuzz {
namespace {

using nvme::AdminOpcode;
using nvme::Command;
using nvme::IoOpcode;
using nvme::Property;

Command generate_admin_command(Input& input) {
  if (input.take_index(8) == 0) {
    return std::bit_cast<Command>(nvme::PropertyCommand{
        .fctype =
            input.choose_value({nvme::FabricsType::property_get, nvme::FabricsType::property_set}),
        .attrib = input.choose_value<uint8_t>({0, 1}),
        .offset = input.choose_value({Property::cap, Property::vs, Property::cc, Property::csts}),
        .value = input.mutate_number(nvme::cc_enable | nvme::cc_queue_entry_sizes)});
  }
  const AdminOpcode opcode =
      input.choose_value({AdminOpcode::get_log_page, AdminOpcode::identify, AdminOpcode::abort,
                          AdminOpcode::set_features, AdminOpcode::get_features,
                          AdminOpcode::async_event_request, AdminOpcode::keep_alive});
  // cdw10 starts with a log page ID, a CNS value or a feature ID.
  Command command{.opcode = static_cast<uint8_t>(opcode),
                  .nsid = input.choose_value({0U, 1U, 2U, nvme::broadcast_nsid}),
                  .cdw10 = input.choose_value({input.take_index(16), input.take_index(16), 0x70U,
                                               0x80 + input.take_index(4)}),
                  .cdw11 = input.mutate_number(0U),
                  .cdw12 = input.mutate_number(0U),
                  .cdw13 = input.mutate_number(0U)};
  if (opcode == AdminOpcode::identify || opcode == AdminOpcode::get_features) {
    command.sgl.length = input.choose_value({4096U, 16U, 0U});
  } else if (opcode == AdminOpcode::get_log_page) {
    const uint32_t last_dword_index = input.mutate_number<uint16_t>(input.take_value<uint8_t>());
    command.cdw10 |= last_dword_index << 16;
    command.sgl.length = 4 * (last_dword_index + 1);
  } else if (input.take_bool()) {
    command.cdw11 = input.take_value<uint32_t>();
  }
  return command;
}

void send_reservation_command(Input& input, NvmeQueue& queue) {
  const IoOpcode opcode =
      input.choose_value({IoOpcode::reservation_register, IoOpcode::reservation_report,
                          IoOpcode::reservation_acquire, IoOpcode::reservation_release});
  Command command{.opcode = static_cast<uint8_t>(opcode),
                  .nsid = input.mutate_number(1U),
                  .cdw10 = input.take_index(8) << 8 | input.take_index(16),
                  .cdw11 = input.mutate_number(1U)};
  const bool is_report = opcode == IoOpcode::reservation_report;
  command.sgl.length = is_report ? 4 * (command.cdw10 + 1) : 16;
  queue.send_command(
      command, is_report || input.take_bool() ? "" : input.mutate_message(std::string(16, 'k')));
}

// Few command IDs, so that they collide.
void send_fused_commands(Input& input, NvmeQueue& queue) {
  const uint32_t block_count = 1 + input.take_index(9);
  for (const IoOpcode opcode : {IoOpcode::compare, IoOpcode::write}) {
    Command command = make_io_command(input.mutate_number(opcode), 1, block_count);
    command.cid = static_cast<uint16_t>(input.take_index(8));
    command.flags |=
        input.mutate_number(opcode == IoOpcode::compare ? nvme::command_flag_fused_first
                                                        : nvme::command_flag_fused_second);
    queue.send_command(command, std::string(input.take_bool() ? command.sgl.length : 0, 'c'));
  }
}

void send_io_command(Input& input, NvmeQueue& queue) {
  const IoOpcode opcode =
      input.choose_value({IoOpcode::read, IoOpcode::write, IoOpcode::flush, IoOpcode::write_zeroes,
                          IoOpcode::dataset_management, IoOpcode::compare});
  const uint32_t block_count = 1 + input.take_index(32);
  const uint64_t first_block = input.mutate_number(namespace_bytes / sector_bytes - block_count);
  Command command = make_io_command(opcode, input.mutate_number(1U), block_count);
  command.cid = input.take_value<uint16_t>();
  command.set_block_range(first_block, input.mutate_number(block_count));
  std::string capsule_data;
  if (opcode == IoOpcode::dataset_management) {
    command.cdw10 = input.mutate_number(0U);
    command.cdw11 = nvme::dataset_deallocate;
    capsule_data =
        encode_message(nvme::DatasetRange{0, input.mutate_number(block_count), first_block});
  } else if (opcode == IoOpcode::write && input.take_bool()) {
    capsule_data.resize(command.sgl.length);
  }
  queue.send_command(command, capsule_data);
}

}  // namespace

bool fuzz_nvme(Input& input) {
  NvmeFixture fixture;
  HealthyHost healthy_host(fixture);
  NvmeQueue admin(fixture, input);
  NvmeQueue io(fixture, input);
  size_t association_count = 0;
  while (!input.is_exhausted()) {
    const uint32_t action = input.take_index(16);
    if (admin.peer.stream == nullptr) {
      io.connect_queue(1, 1, admin.connect_queue(1, 0));
      ++association_count;
    } else if (action < 5) {
      admin.send_command(generate_admin_command(input));
    } else if (action < 11) {
      input.choose_value({send_io_command, send_io_command, send_fused_commands,
                          send_reservation_command})(input, io);
    } else if (action < 15) {
      io.exchange_pdus(input.choose_value<Duration>({50us, 1ms, 1ms, 1ms, 200ms, 6s}));
      admin.exchange_pdus({});
    } else {
      fixture.first_host_status =
          static_cast<IoStatus>(input.take_index(static_cast<size_t>(IoStatus::max) + 1));
    }
  }
  CHECK(healthy_host.can_read());
  return association_count == 1 && io.peer.stream != nullptr;
}

}  // namespace dyad::fuzz
