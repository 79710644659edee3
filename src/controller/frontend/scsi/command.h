// The supported commands of SPC-4 and SBC-3, and the decoding of their CDBs.
#pragma once

#include "controller/frontend/scsi/outcome.h"

namespace dyad::scsi {

using Cdb = std::array<uint8_t, 16>;

// The limits that the Block Limits page reports.
constexpr uint32_t max_compare_and_write_block_count = 1;
constexpr uint32_t max_write_same_block_count = 32768;
constexpr uint32_t max_unmap_block_count = 1U << 20;
constexpr uint32_t max_unmap_descriptor_count = 256;

// The sizes of one command, such as READ(10) and READ(16), share a type.
enum class CommandType : uint8_t {
  // These three need no logical unit, and ignore unit attentions.
  inquiry,
  report_luns,
  request_sense,
  // These work in every access state.
  mode_sense,
  read_capacity,
  report_port_groups,
  report_opcodes,
  log_sense,
  receive_copy_results,
  reserve_in,
  reserve_out,
  reserve_unit,  // RESERVE and RELEASE.
  release_unit,
  reset,  // The task management function LOGICAL UNIT RESET or TARGET WARM RESET.
  // The rest need an active path.
  test_unit_ready,
  start_stop_unit,
  get_lba_status,
  extended_copy,
  // The rest address blocks.
  prefetch,
  synchronize_cache,
  read,
  write,
  verify,
  write_same,
  compare_and_write,
  unmap,
};

constexpr bool needs_logical_unit(CommandType type) { return type > CommandType::request_sense; }
constexpr bool returns_parameter_data(CommandType type) {
  return type <= CommandType::reserve_in || type == CommandType::get_lba_status;
}
constexpr bool reports_configuration(CommandType type) {
  return type <= CommandType::read_capacity;
}
constexpr bool changes_reservations(CommandType type) {
  return type >= CommandType::reserve_out && type <= CommandType::release_unit;
}
constexpr bool is_fencing_command(CommandType type) {
  return type >= CommandType::reserve_in && type <= CommandType::reset;
}
constexpr bool is_subject_to_limits(CommandType type) {
  return (type >= CommandType::read && type <= CommandType::write_same) ||
         type == CommandType::extended_copy;
}
constexpr bool needs_active_path(CommandType type) { return type >= CommandType::test_unit_ready; }
constexpr bool addresses_blocks(CommandType type) { return type >= CommandType::prefetch; }
constexpr bool changes_blocks(CommandType type) {
  return type == CommandType::write || type >= CommandType::write_same;
}

struct CommandFormat {
  CommandType type;
  // The opcode, any service action, and otherwise a 1 for each bit that a host may set.
  Cdb usage;
  bool has_service_action = false;

  uint8_t get_opcode() const { return usage[0]; }
  uint8_t get_service_action() const { return has_service_action ? usage[1] : uint8_t{0}; }
};

struct Command {
  Cdb cdb{};
  // decode_command sets the rest.
  CommandType type = CommandType::inquiry;
  uint32_t length = 0;  // A block count, an allocation length or a parameter list length.
  uint64_t first_block = 0;
};

bool is_command_available(CommandType type, uint32_t format_level);
std::span<const CommandFormat> list_command_formats();
size_t get_cdb_bytes(uint8_t opcode);

Outcome decode_command(Command& command, uint32_t format_level);

// Returns a value above every LUN for an address method other than peripheral or flat.
uint32_t decode_lun(uint64_t field);
uint64_t encode_lun(uint32_t lun);

}  // namespace dyad::scsi
