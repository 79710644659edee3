// Wrappers around the real storage that let a test suspend or fail its operations.
#pragma once

#include <atomic>
#include <mutex>

#include "enclosure/server/storage.h"

namespace dyad::enclosure {

// While it is closed, it queues the operations passed to it. It is thread-safe.
class Gate {
 public:
  void close() {
    const std::lock_guard lock(mutex_);
    is_closed_ = true;
  }

  void open() {
    const std::lock_guard lock(mutex_);
    is_closed_ = false;
    for (Callback<void()>& operation : std::exchange(queue_, {})) {
      operation();
    }
  }

  void run_operation(Callback<void()> operation) {
    const std::lock_guard lock(mutex_);
    ++operation_count_;
    if (is_closed_) {
      queue_.push_back(std::move(operation));
    } else {
      operation();
    }
  }

  void discard_operations() {
    const std::lock_guard lock(mutex_);
    queue_.clear();
  }

  bool has_queued_operation() {
    const std::lock_guard lock(mutex_);
    return !queue_.empty();
  }

  size_t take_operation_count() { return operation_count_.exchange(0); }

 private:
  std::mutex mutex_;
  bool is_closed_ = false;
  std::vector<Callback<void()>> queue_;
  std::atomic<size_t> operation_count_ = 0;
};

struct FaultyDrives final : Drives {
  bool try_execute(DriveOperation& /*operation*/) override { return false; }

  void submit(DriveOperation& operation) override {
    read_count += operation.opcode == Opcode::read ? 1 : 0;
    get_gate(operation.opcode).run_operation([this, &operation] {
      if (operation.opcode == Opcode::write_fua &&
          inject_sync_failure(operation.range.drive_index)) {
        operation.status = DriveStatus::media_error;
        operation.reactor->post(operation);
      } else {
        files->submit(operation);
      }
    });
  }

  void stop() override { files->stop(); }

  LabelCounters get_initial_counters(uint32_t drive_index) const override {
    return files->get_initial_counters(drive_index);
  }

  void write_label(uint32_t drive_index, const LabelCounters& counters, Reactor& reactor,
                   Callback<void(Status)> on_done) override {
    label_gates[drive_index].run_operation(
        [this, drive_index, counters, &reactor, on_done = std::move(on_done)]() mutable {
          files->write_label(drive_index, counters, reactor, std::move(on_done));
        });
  }

  std::string get_initial_deletions(uint32_t drive_index) const override {
    return files->get_initial_deletions(drive_index);
  }

  void write_deletions(uint32_t drive_index, const std::string& record, Reactor& reactor,
                       Callback<void(Status)> on_done) override {
    files->write_deletions(drive_index, record, reactor, std::move(on_done));
  }

  MediaIdentity get_identity() const override { return files->get_identity(); }
  const InitialDriveState& get_initial_state(uint32_t drive_index) const override {
    return files->get_initial_state(drive_index);
  }
  void exclude_drive(uint32_t drive_index, const Status& cause,
                     uint64_t min_change_count) override {
    files->exclude_drive(drive_index, cause, min_change_count);
  }
  void prepare_drive(uint32_t drive_index, const DriveChange& change, Reactor& reactor,
                     Callback<void(Status)> on_done) override {
    if (change.removes_use && ignores_use_removal) {
      return;
    }
    files->prepare_drive(drive_index, change, reactor, std::move(on_done));
  }
  void set_use(const std::optional<DriveUse>& use) override { files->set_use(use); }
  Status read_copy(uint32_t drive_index, uint64_t offset_bytes,
                   MutableBytes output) const override {
    return files->read_copy(drive_index, offset_bytes, output);
  }
  void write_copy(uint32_t drive_index, uint64_t offset_bytes,
                  std::shared_ptr<const AlignedBuffer> pages, Reactor& reactor,
                  Callback<void(Status)> on_done) override {
    if (has_no_room_for_copies) {
      reactor.post(std::bind_front(std::move(on_done), absl::ResourceExhaustedError("full")));
      return;
    }
    copied_bytes += pages->size() * page_bytes;
    files->write_copy(drive_index, offset_bytes, std::move(pages), reactor, std::move(on_done));
  }
  void erase_copy(uint32_t drive_index, uint64_t length_bytes, Reactor& reactor,
                  Callback<void(Status)> on_done) override {
    files->erase_copy(drive_index, length_bytes, reactor, std::move(on_done));
  }

  Status reload_faults() override { return files->reload_faults(); }
  FileSystemSpace get_space() override { return files->get_space(); }
  std::string get_name(uint32_t drive_index) const override { return files->get_name(drive_index); }
  uint32_t get_block_bytes() const override { return files->get_block_bytes(); }
  bool supports_version_1() const override { return files->supports_version_1(); }

  void sync(uint32_t drive_index, Reactor& reactor, Callback<void()> on_done) override {
    sync_gate.run_operation([this, drive_index, &reactor, on_done = std::move(on_done)]() mutable {
      inject_sync_failure(drive_index);
      files->sync(drive_index, reactor, std::move(on_done));
    });
  }

  uint64_t get_sync_failure_count(uint32_t drive_index) const override {
    return drive_index == 0 ? injected_failure_count.load() : 0;
  }

  bool inject_sync_failure(uint32_t drive_index) {
    const bool has_failed = drive_index == 0 && fails_next_sync.exchange(false);
    injected_failure_count += has_failed ? 1 : 0;
    return has_failed;
  }

  Gate& get_gate(Opcode opcode) {
    switch (opcode) {
      case Opcode::write:
        return write_gate;
      case Opcode::write_fua:
        return sync_gate;
      case Opcode::deallocate:
        return deallocation_gate;
      default:
        return read_gate;
    }
  }

  Drives* files = nullptr;
  Gate read_gate;
  Gate deallocation_gate;
  Gate write_gate;
  Gate sync_gate;  // Also for FUA writes.
  std::array<Gate, drive_count> label_gates;
  std::atomic<bool> fails_next_sync = false;  // Of drive 0.
  std::atomic<uint64_t> injected_failure_count = 0;
  std::atomic<uint64_t> read_count = 0;
  std::atomic<uint64_t> copied_bytes = 0;
  std::atomic<bool> has_no_room_for_copies = false;
  std::atomic<bool> ignores_use_removal = false;
};

struct FaultyStore final : ReservationStore {
  StatusOr<StoredState> load_state() override { return file->load_state(); }

  void commit_update(std::shared_ptr<const StateUpdate> update, Reactor& reactor,
                     Callback<void(Status)> on_done) override {
    if (fails_next_commit.exchange(false)) {
      reactor.post([on_done = std::move(on_done)]() mutable {
        on_done(make_error(StatusCode::kInternal, "injected failure"));
      });
      return;
    }
    commit_gate.run_operation([this, update, &reactor, on_done = std::move(on_done)]() mutable {
      file->commit_update(update, reactor, std::move(on_done));
    });
  }

  ReservationStore* file = nullptr;
  Gate commit_gate;
  std::atomic<bool> fails_next_commit = false;
};

}  // namespace dyad::enclosure
