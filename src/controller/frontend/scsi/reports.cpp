#include "controller/frontend/scsi/reports.h"

#include <algorithm>

namespace dyad::scsi {
namespace {

// The descriptor specifies no timeout.
void add_timeouts_descriptor(ParameterData& data) {
  data.add_field<2>(10);
  data.add_zeros(10);
}

void add_all_opcodes(uint32_t format_level, bool has_timeouts, ParameterData& data) {
  data.add_zeros(4);
  for (const CommandFormat& format : list_command_formats()) {
    if (!is_command_available(format.type, format_level)) {
      continue;
    }
    data.add_field<1>(format.get_opcode());
    data.add_field<3>(format.get_service_action());
    data.add_field<2>((has_timeouts ? 2U : 0U) | (format.has_service_action ? 1U : 0U));
    data.add_field<2>(get_cdb_bytes(format.get_opcode()));
    if (has_timeouts) {
      add_timeouts_descriptor(data);
    }
  }
  data.set_length_field<4>(0, 4);
}

void add_one_opcode(const CommandFormat& format, bool has_timeouts, ParameterData& data) {
  const size_t cdb_bytes = get_cdb_bytes(format.get_opcode());
  data.add_field<2>(has_timeouts ? 0x83 : 0x03);  // CTDP, and supported as the standard says.
  data.add_field<2>(cdb_bytes);
  data.add_bytes(view_struct(format.usage).first(cdb_bytes));
  if (has_timeouts) {
    add_timeouts_descriptor(data);
  }
}

}  // namespace

Outcome report_capacity(const ReportContext& context, ParameterData& data) {
  const CatalogVolume& volume = *context.volume;
  const uint64_t last_block = volume.get_block_count() - 1;
  if (get_cdb_bytes(context.cdb[0]) == 10) {
    data.add_field<4>(std::min<uint64_t>(last_block, UINT32_MAX));
    data.add_field<4>(volume.block_bytes);
    return outcomes::good;
  }
  data.add_field<8>(last_block);
  data.add_field<4>(volume.block_bytes);
  data.add_field<2>(std::countr_zero(page_bytes / volume.block_bytes));  // The physical block.
  data.add_field<1>(0xC0);                                               // LBPME and LBPRZ.
  data.resize(32);
  return outcomes::good;
}

Outcome execute_report_luns(const ReportContext& context, ParameterData& data) {
  enum class Selection : uint8_t { ordinary, well_known, all };
  const auto selection = static_cast<Selection>(context.cdb[2]);
  if (selection > Selection::all) {
    return outcomes::invalid_field_in_cdb;
  }
  data.add_zeros(8);
  if (selection != Selection::well_known) {
    for (uint32_t lun = 0; lun < max_volume_count; ++lun) {
      if (context.units.find_volume(lun) != nullptr) {
        data.add_field<8>(encode_lun(lun));
      }
    }
  }
  data.set_length_field<4>(0, 8);
  return outcomes::good;
}

// Linux applies one reply to both groups, and sends no I/O to a group that it believes inactive.
// So the partner's group is always reported as active, and only the partner says otherwise.
Outcome execute_report_port_groups(const ReportContext& context, ParameterData& data) {
  const int header_format = context.cdb[1] >> 5;
  if (header_format > 1) {
    return outcomes::invalid_field_in_cdb;
  }
  data.add_zeros(4);
  if (header_format == 1) {
    data.add_field<4>(0x1000'0000);
  }
  const AccessState local_state = context.units.get_access_state(*context.volume);
  // An active adopted port answers as this controller's own ports do. So hosts prefer those, and
  // send no I/O through it when it returns to the partner.
  const Slot local_slot =
      is_active(local_state) ? context.options.slot : get_port_slot(context.relative_port_id);
  const AccessState partner_state =
      local_state == AccessState::optimized ? AccessState::non_optimized : AccessState::optimized;
  for (const Slot slot : all_slots) {
    const auto& portals = context.get_catalog().iscsi_portals[to_index(slot)];
    data.add_field<1>(static_cast<uint8_t>(slot == local_slot ? local_state : partner_state));
    data.add_field<1>(0x0F);  // The four states of AccessState are supported.
    data.add_field<2>(get_port_group_id(slot));
    data.add_field<2>(0x02);  // The state was set implicitly.
    data.add_field<2>(portals.size());
    for (const auto& [port_index, portal] : portals) {
      data.add_field<4>(get_relative_port_id(slot, port_index));
    }
  }
  data.set_length_field<4>(0, 4);
  return outcomes::good;
}

Outcome execute_report_opcodes(const ReportContext& context, ParameterData& data) {
  enum class Selection : uint8_t { all, opcode, service_action, either };
  const Cdb& cdb = context.cdb;
  const auto selection = static_cast<Selection>(cdb[2] & 0x07);
  const bool has_timeouts = (cdb[2] & 0x80) != 0;
  const uint32_t format_level = context.get_catalog().format_level;
  if (selection == Selection::all) {
    add_all_opcodes(format_level, has_timeouts, data);
    return outcomes::good;
  }
  if (selection > Selection::either) {
    return outcomes::invalid_reporting_options;
  }
  for (const CommandFormat& format : list_command_formats()) {
    if (format.get_opcode() != cdb[3] || !is_command_available(format.type, format_level)) {
      continue;
    }
    if (selection == (format.has_service_action ? Selection::opcode : Selection::service_action)) {
      return outcomes::invalid_reporting_options;
    }
    if (selection == Selection::opcode ||
        format.get_service_action() == load_field<2>(view_struct(cdb), 4)) {
      add_one_opcode(format, has_timeouts, data);
      return outcomes::good;
    }
  }
  data.add_field<2>(0x01);  // Not supported.
  data.add_field<2>(0);
  return outcomes::good;
}

}  // namespace dyad::scsi
