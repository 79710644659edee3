#include "lab/history/snapshot_history.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

namespace dyad::history {
namespace {

using IssueTimes = absl::flat_hash_map<WriteId, TimePoint>;

StatusOr<IssueTimes> collect_issue_times(HistorySources sources) {
  IssueTimes issue_times;
  for (const HistorySource* source : sources) {
    RETURN_IF_ERROR(source->read_operations([&](const Operation& operation) {
      if (operation.type == OperationType::write) {
        issue_times[operation.write_id] = operation.issue_time;
      }
    }));
  }
  return issue_times;
}

void add_initial_writes(const VolumeImage& image, MemoryHistory& history) {
  uint64_t sector_index = image.first_sector;
  for (const SectorRun& run : image.contents) {
    history.record_operation(
        {.type = run.write_id == zero_contents ? OperationType::write_zeroes : OperationType::write,
         .volume_index = history.add_volume(image.volume),
         .first_sector = std::exchange(sector_index, sector_index + run.sector_count),
         .sector_count = run.sector_count,
         .write_id = run.write_id});
  }
}

void add_snapshot_reads(const ObservedSnapshot& snapshot, const IssueTimes& issue_times,
                        MemoryHistory& history) {
  TimePoint start_time = snapshot.request_time;
  for (const VolumeImage& member : snapshot.members) {
    for (const SectorRun& run : member.contents) {
      if (const auto write = issue_times.find(run.write_id); write != issue_times.end()) {
        start_time = std::max(start_time, std::min(write->second, snapshot.reply_time));
      }
    }
  }
  for (const VolumeImage& member : snapshot.members) {
    Operation read{.volume_index = history.add_volume(member.volume),
                   .first_sector = member.first_sector,
                   .scheduled_time = start_time,
                   .issue_time = start_time,
                   .completion_time = snapshot.reply_time,
                   .contents = member.contents};
    for (const SectorRun& run : member.contents) {
      read.sector_count += run.sector_count;
    }
    history.record_operation(read);
  }
}

}  // namespace

StatusOr<MemoryHistory> make_snapshot_history(HistorySources sources,
                                              std::vector<ObservedSnapshot> snapshots,
                                              std::span<const VolumeImage> initial_images) {
  ASSIGN_OR_RETURN(const IssueTimes issue_times, collect_issue_times(sources));
  MemoryHistory history("snapshots",
                        {.clock_id = sources.empty() ? "" : sources.front()->get_header().clock_id,
                         .first_write_id = make_first_write_id(UINT64_MAX),
                         .has_zeroing_writes = true});
  for (const VolumeImage& image : initial_images) {
    add_initial_writes(image, history);
  }
  std::ranges::sort(snapshots, {}, &ObservedSnapshot::reply_time);
  for (const ObservedSnapshot& snapshot : snapshots) {
    add_snapshot_reads(snapshot, issue_times, history);
  }
  return history;
}

}  // namespace dyad::history
