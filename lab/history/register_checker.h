#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "lab/history/checker.h"
#include "lab/history/cluster.h"

namespace dyad::history {

// From its watermark on, a run may have issued writes that its history lacks.
struct HostRun {
  uint32_t history_index = 0;
  WriteId first_write_id = 0;
  TimePoint watermark;
  bool has_zeroing_writes = false;
};

struct ReadViolation {
  ViolationKind kind = ViolationKind::stale_read;
  Access read;
  std::optional<Access> returned_write;  // Its issue_time is TimePoint::min() for initial contents.
  std::optional<Cluster> missed_cluster;
};

// Checks sectors that all have the same accesses, in O(n log n) time. lab/history/cluster.h has the
// criterion. An instance reuses its memory from one call to the next.
class RegisterChecker {
 public:
  explicit RegisterChecker(std::span<const HostRun> runs) : runs_(runs) {}

  // The result is valid until the next call.
  std::span<const ReadViolation> check_accesses(std::span<const Access* const> accesses);

  uint64_t get_undecided_read_count() const { return undecided_read_count_; }

 private:
  struct Read {
    TimePoint issue_time;
    const Access* access = nullptr;
    std::optional<ClusterIndex> cluster_index;
  };

  // Its candidates follow those of the previous ambiguous read in `candidates_`.
  struct AmbiguousRead {
    const Access* access;
    size_t candidate_count;
  };

  void build_clusters(std::span<const Access* const> accesses);
  ClusterIndex add_cluster(const Access& write);
  ClusterIndex add_unrecorded_write(const HostRun& run, WriteId write_id);
  void sort_clusters_by_completion();

  void attribute_read(Read& read);
  bool may_follow_zero_write(const Access& read) const;
  std::optional<ClusterIndex> find_unique_source(const Access& read);
  void append_zero_candidates(const Access& read);

  void check_attributed_reads();
  void check_ambiguous_reads();

  std::span<const HostRun> runs_;
  uint64_t undecided_read_count_ = 0;

  std::vector<Read> reads_;        // In issue order.
  std::vector<Cluster> clusters_;  // The first stands for the initial contents.
  std::optional<WriteId> initial_contents_;
  absl::flat_hash_map<WriteId, ClusterIndex> cluster_indexes_;
  std::vector<ClusterTime> completion_order_;
  std::vector<AmbiguousRead> ambiguous_reads_;
  std::vector<ClusterIndex> candidates_;
  std::vector<ReadViolation> violations_;
  TimePoint first_zero_write_issue_;

  // The state of append_zero_candidates, which follows the reads through time.
  std::vector<ClusterTime> future_zero_writes_;  // By descending issue time.
  std::vector<ClusterIndex> current_zero_writes_;
  ClusterIndex superseded_zero_write_ = 0;
  size_t acknowledged_count_ = 0;        // A prefix of completion_order_.
  TimePoint latest_acknowledged_issue_;  // Of that prefix.
};

}  // namespace dyad::history
