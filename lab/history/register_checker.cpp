#include "lab/history/register_checker.h"

#include "lab/history/attribution_search.h"

namespace dyad::history {
namespace {

constexpr ClusterIndex initial_cluster_index = 0;

ViolationKind classify_missed_write(const Access& read, const Cluster& missed) {
  if (missed.write.completion_time >= read.issue_time) {
    return ViolationKind::read_inversion;
  }
  return missed.last_read_issue_time >= read.issue_time ? ViolationKind::stale_read
                                                        : ViolationKind::lost_write;
}

}  // namespace

std::span<const ReadViolation> RegisterChecker::check_accesses(
    std::span<const Access* const> accesses) {
  reads_.clear();
  for (const Access* access : accesses) {
    if (access->is_read) {
      reads_.push_back({.issue_time = access->issue_time, .access = access});
    }
  }
  if (reads_.empty()) {
    return {};
  }
  std::ranges::sort(reads_, {}, &Read::issue_time);

  violations_.clear();
  ambiguous_reads_.clear();
  candidates_.clear();
  build_clusters(accesses);
  for (Read& read : reads_) {
    attribute_read(read);
  }
  sort_clusters_by_completion();
  check_attributed_reads();
  if (!ambiguous_reads_.empty()) {
    check_ambiguous_reads();
  }
  return violations_;
}

void RegisterChecker::build_clusters(std::span<const Access* const> accesses) {
  clusters_.clear();
  cluster_indexes_.clear();
  cluster_indexes_.reserve(accesses.size() - reads_.size());
  future_zero_writes_.clear();
  initial_contents_.reset();

  clusters_.push_back(
      {.write = {.issue_time = TimePoint::min(), .completion_time = TimePoint::min()},
       .zone = {.earliest_completion = TimePoint::min()}});
  for (const Access* access : accesses) {
    if (!access->is_read) {
      add_cluster(*access);
    }
  }
  for (const HostRun& run : runs_) {
    if (run.has_zeroing_writes && run.watermark != final_watermark) {
      add_unrecorded_write(run, zero_contents);
    }
  }

  first_zero_write_issue_ = TimePoint::max();
  if (!future_zero_writes_.empty()) {
    std::ranges::sort(future_zero_writes_, std::greater());
    first_zero_write_issue_ = future_zero_writes_.back().time;
    sort_clusters_by_completion();
    current_zero_writes_.assign(1, initial_cluster_index);
    acknowledged_count_ = 0;
    latest_acknowledged_issue_ = TimePoint::min();
    // append_zero_candidates must know whether the initial contents can be zeros.
    for (const Read& read : reads_) {
      find_unique_source(*read.access);
    }
  }
}

ClusterIndex RegisterChecker::add_cluster(const Access& write) {
  const auto index = static_cast<ClusterIndex>(clusters_.size());
  clusters_.push_back({.write = write});
  clusters_.back().zone.add_access(write);
  if (write.write_id == zero_contents) {
    future_zero_writes_.push_back({write.issue_time, index});
  } else {
    cluster_indexes_.emplace(write.write_id, index);
  }
  return index;
}

ClusterIndex RegisterChecker::add_unrecorded_write(const HostRun& run, WriteId write_id) {
  return add_cluster({.issue_time = run.watermark,
                      .completion_time = TimePoint::max(),
                      .write_id = write_id,
                      .history_index = run.history_index,
                      .attempt_count = unlimited_attempts});
}

void RegisterChecker::sort_clusters_by_completion() {
  completion_order_.clear();
  for (ClusterIndex index = 0; index < clusters_.size(); ++index) {
    completion_order_.push_back({clusters_[index].zone.earliest_completion, index});
  }
  std::ranges::sort(completion_order_, {}, &ClusterTime::time);
}

bool RegisterChecker::may_follow_zero_write(const Access& read) const {
  return read.write_id == zero_contents && read.completion_time >= first_zero_write_issue_;
}

void RegisterChecker::attribute_read(Read& read) {
  const Access& access = *read.access;
  const size_t previous_count = candidates_.size();
  if (may_follow_zero_write(access)) {
    append_zero_candidates(access);
  } else if (const std::optional<ClusterIndex> source = find_unique_source(access)) {
    candidates_.push_back(*source);
  } else {
    violations_.push_back({.kind = ViolationKind::unexplained_data, .read = access});
    return;
  }

  const size_t candidate_count = candidates_.size() - previous_count;
  Cluster& cluster = clusters_[candidates_.back()];
  const Access& write = cluster.write;
  if (access.completion_time < write.issue_time) {
    violations_.push_back(
        {.kind = ViolationKind::future_read, .read = access, .returned_write = write});
  } else if (candidate_count > 1 ||
             (write.attempt_count > 1 && access.issue_time <= write.completion_time)) {
    ambiguous_reads_.push_back({.access = &access, .candidate_count = candidate_count});
    return;
  } else {
    read.cluster_index = candidates_.back();
    cluster.zone.earliest_completion =
        std::min(cluster.zone.earliest_completion, access.completion_time);
    cluster.last_read_issue_time = access.issue_time;
  }
  candidates_.resize(previous_count);
}

// The first read that no write explains defines the initial contents.
std::optional<ClusterIndex> RegisterChecker::find_unique_source(const Access& read) {
  if (may_follow_zero_write(read)) {
    return std::nullopt;
  }
  if (const auto entry = cluster_indexes_.find(read.write_id); entry != cluster_indexes_.end()) {
    return entry->second;
  }
  for (const HostRun& run : runs_) {
    if (read.write_id - run.first_write_id < max_writes_per_run) {
      return run.watermark == final_watermark
                 ? std::nullopt
                 : std::optional(add_unrecorded_write(run, read.write_id));
    }
  }
  if (!initial_contents_) {
    initial_contents_ = read.write_id;
  }
  return initial_contents_ == read.write_id ? std::optional(initial_cluster_index) : std::nullopt;
}

// Appends the zeroing writes that were issued before `read` completed, and not overwritten for
// certain before it was issued. Without any it appends an overwritten one, for which
// check_attributed_reads reports the read.
void RegisterChecker::append_zero_candidates(const Access& read) {
  for (; acknowledged_count_ < completion_order_.size() &&
         completion_order_[acknowledged_count_].time < read.issue_time;
       ++acknowledged_count_) {
    const Cluster& cluster = clusters_[completion_order_[acknowledged_count_].cluster_index];
    latest_acknowledged_issue_ = std::max(latest_acknowledged_issue_, cluster.write.issue_time);
  }
  while (!future_zero_writes_.empty() && future_zero_writes_.back().time <= read.completion_time) {
    current_zero_writes_.push_back(future_zero_writes_.back().cluster_index);
    future_zero_writes_.pop_back();
  }
  std::erase_if(current_zero_writes_, [&](ClusterIndex index) {
    if (index == initial_cluster_index &&
        initial_contents_.value_or(zero_contents) != zero_contents) {
      return true;
    }
    const bool is_superseded = clusters_[index].write.completion_time < latest_acknowledged_issue_;
    superseded_zero_write_ = is_superseded ? index : superseded_zero_write_;
    return is_superseded;
  });

  const auto end = std::ranges::partition_point(current_zero_writes_, [&](ClusterIndex index) {
    return clusters_[index].write.issue_time <= read.completion_time;
  });
  if (end == current_zero_writes_.begin()) {
    candidates_.push_back(superseded_zero_write_);
  }
  candidates_.insert(candidates_.end(), std::reverse_iterator(end), current_zero_writes_.rend());
}

// Adds the reads to their zones in issue order. A read that would close a cycle is reported and
// left out, so that it causes no further reports.
void RegisterChecker::check_attributed_reads() {
  LatestClusterTimes latest_issues;  // Of the clusters that must precede the current read.
  auto next = completion_order_.begin();
  for (const Read& read : reads_) {
    if (!read.cluster_index) {
      continue;
    }
    for (; next != completion_order_.end() && next->time < read.issue_time; ++next) {
      latest_issues.add_time(
          {clusters_[next->cluster_index].zone.latest_issue, next->cluster_index});
    }
    Cluster& cluster = clusters_[*read.cluster_index];
    const ClusterTime other = latest_issues.get_latest_except(*read.cluster_index);
    if (cluster.zone.earliest_completion < other.time) {
      const Cluster& missed = clusters_[other.cluster_index];
      violations_.push_back({.kind = classify_missed_write(*read.access, missed),
                             .read = *read.access,
                             .returned_write = cluster.write,
                             .missed_cluster = missed});
      continue;
    }
    cluster.zone.add_access(*read.access);
    if (cluster.zone.earliest_completion < read.issue_time) {
      latest_issues.add_time({read.issue_time, *read.cluster_index});
    }
  }
}

void RegisterChecker::check_ambiguous_reads() {
  AttributionSearch search(clusters_, completion_order_);
  std::span<const ClusterIndex> candidates = candidates_;
  for (const AmbiguousRead& read : ambiguous_reads_) {
    const auto verdict = search.add_read(*read.access, candidates.first(read.candidate_count));
    candidates = candidates.subspan(read.candidate_count);
    if (verdict == AttributionSearch::Verdict::inconsistent) {
      violations_.push_back({.kind = ViolationKind::stale_read, .read = *read.access});
    } else if (verdict == AttributionSearch::Verdict::undecided) {
      ++undecided_read_count_;
    }
  }
}

}  // namespace dyad::history
