#include "controller/frontend/scsi/lba_status.h"

#include "controller/frontend/common/range_report.h"

namespace dyad::scsi {
namespace {

// A descriptor counts blocks in 32 bits.
constexpr uint64_t max_reported_block_count = uint64_t{1} << 31;

}  // namespace

std::optional<Outcome> start_lba_status(Task& task, const CatalogVolume& volume) {
  const uint64_t first_block = task.command.first_block;
  if (!volume.contains_blocks(first_block, 1)) {
    return outcomes::lba_out_of_range;
  }
  const uint64_t end_block =
      std::min(first_block + max_reported_block_count, volume.get_block_count());
  task.operation = IoOperation::report_ranges;
  task.offset_bytes = first_block * volume.block_bytes;
  task.length_bytes = range_report_bytes;
  task.data = task.scratch.data();
  task.query = {.end_offset_bytes = end_block * volume.block_bytes};
  return std::nullopt;
}

// QEMU requires that the first descriptor begins at the requested block, even within a page.
void report_lba_status(const Task& task, const CatalogVolume& volume, ParameterData& data) {
  uint64_t next_block = task.command.first_block;
  const auto add_descriptor = [&](uint64_t end_page_index, bool is_mapped) {
    const uint64_t end_block =
        std::min(end_page_index * page_bytes, task.query.end_offset_bytes) / volume.block_bytes;
    const bool is_first = next_block == task.command.first_block;
    if (next_block < end_block && (is_first || data.size() < task.plan.data_in_bytes)) {
      data.add_field<8>(next_block);
      data.add_field<4>(end_block - std::exchange(next_block, end_block));
      data.add_field<1>(is_mapped ? 0 : 1);
      data.add_zeros(3);
    }
  };
  data.add_zeros(8);
  const RangeReport& report = RangeReport::get_from(task.scratch.data());
  for (const ReportedRange& range : report.get_ranges()) {
    add_descriptor(range.first_page_index, /*is_mapped=*/false);
    add_descriptor(range.get_end_page_index(), /*is_mapped=*/true);
  }
  add_descriptor(report.end_page_index, /*is_mapped=*/false);
  data.set_length_field<4>(0, 4);
}

}  // namespace dyad::scsi
