// Decides reads whose cluster is unknown: zeros that several writes could have produced, and data
// of a retried write, which has one cluster per attempt that took effect.
//
// That problem is NP-complete, so each read is searched together with only the previous few.
// Leaving reads out never creates a violation, so every violation found is real.
#pragma once

#include "lab/history/cluster.h"

namespace dyad::history {

class AttributionSearch {
 public:
  enum class Verdict : uint8_t { consistent, inconsistent, undecided };

  // `clusters` hold all other reads. `completion_order` has their earliest completions, ascending.
  AttributionSearch(std::span<const Cluster> clusters,
                    std::span<const ClusterTime> completion_order);

  // Call it in issue order. `candidates` are the writes that `read` may have returned; both must
  // outlive the search.
  Verdict add_read(const Access& read, std::span<const ClusterIndex> candidates);

 private:
  struct AmbiguousRead {
    const Access* access;
    std::span<const ClusterIndex> candidates;
  };

  // A zone after a read was attributed to it. Effect 0 is the write's cluster in `clusters_`.
  struct Attribution {
    ClusterIndex cluster_index;
    uint32_t effect_index;
    Zone zone;
  };

  bool attribute_reads(std::span<const AmbiguousRead> reads);
  const Attribution* find_attribution(ClusterIndex cluster_index, uint32_t effect_index) const;
  Zone get_zone(ClusterIndex cluster_index, uint32_t effect_index) const;
  bool has_conflict(const Attribution& attribution) const;

  std::span<const Cluster> clusters_;
  std::span<const ClusterTime> completion_order_;
  std::vector<LatestClusterTimes> latest_issues_;  // Of each prefix of completion_order_.
  std::vector<AmbiguousRead> window_;
  std::vector<Attribution> attributions_;
  uint32_t step_count_ = 0;
};

}  // namespace dyad::history
