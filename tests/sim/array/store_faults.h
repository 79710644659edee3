// Silent damage to the store of format level 4. Damage stays until its page is read, so all of it
// is on the same one or two drives, which the parity covers. No host may notice it.
#pragma once

#include "sim/array/simulated_array.h"

namespace dyad::sim {

class StoreFaults {
 public:
  // Chooses `faulty_drive_count` drives, which then lose, tear, corrupt or misdirect
  // `fault_percent` of their writes, for as long as this object exists.
  StoreFaults(SimulatedArray& array, uint32_t faulty_drive_count, uint32_t fault_percent);
  StoreFaults(const StoreFaults&) = delete;
  StoreFaults& operator=(const StoreFaults&) = delete;
  ~StoreFaults() { array_.get_enclosure().set_write_fault_selector(nullptr); }

  // Failing one of these leaves the damage within the parity.
  const std::vector<uint32_t>& get_drive_indexes() const { return drive_indexes_; }

 private:
  WriteFault select_write_fault(const DriveRange& range);

  SimulatedArray& array_;
  Random& random_;
  const uint32_t fault_percent_;
  std::vector<uint32_t> drive_indexes_;
  // Where those drives were written. A misdirected write lands there, and so on live data.
  std::array<std::vector<uint64_t>, drive_count> written_offsets_;
};

}  // namespace dyad::sim
