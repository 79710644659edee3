#include "controller/store/drives/shard_drives.h"

#include "common/base/log.h"
#include "controller/store/drives/enclosure_drives.h"

namespace dyad {

ShardDrives::Connection::Connection(ShardDrives& owner, DriveQueue& observed_queue,
                                    Lane observed_lane)
    : drives(owner), queue(observed_queue), lane(observed_lane) {
  queue.set_observer(this);
}

// A full file system is no fault of a drive.
void ShardDrives::Connection::on_command_end(uint32_t command_index, DriveStatus status) {
  using enum DriveHealth::Outcome;
  const DriveHealth::Outcome failure = status == DriveStatus::media_error ? error : unknown;
  drives.health_.record_end(lane, command_index, status == DriveStatus::ok ? success : failure);
}

ShardDrives::ShardDrives(Reactor& reactor, DriveQueue& foreground, DriveQueue& background)
    : reactor_(reactor),
      connections_{Connection(*this, foreground, Lane::foreground),
                   Connection(*this, background, Lane::background)},
      tick_timer_(reactor.create_timer([this] { run_tick(); })),
      patrol_timer_(reactor.create_timer([this] { run_patrol(); })) {}

void ShardDrives::follow_drives(const DriveSet& drives) {
  health_.follow_drives(drives);
  if (!patrol_timer_->is_pending()) {
    patrol_timer_->start(DriveHealth::patrol_interval);
  }
}

void ShardDrives::run_patrol() {
  patrol_timer_->start(DriveHealth::patrol_interval);
  if (const std::optional<DriveHealth::Probe> probe = health_.take_patrol_probe()) {
    send_probe(*probe);
  }
}

void ShardDrives::send_probe(const DriveHealth::Probe& probe) {
  const auto prober = std::ranges::find(partitions_, false, &EnclosureDrives::is_fenced);
  if (prober != partitions_.end()) {
    (*prober)->send_probe(probe);
  }
}

void ShardDrives::record_start(Lane lane, StoreCommand::Kind kind, const DriveRange& range) {
  health_.record_start(lane, get_queue(lane).get_last_command_index(), kind, range);
  schedule_tick();
}

void ShardDrives::schedule_tick() {
  if (!tick_timer_->is_pending()) {
    tick_timer_->start(DriveHealth::tick_interval);
  }
}

void ShardDrives::run_tick() {
  const auto has_timeout = [this](uint32_t index) { return health_.has_write_timeout(index); };
  const DriveMask old_timeouts = select_drives(has_timeout);
  const std::vector<DriveHealth::Probe> probes = health_.record_tick(reactor_.get_time());
  for (uint32_t index = 0; index < drive_count; ++index) {
    if (has_timeout(index) && !old_timeouts[index]) {
      log_warning("drive {} has an overdue command, so its writes go elsewhere", index);
    }
  }
  for (const Connection& connection : connections_) {
    const DriveHealth::Load load = health_.get_stalled_load(connection.lane);
    connection.queue.set_stalled_load(load.command_count, load.transfer_bytes);
  }
  for (const DriveHealth::Probe& probe : probes) {
    send_probe(probe);
  }
  for (EnclosureDrives* partition : partitions_) {
    partition->expire_commands();
  }
  if (health_.needs_tick()) {
    schedule_tick();
  }
}

}  // namespace dyad
