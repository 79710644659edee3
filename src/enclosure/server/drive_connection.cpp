#include "enclosure/server/drive_connection.h"

#include <algorithm>

namespace dyad::enclosure {
namespace {

constexpr uint64_t max_buffered_bytes = 16 * mib;

}  // namespace

DriveConnection::DriveConnection(DriveCore& core, DetachedChannel channel)
    : Connection(core.connections, std::move(channel)),
      core_(core),
      marker_call_(core.reactor.create_deferred_call([this] { submit_markers(); })),
      sync_tracker_(
          core.reactor, core.drives,
          [this](auto waiters, bool has_failed) { finish_sync_round(waiters, has_failed); }),
      throttle_(core.reactor, core.rate_limiter, get_connection_kind(get_client().channel_index),
                [this](uint16_t command_id) { complete_command(command_id, DriveStatus::ok); }) {}

Status DriveConnection::handle_message(uint16_t type, Bytes body) {
  const auto command = take_struct<CommandHeader>(body);
  if (type != drive_command_message || !command) {
    return make_input_error("message type={} is not a complete drive command", type);
  }
  if (!is_well_formed(*command) ||
      body.size() != (command->is_write() ? command->length_bytes : 0)) {
    return make_input_error(
        "invalid command with opcode={} offset_bytes={} length_bytes={} data_bytes={}",
        static_cast<int>(command->opcode), command->offset_bytes, command->length_bytes,
        body.size());
  }
  if (++pending_command_count_ > max_pending_command_count) {
    return make_input_error("the client exceeded max_pending_command_count={}",
                            max_pending_command_count);
  }
  if (const DriveStatus status = check_access(*command); status != DriveStatus::ok) {
    complete_command(command->command_id, status);
  } else {
    execute_command(*command, body);
  }
  return {};
}

bool DriveConnection::is_saturated() const { return buffered_bytes_ > max_buffered_bytes; }

DriveStatus DriveConnection::check_access(const CommandHeader& command) const {
  return is_open() ? core_.access_table.check_command(command, get_client())
                   : DriveStatus::disconnected;
}

void DriveConnection::execute_command(const CommandHeader& command, Bytes data) {
  switch (command.opcode) {
    case Opcode::read:
      execute_read(command);
      break;
    case Opcode::write:
    case Opcode::write_fua:
      if (overlaps_queued_command(command)) {
        queue_command(command, data);
      } else {
        execute_write(command, data);
      }
      break;
    case Opcode::deallocate:
      queue_command(command, {});
      break;
    case Opcode::flush:
      wait_for_sync({.command = command});
      break;
    case Opcode::confirm_epoch:
      complete_command(command.command_id, DriveStatus::ok);
      break;
    case Opcode::advance_marker:
      begin_operation();
      marker_batch_.push_back({.command = command});
      marker_call_->schedule();
      break;
  }
}

void DriveConnection::complete_command(uint16_t command_id, DriveStatus status, Bytes data) {
  --pending_command_count_;
  const CompletionHeader header{.command_id = command_id, .status = status};
  send_message(drive_completion_message, view_struct(header), data);
}

void DriveConnection::execute_read(const CommandHeader& command) {
  if (core_.read_buffer.size() < command.length_bytes) {
    core_.read_buffer.resize(command.length_bytes);
  }
  const MutableBytes buffer(core_.read_buffer.data(), command.length_bytes);
  if (core_.drives.try_read(command.get_range(), buffer)) {
    complete_command(command.command_id, DriveStatus::ok, buffer);
    return;
  }
  begin_operation();
  buffered_bytes_ += command.length_bytes;
  core_.drives.read(command.get_range(), core_.reactor, [this, command](const auto& data) {
    // A fence does not wait for a read, so the data may be a later holder's.
    DriveStatus status = check_access(command);
    if (status == DriveStatus::ok && !data.ok()) {
      status = DriveStatus::media_error;
    }
    complete_command(command.command_id, status,
                     status == DriveStatus::ok ? Bytes(*data) : Bytes());
    buffered_bytes_ -= command.length_bytes;
    update_flow_control();
    end_operation();
  });
}

void DriveConnection::execute_write(const CommandHeader& command, Bytes data) {
  const uint64_t failure_count = core_.drives.get_sync_failure_count(command.drive_index);
  audit_write(command);
  const bool is_written = core_.drives.write(command.get_range(), data).ok();
  const DriveStatus status = is_written ? DriveStatus::ok : DriveStatus::media_error;
  sync_tracker_.mark_dirty(command.drive_index, failure_count);
  if (command.opcode == Opcode::write) {
    complete_under_rate_cap(command, status);
    return;
  }
  // The next holder treats the journal records that it can read as durable. So a fence waits for
  // this sync, even if the write failed after some of its sectors.
  wait_for_sync({command, status, core_.access_table.pin_volume(command.volume_id)});
}

void DriveConnection::complete_under_rate_cap(const CommandHeader& command, DriveStatus status) {
  if (command.is_write() && status == DriveStatus::ok && is_open()) {
    throttle_.add_write(command.command_id, command.length_bytes);
  } else {
    complete_command(command.command_id, status);
  }
}

void DriveConnection::audit_write(const CommandHeader& command) {
  if (core_.write_audit != nullptr) {
    core_.write_audit->record_write({.volume_id = command.volume_id,
                                     .epoch = command.epoch,
                                     .slot = get_client().slot,
                                     .boot_id = get_client().boot_id});
  }
}

void DriveConnection::wait_for_sync(const SyncTracker::Waiter& waiter) {
  begin_operation();
  sync_tracker_.add_waiter(waiter);
}

void DriveConnection::finish_sync_round(std::span<const SyncTracker::Waiter> waiters,
                                        bool has_failed) {
  for (const SyncTracker::Waiter& waiter : waiters) {
    complete_under_rate_cap(waiter.command, waiter.status);
    if (waiter.pin) {
      core_.access_table.unpin_volume(*waiter.pin);
    }
    end_operation();
  }
  if (has_failed) {
    send_message(sync_failure_message);
  }
}

bool DriveConnection::overlaps_queued_command(const CommandHeader& command) const {
  const auto overlaps = [&](const QueuedCommand& queued) {
    const CommandHeader& other = queued.command;
    return other.drive_index == command.drive_index &&
           other.offset_bytes < command.offset_bytes + command.length_bytes &&
           command.offset_bytes < other.offset_bytes + other.length_bytes;
  };
  const auto queue = queues_.find(command.volume_id);
  return queue != queues_.end() && std::ranges::any_of(queue->second, overlaps);
}

void DriveConnection::queue_command(const CommandHeader& command, Bytes data) {
  auto& queue = queues_[command.volume_id];
  queue.push_back({command, {data.begin(), data.end()}});
  buffered_bytes_ += data.size();
  if (queue.size() == 1) {
    run_queue(command.volume_id);
  }
}

void DriveConnection::run_queue(VolumeId volume_id) {
  for (auto& queue = queues_.at(volume_id); !queue.empty(); queue.pop_front()) {
    const auto& [command, data] = queue.front();
    const DriveStatus status = check_access(command);
    if (status != DriveStatus::ok || command.length_bytes == 0) {
      complete_command(command.command_id, status);
    } else if (command.is_write()) {
      execute_write(command, data);
    } else {
      start_deallocation_step(command);
      return;
    }
    buffered_bytes_ -= data.size();
  }
  queues_.erase(volume_id);
}

void DriveConnection::start_deallocation_step(const CommandHeader& command) {
  const uint64_t failure_count = core_.drives.get_sync_failure_count(command.drive_index);
  const AccessTable::Pin pin = core_.access_table.pin_volume(command.volume_id);
  begin_operation();
  audit_write(command);
  auto on_done = [this, command, failure_count, pin](const StatusOr<uint64_t>& zeroed_bytes) {
    audit_write(command);
    sync_tracker_.mark_dirty(command.drive_index, failure_count);
    finish_deallocation_step(command.volume_id, zeroed_bytes);
    core_.access_table.unpin_volume(pin);
    end_operation();
  };
  core_.drives.deallocate_prefix(command.get_range(), core_.reactor, on_done);
}

void DriveConnection::finish_deallocation_step(VolumeId volume_id,
                                               const StatusOr<uint64_t>& zeroed_bytes) {
  auto& queue = queues_.at(volume_id);
  CommandHeader& command = queue.front().command;
  if (zeroed_bytes.ok()) {
    command.offset_bytes += *zeroed_bytes;
    command.length_bytes -= *zeroed_bytes;
  } else {
    complete_command(command.command_id, DriveStatus::media_error);
    queue.pop_front();
  }
  run_queue(volume_id);
  update_flow_control();
}

void DriveConnection::submit_markers() {
  auto on_durable = [this, &reactor = core_.reactor](MarkerBatch batch) {
    reactor.post([this, batch = std::move(batch)] { complete_markers(batch); });
  };
  core_.control_reactor.post(
      [&committer = core_.committer, batch = std::exchange(marker_batch_, {}),
       on_durable]() mutable { committer.commit_markers(std::move(batch), on_durable); });
}

void DriveConnection::complete_markers(const MarkerBatch& batch) {
  for (const MarkerUpdate& update : batch) {
    complete_command(update.command.command_id, update.status);
    end_operation();
  }
}

}  // namespace dyad::enclosure
