#pragma once

#include <absl/container/inlined_vector.h>

#include "controller/store/runtime/store_context.h"

namespace dyad {

// What becomes of a read whose drive is found to be slow.
enum class LateReads : uint8_t { wait, abandon };

// Drive commands that one task awaits together. They are numbered from 0, in the order submitted.
// Destroying the batch cancels those that have not ended, so declare it after their buffers.
class CommandBatch : private StoreCommandHandler {
 public:
  CommandBatch(StoreContext& context, DriveCause cause, LateReads late_reads = LateReads::wait)
      : context_(context), cause_(cause), late_reads_(late_reads) {}
  CommandBatch(const CommandBatch&) = delete;
  CommandBatch& operator=(const CommandBatch&) = delete;
  ~CommandBatch() override;

  // Gives the later commands foreground priority, whatever their cause.
  void set_urgent(bool is_urgent) { is_urgent_ = is_urgent; }

  uint32_t read(const DriveRange& range, MutableBytes destination);
  uint32_t write(const DriveRange& range, Bytes source);
  uint32_t deallocate(const DriveRange& range);
  uint32_t confirm_epoch();
  uint32_t advance_marker(uint64_t marker);
  // Abandons the commands that have not ended. No task may be in wait_for_all.
  void cancel_pending();

  uint32_t get_pending_count() const { return pending_count_; }
  uint32_t get_failed_count() const { return failed_count_; }  // With the abandoned ones.
  CommandResult get_result(uint32_t index) const { return commands_[index].result; }

  // Resumes directly from the last completion. For any other predicate on the results, wait for the
  // context's condition.
  auto wait_for_all() {
    struct Awaiter {
      CommandBatch& batch;

      bool await_ready() const { return batch.pending_count_ == 0; }
      void await_suspend(std::coroutine_handle<> task) { batch.waiting_task_ = task; }
      void await_resume() const {}
    };
    return Awaiter{*this};
  }

 private:
  struct Entry {
    StoreDrives::CommandId id = 0;
    CommandResult result = CommandResult::pending;
  };

  uint32_t submit(StoreCommand command);
  void on_command_result(uint32_t tag, CommandResult result) override;
  void on_late_read(uint32_t tag) override;

  StoreContext& context_;
  const DriveCause cause_;
  const LateReads late_reads_;
  bool is_urgent_ = false;
  absl::InlinedVector<Entry, max_column_count> commands_;
  uint32_t pending_count_ = 0;
  uint32_t failed_count_ = 0;
  std::coroutine_handle<> waiting_task_;
};

}  // namespace dyad
