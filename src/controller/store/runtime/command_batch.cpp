#include "controller/store/runtime/command_batch.h"

#include "common/base/check.h"

namespace dyad {

CommandBatch::~CommandBatch() { cancel_pending(); }

void CommandBatch::cancel_pending() {
  for (Entry& command : commands_) {
    if (command.result == CommandResult::pending) {
      context_.drives.cancel(command.id);
      command.result = CommandResult::abandoned;
    }
  }
  failed_count_ += std::exchange(pending_count_, 0);
}

uint32_t CommandBatch::read(const DriveRange& range, MutableBytes destination) {
  DCHECK_EQ(range.length_bytes, destination.size());
  return submit({.kind = StoreCommand::Kind::read, .range = range, .destination = destination});
}

uint32_t CommandBatch::write(const DriveRange& range, Bytes source) {
  DCHECK_EQ(range.length_bytes, source.size());
  return submit({.kind = StoreCommand::Kind::write, .range = range, .source = source});
}

uint32_t CommandBatch::deallocate(const DriveRange& range) {
  return submit({.kind = StoreCommand::Kind::deallocate, .range = range});
}

uint32_t CommandBatch::confirm_epoch() {
  return submit({.kind = StoreCommand::Kind::confirm_epoch});
}

uint32_t CommandBatch::advance_marker(uint64_t marker) {
  return submit({.kind = StoreCommand::Kind::advance_marker, .marker = marker});
}

uint32_t CommandBatch::submit(StoreCommand command) {
  const auto index = static_cast<uint32_t>(commands_.size());
  command.cause = cause_;
  command.is_urgent = is_urgent_;
  commands_.push_back({.id = context_.drives.submit(command, *this, index)});
  ++pending_count_;
  return index;
}

void CommandBatch::on_command_result(uint32_t tag, CommandResult result) {
  DCHECK_EQ(commands_[tag].result, CommandResult::pending);
  commands_[tag].result = result;
  failed_count_ += result != CommandResult::ok ? 1 : 0;
  context_.condition.notify();
  if (--pending_count_ == 0 && waiting_task_) {
    std::exchange(waiting_task_, nullptr).resume();  // The task may destroy this batch.
  }
}

void CommandBatch::on_late_read(uint32_t tag) {
  if (late_reads_ == LateReads::wait) {
    context_.condition.notify();
    return;
  }
  context_.drives.cancel(commands_[tag].id);
  on_command_result(tag, CommandResult::abandoned);
}

}  // namespace dyad
