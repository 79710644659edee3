#include "controller/store/segments/victim_chooser.h"

#include "common/base/work_meter.h"
#include "controller/store/stripe/stream_writer.h"

namespace dyad {
namespace {

constexpr uint32_t segments_per_candidate = 1024;
constexpr uint32_t rating_slice_segment_count = 2048;

uint32_t count_reusable_pages(const StoreContext& context, const SegmentEntry& entry) {
  const std::span<const PackedUnit> units = entry.get_units();
  const size_t reusable_unit_count = std::ranges::count_if(units, [&](PackedUnit unit) {
    return !context.assignment.drives[unit.drive_index].is_failed &&
           !context.drives.is_suspect(unit.drive_index);
  });
  return get_page_capacity(context.get_geometry(), entry.data_width) * reusable_unit_count /
         units.size();
}

}  // namespace

SegmentInfo describe_segment(const StoreContext& context, const SegmentCatalog& catalog,
                             SegmentId id) {
  const SegmentEntry entry = catalog.get_entry(id);
  return {.layout = entry.get_layout(id),
          .stream = entry.stream,
          .contents = {entry.row_count, entry.last_summary},
          .live_page_count = catalog.get_live_count(id),
          .page_capacity = get_page_capacity(context.get_geometry(), entry.data_width),
          .reusable_page_count = count_reusable_pages(context, entry),
          .evacuation_cause = entry.evacuation_cause};
}

Task<std::optional<SegmentInfo>> VictimChooser::choose_victim(
    VictimPolicy policy, std::function<bool(SegmentId)> is_busy) {
  for (;;) {
    if (candidates_.empty() || policy != candidate_policy_) {
      co_await find_candidates(policy, is_busy);
      if (candidates_.empty()) {
        co_return std::nullopt;
      }
    }
    const Candidate candidate = candidates_.back();
    candidates_.pop_back();
    const std::optional<Candidate> rating = rate_segment(candidate.id, policy);
    if (rating && rating->generation == candidate.generation && !is_busy(candidate.id)) {
      co_return describe_segment(context_, catalog_, candidate.id);
    }
  }
}

std::optional<VictimChooser::Candidate> VictimChooser::rate_segment(SegmentId id,
                                                                    VictimPolicy policy) const {
  const SegmentEntry entry = catalog_.get_entry(id);
  if (entry.stream != StreamKind::destage && entry.stream != StreamKind::moved &&
      entry.stream != StreamKind::map) {
    return std::nullopt;
  }
  const double capacity = std::max(count_reusable_pages(context_, entry), 1U);
  const double live_count = catalog_.get_live_count(id);
  if (policy == VictimPolicy::evacuation ? !units_.must_evacuate(entry) : live_count >= capacity) {
    return std::nullopt;
  }
  // An empty segment costs nearly nothing, so it goes first whatever its age.
  const double age =
      live_count == 0 ? 0x1p33 : catalog_.get_totals().allocation_count - entry.write_time;
  const double weight = policy == VictimPolicy::cost_benefit ? age + 1 : 1;
  return Candidate{weight * (capacity - live_count) / (capacity + live_count), id,
                   entry.generation};
}

Task<> VictimChooser::find_candidates(VictimPolicy policy,
                                      const std::function<bool(SegmentId)>& is_busy) {
  const size_t max_count = 1 + catalog_.get_totals().id_limit / segments_per_candidate;
  std::vector<Candidate> heap;  // The worst first.
  for (SegmentId id = 1; id < catalog_.get_totals().id_limit; ++id) {
    const std::optional<Candidate> candidate = rate_segment(id, policy);
    if (candidate && (heap.size() < max_count || *candidate > heap.front()) && !is_busy(id)) {
      if (heap.size() == max_count) {
        std::ranges::pop_heap(heap, std::greater());
        heap.pop_back();
      }
      heap.push_back(*candidate);
      std::ranges::push_heap(heap, std::greater());
    }
    charge_work(record_visit_cost);
    if (id % rating_slice_segment_count == 0) {
      co_await context_.condition.sleep_for({});
    }
  }
  std::ranges::sort(heap);
  candidates_ = std::move(heap);
  candidate_policy_ = policy;
}

}  // namespace dyad
