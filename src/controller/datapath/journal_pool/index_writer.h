#pragma once

#include "controller/datapath/journal_pool/pool_assignment.h"
#include "controller/datapath/journal_pool/segment.h"

namespace dyad {

// Appends the entries of counted groups to their segments' indexes, and seals closed segments. A
// segment has one index write in flight, which is repeated until it succeeds or the segment is
// freed.
class IndexWriter : private DriveCompletionHandler {
 public:
  using OnWrite = Callback<void(Segment&, std::span<IndexEntry>, DriveStatus)>;

  // `on_write` gets the entries and the result of each write.
  IndexWriter(DriveQueue& queue, const PoolAssignment& pool, std::span<Segment> segments,
              OnWrite on_write)
      : port_(queue, pool.get_own_half(), *this),
        index_bytes_(pool.layout.get_index_bytes()),
        segments_(segments),
        on_write_(std::move(on_write)) {}

  // Returns whether the index can take `entry_count` more entries, and still be sealed.
  bool has_space(const Segment& segment, size_t entry_count) const;
  // Starts the writes that are due. Returns whether any is due or in flight.
  bool write_indexes(bool repeats_failed_writes);

 private:
  void write_index(Segment& segment);
  void on_drive_completion(uint64_t segment_index, DriveStatus status, Bytes data) override;

  DrivePort port_;
  const uint32_t index_bytes_;
  const std::span<Segment> segments_;
  OnWrite on_write_;
};

}  // namespace dyad
