#pragma once

#include <map>

#include "controller/store/runtime/segment_pool.h"
#include "controller/store/runtime/store_context.h"

namespace dyad {

// A pool without a stored table, for tests of the streams. It never reuses a unit, and checks the
// order of its calls. `segments` outlasts a holder, and stands for the segment table.
class MemorySegmentPool final : public SegmentPool {
 public:
  struct Segment {
    SegmentLayout layout;
    StreamKind stream = StreamKind::destage;
    SegmentContents contents;
    bool is_open = true;
    bool is_released = false;
    int32_t live_page_count = 0;
    int32_t hold_count = 0;
  };
  using Segments = std::map<SegmentId, Segment>;

  MemorySegmentPool(StoreContext& context, Segments& segments);

  Task<SegmentLayout> allocate_segment(StreamKind stream) override;
  void extend_segment(SegmentId id, const SegmentContents& contents) override;
  void close_segment(SegmentId id) override;
  void release_segment(SegmentId id) override;
  void convert_segment(SegmentId /*id*/) override { std::abort(); }
  void add_live_pages(SegmentId id, int32_t page_count) override {
    segments_.at(id).live_page_count += page_count;
  }
  bool is_loaded(SegmentId /*id*/) const override { return true; }
  Task<> load_segment(SegmentId /*id*/) override { co_return; }
  std::optional<SegmentLayout> find_layout(SegmentId id) const override;

 private:
  void add_holds(SegmentId id, int32_t hold_count) override {
    segments_.at(id).hold_count += hold_count;
  }
  uint64_t begin_pin() override { return 0; }
  void end_pin(uint64_t /*token*/) override {}

  StoreContext& context_;
  Segments& segments_;
};

}  // namespace dyad
