// A partition whose holder has only its roots and its segment table.
#pragma once

#include "controller/store/segments/segment_store.h"
#include "support/store/partition_fixture.h"

namespace dyad {

struct SegmentHolder : TestHolder {
  using TestHolder::TestHolder;

  SegmentStore store{context};
};

struct SegmentArray : StoreFixture {
  explicit SegmentArray(PartitionAssignment first_assignment, uint64_t seed = 1)
      : StoreFixture(seed), assignment(std::move(first_assignment)) {}

  bool choose_root() {
    holder.emplace(*this, begin_next_epoch(assignment, media));
    return run_task(holder->store.open());
  }
  bool commit_root() { return run_task(holder->store.get_roots().commit_root()); }
  bool take_over() { return choose_root() && commit_root(); }
  SegmentTable& get_table() { return holder->store.get_table(); }

  // Gives the holder the changes of `assignment`.
  void publish_assignment() {
    holder->context.assignment = assignment;
    holder->context.condition.notify();
  }
  // Returns closed segments. It stops early if an allocation waits for a second.
  std::vector<SegmentLayout> allocate_segments(StreamKind stream, size_t max_count = SIZE_MAX) {
    std::vector<SegmentLayout> layouts;
    while (layouts.size() < max_count) {
      const std::optional<SegmentLayout> layout =
          run_task(get_table().allocate_segment(stream), 1s);
      if (!layout) {
        break;
      }
      get_table().close_segment(layout->id);
      layouts.push_back(*layout);
    }
    return layouts;
  }
  // Returns whether every released segment has become free.
  bool wait_for_releases(Duration timeout = 60s) {
    return run_until([this] { return get_table().get_usage().releasing_bytes == 0; }, timeout);
  }

  PartitionAssignment assignment;
  std::optional<SegmentHolder> holder;
};

}  // namespace dyad
