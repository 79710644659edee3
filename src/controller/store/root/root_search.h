// Finds the root that a new holder continues from (S6).
//
// It reads every drive's headers, and then only the payloads with the highest ranks. A drive is
// **resolved** once it is known to have had no intact root above the best one found. With at most
// two unresolved devices, the best root is the last committed one or a successor of it.
#pragma once

#include "common/base/status.h"
#include "controller/store/root/drive_slots.h"
#include "controller/store/runtime/store_context.h"

namespace dyad {

struct StoredRoot {
  RootHeader header;  // Its rank is the default in a new partition.
  RootSections sections;
};

// Fails if a root with these sections cannot be the last committed one or a successor of it.
using RootCheck = std::function<Status(const RootSections&)>;

// Until it is destroyed, it also verifies each drive that has a waiting write.
class RootSearch {
 public:
  RootSearch(StoreContext& context, RootSlotTable& slots) : context_(context), slots_(slots) {}

  // Waits, with a NamedWait, while three devices are unresolved or the best root is unacceptable.
  // `check` may be null.
  Task<StoredRoot> choose_root(RootCheck check);

 private:
  Task<> inspect_drive(uint32_t drive_index);
  Task<> read_until_successful(DriveRange range, MutableBytes destination);
  Task<> measure_delay();
  Task<> confirm_round_trip();
  Task<> detect_hung_drives();

  bool has_enough_headers() const;
  bool should_read_payload(uint32_t drive_index) const;
  bool is_resolved(uint32_t drive_index) const;
  bool has_enough_resolved_devices() const;
  bool is_awaiting_healthy_drive() const;
  Status check_best_root(const RootCheck& check) const;

  StoreContext& context_;
  RootSlotTable& slots_;
  StoredRoot best_root_;
  std::bitset<drive_count> failing_drives_;
  bool is_chosen_ = false;
  uint32_t expired_timeout_count_ = 0;  // Since enough headers were read.
  uint32_t started_read_count_ = 0;
  uint32_t hung_read_count_ = 0;  // Those of the first so many reads that have not ended are hung.
  TaskGroup tasks_{context_.condition};
};

}  // namespace dyad
