#pragma once

#include <array>
#include <atomic>
#include <deque>

#include "common/io/event_loop.h"
#include "enclosure/server/storage.h"

struct io_uring;

namespace dyad::enclosure {

enum TransferClass : uint8_t { foreground_read, foreground_write, background_transfer };
constexpr size_t transfer_class_count = 3;

// What the rings of all reactors have in the kernel's queue of each device.
struct DeviceQueues {
  struct alignas(64) Queue {
    std::array<std::atomic<uint32_t>, transfer_class_count> slot_counts{};
  };

  uint32_t ring_count = 0;
  uint32_t device_count = 0;
  std::array<uint32_t, drive_count> device_indexes{};  // Files on one file system share one.
  std::array<Queue, drive_count> queues;
};

// Submits one event loop's drive reads and writes through an io_uring of its own, with one system
// call for each iteration of the loop. Only that loop uses it.
//
// Each class of transfer has a limit on each device, and the excess waits here. So no class waits
// for another's backlog, and neither does a sync. Once a device's queue is full, io_uring would
// also start a thread for each further transfer (journal/decisions/enclosure-commit-path.md).
//
// A ring may always use its share of a limit, so it never waits for another ring's completion.
class TransferRing {
 public:
  // `result` is the byte count, or a negated errno value.
  using CompletionCallback = Callback<void(DriveOperation& operation, int result)>;

  static StatusOr<std::unique_ptr<TransferRing>> create(EventLoop& loop, DeviceQueues& devices,
                                                        CompletionCallback on_completion);
  // Waits for the transfers in the kernel, and does not report them. The loop has stopped.
  ~TransferRing();

  const Reactor& get_reactor() const { return loop_; }
  // Queues a read or write at `offset` of `descriptor`. The callers bound the queue.
  void submit_transfer(DriveOperation& operation, int descriptor, uint64_t offset);

 private:
  struct Transfer {
    DriveOperation* operation = nullptr;
    int descriptor = -1;
    uint64_t offset = 0;
  };
  // One class of transfers to one device.
  struct Lane {
    std::deque<Transfer> waiting_transfers;
    std::atomic<uint32_t>* total_slot_count = nullptr;
    uint32_t max_slot_count = 0;
    uint32_t own_slot_count = 0;
  };

  TransferRing(EventLoop& loop, std::unique_ptr<io_uring> ring, DeviceQueues& devices,
               CompletionCallback on_completion);

  Lane& get_lane(const DriveOperation& operation);
  bool can_start_transfer(const Lane& lane) const;
  void start_transfer(Lane& lane);
  void enter_kernel();
  void reap_completions();
  void check_invariants() const;

  EventLoop& loop_;
  std::unique_ptr<io_uring> ring_;
  const DeviceQueues& devices_;
  CompletionCallback on_completion_;
  std::vector<Lane> lanes_;
  uint32_t pending_count_ = 0;  // Prepared, and not yet reaped.
  std::unique_ptr<DeferredCall> enter_call_;
  std::unique_ptr<Timer> retry_timer_;
  std::unique_ptr<DescriptorWatch> completion_watch_;
};

}  // namespace dyad::enclosure
