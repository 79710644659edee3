// Volumes are cut into stripes, which are hashed to partitions that are checked independently. A
// first scan counts each partition's accesses. Each later pass loads as many partitions as fit the
// memory limit, with one task per history, and then checks them, with one task per partition.
#include "lab/history/checker.h"

#include <atomic>
#include <thread>

#include "common/base/fast_random.h"
#include "lab/history/register_checker.h"
#include "lab/history/violation_log.h"

namespace dyad::history {
namespace {

constexpr uint64_t stripe_sectors = 2048;
constexpr size_t partition_count = 1024;
// Access::address is volume_number * address_space_sectors + sector_index.
constexpr uint64_t address_space_sectors = uint64_t{1} << 40;

size_t get_partition(const Access& access) {
  return mix_bits(access.address / stripe_sectors) % partition_count;
}

// Runs task(0) to task(task_count - 1), and returns the error with the lowest index.
Status run_tasks(size_t task_count, size_t thread_count, absl::FunctionRef<Status(size_t)> task) {
  std::vector<Status> statuses(task_count);
  std::atomic<size_t> next_index = 0;
  const auto run_worker = [&] {
    for (size_t index = next_index++; index < task_count; index = next_index++) {
      statuses[index] = task(index);
    }
  };
  std::vector<std::jthread> threads;
  while (threads.size() + 1 < std::min(thread_count, task_count)) {
    threads.emplace_back(run_worker);
  }
  run_worker();
  threads.clear();
  const auto failure = std::ranges::find_if_not(statuses, &Status::ok);
  return failure == statuses.end() ? Status() : *failure;
}

// Visits the accesses of `operation`, whose volume starts at `volume_address`.
template <typename Visitor>
void split_operation(const Operation& operation, uint64_t volume_address, size_t history_index,
                     const Visitor& visitor) {
  const bool is_read = operation.type == OperationType::read;
  const bool has_succeeded = operation.outcome == Outcome::success;
  if (operation.type == OperationType::flush ||
      (!has_succeeded && (is_read || operation.attempt_count == 0))) {
    return;
  }
  Access access{.address = volume_address + operation.first_sector,
                .issue_time = operation.issue_time,
                .completion_time = has_succeeded ? operation.completion_time : TimePoint::max(),
                .history_index = static_cast<uint32_t>(history_index),
                .attempt_count = static_cast<uint8_t>(
                    std::clamp<uint32_t>(operation.attempt_count, 1, unlimited_attempts)),
                .is_read = is_read};
  const SectorRun written_run{
      .sector_count = operation.sector_count,
      .write_id = operation.type == OperationType::write ? operation.write_id : zero_contents};
  for (const SectorRun& run : is_read ? operation.contents : std::span(&written_run, 1)) {
    access.write_id = run.write_id;
    for (const uint64_t end = access.address + run.sector_count; access.address < end;) {
      access.sector_count = static_cast<uint16_t>(
          std::min(end, round_up(access.address + 1, stripe_sectors)) - access.address);
      visitor(access);
      access.address += access.sector_count;
    }
  }
}

bool is_damaged(const Access& access) {
  return access.write_id == corrupt_contents || access.write_id == misdirected_contents;
}

class HistoryChecker {
 public:
  HistoryChecker(HistorySources sources, const CheckOptions& options)
      : sources_(sources),
        options_(options),
        summaries_(sources.size()),
        violations_(sources, options.max_reported_violations) {}

  StatusOr<CheckResult> run() {
    RETURN_IF_ERROR(validate_headers());
    load_headers();
    RETURN_IF_ERROR(run_tasks(sources_.size(), options_.thread_count,
                              [&](size_t index) { return scan_history(index); }));
    assign_positions();
    for (size_t begin = 0; begin < partition_count;) {
      const size_t end = find_pass_end(begin);
      RETURN_IF_ERROR(run_pass(begin, end));
      begin = end;
    }
    return build_result();
  }

 private:
  struct alignas(64) HistorySummary {
    std::vector<uint64_t> volume_addresses;
    uint64_t operation_count = 0;
    uint64_t read_count = 0;
    uint64_t flush_count = 0;
    uint64_t retried_count = 0;
    Duration longest_wait{};
    Operation slowest_operation;
    // By partition: the count of this history's accesses, and where the next one belongs in the
    // sequence of all accesses, which is ordered by partition and history.
    std::array<uint64_t, partition_count> access_counts{};
    std::array<uint64_t, partition_count> next_positions{};
  };

  Status validate_headers() const {
    absl::flat_hash_map<WriteId, const HistorySource*> runs;
    for (const HistorySource* source : sources_) {
      const HistoryHeader& header = source->get_header();
      if (header.clock_id != sources_.front()->get_header().clock_id) {
        return make_input_error(
            "{} and {} were recorded on different machines or boots, so their times are not "
            "comparable",
            sources_.front()->get_name(), source->get_name());
      }
      if (const auto [run, is_new] = runs.emplace(header.first_write_id, source); !is_new) {
        return make_input_error("{} and {} record the same run, with first_write_id={:#x}",
                                run->second->get_name(), source->get_name(), header.first_write_id);
      }
    }
    return {};
  }

  void load_headers() {
    absl::flat_hash_map<uint64_t, size_t> volume_numbers;
    for (uint32_t index = 0; index < sources_.size(); ++index) {
      const HistoryHeader& header = sources_[index]->get_header();
      for (const VolumeIdentity& volume : header.volumes) {
        const auto [entry, is_new] = volume_numbers.emplace(volume.key, volume_names_.size());
        if (is_new) {
          volume_names_.emplace_back(volume.name);
        }
        summaries_[index].volume_addresses.push_back(entry->second * address_space_sectors);
      }
      runs_.push_back({.history_index = index,
                       .first_write_id = header.first_write_id,
                       .watermark = sources_[index]->get_watermark(),
                       .has_zeroing_writes = header.has_zeroing_writes});
    }
  }

  Status scan_history(size_t history_index) {
    const HistorySource& source = *sources_[history_index];
    HistorySummary& summary = summaries_[history_index];
    Status status;
    RETURN_IF_ERROR(source.read_operations([&](const Operation& operation) {
      if (operation.volume_index >= summary.volume_addresses.size() ||
          operation.first_sector > address_space_sectors - operation.sector_count) {
        status =
            make_input_error("{}: volume_index={} or first_sector={} is out of range",
                             source.get_name(), operation.volume_index, operation.first_sector);
        return;
      }
      count_operation(operation, summary);
      if (operation.outcome != Outcome::success) {
        violations_.add_host_error(source, operation);
      }
      split_operation(operation, summary.volume_addresses[operation.volume_index], history_index,
                      [&](const Access& access) { count_access(access, summary); });
    }));
    return status;
  }

  static void count_operation(const Operation& operation, HistorySummary& summary) {
    ++summary.operation_count;
    summary.read_count += operation.type == OperationType::read ? 1 : 0;
    summary.flush_count += operation.type == OperationType::flush ? 1 : 0;
    summary.retried_count += operation.attempt_count > 1 ? 1 : 0;
    const Duration wait = operation.completion_time - operation.scheduled_time;
    if (wait > summary.longest_wait) {
      summary.longest_wait = wait;
      summary.slowest_operation = operation;
    }
  }

  void count_access(const Access& access, HistorySummary& summary) {
    if (!is_damaged(access)) {
      ++summary.access_counts[get_partition(access)];
      return;
    }
    const ViolationKind kind = access.write_id == corrupt_contents
                                   ? ViolationKind::corrupt_data
                                   : ViolationKind::misdirected_data;
    violations_.add_read_violation(get_range(access.address, access.sector_count),
                                   {.kind = kind, .read = access});
  }

  SectorRange get_range(uint64_t address, uint64_t sector_count) const {
    return {.volume_name = volume_names_[address / address_space_sectors],
            .first_sector = address % address_space_sectors,
            .sector_count = sector_count};
  }

  void assign_positions() {
    uint64_t position = 0;
    for (size_t partition = 0; partition < partition_count; ++partition) {
      for (HistorySummary& summary : summaries_) {
        summary.next_positions[partition] = position;
        position += summary.access_counts[partition];
      }
      partition_positions_[partition + 1] = position;
    }
    accesses_.reserve(std::min(position, get_max_loaded_count()));
  }

  uint64_t get_max_loaded_count() const { return options_.memory_limit_bytes / sizeof(Access); }

  size_t find_pass_end(size_t begin) const {
    size_t end = begin + 1;
    while (end < partition_count &&
           partition_positions_[end + 1] - partition_positions_[begin] <= get_max_loaded_count()) {
      ++end;
    }
    return end;
  }

  // Checks the partitions [begin, end).
  Status run_pass(size_t begin, size_t end) {
    const uint64_t first_position = partition_positions_[begin];
    accesses_.resize(partition_positions_[end] - first_position);
    if (accesses_.empty()) {
      return {};
    }
    RETURN_IF_ERROR(run_tasks(sources_.size(), options_.thread_count,
                              [&](size_t index) { return load_accesses(index, begin, end); }));
    return run_tasks(end - begin, options_.thread_count, [&](size_t index) {
      const uint64_t position = partition_positions_[begin + index];
      check_partition(std::span(accesses_).subspan(
          position - first_position, partition_positions_[begin + index + 1] - position));
      return Status();
    });
  }

  Status load_accesses(size_t history_index, size_t begin, size_t end) {
    HistorySummary& summary = summaries_[history_index];
    const auto load_access = [&](const Access& access) {
      const size_t partition = get_partition(access);
      if (partition >= begin && partition < end && !is_damaged(access)) {
        accesses_[summary.next_positions[partition]++ - partition_positions_[begin]] = access;
      }
    };
    return sources_[history_index]->read_operations([&](const Operation& operation) {
      split_operation(operation, summary.volume_addresses[operation.volume_index], history_index,
                      load_access);
    });
  }

  // Checks each maximal range of sectors that have the same accesses once.
  void check_partition(std::span<Access> accesses) {
    std::ranges::sort(accesses, {}, &Access::address);
    RegisterChecker checker(runs_);
    std::vector<const Access*> covering;
    const auto get_end = [](const Access* access) {
      return access->address + access->sector_count;
    };
    uint64_t address = 0;
    for (auto next = accesses.begin(); next != accesses.end() || !covering.empty();) {
      address = covering.empty() ? next->address : address;
      for (; next != accesses.end() && next->address == address; ++next) {
        covering.push_back(&*next);
      }
      uint64_t end = get_end(std::ranges::min(covering, {}, get_end));
      end = next == accesses.end() ? end : std::min(end, next->address);
      for (const ReadViolation& violation : checker.check_accesses(covering)) {
        violations_.add_read_violation(get_range(address, end - address), violation);
      }
      std::erase_if(covering, [&](const Access* access) { return get_end(access) == end; });
      address = end;
    }
    undecided_read_count_ += checker.get_undecided_read_count();
  }

  CheckResult build_result() {
    CheckResult result{.undecided_read_count = undecided_read_count_};
    for (size_t index = 0; index < sources_.size(); ++index) {
      const HistorySummary& summary = summaries_[index];
      result.operation_count += summary.operation_count;
      result.read_count += summary.read_count;
      result.write_count += summary.operation_count - summary.read_count - summary.flush_count;
      result.retried_count += summary.retried_count;
      if (summary.longest_wait > result.longest_wait) {
        const Operation& operation = summary.slowest_operation;
        result.longest_wait = summary.longest_wait;
        result.longest_wait_description =
            fmt::format("{} of volume={} first_sector={} with attempt_count={} ({}, scheduled {})",
                        to_string(operation.type),
                        sources_[index]->get_header().volumes[operation.volume_index].name,
                        operation.first_sector, operation.attempt_count,
                        sources_[index]->get_name(), format_time(operation.scheduled_time));
      }
    }
    for (const HostRun& run : runs_) {
      if (run.watermark != final_watermark) {
        result.unfinished_histories.push_back(sources_[run.history_index]->get_name());
      }
    }
    violations_.move_to_result(result);
    return result;
  }

  HistorySources sources_;
  CheckOptions options_;
  std::vector<HistorySummary> summaries_;
  std::vector<std::string_view> volume_names_;  // By volume number.
  std::vector<HostRun> runs_;
  std::array<uint64_t, partition_count + 1> partition_positions_{};
  std::vector<Access> accesses_;  // Of the current pass.
  ViolationLog violations_;
  std::atomic<uint64_t> undecided_read_count_ = 0;
};

}  // namespace

StatusOr<CheckResult> check_histories(HistorySources sources, const CheckOptions& options) {
  return HistoryChecker(sources, options).run();
}

}  // namespace dyad::history
