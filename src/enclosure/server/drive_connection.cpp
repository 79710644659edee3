#include "enclosure/server/drive_connection.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/log.h"

namespace dyad::enclosure {
namespace {

constexpr uint64_t max_buffered_bytes = 16 * mib;

uint64_t get_transfer_bytes(const CommandHeader& header) {
  return header.is_write() || header.opcode == Opcode::read ? header.length_bytes : 0;
}

}  // namespace

DriveConnection::DriveConnection(DriveCore& core, AcceptedChannel channel)
    : Connection(core.connections, std::move(channel)),
      core_(core),
      is_background_(get_connection_kind(get_client().channel_index) == ConnectionKind::background),
      marker_call_(core.reactor.create_deferred_call([this] { submit_markers(); })),
      sync_tracker_(
          core.reactor, core.drives,
          [this](auto flush_ids, bool has_failed) { finish_sync_round(flush_ids, has_failed); }),
      throttle_(core.reactor, core.rate_limiter, get_connection_kind(get_client().channel_index),
                [this](uint16_t command_id) { send_completion(command_id, DriveStatus::ok); }),
      journal_timer_(core.reactor.create_timer([this] { time_out_journal_writes(); })),
      drain_timer_(core.reactor.create_timer([this] { release_replacement(); })) {}

void DriveConnection::handle_close(bool /*is_closed_by_client*/) {
  throttle_.discard_writes();
  drain_timer_->start(core_.drain_timeout);
}

Status DriveConnection::handle_message(uint16_t type, Bytes body) {
  const auto header = take_struct<CommandHeader>(body);
  if (type != drive_command_message || !header) {
    return make_input_error("message type={} is not a complete drive command", type);
  }
  if (!is_well_formed(*header) || body.size() != (header->is_write() ? header->length_bytes : 0)) {
    return make_input_error(
        "invalid command with opcode={} offset_bytes={} length_bytes={} data_bytes={}",
        static_cast<int>(header->opcode), header->offset_bytes, header->length_bytes, body.size());
  }
  if (++pending_command_count_ > max_pending_command_count) {
    return make_input_error("the client exceeded max_pending_command_count={}",
                            max_pending_command_count);
  }
  const DriveStatus status = check_access(*header);
  if (status != DriveStatus::ok || (header->has_range() && header->length_bytes == 0)) {
    const bool has_result = status == DriveStatus::ok && header->opcode == Opcode::find_data;
    send_completion(header->command_id, status,
                    has_result ? view_struct(header->length_bytes) : Bytes());
  } else if (is_drive_hung(*header)) {
    send_completion(header->command_id, DriveStatus::media_error);
  } else {
    execute_command(*header, body);
  }
  DEBUG_ONLY(check_invariants());
  return {};
}

bool DriveConnection::is_saturated() const { return buffered_bytes_ > max_buffered_bytes; }

DriveStatus DriveConnection::check_access(const CommandHeader& header) const {
  return is_open() ? core_.access_table.check_command(header, get_client())
                   : DriveStatus::disconnected;
}

void DriveConnection::execute_command(const CommandHeader& header, Bytes data) {
  switch (header.opcode) {
    case Opcode::read:
    case Opcode::write:
    case Opcode::write_fua:
    case Opcode::deallocate:
    case Opcode::find_data:
      schedule_command(header, data);
      break;
    case Opcode::flush:
      begin_operation();
      sync_tracker_.add_flush(header.command_id);
      break;
    case Opcode::confirm_epoch:
      send_completion(header.command_id, DriveStatus::ok);
      break;
    case Opcode::advance_marker:
      begin_operation();
      marker_batch_.push_back({.command = header});
      marker_call_->schedule();
      break;
  }
}

void DriveConnection::send_completion(uint16_t command_id, DriveStatus status, Bytes data) {
  --pending_command_count_;
  if (status == DriveStatus::no_space && get_protocol_version() < verified_enclosure_protocol) {
    status = DriveStatus::media_error;
  }
  const CompletionHeader header{.command_id = command_id, .status = status};
  send_message(drive_completion_message, view_struct(header), data);
}

void DriveConnection::schedule_command(const CommandHeader& header, Bytes data) {
  const uint32_t index = commands_.allocate();
  Command& command = commands_[index];
  command.run = resume_command;
  command.reactor = &core_.reactor;
  command.opcode = header.opcode;
  command.is_background = is_background_;
  command.is_redundant = is_redundant_reservation(header.volume_id);
  command.range = header.get_range();
  command.input = data;
  command.output = {};
  command.connection = this;
  command.index = index;
  command.header = header;
  buffered_bytes_ += get_transfer_bytes(header);
  if (command.is_redundant) {
    ++redundant_command_count_;
    stall_guard_.record_start(header.drive_index, get_transfer_bytes(header),
                              core_.reactor.get_time());
  }
  begin_operation();

  if (header.opcode == Opcode::find_data) {
    // It is not ordered, because it would delay every write to its large range.
    command.max_zero_bytes = core_.scheduler.count_unchanging_bytes(command.range);
    start_step(command);
  } else if (core_.scheduler.add_operation(command)) {
    start_step(command);
  } else if (DriveOperation* earlier = core_.scheduler.try_merge(command, can_merge_writes)) {
    auto& earlier_command = static_cast<Command&>(*earlier);
    std::memcpy(earlier_command.buffer.data(), data.data(), data.size());
    earlier_command.merged_command_ids.push_back(header.command_id);
    release_command(command);
  } else {
    command.is_queued = true;
    attach_buffer(command);
    watch_journal_write(command);
  }
}

// A journal rewrites its last descriptor sector for each record. Merging those writes gives it
// group commit. `earlier` may be another reactor's, so only its `connection` is read at first.
bool DriveConnection::can_merge_writes(const DriveOperation& earlier, const DriveOperation& later) {
  const auto get_key = [](const CommandHeader& header) {
    return std::tie(header.opcode, header.volume_id, header.epoch, header.offset_bytes,
                    header.length_bytes);
  };
  const auto& first = static_cast<const Command&>(earlier);
  const auto& second = static_cast<const Command&>(later);
  return first.connection == second.connection && first.is_queued && first.header.is_write() &&
         !first.has_timed_out() && get_key(first.header) == get_key(second.header);
}

// Both the scheduler and the drives post a command.
void DriveConnection::resume_command(Job& job) {
  auto& command = static_cast<Command&>(job);
  DriveConnection& connection = *command.connection;
  if (command.is_queued) {
    command.is_queued = false;
    command.status = command.has_timed_out() ? DriveStatus::media_error
                                             : connection.check_access(command.header);
    if (command.status == DriveStatus::ok) {
      connection.start_step(command);
    } else {
      connection.finish_command(command);
    }
  } else if (command.changes_drive()) {
    // An abandoned change precedes the later epochs: the scheduler hides its range from them.
    if (!connection.core_.access_table.is_abandoned(*command.pin)) {
      connection.audit_write(command.header);
    }
    connection.finish_step(command);
  } else {
    // A fence does not wait for a read, so a later holder may have served newer data meanwhile.
    if (const DriveStatus status = connection.check_access(command.header);
        status != DriveStatus::ok) {
      command.status = status;
    }
    connection.finish_command(command);
  }
  connection.update_flow_control();
}

void DriveConnection::attach_buffer(Command& command) {
  const uint64_t transfer_bytes = get_transfer_bytes(command.header);
  if (transfer_bytes == 0 || !command.buffer.empty()) {
    return;
  }
  command.buffer = core_.buffers.take_buffer(transfer_bytes);
  const MutableBytes buffer = view_buffer(command.buffer, transfer_bytes);
  if (command.opcode == Opcode::read) {
    command.output = buffer;
  } else {
    std::memcpy(buffer.data(), command.input.data(), buffer.size());
    command.input = buffer;
  }
}

void DriveConnection::start_step(Command& command) {
  if (command.changes_drive()) {
    command.sync_failure_count = core_.drives.get_sync_failure_count(command.range.drive_index);
    audit_write(command.header);
  } else {
    attach_buffer(command);
  }
  if (core_.drives.try_execute(command)) {
    finish_step(command);
    return;
  }
  if (command.changes_drive()) {
    attach_buffer(command);
    command.pin = core_.access_table.pin_volume(command.header.volume_id);
    watch_journal_write(command);
  }
  core_.drives.submit(command);
}

void DriveConnection::finish_step(Command& command) {
  DriveRange& range = command.range;
  const bool has_succeeded = command.status == DriveStatus::ok;
  // A redundant holder does not need a deallocation to be durable, so no flush waits for its drive.
  if (command.opcode == Opcode::write ||
      (command.opcode == Opcode::deallocate && !command.is_redundant)) {
    sync_tracker_.mark_dirty(range.drive_index, command.sync_failure_count);
  }
  if (command.opcode == Opcode::write_fua && !has_succeeded && core_.drives.is_sync_required()) {
    // A holder treats the journal records that it can read as durable. So fences and overlapping
    // reads wait until the sectors that this write did change have been synced.
    if (!command.pin) {
      command.pin = core_.access_table.pin_volume(command.header.volume_id);
    }
    core_.drives.sync(range.drive_index, core_.reactor, [this, &command] {
      finish_command(command);
      update_flow_control();
    });
  } else if (command.opcode == Opcode::deallocate && has_succeeded &&
             command.zero_bytes < range.length_bytes) {
    range.offset_bytes += command.zero_bytes;
    range.length_bytes -= command.zero_bytes;
    unpin_volume(command);
    command.is_queued = true;
    core_.scheduler.requeue_deallocation(command);
  } else {
    finish_command(command);
  }
}

void DriveConnection::unpin_volume(Command& command) {
  if (command.pin) {
    core_.access_table.unpin_volume(*command.pin);
    command.pin.reset();
  }
}

void DriveConnection::finish_command(Command& command) {
  if (command.opcode != Opcode::find_data) {
    core_.scheduler.remove_operation(command);
  }
  if (!command.has_timed_out()) {
    send_results(command, command.status);
  }
  if (const auto write = std::exchange(command.journal_write, std::nullopt)) {
    hung_drives_.record_end(*write, core_.reactor.get_time());
  }
  unpin_volume(command);
  release_command(command);
}

void DriveConnection::send_results(const Command& command, DriveStatus status) {
  send_result(command, command.header.command_id, status);
  for (const uint16_t command_id : command.merged_command_ids) {
    send_result(command, command_id, status);
  }
}

void DriveConnection::send_result(const Command& command, uint16_t command_id, DriveStatus status) {
  if (status != DriveStatus::ok || !is_open()) {
    send_completion(command_id, status);
  } else if (command.header.is_write()) {
    throttle_.add_write(command_id, command.header.length_bytes);
  } else if (command.opcode == Opcode::find_data) {
    const uint64_t zero_bytes = std::min(command.zero_bytes, command.max_zero_bytes);
    send_completion(command_id, DriveStatus::ok, view_struct(zero_bytes));
  } else {
    send_completion(command_id, DriveStatus::ok, command.output);
  }
}

void DriveConnection::release_command(Command& command) {
  if (!command.buffer.empty()) {
    core_.buffers.return_buffer(std::exchange(command.buffer, {}));
  }
  command.merged_command_ids.clear();
  buffered_bytes_ -= get_transfer_bytes(command.header);
  if (command.is_redundant) {
    --redundant_command_count_;
    stall_guard_.record_end(command.range.drive_index, get_transfer_bytes(command.header),
                            core_.reactor.get_time());
  }
  commands_.release(command.index);
  end_operation();
}

void DriveConnection::audit_write(const CommandHeader& header) {
  if (core_.write_audit != nullptr) {
    core_.write_audit->record_write({.volume_id = header.volume_id,
                                     .epoch = header.epoch,
                                     .slot = get_client().slot,
                                     .boot_id = get_client().boot_id});
  }
}

bool DriveConnection::is_drive_hung(const CommandHeader& header) const {
  if (is_redundant_reservation(header.volume_id) && header.has_range()) {
    return stall_guard_.should_reject_command(header.drive_index, core_.reactor.get_time());
  }
  return is_journal_write(header) && hung_drives_.is_drive_hung(header.drive_index);
}

// After an error, only the journal pool can write its data to another drive.
bool DriveConnection::is_journal_write(const CommandHeader& header) const {
  return header.is_write() && header.volume_id >= first_shared_read_id && !is_background_;
}

void DriveConnection::watch_journal_write(Command& command) {
  if (is_journal_write(command.header) && !command.journal_write) {
    command.journal_write = HungDriveDetector::Write{.drive_index = command.range.drive_index};
    if (!journal_timer_->is_pending()) {
      journal_timer_->start(HungDriveDetector::tick_interval);
    }
  }
}

void DriveConnection::time_out_journal_writes() {
  for (uint32_t index = 0; index < commands_.size() && is_open(); ++index) {
    Command& command = commands_[index];
    if (!command.journal_write) {
      continue;
    }
    if (hung_drives_.record_tick(*command.journal_write, core_.reactor.get_time())) {
      log_warning("a journal write has timed out on {}",
                  core_.drives.get_name(command.range.drive_index));
      send_results(command, DriveStatus::media_error);
    }
    if (!journal_timer_->is_pending()) {
      journal_timer_->start(HungDriveDetector::tick_interval);
    }
  }
}

void DriveConnection::finish_sync_round(std::span<const uint16_t> flush_ids, bool has_failed) {
  for (const uint16_t command_id : flush_ids) {
    send_completion(command_id, has_failed ? DriveStatus::media_error : DriveStatus::ok);
    end_operation();
  }
  if (has_failed) {
    send_message(sync_failure_message);
  }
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
    send_completion(update.command.command_id, update.status);
    end_operation();
  }
}

void DriveConnection::check_invariants() const {
  DCHECK_LE(commands_.get_used_count() + marker_batch_.size(),
            pending_command_count_ + hung_drives_.count_timed_out_writes());
  DCHECK_LE(buffered_bytes_, commands_.get_used_count() * stripe_unit_bytes);
}

}  // namespace dyad::enclosure
