#pragma once

#include "common/base/check.h"
#include "controller/datapath/backing_store/backing_store.h"
#include "controller/datapath/cache/volume_log.h"
#include "controller/frontend/common/io_request.h"

namespace dyad {

// Performs the comparison of a compare-and-write. A write that passes it discards the snapshot, and
// its own write starts in the callback that compares, which makes the pair atomic.
//
// Invariant: the snapshot is complete or being read, and no overlapping write has started since it
// was taken. It refers to no request, so the request may leave the queue at any time.
class Comparator : private StoreReadHandler {
 public:
  Comparator(VolumeLog& log, BackingStore& store)
      : log_(log), reader_(store.create_reader(*this)) {}

  // Returns whether `request` must wait for another request's comparison.
  bool blocks_write(const IoRequest& request, TimePoint now) const;
  // Returns nullopt until the result is known. No write-through may overlap the request.
  std::optional<IoStatus> compare_sectors(IoRequest& request, TimePoint now);
  // Call it whenever a write starts.
  void note_started_write(TimePoint now);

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

  // The range of an unfinished comparison. No write to it starts before expiry_time, so the
  // comparison keeps its progress while its request is retried.
  struct RangeLock {
    uint64_t offset_bytes = 0;
    uint64_t length_bytes = 0;
    Lsn last_lsn = 0;  // The end of the log when the range was locked.
    TimePoint expiry_time = TimePoint::min();
  };

  void discard_snapshot();
  bool take_snapshot(const IoRequest& request);
  void on_store_read(uint64_t tag, ReadOutcome outcome) override;

  VolumeLog& log_;
  const std::unique_ptr<StoreReader> reader_;
  RangeLock lock_;
  Snapshot snapshot_;
  std::array<std::byte, page_bytes> contents_{};
};

}  // namespace dyad
