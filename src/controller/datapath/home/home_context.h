#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>

#include "common/io/task.h"
#include "controller/datapath/drive_io/drive_port.h"
#include "controller/datapath/home/metadata_cache.h"

namespace dyad {

// The limits of one shard.
struct HomeOptions {
  uint64_t metadata_cache_bytes = 0;
  uint64_t scrub_bytes_per_second = 0;
  Duration scrub_interval{};  // From the end of a pass over a volume to the start of the next.
};

// What the home stores of one shard share. It also runs their coroutines: each waits for a
// condition, which is tested again after every call of wake_tasks.
class HomeContext {
 public:
  class [[nodiscard]] Waiter {
   public:
    Waiter(HomeContext& context, absl::FunctionRef<bool()> condition)
        : context_(context), condition_(condition) {}
    Waiter(const Waiter&) = delete;
    Waiter& operator=(const Waiter&) = delete;
    ~Waiter();

    bool await_ready() const { return condition_(); }
    void await_suspend(std::coroutine_handle<> task);
    void await_resume() const {}

    Waiter* previous = nullptr;
    Waiter* next = nullptr;

   private:
    friend class HomeContext;

    HomeContext& context_;
    absl::FunctionRef<bool()> condition_;
    std::coroutine_handle<> task_;  // Null unless it is suspended.
  };

  // `urgent_shard_count` is that of DestageScheduler.
  HomeContext(Reactor& shard_reactor, DriveQueue& foreground, DriveQueue& background,
              const std::atomic<int>& urgent_shard_count, const HomeOptions& home_options);

  // The result must be awaited in the same expression. A waiting task may be destroyed.
  Waiter wait_until(absl::FunctionRef<bool()> condition) { return {*this, condition}; }
  // With no delay, it lets the reactor serve host requests first.
  Task<> sleep_for(Duration delay);
  void wake_tasks() { resume_call_->schedule(); }

  bool is_destage_urgent() const { return urgent_shard_count_ > 0; }

  Reactor& reactor;
  // All metadata commands use the foreground connection, which keeps overlapping ones in order.
  DriveQueue& foreground_drives;
  DriveQueue& background_drives;
  const HomeOptions options;
  MetadataCache cache;
  size_t busy_sector_count = 0;   // Metadata sectors with a command in flight.
  uint64_t map_update_count = 0;  // See MapSequence.
  size_t partial_page_count = 0;  // In all batches.
  TimePoint next_scrub_time = TimePoint::min();
  TimePoint nearly_full_time = TimePoint::min();  // When destage last saw a nearly full cache.
  bool is_reclaiming = false;                     // One volume at a time deallocates.

 private:
  void resume_ready_tasks();

  const std::atomic<int>& urgent_shard_count_;
  std::unique_ptr<DeferredCall> resume_call_;
  IntrusiveList<Waiter, std::identity> waiters_;
};

}  // namespace dyad
