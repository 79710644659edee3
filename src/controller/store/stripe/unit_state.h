#pragma once

#include "controller/store/format/segment.h"
#include "controller/store/runtime/store_context.h"
#include "controller/store/stripe/erasure_code.h"

namespace dyad {

enum class UnitState : uint8_t {
  available,
  failed,    // Its drive is out of use, and may return.
  replaced,  // Its contents are gone.
};

inline UnitState get_unit_state(const StoreContext& context, const AllocationUnit& unit) {
  const DriveDescription& drive = context.assignment.drives[unit.drive_index];
  if (drive.incarnation != unit.drive_incarnation) {
    return UnitState::replaced;
  }
  return drive.is_failed ? UnitState::failed : UnitState::available;
}

// Returns whether a reconstruction from other columns is likely to end sooner than a read of it.
inline bool is_unit_bypassed(const StoreContext& context, const AllocationUnit& unit) {
  return get_unit_state(context, unit) != UnitState::available ||
         context.drives.get_condition(unit.drive_index) >= DriveCondition::slow;
}

// Returns the columns that a rebuild must replace.
inline ColumnSet find_missing_columns(const StoreContext& context, const SegmentLayout& layout) {
  ColumnSet columns;
  for (uint32_t column = 0; column < layout.get_column_count(); ++column) {
    columns[column] = get_unit_state(context, layout.units[column]) != UnitState::available;
  }
  return columns;
}

// Returns whether more of the segment is gone than its parity covers. That implies an operator's
// consent, since only abandon_drives can cause it (S10).
inline bool is_abandoned(const StoreContext& context, const SegmentLayout& layout) {
  return std::ranges::count_if(std::span(layout.units).first(layout.get_column_count()),
                               [&](const AllocationUnit& unit) {
                                 return get_unit_state(context, unit) == UnitState::replaced;
                               }) > layout.parity_count;
}

}  // namespace dyad
