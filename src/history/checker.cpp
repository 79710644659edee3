#include "history/checker.h"

#include <atomic>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "history/register_checker.h"

namespace dyad::history {
namespace {

void run_in_parallel(size_t item_count, size_t thread_count,
                     absl::FunctionRef<void(size_t)> process) {
  std::atomic<size_t> next_index = 0;
  const auto process_items = [&] {
    for (size_t index = next_index++; index < item_count; index = next_index++) {
      process(index);
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() + 1 < std::min(item_count, thread_count)) {
    threads.emplace_back(process_items);
  }
  process_items();
}

std::string format_time(TimePoint time) {
  return time == TimePoint::max()
             ? "never"
             : fmt::format("{:.6f} s", to_milliseconds(time.time_since_epoch()) / 1000);
}

void append_accesses(const Operation& operation, size_t source_index,
                     std::vector<Access>& accesses) {
  const bool is_success = operation.outcome == Outcome::success;
  Access access{
      .first_sector = operation.first_sector,
      .sector_count = operation.sector_count,
      .source_index = static_cast<uint16_t>(source_index),
      .is_write = operation.type != OperationType::read,
      .is_retried = operation.attempt_count > 1,
      .issue_time = operation.issue_time,
      .completion_time = is_success ? operation.completion_time : TimePoint::max(),
      .value = operation.type == OperationType::write ? operation.write_id : zero_contents};
  if (access.is_write && access.sector_count > 0) {
    accesses.push_back(access);
  }
  for (const SectorRun& run : operation.contents) {
    access.sector_count = run.sector_count;
    access.value = run.write_id;
    accesses.push_back(access);
    access.first_sector += run.sector_count;
  }
}

class HistoryChecker {
 public:
  HistoryChecker(HistorySources sources, const CheckOptions& options)
      : sources_(sources), options_(options) {
    for (const HistorySource* source : sources) {
      auto& source_volumes = volumes_by_source_.emplace_back();
      for (const VolumeIdentity& identity : source->get_header().volumes) {
        source_volumes.push_back(
            &volumes_.try_emplace(identity.key, Volume{.name = identity.name}).first->second);
      }
      if (source->get_watermark() != final_watermark) {
        result_.unfinished_histories.push_back(source->get_name());
      }
    }
  }

  StatusOr<CheckResult> check_histories() {
    run_in_parallel(sources_.size(), options_.thread_count,
                    [this](size_t index) { summarize_source(index); });
    std::vector<Volume*> batch;
    uint64_t batch_bytes = 0;
    for (auto& [key, volume] : volumes_) {
      const uint64_t volume_bytes = volume.access_count * sizeof(Access);
      if (batch_bytes > 0 && batch_bytes + volume_bytes > options_.memory_limit_bytes) {
        check_batch(std::exchange(batch, {}));
        batch_bytes = 0;
      }
      batch.push_back(&volume);
      batch_bytes += volume_bytes;
    }
    check_batch(batch);
    RETURN_IF_ERROR(read_error_);
    return std::move(result_);
  }

 private:
  struct Volume {
    std::string name;
    uint64_t access_count = 0;
    bool is_in_batch = false;
    std::vector<Access> accesses;
  };

  void summarize_source(size_t source_index) {
    const std::vector<Volume*>& volumes = volumes_by_source_[source_index];
    std::vector<uint64_t> access_counts(volumes.size());
    CheckResult totals;
    Operation slowest;
    const Status status = sources_[source_index]->read_operations([&](const Operation& operation) {
      access_counts[operation.volume_index] += std::max<size_t>(operation.contents.size(), 1);
      ++totals.operation_count;
      (operation.type == OperationType::read ? totals.read_count : totals.write_count) +=
          operation.type != OperationType::flush;
      totals.retried_count += operation.attempt_count > 1;
      if (operation.completion_time - operation.scheduled_time > totals.longest_wait) {
        totals.longest_wait = operation.completion_time - operation.scheduled_time;
        slowest = operation;
      }
      if (operation.outcome != Outcome::success) {
        report_host_error(source_index, operation);
      }
    });

    const std::scoped_lock lock(mutex_);
    read_error_.Update(status);
    for (size_t index = 0; index < volumes.size(); ++index) {
      volumes[index]->access_count += access_counts[index];
    }
    result_.operation_count += totals.operation_count;
    result_.read_count += totals.read_count;
    result_.write_count += totals.write_count;
    result_.retried_count += totals.retried_count;
    if (totals.longest_wait > result_.longest_wait) {
      result_.longest_wait = totals.longest_wait;
      result_.longest_wait_description = describe_operation(source_index, slowest);
    }
  }

  void check_batch(const std::vector<Volume*>& batch) {
    for (Volume* volume : batch) {
      volume->is_in_batch = true;
      volume->accesses.reserve(volume->access_count);
    }
    run_in_parallel(sources_.size(), options_.thread_count,
                    [this](size_t index) { load_accesses(index); });
    run_in_parallel(batch.size(), options_.thread_count, [&](size_t index) {
      batch[index]->is_in_batch = false;
      check_volume(batch[index]->name, std::move(batch[index]->accesses));
    });
  }

  void load_accesses(size_t source_index) {
    const std::vector<Volume*>& volumes = volumes_by_source_[source_index];
    std::vector<std::vector<Access>> loaded(volumes.size());
    const Status status = sources_[source_index]->read_operations([&](const Operation& operation) {
      if (volumes[operation.volume_index]->is_in_batch) {
        append_accesses(operation, source_index, loaded[operation.volume_index]);
      }
    });
    const std::scoped_lock lock(mutex_);
    read_error_.Update(status);
    for (size_t index = 0; index < volumes.size(); ++index) {
      std::vector<Access>& accesses = volumes[index]->accesses;
      accesses.insert(accesses.end(), loaded[index].begin(), loaded[index].end());
    }
  }

  // Sweeps over the sectors, and checks each range that has one set of accesses once.
  void check_volume(const std::string& name, std::vector<Access> accesses) {
    std::ranges::sort(accesses, {}, &Access::first_sector);
    RegisterChecker checker(sources_);
    std::vector<const Access*> active;
    uint64_t sector = 0;
    for (auto next = accesses.begin(); next != accesses.end() || !active.empty();) {
      sector = active.empty() ? next->first_sector : sector;
      for (; next != accesses.end() && next->first_sector == sector; ++next) {
        active.push_back(&*next);
      }
      const uint64_t end_sector =
          std::min(next != accesses.end() ? next->first_sector : UINT64_MAX,
                   std::ranges::min(active, {}, &Access::get_end_sector)->get_end_sector());
      if (const auto anomaly = checker.find_anomaly(active)) {
        add_violation({.kind = anomaly->kind,
                       .time = anomaly->read->completion_time,
                       .volume_name = name,
                       .first_sector = sector,
                       .sector_count = end_sector - sector,
                       .description = describe_access(*anomaly->read) +
                                      (anomaly->other != nullptr
                                           ? ", despite " + describe_access(*anomaly->other)
                                           : "")});
      }
      sector = end_sector;
      std::erase_if(active,
                    [&](const Access* access) { return access->get_end_sector() == sector; });
    }
  }

  void report_host_error(size_t source_index, const Operation& operation) {
    const bool is_abandoned = operation.outcome == Outcome::abandoned;
    add_violation({.kind = ViolationKind::host_error,
                   .time = operation.completion_time,
                   .volume_name = volumes_by_source_[source_index][operation.volume_index]->name,
                   .first_sector = operation.first_sector,
                   .sector_count = operation.sector_count,
                   .description = describe_operation(source_index, operation) +
                                  (is_abandoned ? " was abandoned"
                                                : fmt::format(" failed with status {:#x}",
                                                              operation.nvme_status))});
  }

  void add_violation(Violation violation) {
    const std::scoped_lock lock(mutex_);
    ++result_.violation_counts[static_cast<size_t>(violation.kind)];
    std::vector<Violation>& violations = result_.violations;
    const auto position =
        std::ranges::upper_bound(violations, violation.time, {}, &Violation::time);
    violations.insert(position, std::move(violation));
    violations.resize(std::min(violations.size(), options_.max_reported_violations));
  }

  std::string describe_operation(size_t source_index, const Operation& operation) const {
    return fmt::format("{} of {} by {} (scheduled {}, ended {}, attempt_count={})",
                       to_string(operation.type),
                       volumes_by_source_[source_index][operation.volume_index]->name,
                       sources_[source_index]->get_name(), format_time(operation.scheduled_time),
                       format_time(operation.completion_time), operation.attempt_count);
  }

  std::string describe_access(const Access& access) const {
    return fmt::format("{} of {} by {} (issued {}, completed {})",
                       access.is_write ? "write" : "read",
                       access.value == zero_contents ? "zeros" : fmt::format("{:#x}", access.value),
                       sources_[access.source_index]->get_name(), format_time(access.issue_time),
                       format_time(access.completion_time));
  }

  HistorySources sources_;
  const CheckOptions& options_;
  std::map<uint64_t, Volume> volumes_;
  std::vector<std::vector<Volume*>> volumes_by_source_;
  std::mutex mutex_;
  Status read_error_;
  CheckResult result_;
};

}  // namespace

std::string_view to_string(ViolationKind kind) {
  constexpr std::array<const char*, violation_kind_count> names{
      "host_error",  "lost_write",       "stale_read",   "read_inversion",
      "future_read", "unexplained_data", "corrupt_data", "misdirected_data"};
  return names.at(static_cast<size_t>(kind));
}

std::string to_string(const Violation& violation) {
  return fmt::format("{} in {}, {} sectors from {}: {}", to_string(violation.kind),
                     violation.volume_name, violation.sector_count, violation.first_sector,
                     violation.description);
}

StatusOr<CheckResult> check_histories(HistorySources sources, const CheckOptions& options) {
  if (sources.size() > UINT16_MAX) {
    return make_input_error("{} histories exceed the limit of {}", sources.size(), UINT16_MAX);
  }
  std::set<WriteId> first_write_ids;
  for (const HistorySource* source : sources) {
    if (source->get_header().clock_id != sources[0]->get_header().clock_id) {
      return make_input_error("{} and {} were recorded on different clocks", sources[0]->get_name(),
                              source->get_name());
    }
    if (!first_write_ids.insert(source->get_header().first_write_id).second) {
      return make_input_error("{} repeats an earlier history", source->get_name());
    }
  }
  return HistoryChecker(sources, options).check_histories();
}

}  // namespace dyad::history
