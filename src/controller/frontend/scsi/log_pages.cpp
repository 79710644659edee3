// LOG SENSE. Its only contents are the pool's space, which Windows reads after a threshold warning.
#include "controller/frontend/scsi/reports.h"

namespace dyad::scsi {
namespace {

constexpr uint8_t supported_pages_code = 0x00;
constexpr uint8_t provisioning_page_code = 0x0C;

void add_provisioning_parameters(const ReportContext& context, ParameterData& data) {
  const std::shared_ptr<const HostSpaceReport> usage =
      context.options.catalog_source->get_space_report();
  const uint32_t first_code = load_field<2>(view_struct(context.cdb), 5);
  for (const auto& [code, byte_count] :
       {std::pair(1U, usage->available_bytes), std::pair(2U, usage->used_bytes)}) {
    if (code >= first_code) {
      data.add_field<2>(code);
      data.add_field<2>(0x03'08);  // A binary list of 8 bytes.
      data.add_field<4>(byte_count / threshold_set_bytes);
      data.add_field<4>(0x02'000000);  // The logical units share the space.
    }
  }
}

}  // namespace

Outcome report_log_page(const ReportContext& context, ParameterData& data) {
  const uint8_t page_code = context.cdb[2] & 0x3F;
  if (context.cdb[1] != 0 || context.cdb[3] != 0 ||
      (page_code != supported_pages_code && page_code != provisioning_page_code)) {
    return outcomes::invalid_field_in_cdb;
  }
  data.add_field<1>(0x80 | page_code);  // DS: nothing can be saved.
  data.add_zeros(3);
  if (page_code == provisioning_page_code) {
    add_provisioning_parameters(context, data);
  } else {
    data.add_field<1>(supported_pages_code);
    data.add_field<1>(provisioning_page_code);
  }
  data.set_length_field<2>(2, 4);
  return outcomes::good;
}

}  // namespace dyad::scsi
