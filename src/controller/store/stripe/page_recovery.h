// Reconstruction of pages that a drive has failed to return, or that fail their checksum.
//
// A drive does not report that it has returned wrong data, so the pointer's checksum decides which
// combination of columns is right. A page is lost only if none is, and no drive that has its row is
// failing (S10).
#pragma once

#include "controller/store/runtime/page_io.h"
#include "controller/store/runtime/store_context.h"

namespace dyad {

enum class UnitState : uint8_t {
  available,
  failed,    // Its drive is out of use, and may return.
  replaced,  // Its contents are gone.
};

UnitState get_unit_state(const StoreContext& context, const AllocationUnit& unit);

// `reads` are consecutive pages of one column, of at most 256 KiB. Pages that the drive returns
// with wrong data are written again.
Task<> recover_pages(StoreContext& context, SegmentLayout layout, std::span<PageRead> reads,
                     DriveCause cause);

}  // namespace dyad
