// INQUIRY: the standard data and the vital product data (VPD) pages.
#include <algorithm>

#include "controller/frontend/scsi/reports.h"

namespace dyad::scsi {
namespace {

// NAA 6 with the locally administered company ID 02-44-59, and 96 bits of the UUID.
constexpr uint32_t naa_designator_header = 0x01'03'00'10;
constexpr uint32_t naa_prefix = 0x6'024459'0;
constexpr size_t naa_uuid_bytes = 12;

void add_standard_data(const ReportContext& context, ParameterData& data) {
  data.add_field<1>(context.volume != nullptr ? 0x00 : 0x7F);  // A disk, or no logical unit.
  data.add_field<1>(0);
  data.add_field<1>(0x06);  // SPC-4.
  data.add_field<1>(0x12);  // HISUP, and response data format 2.
  data.add_field<1>(0);
  data.add_field<1>(0x18);  // TPGS: implicit only, so that hosts cannot move a volume. 3PC.
  data.add_field<1>(0x10);  // MULTIP.
  data.add_field<1>(0x02);  // CMDQUE.
  const std::string_view version = context.options.firmware_version;
  data.add_bytes(view_bytes(
      fmt::format("{:8}{:16}{:4.4}", "DYAD", "Array", version.substr(0, version.rfind('.')))));
  data.resize(58);
  // The version descriptors of SAM-5, iSCSI, SPC-4 and SBC-3.
  for (const uint32_t descriptor : {0x00A0U, 0x0960U, 0x0460U, 0x04C0U}) {
    data.add_field<2>(descriptor);
  }
  data.resize(96);
  data.set_length_field<1>(4, 5);
}

void add_serial_number(const ReportContext& context, ParameterData& data) {
  for (const uint8_t byte : context.volume->uuid) {
    data.add_bytes(view_bytes(fmt::format("{:02x}", byte)));
  }
}

void add_name_designator(ParameterData& data, uint32_t header, std::string_view name) {
  const size_t offset = data.size();
  data.add_field<4>(header);
  add_scsi_name(data, name);
  data.set_length_field<1>(offset + 3, offset + 4);
}

// A designator's header has the protocol and code set, the association and type, and the length.
void add_identification(const ReportContext& context, ParameterData& data) {
  data.add_field<4>(naa_designator_header);
  data.add_field<4>(naa_prefix);
  data.add_bytes(view_struct(context.volume->uuid).first(naa_uuid_bytes));
  data.add_field<4>(0x51'94'00'04);
  data.add_field<4>(context.relative_port_id);
  data.add_field<4>(0x51'95'00'04);
  data.add_field<4>(get_port_group_id(get_port_slot(context.relative_port_id)));
  const std::string& iqn = context.get_catalog().iqn;
  add_name_designator(data, 0x53'98'00'00,
                      fmt::format("{},t,0x{:04x}", iqn, context.relative_port_id));
  add_name_designator(data, 0x53'A8'00'00, iqn);
}

void add_extended_data(const ReportContext& /*context*/, ParameterData& data) {
  data.add_field<2>(0x01);  // SIMPSUP: every task is a SIMPLE one.
  data.add_field<2>(0x01);  // LUICLR: one logical unit reports a changed inventory.
  data.resize(64);
}

void add_block_limits(const ReportContext& context, ParameterData& data) {
  const uint32_t block_bytes = context.volume->block_bytes;
  data.add_field<1>(0x01);  // WSNZ: a WRITE SAME of 0 blocks fails, instead of reaching to the end.
  data.add_field<1>(max_compare_and_write_block_count);
  data.add_field<2>(page_bytes / block_bytes);  // The optimal transfer granularity.
  data.add_field<4>(context.options.transfer_limit_bytes / block_bytes);
  data.add_zeros(8);  // No optimal transfer length, and no limit for PRE-FETCH.
  data.add_field<4>(max_unmap_block_count);
  data.add_field<4>(max_unmap_descriptor_count);
  // No unmap granularity: with one, QEMU sends GET LBA STATUS before each large read.
  data.add_zeros(8);
  data.add_field<8>(max_write_same_block_count);
  data.resize(64);
}

void add_characteristics(const ReportContext& /*context*/, ParameterData& data) {
  data.add_field<2>(1);  // The medium does not rotate.
  data.resize(64);
}

void add_provisioning(const ReportContext& context, ParameterData& data) {
  const CatalogVolume& volume = *context.volume;
  data.add_field<1>(volume.is_thin ? std::countr_zero(threshold_set_bytes / volume.block_bytes)
                                   : 0);
  data.add_field<1>(0xE4);  // LBPU, LBPWS, LBPWS10 and LBPRZ.
  // Thin, or resource provisioned: every block has its extent on the drives.
  data.add_field<1>(volume.is_thin ? 0x02 : 0x01);
  data.add_field<1>(0);
}

void add_supported_pages(const ReportContext& context, ParameterData& data);

struct VpdPage {
  uint8_t code;
  void (*add_contents)(const ReportContext& context, ParameterData& data);
};

constexpr auto vpd_pages = std::to_array<VpdPage>({
    {0x00, add_supported_pages},
    {0x80, add_serial_number},
    {0x83, add_identification},
    {0x86, add_extended_data},
    {0xB0, add_block_limits},
    {0xB1, add_characteristics},
    {0xB2, add_provisioning},
});

void add_supported_pages(const ReportContext& /*context*/, ParameterData& data) {
  for (const VpdPage& page : vpd_pages) {
    data.add_field<1>(page.code);
  }
}

}  // namespace

bool is_volume_designator(const CatalogVolume& volume, Bytes designator) {
  // Hosts may set the protocol identifier and PIV, which are reserved in EXTENDED COPY.
  return (load_field<4>(designator, 0) & 0x0F'3F'00'FF) == naa_designator_header &&
         load_field<4>(designator, 4) == naa_prefix &&
         std::ranges::equal(designator.subspan(8, naa_uuid_bytes),
                            view_struct(volume.uuid).first(naa_uuid_bytes));
}

Outcome report_inquiry_data(const ReportContext& context, ParameterData& data) {
  const uint8_t flags = context.cdb[1];
  const uint8_t page_code = context.cdb[2];
  if (flags == 0 && page_code == 0) {
    add_standard_data(context, data);
    return outcomes::good;
  }
  const auto page = std::ranges::find(vpd_pages, page_code, &VpdPage::code);
  if (flags != 1 || page == vpd_pages.end()) {
    return outcomes::invalid_field_in_cdb;
  }
  if (context.volume == nullptr) {
    return outcomes::lun_not_supported;
  }
  data.add_field<2>(page_code);
  data.add_field<2>(0);
  page->add_contents(context, data);
  data.set_length_field<2>(2, 4);
  return outcomes::good;
}

}  // namespace dyad::scsi
