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
  bool try_read(const DriveRange& range, MutableBytes output) override {
    ++read_count;
    return !misses_cache && files->try_read(range, output);
  }

  void read(const DriveRange& range, Reactor& reactor,
            Callback<void(StatusOr<std::vector<std::byte>>)> on_done) override {
    read_gate.run_operation([this, range, &reactor, on_done = std::move(on_done)]() mutable {
      files->read(range, reactor, std::move(on_done));
    });
  }

  Status write(const DriveRange& range, Bytes data) override { return files->write(range, data); }

  void deallocate_prefix(const DriveRange& range, Reactor& reactor,
                         Callback<void(StatusOr<uint64_t>)> on_done) override {
    deallocation_gate.run_operation(
        [this, range, &reactor, on_done = std::move(on_done)]() mutable {
          files->deallocate_prefix(range, reactor, std::move(on_done));
        });
  }

  void sync(uint32_t drive_index, Reactor& reactor, Callback<void()> on_done) override {
    sync_gate.run_operation([this, drive_index, &reactor, on_done = std::move(on_done)]() mutable {
      if (drive_index == 0 && fails_next_sync.exchange(false)) {
        ++injected_failure_count;
      }
      files->sync(drive_index, reactor, std::move(on_done));
    });
  }

  uint64_t get_sync_failure_count(uint32_t drive_index) const override {
    return drive_index == 0 ? injected_failure_count.load() : 0;
  }

  Drives* files = nullptr;
  Gate read_gate;
  Gate deallocation_gate;
  Gate sync_gate;
  std::atomic<bool> misses_cache = false;
  std::atomic<bool> fails_next_sync = false;  // Of drive 0.
  std::atomic<uint64_t> injected_failure_count = 0;
  std::atomic<uint64_t> read_count = 0;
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
