// Finds the root that a new holder continues from (S6).
//
// Nothing depends on a root until the partition's marker or a volume's marker excludes the earlier
// ones. So any intact root that reaches all markers will do, and the search takes the first. It
// needs one readable copy, and has neither a quorum nor a timeout.
#pragma once

#include "common/base/status.h"
#include "controller/store/root/drive_slots.h"
#include "controller/store/runtime/store_context.h"

namespace dyad {

// Fails if a root with these sections lacks a checkpoint that a volume's marker records.
using RootCheck = std::function<Status(const RootSections&)>;

// Until it is destroyed, it also finds out which slots may be overwritten.
class RootSearch {
 public:
  // `check` may be null.
  RootSearch(StoreContext& context, RootSlotTable& slots, RootCheck check);

  // Waits, with a NamedWait, until a drive returns an acceptable root. The sections are empty in a
  // new partition. Returns nullopt if only abandoned drives can have one.
  Task<std::optional<RootSections>> choose_root();

 private:
  Task<> inspect_drive(uint32_t drive_index);
  Task<> read_until_successful(DriveRange range, MutableBytes destination);
  void offer_root(RootRank rank, RootSections sections);
  bool is_root_lost() const;
  Task<> report_wait();

  StoreContext& context_;
  RootSlotTable& slots_;
  const RootCheck check_;
  const RootRank marked_rank_;
  std::optional<RootSections> chosen_sections_;
  TaskGroup tasks_{context_.condition};
};

}  // namespace dyad
