// Reconstruction of pages that a drive has failed to return in time, or that fail their checksum.
//
// A drive does not report that it has returned wrong data, so the pointer's checksum decides which
// combination of columns is right. A page is lost only if none is, and every drive that still has
// its row has answered (S10).
#pragma once

#include "controller/store/runtime/page_io.h"
#include "controller/store/stripe/unit_state.h"

namespace dyad {

// `reads` are consecutive pages of one column, of at most 256 KiB. It recovers those that are
// marked as lost, and clears their marks. It reads one column for each data column, and the rest
// only after another fault. Unless the drive is bypassed, the pages are written back in the
// background.
Task<> recover_pages(StoreContext& context, const SegmentPool& pool, SegmentLayout layout,
                     std::span<PageRead> reads, DriveCause cause);

}  // namespace dyad
