// Decides the condition of each drive from one shard's commands (rule S10). It does no I/O.
//
// A command's age is counted in rounds. A round of a connection ends at the first tick after a read
// that was sent in it has succeeded. So a stall of the connection, the enclosure, this thread or
// all drives is one round, however long it lasts. Probes supply the reads that hosts do not.
//
// Invariants:
// - Fewer than half of the drives are slow or unresponsive because of their latency.
// - A drive is to be failed only while at most max_parity_count devices are in doubt.
#pragma once

#include <algorithm>
#include <vector>

#include "common/base/time.h"
#include "controller/store/format/partition_assignment.h"
#include "controller/store/runtime/store_drives.h"

namespace dyad {

// One of a shard's connections to the enclosure.
enum class Lane : uint8_t { foreground, background };
constexpr size_t lane_count = 2;

class DriveHealth {
 public:
  static constexpr Duration tick_interval = 5ms;
  // A foreground read of the first age makes its drive slow. At the second, a command is overdue.
  static constexpr uint64_t late_round_count = 3;
  static constexpr uint64_t overdue_round_count = 32;
  // Writes avoid a drive for this long after an error or a timeout.
  static constexpr Duration suspect_duration = 10s;
  // A drive that reads have bypassed for this long is to be failed.
  static constexpr Duration max_bypass_duration = 10s;

  // Each drive is read at least once in 2 x drive_count of these, so an idle array finds faults
  // too.
  static constexpr Duration patrol_interval = 100ms;
  // Reads bypass a drive for good once so many repairs in a row have been read back wrong.
  static constexpr uint32_t max_futile_repair_count = 4;

  enum class Outcome : uint8_t { success, error, unknown };
  struct Probe {
    Lane lane = Lane::foreground;
    uint32_t drive_index = 0;
  };
  struct Load {
    uint32_t command_count = 0;
    uint64_t transfer_bytes = 0;
  };

  // A drive's history ends when it is replaced.
  void follow_drives(const DriveSet& drives);
  // `command_index` is small, and unique among the lane's commands in flight.
  void record_start(Lane lane, uint32_t command_index, StoreCommand::Kind kind,
                    const DriveRange& range);
  void record_end(Lane lane, uint32_t command_index, Outcome outcome);
  // Call it with the outcome of reading a repaired page back.
  void record_repair(uint32_t drive_index, bool is_intact);
  // Call it after each patrol_interval. Returns a read to send, unless the drive has had others.
  std::optional<Probe> take_patrol_probe();
  // Returns the reads to send, of one sector each.
  std::vector<Probe> record_tick(TimePoint now);
  bool needs_tick() const { return pending_count_ > 0 || has_unhealthy_drive_; }

  DriveCondition get_condition(uint32_t drive_index) const {
    return drives_[drive_index].condition;
  }
  // Returns whether the drive's writes, those in flight included, end as failed.
  bool has_write_timeout(uint32_t drive_index) const {
    return drives_[drive_index].has_write_timeout;
  }
  // Returns false if another command would only join those that are stuck on the drive.
  bool can_send(uint32_t drive_index) const;
  bool has_slow_drive() const {
    return std::ranges::any_of(
        drives_, [](const Drive& drive) { return drive.condition >= DriveCondition::slow; });
  }
  // Of the commands in flight on drives that reads bypass, as of the last tick.
  Load get_stalled_load(Lane lane) const { return lanes_[static_cast<size_t>(lane)].stalled_load; }
  // Both omit the drives that the configuration has failed, and a bypass of under a second.
  DriveMask get_bypassed_drives() const { return bypassed_drives_; }
  DriveMask get_drives_to_fail() const { return drives_to_fail_; }
  // These two explain a bypass: reads succeed but late, or repairs do not last.
  DriveMask get_late_drives() const;
  DriveMask get_corrupting_drives() const;

 private:
  struct Command {
    uint64_t start_round = 0;
    uint32_t transfer_bytes = 0;
    uint8_t drive_index = 0;
    StoreCommand::Kind kind = StoreCommand::Kind::read;
    bool is_pending = false;
    bool has_seen_tick = false;
  };
  struct LaneState {
    std::vector<Command> commands;
    uint64_t round = 1;
    bool has_round_read = false;
    std::optional<uint64_t> timeout_round;  // When a drive's write last became overdue.
    uint64_t prompt_write_round = 0;        // The latest start of a write that was not slow.
    uint32_t next_probe_index = 0;
    Load stalled_load;
  };
  struct Drive {
    DriveCondition condition = DriveCondition::healthy;
    bool has_write_timeout = false;
    uint32_t pending_count = 0;
    uint32_t missing_prompt_read_count = 0;  // Until it is no longer late.
    uint32_t consecutive_error_count = 0;
    uint32_t write_fault_count = 0;  // Since a write last succeeded in time.
    bool was_last_read_overdue = false;
    uint32_t futile_repair_count = 0;
    bool has_recent_read = false;  // In the foreground, since its last turn in the patrol.
    // Events since the last tick.
    bool has_new_error = false;
    bool has_new_write_error = false;
    bool has_new_slow_write = false;
    std::optional<TimePoint> fault_time;
    std::optional<TimePoint> write_fault_time;
    std::optional<TimePoint> slow_write_time;
    std::optional<TimePoint> probe_time;
    std::optional<TimePoint> bypass_start_time;
    std::optional<TimePoint> isolation_start_time;  // Of a bypass while few drives have faults.
  };
  // Which drives have a command in flight that is as the name says.
  struct Survey {
    DriveMask waiting;  // Since the tick before.
    DriveMask foreground_read;
    DriveMask late_read;
    DriveMask overdue_read;
    DriveMask slow_write;
    DriveMask overdue_write;  // While a write that began no earlier was prompt.
  };

  void survey_lane(Lane lane, Survey& survey, std::vector<Probe>& probes);
  void add_to_survey(Lane lane, const Command& command, Survey& survey) const;
  void record_events(Survey& survey, TimePoint now);
  DriveMask find_suspects(TimePoint now) const;
  void update_conditions(const Survey& survey, TimePoint now);
  void update_drives_to_fail(TimePoint now);
  void add_drive_probes(const Survey& survey, TimePoint now, std::vector<Probe>& probes);

  DriveSet descriptions_ = make_independent_drives();
  std::array<LaneState, lane_count> lanes_;
  std::array<Drive, drive_count> drives_;
  uint32_t pending_count_ = 0;
  uint32_t patrol_index_ = 0;
  bool has_unhealthy_drive_ = false;
  DriveMask bypassed_drives_;
  DriveMask drives_to_fail_;
};

}  // namespace dyad
