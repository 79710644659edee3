// Reconstruction of pages that a drive has failed to return in time, or that fail their checksum.
//
// A drive does not report that it has returned wrong data, so the pointer's checksum decides which
// combination of columns is right. A page is lost only if none is, and every drive that still has
// its row has answered (S10).
#pragma once

#include "controller/store/runtime/page_io.h"
#include "controller/store/stripe/unit_state.h"

namespace dyad {

struct UnreadRun {
  std::span<PageRead> reads;  // Consecutive pages of one column, of at most 256 KiB.
  bool is_damaged = false;    // Its drive has answered, with an error or with wrong data.
};

// Recovers the pages that are marked as lost, and clears their marks. It reads one column for each
// data column, and the rest only after another fault. It repairs a damaged run in the background.
Task<> recover_pages(StoreContext& context, const SegmentPool& pool, SegmentLayout layout,
                     UnreadRun run, DriveCause cause);

}  // namespace dyad
