#include "lab/history/attribution_search.h"

namespace dyad::history {
namespace {

constexpr size_t max_window_size = 8;
constexpr uint32_t max_step_count = 50'000;

}  // namespace

AttributionSearch::AttributionSearch(std::span<const Cluster> clusters,
                                     std::span<const ClusterTime> completion_order)
    : clusters_(clusters), completion_order_(completion_order) {
  LatestClusterTimes latest;
  latest_issues_.push_back(latest);
  for (const ClusterTime& entry : completion_order) {
    latest.add_time({clusters[entry.cluster_index].zone.latest_issue, entry.cluster_index});
    latest_issues_.push_back(latest);
  }
}

AttributionSearch::Verdict AttributionSearch::add_read(const Access& read,
                                                       std::span<const ClusterIndex> candidates) {
  if (window_.size() == max_window_size) {
    window_.pop_back();
  }
  window_.insert(window_.begin(), {.access = &read, .candidates = candidates});
  attributions_.clear();
  step_count_ = 0;
  if (attribute_reads(window_)) {
    return Verdict::consistent;
  }
  window_.erase(window_.begin());
  return step_count_ > max_step_count ? Verdict::undecided : Verdict::inconsistent;
}

bool AttributionSearch::attribute_reads(std::span<const AmbiguousRead> reads) {
  if (reads.empty()) {
    return true;
  }
  for (const ClusterIndex cluster_index : reads.front().candidates) {
    const uint32_t attempt_count = clusters_[cluster_index].write.attempt_count;
    for (uint32_t effect_index = 0; effect_index < attempt_count; ++effect_index) {
      if (++step_count_ > max_step_count) {
        return false;
      }
      if (effect_index > 1 && find_attribution(cluster_index, effect_index - 1) == nullptr) {
        break;  // Effects without reads are interchangeable, and one has been tried.
      }
      Attribution attribution{cluster_index, effect_index, get_zone(cluster_index, effect_index)};
      attribution.zone.add_access(*reads.front().access);
      if (has_conflict(attribution)) {
        continue;
      }
      attributions_.push_back(attribution);
      if (attribute_reads(reads.subspan(1))) {
        return true;
      }
      attributions_.pop_back();
    }
  }
  return false;
}

const AttributionSearch::Attribution* AttributionSearch::find_attribution(
    ClusterIndex cluster_index, uint32_t effect_index) const {
  const auto latest =
      std::find_if(attributions_.rbegin(), attributions_.rend(), [&](const Attribution& entry) {
        return entry.cluster_index == cluster_index && entry.effect_index == effect_index;
      });
  return latest == attributions_.rend() ? nullptr : &*latest;
}

Zone AttributionSearch::get_zone(ClusterIndex cluster_index, uint32_t effect_index) const {
  if (const Attribution* attribution = find_attribution(cluster_index, effect_index)) {
    return attribution->zone;
  }
  const Cluster& cluster = clusters_[cluster_index];
  Zone zone = effect_index == 0 ? cluster.zone : Zone();
  zone.add_access(cluster.write);
  return zone;
}

bool AttributionSearch::has_conflict(const Attribution& attribution) const {
  const Zone& zone = attribution.zone;
  const auto predecessor_count =
      std::ranges::lower_bound(completion_order_, zone.latest_issue, {}, &ClusterTime::time) -
      completion_order_.begin();
  const ClusterIndex own_index = attribution.effect_index == 0
                                     ? attribution.cluster_index
                                     : std::numeric_limits<ClusterIndex>::max();
  if (latest_issues_[predecessor_count].get_latest_except(own_index).time >
      zone.earliest_completion) {
    return true;
  }
  return std::ranges::any_of(attributions_, [&](const Attribution& other) {
    return (other.cluster_index != attribution.cluster_index ||
            other.effect_index != attribution.effect_index) &&
           zone.must_precede(other.zone) && other.zone.must_precede(zone);
  });
}

}  // namespace dyad::history
