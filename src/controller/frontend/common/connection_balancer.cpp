#include "controller/frontend/common/connection_balancer.h"

#include <algorithm>

namespace dyad {
namespace {

constexpr double max_load = 1.5;  // See EventLoopGroup::list_demand_times.

double compute_load(Duration work, Duration elapsed) {
  return std::chrono::duration<double>(work) / elapsed;
}

}  // namespace

ConnectionBalancer::ConnectionBalancer(Reactor& reactor,
                                       std::function<std::vector<Duration>()> list_demand_times,
                                       double threshold_load)
    : reactor_(reactor),
      list_demand_times_(std::move(list_demand_times)),
      threshold_load_(threshold_load) {
  timer_->start(interval);
}

void ConnectionBalancer::add_connection(std::shared_ptr<ConnectionPlacement> placement) {
  const size_t worker_index = placement->get_worker_index();
  entries_.push_back({.placement = std::move(placement), .worker_index = worker_index});
}

void ConnectionBalancer::balance_connections() {
  timer_->start(interval);
  const TimePoint now = reactor_.get_time();
  const Duration elapsed = now - std::exchange(sample_time_, now);
  const std::vector<ConnectionLoad> connections = measure_connections(now, elapsed);
  for (const ConnectionMove& move :
       plan_connection_moves(measure_threads(elapsed), connections, threshold_load_)) {
    Entry& entry = entries_[move.connection_index];
    entry.placement->request_move(move.thread_index);
    entry.rest_end_time = now + rest_duration;
  }
}

std::vector<ThreadLoad> ConnectionBalancer::measure_threads(Duration elapsed) {
  const std::vector<Duration> demand_times = list_demand_times_();
  samples_.resize(demand_times.size());
  std::vector<ThreadLoad> loads;
  for (size_t index = 0; index < samples_.size(); ++index) {
    ThreadSample& sample = samples_[index];
    // The first total covers more than an interval.
    const double load =
        std::min(compute_load(demand_times[index] - sample.demand_time, elapsed), max_load);
    loads.push_back({std::min(load, sample.load), std::max(load, sample.load)});
    sample = {demand_times[index], load};
  }
  return loads;
}

std::vector<ConnectionLoad> ConnectionBalancer::measure_connections(TimePoint now,
                                                                    Duration elapsed) {
  std::erase_if(entries_, [](const Entry& entry) { return entry.placement.use_count() == 1; });
  std::vector<ConnectionLoad> loads;
  for (Entry& entry : entries_) {
    if (now < entry.rest_end_time) {
      entry.placement->cancel_move();
    }
    const size_t worker_index = entry.placement->get_worker_index();
    move_count_ += std::exchange(entry.worker_index, worker_index) != worker_index ? 1 : 0;
    const Duration previous_work = std::exchange(entry.work, entry.placement->get_work());
    loads.push_back({worker_index, now < entry.rest_end_time
                                       ? 0
                                       : compute_load(entry.work - previous_work, elapsed)});
  }
  return loads;
}

}  // namespace dyad
