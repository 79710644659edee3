#include "enclosure/server/fua_writer.h"

namespace dyad::enclosure {

void FuaWriter::submit_write(Drives& drives, DriveOperation& operation) {
  std::unique_lock lock(mutex_);
  PlainWrite& write = plain_writes_.emplace_front();
  write.position = plain_writes_.begin();
  lock.unlock();

  write.run = finish_plain_write;
  write.reactor = operation.reactor;
  write.opcode = Opcode::write;
  write.is_background = operation.is_background;
  write.range = operation.range;
  write.input = operation.input;
  write.writer = this;
  write.drives = &drives;
  write.fua_write = &operation;
  write.initial_failure_count = drives.get_sync_failure_count(operation.range.drive_index);
  drives.submit(write);
}

void FuaWriter::finish_plain_write(Job& job) {
  const auto& write = static_cast<PlainWrite&>(job);
  DriveOperation& operation = *write.fua_write;
  operation.status = write.status;
  if (write.status == DriveStatus::ok) {
    auto on_synced = [&operation, drives = write.drives, count = write.initial_failure_count] {
      if (drives->get_sync_failure_count(operation.range.drive_index) != count) {
        operation.status = DriveStatus::media_error;
      }
      operation.run(operation);
    };
    write.drives->sync(operation.range.drive_index, *operation.reactor, on_synced);
  } else {
    operation.reactor->post(operation);
  }
  FuaWriter& writer = *write.writer;
  const std::lock_guard lock(writer.mutex_);
  writer.plain_writes_.erase(write.position);
}

}  // namespace dyad::enclosure
