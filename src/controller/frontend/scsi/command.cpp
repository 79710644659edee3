#include "controller/frontend/scsi/command.h"

#include "common/format/features.h"

namespace dyad::scsi {
namespace {

using enum CommandType;

constexpr uint8_t all = 0xFF;

// These three return the usage of a command with an LBA and a block count.
constexpr Cdb make_usage_10(uint8_t opcode, uint8_t flags) {
  return {opcode, flags, all, all, all, all, 0, all, all};
}
constexpr Cdb make_usage_12(uint8_t opcode, uint8_t flags) {
  return {opcode, flags, all, all, all, all, all, all, all, all};
}
constexpr Cdb make_usage_16(uint8_t opcode, uint8_t flags) {
  return {opcode, flags, all, all, all, all, all, all, all, all, all, all, all, all};
}

constexpr CommandFormat make_reserve_in(uint8_t service_action) {
  return {reserve_in, {0x5E, service_action, 0, 0, 0, 0, 0, all, all}, true};
}
constexpr CommandFormat make_reserve_out(uint8_t service_action) {
  return {reserve_out, {0x5F, service_action, all, 0, 0, all, all, all, all}, true};
}

// Ascending by opcode. WRITE AND VERIFY is a write, which is durable and checksummed already.
constexpr auto formats = std::to_array<CommandFormat>({
    {test_unit_ready, {0x00}},
    {request_sense, {0x03, 0, 0, 0, all}},
    {read, {0x08, 0x1F, all, all, all}},
    {write, {0x0A, 0x1F, all, all, all}},
    {inquiry, {0x12, 0x01, all, all, all}},
    {reserve_unit, {0x16}},
    {release_unit, {0x17}},
    {mode_sense, {0x1A, 0x08, all, all, all}},
    {start_stop_unit, {0x1B, 0x01, 0, 0, 0x01}},
    {read_capacity, {0x25}},
    {read, make_usage_10(0x28, 0x18)},
    {write, make_usage_10(0x2A, 0x18)},
    {write, make_usage_10(0x2E, 0x12)},
    {verify, make_usage_10(0x2F, 0x12)},
    {prefetch, make_usage_10(0x34, 0x02)},
    {synchronize_cache, make_usage_10(0x35, 0x02)},
    {write_same, make_usage_10(0x41, 0x08)},
    {unmap, {0x42, 0, 0, 0, 0, 0, 0, all, all}},
    {log_sense, {0x4D, 0, all, all, 0, all, all, all, all}},
    {reserve_unit, {0x56}},
    {release_unit, {0x57}},
    {mode_sense, {0x5A, 0x18, all, all, 0, 0, 0, all, all}},
    make_reserve_in(0),
    make_reserve_in(1),
    make_reserve_in(2),
    make_reserve_in(3),
    make_reserve_out(0),
    make_reserve_out(1),
    make_reserve_out(2),
    make_reserve_out(3),
    make_reserve_out(4),
    make_reserve_out(5),
    make_reserve_out(6),
    {extended_copy, {0x83, 0x00, 0, 0, 0, 0, 0, 0, 0, 0, all, all, all, all}, true},
    {receive_copy_results, {0x84, 0x00, all, 0, 0, 0, 0, 0, 0, 0, all, all, all, all}, true},
    {receive_copy_results, {0x84, 0x03, 0, 0, 0, 0, 0, 0, 0, 0, all, all, all, all}, true},
    {read, make_usage_16(0x88, 0x18)},
    {compare_and_write, {0x89, 0x18, all, all, all, all, all, all, all, all, 0, 0, 0, all}},
    {write, make_usage_16(0x8A, 0x18)},
    {write, make_usage_16(0x8E, 0x12)},
    {verify, make_usage_16(0x8F, 0x12)},
    {prefetch, make_usage_16(0x90, 0x02)},
    {synchronize_cache, make_usage_16(0x91, 0x02)},
    {write_same, make_usage_16(0x93, 0x09)},
    {read_capacity, {0x9E, 0x10, 0, 0, 0, 0, 0, 0, 0, 0, all, all, all, all}, true},
    {get_lba_status, make_usage_16(0x9E, 0x12), true},
    {report_luns, {0xA0, 0, all, 0, 0, 0, all, all, all, all}},
    {report_port_groups, {0xA3, 0x0A, 0, 0, 0, 0, all, all, all, all}, true},
    {report_opcodes, {0xA3, 0x0C, 0x87, all, all, all, all, all, all, all}, true},
    {read, make_usage_12(0xA8, 0x18)},
    {write, make_usage_12(0xAA, 0x18)},
    {write, make_usage_12(0xAE, 0x12)},
    {verify, make_usage_12(0xAF, 0x12)},
});

// formats.size() for an unsupported opcode.
constexpr auto first_index_by_opcode = [] {
  std::array<uint8_t, 256> indexes{};
  indexes.fill(formats.size());
  for (uint8_t index = formats.size(); index-- > 0;) {
    indexes[formats[index].usage[0]] = index;
  }
  return indexes;
}();

// Reads the fields from their usual positions, which depend only on the size of the CDB.
void decode_fields(Command& command) {
  const Bytes cdb = view_struct(command.cdb);
  switch (get_cdb_bytes(command.cdb[0])) {
    case 6:
      command.first_block = load_field<3>(cdb, 1) & 0x1FFFFF;
      command.length = command.type == inquiry ? load_field<2>(cdb, 3) : load_field<1>(cdb, 4);
      if (addresses_blocks(command.type) && command.length == 0) {
        command.length = 256;
      }
      break;
    case 10:
      command.first_block = load_field<4>(cdb, 2);
      command.length = command.type == reserve_out ? load_field<4>(cdb, 5) : load_field<2>(cdb, 7);
      if (command.type == read_capacity) {
        command.length = 8;
      }
      break;
    case 12:
      command.first_block = load_field<4>(cdb, 2);
      command.length = load_field<4>(cdb, 6);
      break;
    default:
      command.first_block = load_field<8>(cdb, 2);
      command.length = load_field<4>(cdb, 10);
  }
}

constexpr uint32_t flat_address_method = 0x4000;
constexpr int first_level_shift = 48;

}  // namespace

bool is_command_available(CommandType type, uint32_t format_level) {
  if (type == reserve_unit || type == release_unit) {
    return has_feature(format_level, Feature::unit_reservations);
  }
  return (type != get_lba_status && type != log_sense) || has_feature(format_level, Feature::store);
}

std::span<const CommandFormat> list_command_formats() { return formats; }

size_t get_cdb_bytes(uint8_t opcode) {
  constexpr std::array<uint8_t, 8> bytes_by_group{6, 10, 10, 16, 16, 12, 16, 16};
  return bytes_by_group[opcode >> 5];
}

Outcome decode_command(Command& command, uint32_t format_level) {
  constexpr uint8_t naca_and_link_bits = 0x05;
  const Cdb& cdb = command.cdb;
  size_t index = first_index_by_opcode[cdb[0]];
  if (index == formats.size() || !is_command_available(formats[index].type, format_level)) {
    return outcomes::invalid_opcode;
  }
  for (; index < formats.size() && formats[index].get_opcode() == cdb[0]; ++index) {
    const CommandFormat& format = formats[index];
    if (!format.has_service_action || (format.get_service_action() == (cdb[1] & 0x1F) &&
                                       is_command_available(format.type, format_level))) {
      command.type = format.type;
      decode_fields(command);
      const uint8_t control = cdb[get_cdb_bytes(cdb[0]) - 1];
      return (control & naca_and_link_bits) == 0 ? outcomes::good : outcomes::invalid_field_in_cdb;
    }
  }
  return outcomes::invalid_field_in_cdb;
}

uint32_t decode_lun(uint64_t field) {
  const auto first_level = static_cast<uint32_t>(field >> first_level_shift);
  const bool is_supported = first_level < 256 || first_level >> 14 == 1;
  return is_supported && field << 16 == 0 ? first_level % flat_address_method : flat_address_method;
}

uint64_t encode_lun(uint32_t lun) {
  return uint64_t{lun < 256 ? lun : lun | flat_address_method} << first_level_shift;
}

}  // namespace dyad::scsi
