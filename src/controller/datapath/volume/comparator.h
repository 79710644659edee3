#pragma once

#include "common/base/check.h"
#include "controller/datapath/cache/volume_log.h"
#include "controller/datapath/home/home_reader.h"
#include "controller/frontend/common/io_request.h"

namespace dyad {

// Performs the comparison of a compare-and-write. A write that passes it discards the snapshot, and
// its own write starts in the callback that compares, which makes the pair atomic.
//
// Invariant: the snapshot is complete or being read, and no write has started since it was taken.
// It refers to no request, so the request may leave the queue at any time.
class Comparator : private HomeReadHandler {
 public:
  Comparator(VolumeLog& log, HomeStore& home) : log_(log), reader_(home, *this) {}

  // Returns nullopt until the result is known. No write-through may overlap the request.
  std::optional<IoStatus> compare_sectors(IoRequest& request);
  // Call it whenever a write starts.
  void discard_snapshot();

  void check_invariants() const {
    DCHECK_LE(snapshot_.length_bytes, page_bytes);
    DCHECK(snapshot_.length_bytes > 0 || snapshot_.pending_read_count == 0);
  }

 private:
  struct Snapshot {
    uint64_t offset_bytes = 0;
    uint64_t length_bytes = 0;  // 0: there is none.
    uint32_t pending_read_count = 0;
    bool is_raced = false;
    IoStatus status = IoStatus::ok;
  };

  bool take_snapshot(const IoRequest& request);
  void on_home_read(uint64_t tag, ReadOutcome outcome) override;

  VolumeLog& log_;
  HomeReader reader_;
  Snapshot snapshot_;
  std::array<std::byte, page_bytes> contents_{};
};

}  // namespace dyad
