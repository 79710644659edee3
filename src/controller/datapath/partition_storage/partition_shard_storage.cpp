#include "controller/datapath/partition_storage/partition_shard_storage.h"

#include "common/base/check.h"
#include "common/base/log.h"

namespace dyad {
namespace {

// Shorter waits are routine, as while a grant or a collection is under way.
constexpr Duration reported_wait_time = 1s;

PartitionSettings make_partition_settings(const ShardOptions& options,
                                          uint64_t cache_record_count) {
  return {.cache_record_count = cache_record_count,
          .partition_count = static_cast<uint32_t>(all_slots.size() * options.shard_count),
          .map = options.tuning.map,
          .journal = options.tuning.journal};
}

StoreCounters count_work(const PartitionStore& store) {
  const PartitionStatistics statistics = store.get_statistics();
  return {.checkpoint_count = statistics.destage.checkpoint_count,
          .merge_step_count = statistics.map.merge_step_count,
          .collected_segment_count = statistics.collector.victim_count,
          .adopted_page_count = statistics.destage.adopted_page_count};
}

std::optional<WaitCause> find_wait_cause(const PartitionStore& store) {
  for (const WaitCause cause :
       {WaitCause::damaged_metadata, WaitCause::failed_drives, WaitCause::no_space}) {
    if (store.is_waiting_for(cause)) {
      return cause;
    }
  }
  return std::nullopt;
}

bool needs_region_change(const PartitionProgress& progress, const PartitionProgress& reported) {
  return progress.requested_region_count > reported.requested_region_count ||
         progress.optional_region_count < reported.optional_region_count ||
         progress.returned_regions.size() > reported.returned_regions.size();
}

}  // namespace

struct PartitionShardStorage::Partition {
  // Also logs when a wait has lasted for reported_wait_time, and when it has ended.
  PartitionProgress update_progress(TimePoint now) {
    PartitionProgress progress = store.get_progress();
    const std::optional<WaitCause> cause = find_wait_cause(store);
    if (has_held_for(cause.has_value(), reported_wait_time, now, wait_start_time)) {
      progress.wait_cause = cause;
    }
    if (progress.wait_cause && progress.wait_cause != last_progress.wait_cause) {
      log_warning("partition {} waits: {}", progress.id, describe_wait(*progress.wait_cause));
    } else if (!progress.wait_cause && last_progress.wait_cause) {
      log_info("partition {} no longer waits", progress.id);
    }
    return last_progress = std::move(progress);
  }

  std::unique_ptr<EnclosureDrives> drives;
  PartitionStore store;
  PartitionProgress last_progress;
  std::optional<TimePoint> wait_start_time;
};

PartitionShardStorage::PartitionShardStorage(const Resources& resources,
                                             const ShardOptions& options,
                                             Callback<void()> request_report)
    : resources_(resources),
      settings_(make_partition_settings(options, resources.cache_record_count)),
      request_report_(std::move(request_report)),
      drives_{resources.reactor, resources.foreground_drives, resources.background_drives},
      map_cache_(options.tuning.map_cache_bytes / options.shard_count) {}

PartitionShardStorage::~PartitionShardStorage() = default;

void PartitionShardStorage::assign_partitions(std::vector<PartitionAssignment> assignments) {
  DCHECK(ended_partitions_.empty());
  partitions_.swap(ended_partitions_);
  for (PartitionAssignment& assignment : assignments) {
    drives_.follow_drives(assignment.drives);
    const auto kept = std::ranges::find_if(ended_partitions_, [&](const auto& partition) {
      const PartitionAssignment& current = partition->store.get_assignment();
      return current.id == assignment.id && current.epoch == assignment.epoch;
    });
    if (kept == ended_partitions_.end()) {
      partitions_.push_back(open_partition(std::move(assignment)));
      continue;
    }
    partitions_.emplace_back(std::move(*kept))->store.follow_assignment(assignment);
    ended_partitions_.erase(kept);
  }
}

std::unique_ptr<PartitionShardStorage::Partition> PartitionShardStorage::open_partition(
    PartitionAssignment assignment) {
  auto drives = std::make_unique<EnclosureDrives>(drives_, assignment);
  PartitionServices services{
      .reactor = resources_.reactor,
      .drives = *drives,
      .map_cache = map_cache_,
      .batch_pool = batch_pool_,
      .scheduler = resources_.destage,
      .jobs = resources_.jobs,
      .may_replay = std::bind_front(&VolumeDirectory::may_replay, &resources_.volumes),
      .on_open = [this] { resources_.poll_call.schedule(); }};
  return std::unique_ptr<Partition>(new Partition{
      .drives = std::move(drives), .store{std::move(services), std::move(assignment), settings_}});
}

void PartitionShardStorage::finish_assignments() {
  for (const auto& partition : ended_partitions_) {
    ended_counters_ += count_work(partition->store);
  }
  ended_partitions_.clear();
  for (const auto& partition : partitions_) {
    partition->store.get_journal().note_checkpoint();  // An assignment can end a need for records.
  }
}

void PartitionShardStorage::add_to_report(ShardReport& report) {
  report.store_traffic = drives_.traffic;
  report.store_counters = ended_counters_;
  for (const auto& partition : partitions_) {
    PartitionProgress& progress =
        report.partitions.emplace_back(partition->update_progress(resources_.reactor.get_time()));
    progress.bypassed_drives = drives_.get_health().get_bypassed_drives();
    progress.drives_to_fail = drives_.get_health().get_drives_to_fail();
    if (progress.drives_to_fail.any()) {
      progress.late_drives = drives_.get_health().get_late_drives();
      progress.corrupting_drives = drives_.get_health().get_corrupting_drives();
    }
    report.store_counters += count_work(partition->store);
  }
}

uint64_t PartitionShardStorage::get_drive_cost() const {
  uint64_t cost = 0;
  for (const DriveTraffic& traffic : drives_.traffic) {
    cost += compute_drive_cost(traffic.read_count + traffic.write_count,
                               traffic.read_bytes + traffic.write_bytes);
  }
  return cost;
}

void PartitionShardStorage::find_lost_ranges(LostRangeQuery query) {
  for (const auto& partition : partitions_) {
    if (LostBlockFinder* finder = partition->store.find_lost_block_finder(query.volume_id)) {
      return finder->answer_query(std::move(query));
    }
  }
  query.on_done(absl::UnavailableError("this controller does not serve the volume"));
}

std::unique_ptr<VolumeStorage> PartitionShardStorage::open_volume(
    VolumeLog& log, const VolumeAssignment& assignment, std::function<void()> on_progress) {
  // A checkpoint frees the cache, so its marker must not queue behind the next stripes.
  auto marker = std::make_unique<EnclosureVolumeMarker>(
      resources_.foreground_drives, assignment.target, assignment.store->partition_id);
  return get_partition(assignment.store->partition_id)
      .open_volume(log, assignment, std::move(marker), std::move(on_progress));
}

std::unique_ptr<CopyTarget> PartitionShardStorage::open_copy_target(
    VolumeLog& log, const VolumeAssignment& assignment) {
  return get_partition(assignment.conversion.value().store.value().partition_id)
      .open_copy_target(log, assignment);
}

PartitionStore& PartitionShardStorage::get_partition(PartitionId id) const {
  const auto partition = std::ranges::find(
      partitions_, id, [](const auto& candidate) { return candidate->store.get_assignment().id; });
  CHECK(partition != partitions_.end());
  return (*partition)->store;
}

JournalPressure PartitionShardStorage::get_journal_pressure() const {
  JournalPressure pressure = JournalPressure::low;
  for (const auto& partition : partitions_) {
    pressure = std::max(pressure, partition->store.get_journal().get_pressure());
  }
  return pressure;
}

bool PartitionShardStorage::serves_volumes() const {
  return std::ranges::any_of(
      partitions_, [](const auto& partition) { return partition->store.serves_volumes(); });
}

bool PartitionShardStorage::is_journal_full() const {
  return std::ranges::any_of(
      partitions_, [](const auto& partition) { return partition->store.get_journal().is_full(); });
}

void PartitionShardStorage::poll() {
  for (const auto& partition : partitions_) {
    partition->drives->poll();
  }
}

// The partitions have their own timers, and each of their commands causes a tick.
bool PartitionShardStorage::tick() {
  bool needs_report = false;
  for (const auto& partition : partitions_) {
    const PartitionProgress previous = partition->last_progress;
    needs_report |=
        needs_region_change(partition->update_progress(resources_.reactor.get_time()), previous);
  }
  if (needs_report) {
    request_report_();
  }
  return false;
}

}  // namespace dyad
