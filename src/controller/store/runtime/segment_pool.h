// A partition's segments, as the streams see them.
//
//   free -> open (allocate_segment) -> closed (close_segment) -> released (release_segment) -> free
//
// Invariants:
// - A new holder finds every inherited segment closed, with the contents that the root gives (S2).
//   One that the root does not show as allocated is free.
// - Live page counts only choose victims. A segment is released only by a caller that has shown
//   that no published state refers to it.
// - A released segment is free once a root that began later is committed, and every SegmentPin that
//   existed at the release has ended (S7).
#pragma once

#include <utility>

#include "common/io/task.h"
#include "controller/store/format/segment.h"

namespace dyad {

class SegmentPool {
 public:
  virtual ~SegmentPool() = default;

  // Waits until a segment is free. Its units are on distinct devices, none of them suspect if that
  // is possible (S3). They hold arbitrary old data.
  virtual Task<SegmentLayout> allocate_segment(StreamKind stream) = 0;
  // Call it when more stripes of an open segment have become durable.
  virtual void extend_segment(SegmentId id, const SegmentContents& contents) = 0;
  virtual void close_segment(SegmentId id) = 0;
  virtual void release_segment(SegmentId id) = 0;
  // Moves a closed and loaded segment of the journal to the destage stream, with its contents.
  virtual void convert_segment(SegmentId id) = 0;
  virtual void add_live_pages(SegmentId id, int32_t page_count) = 0;

  // Returns whether find_layout can answer without a read of the segment table. It then always can.
  virtual bool is_loaded(SegmentId id) const = 0;
  virtual Task<> load_segment(SegmentId id) = 0;
  // Returns nullopt if the segment is free or does not exist.
  virtual std::optional<SegmentLayout> find_layout(SegmentId id) const = 0;
  // Returns whether the segment's entry was on abandoned drives. It is loaded, and counts as free.
  virtual bool is_entry_lost(SegmentId /*id*/) const { return false; }
  // Call it when a page is lost. The segment is then evacuated, which records the loss in the map.
  virtual void report_damage(const SegmentLayout& /*layout*/) {}

 private:
  friend class SegmentHold;
  friend class SegmentPin;

  virtual void add_holds(SegmentId id, int32_t hold_count) = 0;
  virtual uint64_t begin_pin() = 0;
  virtual void end_pin(uint64_t token) = 0;
};

// Keeps the collector from choosing a segment that has pages which their owner does not know yet.
class SegmentHold {
 public:
  SegmentHold(SegmentPool& pool, SegmentId id) : pool_(&pool), id_(id) { pool.add_holds(id, 1); }
  SegmentHold(SegmentHold&& other) noexcept
      : pool_(std::exchange(other.pool_, nullptr)), id_(other.id_) {}
  ~SegmentHold() {
    if (pool_ != nullptr) {
      pool_->add_holds(id_, -1);
    }
  }

 private:
  SegmentPool* pool_;
  SegmentId id_;
};

// Keeps every pointer that is looked up during its life readable. Take it before the lookup. It
// costs two counter updates, and delays the reuse of all segments that are released meanwhile.
class SegmentPin {
 public:
  explicit SegmentPin(SegmentPool& pool) : pool_(pool), token_(pool.begin_pin()) {}
  SegmentPin(const SegmentPin&) = delete;
  SegmentPin& operator=(const SegmentPin&) = delete;
  ~SegmentPin() { pool_.end_pin(token_); }

 private:
  SegmentPool& pool_;
  const uint64_t token_;
};

}  // namespace dyad
