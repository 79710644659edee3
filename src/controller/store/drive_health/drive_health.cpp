#include "controller/store/drive_health/drive_health.h"

#include "common/base/check.h"

namespace dyad {
namespace {

using Kind = StoreCommand::Kind;

constexpr uint64_t slow_write_round_count = DriveHealth::overdue_round_count / 4;
constexpr Duration slow_write_window = 1s;
// Shorter ones are routine on a busy machine.
constexpr Duration reported_bypass_duration = 1s;
constexpr Duration probe_interval = 50ms;
constexpr uint32_t recovery_read_count = 3;
// Fewer errors in a row may be bad sectors, so reads still use the drive, and repair them.
constexpr uint32_t bypass_error_count = 3;
// Faults within one interval count once.
constexpr uint32_t max_write_fault_count = 4;
constexpr Duration write_fault_interval = 1s;
constexpr uint32_t max_slow_drive_command_count = 8;

bool is_within(const std::optional<TimePoint>& time, Duration duration, TimePoint now) {
  return time && now - *time < duration;
}

DriveMask keep_minority(DriveMask drives) {
  return 2 * drives.count() < drive_count ? drives : DriveMask();
}

}  // namespace

void DriveHealth::follow_drives(const DriveSet& drives) {
  for (uint32_t index = 0; index < drive_count; ++index) {
    if (drives[index].incarnation != descriptions_[index].incarnation) {
      drives_[index] = {.pending_count = drives_[index].pending_count};
    }
    if (drives[index] != descriptions_[index]) {
      bypassed_drives_.reset(index);
      drives_to_fail_.reset(index);
    }
  }
  descriptions_ = drives;
}

void DriveHealth::record_start(Lane lane, uint32_t command_index, Kind kind,
                               const DriveRange& range) {
  LaneState& state = lanes_[static_cast<size_t>(lane)];
  if (command_index >= state.commands.size()) {
    state.commands.resize(command_index + 1);
  }
  DCHECK(!state.commands[command_index].is_pending);
  state.commands[command_index] = {
      .start_round = state.round,
      .transfer_bytes = kind == Kind::deallocate ? 0 : static_cast<uint32_t>(range.length_bytes),
      .drive_index = static_cast<uint8_t>(range.drive_index),
      .kind = kind,
      .is_pending = true};
  ++drives_[range.drive_index].pending_count;
  drives_[range.drive_index].has_recent_read |= lane == Lane::foreground && kind == Kind::read;
  ++pending_count_;
}

void DriveHealth::record_end(Lane lane, uint32_t command_index, Outcome outcome) {
  LaneState& state = lanes_[static_cast<size_t>(lane)];
  if (command_index >= state.commands.size() || !state.commands[command_index].is_pending) {
    return;  // It is not the store's.
  }
  Command& command = state.commands[command_index];
  Drive& drive = drives_[command.drive_index];
  command.is_pending = false;
  --drive.pending_count;
  --pending_count_;
  const uint64_t age = state.round - command.start_round;
  if (outcome == Outcome::unknown) {
    return;
  }
  if (command.kind == Kind::read) {
    drive.was_last_read_overdue = age >= overdue_round_count;
  }
  if (outcome == Outcome::error) {
    ++drive.consecutive_error_count;
    drive.has_new_error = has_unhealthy_drive_ = true;
    drive.has_new_write_error |= command.kind == Kind::write;
    drive.condition = std::max(drive.condition, DriveCondition::suspect);
    return;
  }
  drive.consecutive_error_count = 0;
  if (command.kind == Kind::read) {
    state.has_round_read |= age == 0;
    drive.missing_prompt_read_count -=
        drive.missing_prompt_read_count > 0 && age < late_round_count ? 1 : 0;
  } else if (command.kind == Kind::write && age >= slow_write_round_count) {
    drive.has_new_slow_write = true;
  } else if (command.kind == Kind::write) {
    state.prompt_write_round = std::max(state.prompt_write_round, command.start_round);
    drive.write_fault_count = 0;
  }
}

void DriveHealth::record_repair(uint32_t drive_index, bool is_intact) {
  uint32_t& count = drives_[drive_index].futile_repair_count;
  count = is_intact && count < max_futile_repair_count ? 0 : count + 1;
  has_unhealthy_drive_ |= count >= max_futile_repair_count;
}

std::optional<DriveHealth::Probe> DriveHealth::take_patrol_probe() {
  patrol_index_ = (patrol_index_ + 1) % drive_count;
  Drive& drive = drives_[patrol_index_];
  const bool is_due = !std::exchange(drive.has_recent_read, false) && drive.pending_count == 0 &&
                      !descriptions_[patrol_index_].is_failed;
  return is_due ? std::optional(Probe{Lane::foreground, patrol_index_}) : std::nullopt;
}

std::vector<DriveHealth::Probe> DriveHealth::record_tick(TimePoint now) {
  Survey survey;
  std::vector<Probe> probes;
  survey_lane(Lane::foreground, survey, probes);
  survey_lane(Lane::background, survey, probes);
  record_events(survey, now);
  update_conditions(survey, now);
  update_drives_to_fail(now);
  add_drive_probes(survey, now, probes);
  return probes;
}

DriveMask DriveHealth::get_late_drives() const {
  return select_drives([this](uint32_t index) {
    const Drive& drive = drives_[index];
    return drive.missing_prompt_read_count > 0 && drive.consecutive_error_count == 0 &&
           (drive.condition != DriveCondition::unresponsive || drive.was_last_read_overdue);
  });
}

DriveMask DriveHealth::get_corrupting_drives() const {
  return select_drives([this](uint32_t index) {
    return drives_[index].futile_repair_count >= max_futile_repair_count;
  });
}

bool DriveHealth::can_send(uint32_t drive_index) const {
  const Drive& drive = drives_[drive_index];
  return drive.condition < DriveCondition::slow ||
         drive.pending_count < max_slow_drive_command_count;
}

void DriveHealth::survey_lane(Lane lane, Survey& survey, std::vector<Probe>& probes) {
  LaneState& state = lanes_[static_cast<size_t>(lane)];
  state.round += std::exchange(state.has_round_read, false) ? 1 : 0;
  state.stalled_load = {};
  DriveMask waiting_drives;
  bool needs_round = false;
  for (Command& command : state.commands) {
    if (!command.is_pending) {
      continue;
    }
    if (drives_[command.drive_index].condition >= DriveCondition::slow) {
      ++state.stalled_load.command_count;
      state.stalled_load.transfer_bytes += command.transfer_bytes;
    }
    add_to_survey(lane, command, survey);
    // A deallocation may take long on a healthy drive, and nothing waits for it.
    if (std::exchange(command.has_seen_tick, true) && command.kind != Kind::deallocate) {
      waiting_drives.set(command.drive_index);
      needs_round |= state.round - command.start_round < overdue_round_count;
    }
  }
  survey.waiting |= waiting_drives;
  for (uint32_t count = 0; needs_round && count < drive_count; ++count) {
    const uint32_t index = state.next_probe_index = (state.next_probe_index + 1) % drive_count;
    if (!waiting_drives[index] && !descriptions_[index].is_failed &&
        drives_[index].condition < DriveCondition::slow) {
      probes.push_back({lane, index});
      needs_round = false;
    }
  }
}

void DriveHealth::add_to_survey(Lane lane, const Command& command, Survey& survey) const {
  const LaneState& state = lanes_[static_cast<size_t>(lane)];
  const uint64_t age = state.round - command.start_round;
  const auto add_if = [&](bool is_member, DriveMask& drives) {
    drives |= DriveMask(is_member ? 1 : 0) << command.drive_index;
  };
  if (command.kind == Kind::read) {
    // A background read may be queued behind the drive's background writes.
    add_if(lane == Lane::foreground, survey.foreground_read);
    add_if(lane == Lane::foreground && age >= late_round_count, survey.late_read);
    add_if(lane == Lane::foreground && age >= overdue_round_count, survey.overdue_read);
  } else if (command.kind == Kind::write) {
    add_if(age >= slow_write_round_count, survey.slow_write);
    // Data that is written again after a timeout may meet a second slow drive.
    const bool may_be_retry =
        state.timeout_round && command.start_round - *state.timeout_round < slow_write_round_count;
    add_if(age >= overdue_round_count / (may_be_retry ? 2 : 1) &&
               command.start_round <= state.prompt_write_round,
           survey.overdue_write);
  }
}

void DriveHealth::record_events(Survey& survey, TimePoint now) {
  for (uint32_t index = 0; index < drive_count; ++index) {
    Drive& drive = drives_[index];
    if (std::exchange(drive.has_new_slow_write, false)) {
      drive.slow_write_time = now;
    }
    if (std::exchange(drive.has_new_error, false) || drive.has_write_timeout) {
      drive.fault_time = now;
    }
    if (std::exchange(drive.has_new_write_error, false) &&
        !is_within(drive.write_fault_time, write_fault_interval, now)) {
      drive.write_fault_time = now;
      ++drive.write_fault_count;
    }
    if (survey.late_read[index]) {
      drive.missing_prompt_read_count = recovery_read_count;
    }
    survey.overdue_read[index] = survey.overdue_read[index] || drive.was_last_read_overdue;
    survey.slow_write[index] =
        (survey.slow_write[index] || is_within(drive.slow_write_time, slow_write_window, now)) &&
        !descriptions_[index].is_failed;
  }
}

// After a common outage, every drive has a recent fault, which would hide those that still fail.
DriveMask DriveHealth::find_suspects(TimePoint now) const {
  for (const Duration window : {suspect_duration, suspect_duration / 10, suspect_duration / 100}) {
    const DriveMask suspects = keep_minority(select_drives(
        [&](uint32_t index) { return is_within(drives_[index].fault_time, window, now); }));
    if (suspects.any()) {
      return suspects;
    }
  }
  return {};
}

void DriveHealth::update_conditions(const Survey& survey, TimePoint now) {
  const DriveMask unresponsive = keep_minority(survey.overdue_read);
  const DriveMask late = keep_minority(select_drives(
      [this](uint32_t index) { return drives_[index].missing_prompt_read_count > 0; }));
  // Writes can be slow while reads are prompt, as under a rate cap or with slow syncs.
  const bool are_other_writes_prompt =
      count_devices(descriptions_, survey.slow_write) <= max_parity_count;
  const DriveMask suspects = find_suspects(now);
  has_unhealthy_drive_ = false;
  for (uint32_t index = 0; index < drive_count; ++index) {
    Drive& drive = drives_[index];
    const bool has_overdue_write = survey.overdue_write[index] && are_other_writes_prompt;
    const bool has_new_timeout = has_overdue_write && !drive.has_write_timeout;
    drive.has_write_timeout = unresponsive[index] || has_overdue_write;
    drive.has_new_write_error |= has_new_timeout;
    for (LaneState& state : lanes_) {
      state.timeout_round = has_new_timeout ? state.round : state.timeout_round;
    }
    if (unresponsive[index]) {
      drive.condition = DriveCondition::unresponsive;
    } else if (late[index] || has_overdue_write ||
               drive.consecutive_error_count >= bypass_error_count ||
               drive.futile_repair_count >= max_futile_repair_count) {
      drive.condition = DriveCondition::slow;
    } else {
      drive.condition = suspects[index] ? DriveCondition::suspect : DriveCondition::healthy;
    }
    has_unhealthy_drive_ |=
        !descriptions_[index].is_failed &&
        (drive.condition != DriveCondition::healthy || drive.missing_prompt_read_count > 0);
  }
}

// Faults count only while few drives have any. Otherwise the last two to recover from a common
// outage would be failed.
void DriveHealth::update_drives_to_fail(TimePoint now) {
  const auto select_in_use = [this](auto predicate) {
    return select_drives([&](uint32_t index) {
      return !descriptions_[index].is_failed && predicate(drives_[index]);
    });
  };
  const DriveMask bypassed =
      select_in_use([](const Drive& drive) { return drive.condition >= DriveCondition::slow; });
  const DriveMask unwritable = select_in_use([](const Drive& drive) {
    return drive.write_fault_count > 0 && drive.condition != DriveCondition::healthy;
  });
  const bool are_faults_isolated =
      count_devices(descriptions_, bypassed | unwritable) <= max_parity_count;
  for (uint32_t index = 0; index < drive_count; ++index) {
    Drive& drive = drives_[index];
    if (!are_faults_isolated) {
      drive.write_fault_count = std::min(drive.write_fault_count, 1U);
    }
    bypassed_drives_[index] =
        has_held_for(bypassed[index], reported_bypass_duration, now, drive.bypass_start_time);
    drives_to_fail_[index] =
        has_held_for(bypassed[index] && are_faults_isolated, max_bypass_duration, now,
                     drive.isolation_start_time) ||
        (unwritable[index] && drive.write_fault_count >= max_write_fault_count) ||
        (bypassed[index] && are_faults_isolated &&
         drive.futile_repair_count >= max_futile_repair_count);
  }
}

// A probe shows whether a drive with a waiting write hangs, and when a bypassed one has recovered.
void DriveHealth::add_drive_probes(const Survey& survey, TimePoint now,
                                   std::vector<Probe>& probes) {
  for (uint32_t index = 0; index < drive_count; ++index) {
    Drive& drive = drives_[index];
    const bool is_in_doubt =
        !descriptions_[index].is_failed &&
        (drive.missing_prompt_read_count > 0 || drive.consecutive_error_count > 0);
    if ((is_in_doubt || survey.waiting[index]) && !survey.foreground_read[index] &&
        !is_within(drive.probe_time, probe_interval, now)) {
      drive.probe_time = now;
      probes.push_back({Lane::foreground, index});
    }
  }
}

}  // namespace dyad
