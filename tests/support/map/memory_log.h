// Everything below a block map, in memory: segments that are reused, pages, and roots.
#pragma once

#include <map>
#include <set>

#include "controller/store/block_map/block_map.h"
#include "support/store/store_fixture.h"

namespace dyad {

struct LoggedPage {
  SummaryEntry summary;
  uint64_t checksum = 0;
  std::shared_ptr<std::optional<MapPage>> contents;  // Null for host data. Empty if it is lost.
};

struct LoggedSegment {
  uint16_t generation = 0;
  std::optional<StreamKind> stream;  // Unset if it is free.
  std::vector<LoggedPage> pages;
  int64_t live_page_count = 0;
};

// What a root makes durable.
struct LogState {
  std::string map_section;
  std::map<SegmentId, LoggedSegment> segments;
  size_t applied_count = 0;  // It stands for the volumes' LSNs.
};

// One holder. It starts from `durable_state`, and each commit replaces that.
class MemoryLog final : public SegmentPool,
                        public RootCommitter,
                        public PageWriter,
                        public PageReader {
 public:
  MemoryLog(StoreFixture& fixture, LogState& durable_state)
      : state(durable_state), holder_(fixture, {}), fixture_(fixture), durable_(durable_state) {}

  StoreContext& get_context() { return holder_.context; }
  MapServices get_services(MapPageCache& cache, const VersionCatalog& catalog) {
    return {get_context(), *this, *this, *this, *this, cache, catalog};
  }

  BlockPointer append_page(StreamKind stream, const MapKey& key, uint64_t checksum);
  // Returns null if the address's segment has been freed.
  LoggedPage* find_page(BlockAddress address);
  // Returns the closed segments that have no hold.
  std::vector<SegmentId> list_victims() const;
  // Commits a root, waits for the pins, and frees the segment (rule S7).
  Task<> free_segment(SegmentId id);
  Task<> sleep_randomly();
  // Returns the published pages of the map, by reading its trees.
  std::vector<LoggedPage*> list_map_pages();
  // Returns the first difference between the live page counts and the published map, if any.
  std::string check_live_page_counts();

  Task<SegmentLayout> allocate_segment(StreamKind /*stream*/) override { std::abort(); }
  void extend_segment(SegmentId /*id*/, const SegmentContents& /*contents*/) override {
    std::abort();
  }
  void close_segment(SegmentId /*id*/) override { std::abort(); }
  void release_segment(SegmentId /*id*/) override { std::abort(); }
  void convert_segment(SegmentId /*id*/) override { std::abort(); }
  void add_live_pages(SegmentId id, int32_t page_count) override;
  bool is_loaded(SegmentId id) const override { return loaded_ids_.contains(id); }
  Task<> load_segment(SegmentId id) override;
  std::optional<SegmentLayout> find_layout(SegmentId id) const override;

  const std::string& get_section(RootSection /*section*/) const override {
    return state.map_section;
  }
  size_t get_max_section_bytes(RootSection /*section*/) const override { return kib; }
  void publish_section(RootSection section, std::string section_state) override;
  Task<> commit_root() override;

  size_t get_stripe_page_count() const override { return segment_page_count; }
  Task<> write_batch(PageBatch& batch) override;
  Task<> read_pages(std::span<PageRead> reads, DriveCause cause) override;
  Task<bool> read_summary(SegmentContents /*contents*/,
                          std::vector<SummaryEntry>& /*entries*/) override {
    std::abort();
  }

  LogState state;
  size_t segment_page_count = 24;
  std::optional<Duration> read_latency;  // Random if unset.
  std::function<void()> on_publication;
  std::function<void(MutableBytes)> mutate_page;  // It runs on each page that is read.
  uint64_t write_count = 0;                       // Of batches and roots.
  uint64_t read_page_count = 0;
  uint64_t freed_page_read_count = 0;

 private:
  void add_holds(SegmentId id, int32_t hold_count) override { hold_counts_[id] += hold_count; }
  uint64_t begin_pin() override { return *pins_.insert(++last_pin_).first; }
  void end_pin(uint64_t token) override;

  TestHolder holder_;
  StoreFixture& fixture_;
  LogState& durable_;
  std::map<StreamKind, SegmentId> open_ids_;
  std::map<SegmentId, int32_t> hold_counts_;
  std::set<SegmentId> loaded_ids_;
  std::set<uint64_t> pins_;
  uint64_t last_pin_ = 0;
};

}  // namespace dyad
