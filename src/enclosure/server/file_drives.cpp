#include "enclosure/server/file_drives.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/limits.h"
#include "enclosure/server/worker_pool.h"

namespace dyad::enclosure {
namespace {

constexpr size_t max_read_thread_count = 32;
constexpr size_t max_deallocation_thread_count = 4;
// On tmpfs, a deallocation up to this length runs on the calling reactor. That includes a journal's
// trims: a worker that is preempted in one holds up the drive's writes and the next fence.
constexpr uint64_t max_inline_deallocation_bytes = 256 * kib;

class FileDrives final : public Drives {
 public:
  explicit FileDrives(std::vector<std::unique_ptr<DriveFile>> files)
      : files_(std::move(files)),
        is_sync_required_(!std::ranges::all_of(files_, &DriveFile::is_in_memory)) {
    CHECK(files_.size() == drive_count);
  }

  bool try_read(const DriveRange& range, MutableBytes output) override {
    return files_[range.drive_index]->try_read(range.offset_bytes, output);
  }

  void read(const DriveRange& range, Reactor& reactor,
            Callback<void(StatusOr<std::vector<std::byte>>)> on_done) override {
    read_workers_.submit_work([this, range, &reactor, on_done = std::move(on_done)]() mutable {
      post_result(reactor, std::move(on_done), read_range(range));
    });
  }

  Status write(const DriveRange& range, Bytes data) override {
    return files_[range.drive_index]->write(range.offset_bytes, data);
  }

  void deallocate_prefix(const DriveRange& range, Reactor& reactor,
                         Callback<void(StatusOr<uint64_t>)> on_done) override {
    DriveFile& file = *files_[range.drive_index];
    auto work = [&file, range, &reactor, on_done = std::move(on_done)]() mutable {
      post_result(reactor, std::move(on_done),
                  file.deallocate_prefix(range.offset_bytes, range.length_bytes));
    };
    if (file.is_in_memory() && range.length_bytes <= max_inline_deallocation_bytes) {
      work();
    } else {
      deallocation_workers_.submit_work(std::move(work));
    }
  }

  void sync(uint32_t drive_index, Reactor& reactor, Callback<void()> on_done) override {
    if (!is_sync_required_) {
      reactor.post(std::move(on_done));
      return;
    }
    SyncQueue& queue = sync_queues_[drive_index];
    const std::lock_guard lock(queue.mutex);
    queue.requests.push_back({&reactor, std::move(on_done)});
    if (!std::exchange(queue.has_worker, true)) {
      sync_workers_.submit_work([this, drive_index] { run_syncs(drive_index); });
    }
  }

  uint64_t get_sync_failure_count(uint32_t drive_index) const override {
    return sync_failure_counts_[drive_index];
  }

  bool is_sync_required() const override { return is_sync_required_; }

 private:
  struct SyncRequest {
    Reactor* reactor;
    Callback<void()> on_done;
  };

  // Linux reports a writeback error to only one sync of an open file, so one worker at a time syncs
  // a drive. The requests that arrive meanwhile, from any reactor, share its next sync.
  struct SyncQueue {
    std::mutex mutex;
    std::vector<SyncRequest> requests;
    bool has_worker = false;
  };

  StatusOr<std::vector<std::byte>> read_range(const DriveRange& range) {
    std::vector<std::byte> data(range.length_bytes);
    RETURN_IF_ERROR(files_[range.drive_index]->read(range.offset_bytes, data));
    return data;
  }

  void run_syncs(uint32_t drive_index) {
    SyncQueue& queue = sync_queues_[drive_index];
    std::unique_lock lock(queue.mutex);
    while (!queue.requests.empty()) {
      std::vector<SyncRequest> requests = std::exchange(queue.requests, {});
      lock.unlock();
      if (!files_[drive_index]->sync().ok()) {
        ++sync_failure_counts_[drive_index];
      }
      for (SyncRequest& request : requests) {
        request.reactor->post(std::move(request.on_done));
      }
      lock.lock();
    }
    queue.has_worker = false;
  }

  const std::vector<std::unique_ptr<DriveFile>> files_;
  const bool is_sync_required_;
  std::array<std::atomic<uint64_t>, drive_count> sync_failure_counts_{};
  std::array<SyncQueue, drive_count> sync_queues_;
  WorkerPool sync_workers_{drive_count};
  WorkerPool read_workers_{max_read_thread_count};
  WorkerPool deallocation_workers_{max_deallocation_thread_count};
};

}  // namespace

std::unique_ptr<Drives> make_file_drives(std::vector<std::unique_ptr<DriveFile>> files) {
  return std::make_unique<FileDrives>(std::move(files));
}

}  // namespace dyad::enclosure
