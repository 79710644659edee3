#include "enclosure/server/fault_injector.h"

#include <algorithm>

#include "common/base/cpu_affinity.h"
#include "common/base/process_setup.h"

namespace dyad::enclosure {

FaultInjector::FaultInjector() {
  for (std::atomic<DriveFault>& fault : faults_) {
    fault = DriveFault::none;
  }
}

void FaultInjector::set_faults(const DriveFaults& faults) {
  const std::lock_guard lock(mutex_);
  std::copy(faults.begin(), faults.end(), faults_.begin());
  state_changed_.notify_one();
}

bool FaultInjector::is_delayed(uint32_t drive_index) const {
  const DriveFault fault = faults_[drive_index];
  return fault == DriveFault::hung || fault == DriveFault::slow;
}

Status FaultInjector::check_accessible(uint32_t drive_index, std::string_view drive_name) const {
  const DriveFault fault = faults_[drive_index];
  if (fault == DriveFault::hung) {
    return make_error(StatusCode::kUnavailable, "{} does not respond", drive_name);
  }
  return fault == DriveFault::failed
             ? make_error(StatusCode::kDataLoss, "{} has an injected failure", drive_name)
             : Status();
}

void FaultInjector::delay_work(uint32_t drive_index, Callback<void()> work) {
  const std::lock_guard lock(mutex_);
  queue_.push_back(
      {drive_index, std::chrono::steady_clock::now() + slow_drive_delay, std::move(work)});
  if (!thread_.joinable() && !is_stopping_) {
    thread_ = std::thread([this] { run_due_work(); });
  }
  state_changed_.notify_one();
}

void FaultInjector::stop() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  lock.unlock();
  state_changed_.notify_one();
  if (thread_.joinable()) {
    thread_.join();
  }
}

void FaultInjector::run_due_work() {
  unbind_thread();
  std::unique_lock lock(mutex_);
  while (!is_stopping_) {
    const auto next = std::ranges::find_if(queue_, [this](const DelayedWork& entry) {
      return faults_[entry.drive_index] != DriveFault::hung;
    });
    if (next == queue_.end()) {
      state_changed_.wait(lock);
    } else if (const TimePoint due_time = next->due_time;
               due_time > std::chrono::steady_clock::now()) {
      state_changed_.wait_until(lock, due_time);
    } else {
      Callback<void()> work = std::move(next->work);
      queue_.erase(next);
      lock.unlock();
      work();
      lock.lock();
    }
  }
}

}  // namespace dyad::enclosure
