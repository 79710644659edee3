#include <pthread.h>

#include <numeric>

#include "common/base/check.h"
#include "common/base/cpu_affinity.h"
#include "common/base/log.h"
#include "common/io/event_loop.h"

namespace dyad {

StatusOr<std::unique_ptr<EventLoopGroup>> EventLoopGroup::create(std::string name,
                                                                 size_t loop_count,
                                                                 IoBackend backend,
                                                                 Duration max_spin) {
  std::unique_ptr<EventLoopGroup> group(new EventLoopGroup(std::move(name)));
  for (size_t index = 0; index < loop_count; ++index) {
    ASSIGN_OR_RETURN(auto loop, create_event_loop(backend, max_spin));
    group->loops_.push_back(std::move(loop));
  }
  return group;
}

std::vector<Reactor*> EventLoopGroup::get_reactors() const {
  std::vector<Reactor*> reactors;
  reactors.reserve(loops_.size());
  for (const auto& loop : loops_) {
    reactors.push_back(loop.get());
  }
  return reactors;
}

void EventLoopGroup::start(std::optional<uint32_t> first_cpu) {
  CHECK(threads_.empty());
  for (size_t index = 0; index < loops_.size(); ++index) {
    threads_.emplace_back([this, index, first_cpu] {
      // Linux limits a thread's name to 15 characters.
      ::pthread_setname_np(::pthread_self(), fmt::format("{:.11}-{}", name_, index).c_str());
      const auto claim = first_cpu ? claim_cpu(*first_cpu + index) : FileDescriptor();
      if (!claim.ok()) {
        log_warning("{}", get_message(claim.status()));
      }
      loops_[index]->run();
    });
  }
}

void EventLoopGroup::stop() {
  for (size_t index = 0; index < threads_.size(); ++index) {
    loops_[index]->stop();
  }
  for (std::thread& thread : threads_) {
    thread.join();
  }
  threads_.clear();
}

std::vector<Duration> EventLoopGroup::list_busy_times() {
  std::vector<Duration> busy_times(threads_.size());
  for (size_t index = 0; index < threads_.size(); ++index) {
    clockid_t clock_id{};
    timespec cpu_time{};
    if (::pthread_getcpuclockid(threads_[index].native_handle(), &clock_id) == 0 &&
        ::clock_gettime(clock_id, &cpu_time) == 0) {
      busy_times[index] =
          cpu_time.tv_sec * 1s + cpu_time.tv_nsec * 1ns - loops_[index]->get_spin_time();
    }
  }
  return busy_times;
}

std::vector<Duration> EventLoopGroup::list_demand_times() {
  std::vector<Duration> demand_times = list_busy_times();
  for (size_t index = 0; index < demand_times.size(); ++index) {
    demand_times[index] += loops_[index]->get_backlog_time() / 2;
  }
  return demand_times;
}

Duration EventLoopGroup::get_busy_time() {
  const std::vector<Duration> busy_times = list_busy_times();
  return std::accumulate(busy_times.begin(), busy_times.end(), Duration()) / std::ssize(loops_);
}

}  // namespace dyad
