// A segment pool and a root for one holder. A crash keeps only what a root has committed, and a
// released segment's ID and units are reused first, with their old contents.
#pragma once

#include <map>
#include <numeric>
#include <set>

#include "common/base/check.h"
#include "controller/store/runtime/root_committer.h"
#include "controller/store/runtime/segment_pool.h"
#include "support/store/store_fixture.h"

namespace dyad {

struct DurableRoot {
  std::string section;
  std::map<SegmentId, SegmentLayout> layouts;
  uint64_t commit_count = 0;
};

class RecyclingStore final : public SegmentPool, public RootCommitter {
 public:
  RecyclingStore(StoreContext& context, sim::Random& random, DurableRoot& durable,
                 size_t max_section_bytes)
      : context_(context),
        random_(random),
        durable_(durable),
        max_section_bytes_(max_section_bytes),
        state_(durable) {}

  Task<SegmentLayout> allocate_segment(StreamKind /*stream*/) override {
    const StoreGeometry& geometry = context_.get_geometry();
    SegmentLayout layout{.id = 1,
                         .data_width = static_cast<uint8_t>(geometry.data_width),
                         .parity_count = static_cast<uint8_t>(geometry.parity_count)};
    while (state_.layouts.contains(layout.id) || durable_.layouts.contains(layout.id) ||
           committing_.layouts.contains(layout.id) || pinned_ids_.contains(layout.id)) {
      ++layout.id;
    }
    for (uint32_t column = 0; column < layout.get_column_count(); ++column) {
      const auto drive_index = static_cast<uint8_t>((layout.id * 7 + column) % drive_count);
      layout.units[column] = {.unit_index = layout.id, .drive_index = drive_index};
    }
    open_ids_.insert(layout.id);
    co_return state_.layouts[layout.id] = layout;
  }
  void extend_segment(SegmentId /*id*/, const SegmentContents& /*contents*/) override {}
  void close_segment(SegmentId id) override { CHECK(open_ids_.erase(id) == 1); }
  void release_segment(SegmentId id) override {
    CHECK(!open_ids_.contains(id) && state_.layouts.erase(id) == 1);
    if (pin_count_ > 0) {
      pinned_ids_.insert(id);
    }
  }
  void convert_segment(SegmentId /*id*/) override { std::abort(); }
  void add_live_pages(SegmentId /*id*/, int32_t /*page_count*/) override {}
  bool is_loaded(SegmentId /*id*/) const override { return true; }
  Task<> load_segment(SegmentId /*id*/) override { co_return; }
  std::optional<SegmentLayout> find_layout(SegmentId id) const override {
    const auto layout = state_.layouts.find(id);
    return layout != state_.layouts.end() ? std::optional(layout->second) : std::nullopt;
  }

  const std::string& get_section(RootSection /*section*/) const override { return state_.section; }
  size_t get_max_section_bytes(RootSection /*section*/) const override {
    return max_section_bytes_;
  }
  void publish_section(RootSection /*section*/, std::string state) override {
    CHECK_LE(state.size(), max_section_bytes_);
    state_.section = std::move(state);
  }
  // The root is durable some time before its committer learns that.
  Task<> commit_root() override {
    committing_ = state_;
    committing_.commit_count = ++state_.commit_count;
    co_await context_.condition.sleep_for(random_.draw_duration(50us, 2ms));
    durable_ = committing_;
    co_await context_.condition.sleep_for(random_.draw_duration(20us, 200us));
  }

  size_t get_segment_count() const { return state_.layouts.size(); }

 private:
  void add_holds(SegmentId /*id*/, int32_t /*hold_count*/) override {}
  uint64_t begin_pin() override { return ++pin_count_; }
  void end_pin(uint64_t /*token*/) override {
    if (--pin_count_ == 0) {
      pinned_ids_.clear();
    }
  }

  StoreContext& context_;
  sim::Random& random_;
  DurableRoot& durable_;
  const size_t max_section_bytes_;
  DurableRoot state_;
  DurableRoot committing_;
  std::set<SegmentId> open_ids_;
  std::set<SegmentId> pinned_ids_;
  uint64_t pin_count_ = 0;
};

}  // namespace dyad
