#pragma once

#include <atomic>
#include <condition_variable>
#include <deque>
#include <thread>

#include "common/io/reactor.h"
#include "common/protocol/drive_faults.h"

namespace dyad::enclosure {

// Delays the work for drives that a test has made hung or slow. It is thread-safe.
class FaultInjector {
 public:
  static constexpr Duration slow_drive_delay = 50ms;

  FaultInjector();
  ~FaultInjector() { stop(); }

  void set_faults(const DriveFaults& faults);
  bool is_delayed(uint32_t drive_index) const;
  // Fails if the drive is failed or hung.
  Status check_accessible(uint32_t drive_index, std::string_view drive_name) const;
  // Runs `work`, which must not block, on the injector's thread once the drive's fault allows it.
  // The callers bound the queue.
  void delay_work(uint32_t drive_index, Callback<void()> work);
  // Waits for the running work. No other will run.
  void stop();

 private:
  struct DelayedWork {
    uint32_t drive_index = 0;
    TimePoint due_time;
    Callback<void()> work;
  };

  void run_due_work();

  std::array<std::atomic<DriveFault>, drive_count> faults_;
  std::mutex mutex_;
  std::condition_variable state_changed_;
  std::deque<DelayedWork> queue_;  // In the order of `due_time`.
  bool is_stopping_ = false;
  std::thread thread_;  // The first work starts it.
};

}  // namespace dyad::enclosure
