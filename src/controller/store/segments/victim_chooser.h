// Chooses the segments that the collector empties.
//
// A scan of the table keeps its best thousandth as candidates, so a choice costs about a thousand
// entries whatever the table's size. A table below that size is scanned for every choice.
#pragma once

#include "controller/store/segments/segment_catalog.h"
#include "controller/store/segments/unit_allocator.h"

namespace dyad {

struct SegmentInfo {
  SegmentLayout layout;
  StreamKind stream = StreamKind::destage;
  SegmentContents contents;
  uint32_t live_page_count = 0;
  uint32_t page_capacity = 0;  // What full stripes would hold, without their summaries.
  // The part of it that a release gains: allocation avoids the units of failed and suspect drives.
  uint32_t reusable_page_count = 0;
  EvacuationCause evacuation_cause{};
};

enum class VictimPolicy : uint8_t {
  cost_benefit,  // The highest age * (1 - utilization) / (1 + utilization).
  greedy,        // The lowest utilization, for a pool that is nearly full.
  evacuation,    // Any segment with a unit in the draining region, even a full one.
};

// The entry and the live count of `id` must be loaded, and the entry in use.
SegmentInfo describe_segment(const StoreContext& context, const SegmentCatalog& catalog,
                             SegmentId id);

class VictimChooser {
 public:
  VictimChooser(StoreContext& context, const SegmentCatalog& catalog, const UnitAllocator& units)
      : context_(context), catalog_(catalog), units_(units) {}

  // All pages must be loaded. Returns nullopt if every segment that is not busy is full, or not to
  // be evacuated.
  Task<std::optional<SegmentInfo>> choose_victim(VictimPolicy policy,
                                                 std::function<bool(SegmentId)> is_busy);

 private:
  struct Candidate {
    double score = 0;
    SegmentId id = 0;
    uint16_t generation = 0;

    auto operator<=>(const Candidate&) const = default;
  };

  std::optional<Candidate> rate_segment(SegmentId id, VictimPolicy policy) const;
  Task<> find_candidates(VictimPolicy policy, const std::function<bool(SegmentId)>& is_busy);

  StoreContext& context_;
  const SegmentCatalog& catalog_;
  const UnitAllocator& units_;
  VictimPolicy candidate_policy_ = VictimPolicy::cost_benefit;
  std::vector<Candidate> candidates_;  // The best last.
};

}  // namespace dyad
