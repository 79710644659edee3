#include "history/register_checker.h"

namespace dyad::history {

RegisterChecker::RegisterChecker(HistorySources sources) : sources_(sources) {
  for (const HistorySource* source : sources) {
    if (source->get_header().has_zeroing_writes) {
      unrecorded_zero_time_ = std::min(unrecorded_zero_time_, source->get_watermark());
    }
  }
}

std::optional<Anomaly> RegisterChecker::find_anomaly(std::span<const Access*> accesses) {
  // Within a value, a write comes before every read that could have seen it.
  std::ranges::sort(accesses, {}, [](const Access* access) {
    return std::tuple(access->value,
                      access->is_write ? access->issue_time : access->completion_time,
                      !access->is_write);
  });
  clusters_.clear();
  while (!accesses.empty()) {
    const WriteId value = accesses[0]->value;
    const size_t count =
        std::ranges::upper_bound(accesses, value, {}, &Access::value) - accesses.begin();
    if (value == zero_contents) {
      add_zero_clusters(accesses.first(count));
    } else if (const auto anomaly = add_clusters(accesses.first(count))) {
      return anomaly;
    }
    accesses = accesses.subspan(count);
  }
  return find_conflict();
}

std::optional<Anomaly> RegisterChecker::add_clusters(std::span<const Access*> accesses) {
  const auto position = std::ranges::find_if(accesses, &Access::is_write);
  if (position == accesses.end()) {
    return add_unrecorded_clusters(accesses);
  }
  const Access* write = *position;
  if (position != accesses.begin()) {
    return Anomaly{ViolationKind::future_read, accesses[0], write};
  }
  Cluster cluster{write->completion_time, write, write};
  for (const Access* read : accesses.subspan(1)) {
    if (write->is_retried && read->issue_time <= write->completion_time) {
      clusters_.push_back({std::min(write->completion_time, read->completion_time), write, read});
    } else {
      cluster.first_completion_time =
          std::min(cluster.first_completion_time, read->completion_time);
      cluster.last_issued = std::ranges::max(cluster.last_issued, read, {}, &Access::issue_time);
    }
  }
  clusters_.push_back(cluster);
  return std::nullopt;
}

void RegisterChecker::add_zero_clusters(std::span<const Access*> accesses) {
  const Access* latest_write = nullptr;
  for (const Access* access : accesses) {
    const TimePoint latest_time =
        latest_write != nullptr ? latest_write->completion_time : TimePoint::min();
    if (access->is_write) {
      latest_write = access->completion_time > latest_time ? access : latest_write;
      clusters_.push_back({access->completion_time, access, access});
    } else if (access->completion_time >= unrecorded_zero_time_) {
      clusters_.push_back({access->completion_time, nullptr, access});
    } else {
      clusters_.push_back({std::min(latest_time, access->completion_time), latest_write, access});
    }
  }
}

std::optional<Anomaly> RegisterChecker::add_unrecorded_clusters(std::span<const Access*> reads) {
  const WriteId value = reads[0]->value;
  if (value == corrupt_contents || value == misdirected_contents) {
    return Anomaly{
        value == corrupt_contents ? ViolationKind::corrupt_data : ViolationKind::misdirected_data,
        reads[0]};
  }
  const auto writer = std::ranges::find_if(sources_, [&](const HistorySource* source) {
    return value - source->get_header().first_write_id < max_writes_per_run;
  });
  if (writer == sources_.end()) {
    clusters_.push_back(
        {TimePoint::min(), nullptr, std::ranges::max(reads, {}, &Access::issue_time)});
    return std::nullopt;
  }
  if (reads[0]->completion_time < (*writer)->get_watermark()) {
    return Anomaly{ViolationKind::unexplained_data, reads[0]};
  }
  for (const Access* read : reads) {
    clusters_.push_back({read->completion_time, nullptr, read});
  }
  return std::nullopt;
}

// Of two clusters in conflict, the one that completes first must be in place over an interval, in
// which the other completes. Such intervals of different values cannot overlap without a conflict,
// so only those of one value are open at a time.
std::optional<Anomaly> RegisterChecker::find_conflict() {
  std::ranges::sort(clusters_, {}, [](const Cluster& cluster) {
    return std::pair(cluster.first_completion_time,
                     -cluster.last_issued->issue_time.time_since_epoch());
  });
  std::optional<Cluster> open;
  for (const Cluster& cluster : clusters_) {
    const TimePoint last_issue_time = cluster.last_issued->issue_time;
    if (!open || open->last_issued->issue_time <= cluster.first_completion_time) {
      open = cluster;
    } else if (open->last_issued->value == cluster.last_issued->value) {
      open->last_issued =
          std::ranges::max(open->last_issued, cluster.last_issued, {}, &Access::issue_time);
    } else if (open->first_completion_time < last_issue_time) {
      return classify_conflict(*open, cluster);
    }
  }
  return std::nullopt;
}

Anomaly RegisterChecker::classify_conflict(const Cluster& older, const Cluster& newer) {
  const Access* read = older.last_issued;
  if (newer.first_completion_time == TimePoint::min()) {
    return {ViolationKind::unexplained_data, read, newer.last_issued};
  }
  if (newer.write == nullptr || newer.write->completion_time >= read->issue_time) {
    return {ViolationKind::read_inversion, read, newer.last_issued};
  }
  const bool is_read_later = newer.last_issued->issue_time > read->issue_time;
  return {is_read_later ? ViolationKind::stale_read : ViolationKind::lost_write, read, newer.write};
}

}  // namespace dyad::history
