#include "sim/array/store_faults.h"

#include <numeric>

namespace dyad::sim {

StoreFaults::StoreFaults(SimulatedArray& array, uint32_t faulty_drive_count, uint32_t fault_percent)
    : array_(array),
      random_(array.get_simulation().get_random()),
      fault_percent_(fault_percent),
      drive_indexes_(drive_count) {
  std::iota(drive_indexes_.begin(), drive_indexes_.end(), 0);
  random_.shuffle_elements(drive_indexes_);
  drive_indexes_.resize(faulty_drive_count);
  array_.get_enclosure().set_write_fault_selector(
      [this](const DriveRange& range) { return select_write_fault(range); });
}

WriteFault StoreFaults::select_write_fault(const DriveRange& range) {
  if (std::ranges::count(drive_indexes_, range.drive_index) == 0) {
    return {};
  }
  std::vector<uint64_t>& offsets = written_offsets_.at(range.drive_index);
  offsets.push_back(range.offset_bytes);
  if (!random_.draw_percent(fault_percent_)) {
    return {};
  }
  const WriteFault fault{
      .kind = random_.choose_value(
          {WriteFault::lost, WriteFault::torn, WriteFault::corrupt, WriteFault::misdirected}),
      .offset_bytes = random_.choose_element(offsets),
      .length_bytes = round_down(random_.draw_index(range.length_bytes), sector_bytes)};
  Simulation& simulation = array_.get_simulation();
  simulation.trace_detail("drive {} {} the write at offset_bytes={:#x}", range.drive_index,
                          fault.get_verb(), range.offset_bytes);
  simulation.mark_state(fmt::format("a drive {} a write of the store", fault.get_verb()));
  return fault;
}

}  // namespace dyad::sim
