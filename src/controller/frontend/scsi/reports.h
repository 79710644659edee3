// The commands whose parameter data comes from the catalog alone.
#pragma once

#include "controller/frontend/common/front_end.h"
#include "controller/frontend/scsi/command.h"
#include "controller/frontend/scsi/logical_units.h"

namespace dyad::scsi {

struct ReportContext {
  const Cdb& cdb;
  const FrontEndOptions& options;
  const LogicalUnits& units;
  const CatalogVolume* volume;  // Null only for a command that needs no logical unit.
  uint32_t relative_port_id;

  const Catalog& get_catalog() const { return units.get_view().get_catalog(); }
};

// Each appends all its data to `data`, which is empty. The caller applies the allocation length.
Outcome report_inquiry_data(const ReportContext& context, ParameterData& data);
Outcome report_mode_pages(const ReportContext& context, ParameterData& data);
Outcome report_capacity(const ReportContext& context, ParameterData& data);
Outcome execute_report_luns(const ReportContext& context, ParameterData& data);
Outcome execute_report_port_groups(const ReportContext& context, ParameterData& data);
Outcome execute_report_opcodes(const ReportContext& context, ParameterData& data);
Outcome report_log_page(const ReportContext& context, ParameterData& data);

// LOG SENSE counts space in this unit.
constexpr uint64_t threshold_set_bytes = mib;
// `designator` begins with a designation descriptor of the Device Identification page.
bool is_volume_designator(const CatalogVolume& volume, Bytes designator);

// Appends `name` and from 1 to 4 zeros, so that their size is a multiple of 4.
inline void add_scsi_name(ParameterData& data, std::string_view name) {
  data.add_bytes(view_bytes(name));
  data.add_zeros(4 - name.size() % 4);
}

}  // namespace dyad::scsi
