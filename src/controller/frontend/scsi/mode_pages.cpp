// MODE SENSE. No parameter can be changed, so there is no MODE SELECT.
#include <algorithm>

#include "controller/frontend/scsi/reports.h"

namespace dyad::scsi {
namespace {

struct ModePage {
  uint8_t code;
  uint8_t length;
  std::array<uint8_t, 18> parameters;
};

constexpr auto mode_pages = std::to_array<ModePage>({
    // Read-Write Error Recovery.
    {0x01, 10, {}},
    // Caching. WCE is 0, since a write is durable when it completes.
    {0x08, 18, {}},
    // Control: a task set for each nexus, GLTSD, unrestricted reordering, and no limit on BUSY.
    {0x0A, 10, {0x22, 0x10, 0, 0, 0, 0, 0xFF, 0xFF}},
    // Informational Exceptions Control, with DEXCPT.
    {0x1C, 10, {0x08}},
});

enum class PageControl : uint8_t { current, changeable, defaults, saved };

constexpr uint8_t all_pages = 0x3F;
constexpr uint8_t all_subpages = 0xFF;
constexpr uint8_t disable_block_descriptor = 0x08;
constexpr uint8_t accept_long_descriptor = 0x10;
constexpr uint8_t supports_dpo_and_fua = 0x10;
constexpr uint8_t write_protect_bit = 0x80;

void add_header_and_block_descriptor(const ReportContext& context, ParameterData& data) {
  const uint8_t flags = context.cdb[1];
  const bool has_long_header = get_cdb_bytes(context.cdb[0]) == 10;
  const bool has_descriptor = (flags & disable_block_descriptor) == 0;
  const bool is_long = has_descriptor && has_long_header && (flags & accept_long_descriptor) != 0;
  data.add_zeros(has_long_header ? 3 : 2);
  const bool is_write_protected = context.units.get_view().is_write_protected(*context.volume);
  data.add_field<1>(supports_dpo_and_fua | (is_write_protected ? write_protect_bit : 0));
  data.add_field<1>(is_long ? 1 : 0);
  data.add_zeros(has_long_header ? 3 : 0);

  const size_t header_bytes = data.size();
  const uint64_t block_count = context.volume->get_block_count();
  if (is_long) {
    data.add_field<8>(block_count);
    data.add_field<8>(context.volume->block_bytes);
  } else if (has_descriptor) {
    data.add_field<4>(std::min<uint64_t>(block_count, UINT32_MAX));
    data.add_field<4>(context.volume->block_bytes);
  }
  data.set_length_field<1>(header_bytes - 1, header_bytes);
}

}  // namespace

Outcome report_mode_pages(const ReportContext& context, ParameterData& data) {
  const auto control = static_cast<PageControl>(context.cdb[2] >> 6);
  const auto is_selected = [code = context.cdb[2] & all_pages](const ModePage& page) {
    return code == all_pages || code == page.code;
  };
  if (control == PageControl::saved) {
    return outcomes::saving_not_supported;
  }
  const uint8_t subpage = context.cdb[3];
  if (std::ranges::none_of(mode_pages, is_selected) || (subpage != 0 && subpage != all_subpages)) {
    return outcomes::invalid_field_in_cdb;
  }
  add_header_and_block_descriptor(context, data);
  for (ModePage page : mode_pages) {
    if (control == PageControl::changeable) {
      page.parameters = {};
    }
    if (is_selected(page)) {
      data.add_bytes(view_struct(page).first(2 + page.length));
    }
  }
  if (get_cdb_bytes(context.cdb[0]) == 10) {
    data.set_length_field<2>(0, 2);
  } else {
    data.set_length_field<1>(0, 1);
  }
  return outcomes::good;
}

}  // namespace dyad::scsi
