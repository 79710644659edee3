#pragma once

#include <map>

#include "enclosure/server/sync_pacer.h"
#include "enclosure/server/worker_pool.h"
#include "enclosure/server/write_count_file.h"

namespace dyad::enclosure {

// Makes the drives' finished writes durable, and counts each sync (write_count_file.h). It is
// thread-safe.
//
// Linux reports a writeback error to only one sync of an open file, so one worker at a time syncs a
// medium. The requests that arrive meanwhile, from any reactor, share its next sync. Different
// media sync concurrently, so a hung one delays no other, and the block layer merges the flushes of
// those on one disk. SyncPacer delays the syncs that only redundant writes wait for. Drives in
// memory sync on the calling thread.
class DriveSyncer {
 public:
  DriveSyncer(std::span<const std::unique_ptr<DriveFile>> files, WriteCountFile& write_counts);

  // As Drives::sync.
  void sync_drive(uint32_t drive_index, Reactor& reactor, Callback<void()> on_done);
  // `write` has the opcode write_fua, and its data is on the drive. These two set its result. The
  // first then posts it, and the second requires a drive in memory.
  void submit_write(DriveOperation& write);
  void finish_write(DriveOperation& write);

 private:
  struct Callee {
    Reactor* reactor;
    Callback<void()> on_done;
  };
  struct Requests {
    bool empty() const { return writes.empty() && callees.empty(); }

    std::vector<DriveOperation*> writes;
    std::vector<Callee> callees;
  };
  struct alignas(64) Queue {
    std::mutex mutex;  // In memory, it is held during the sync.
    Requests requests;
    bool has_worker = false;
  };
  // A file system, or a block device.
  struct Device {
    std::mutex mutex;
    SyncPacer pacer;
  };
  struct Drive {
    DriveFile* file = nullptr;
    Queue* queue = nullptr;
    Device* device = nullptr;
  };

  // Requires the queue's mutex.
  void start_worker(const Drive& drive);
  void run_syncs(const Drive& drive);
  // Waits until the drive may sync, and then returns its requests.
  static Requests take_requests(const Drive& drive, std::unique_lock<std::mutex>& queue_lock);
  void sync_medium(DriveFile& file, std::span<DriveOperation* const> writes, bool has_callees);

  WriteCountFile& write_counts_;
  std::map<const Medium*, Queue> queues_;
  std::map<uint64_t, Device> devices_;
  std::vector<Drive> drives_;
  WorkerPool workers_{drive_count};  // A busy medium keeps its thread.
};

}  // namespace dyad::enclosure
