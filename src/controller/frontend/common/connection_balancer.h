// Measures the I/O threads and the host connections of all protocols, and asks connections to move
// as plan_connection_moves decides. It runs on the control reactor.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "common/io/reactor.h"
#include "controller/frontend/common/connection_moves.h"
#include "controller/frontend/common/connection_placement.h"

namespace dyad {

class ConnectionBalancer {
 public:
  static constexpr Duration interval = 100ms;
  // A connection that was asked to move is not asked again for this long.
  static constexpr Duration rest_duration = 1s;

  // `list_demand_times` returns each I/O thread's total. See plan_connection_moves for the
  // threshold.
  ConnectionBalancer(Reactor& reactor, std::function<std::vector<Duration>()> list_demand_times,
                     double threshold_load);

  // The balancer forgets the connection once no one else refers to `placement`.
  void add_connection(std::shared_ptr<ConnectionPlacement> placement);
  uint64_t get_move_count() const { return move_count_; }

 private:
  struct Entry {
    std::shared_ptr<ConnectionPlacement> placement;
    size_t worker_index = 0;  // These two are as of the last interval's end.
    Duration work{};
    TimePoint rest_end_time;
  };
  struct ThreadSample {
    Duration demand_time{};
    double load = 0;
  };

  void balance_connections();
  std::vector<ThreadLoad> measure_threads(Duration elapsed);
  // Also ends the requests of the last interval. A resting connection gets a load of 0.
  std::vector<ConnectionLoad> measure_connections(TimePoint now, Duration elapsed);

  Reactor& reactor_;
  const std::function<std::vector<Duration>()> list_demand_times_;
  const double threshold_load_;
  std::vector<Entry> entries_;
  std::vector<ThreadSample> samples_;
  TimePoint sample_time_ = reactor_.get_time();
  uint64_t move_count_ = 0;
  std::unique_ptr<Timer> timer_ = reactor_.create_timer([this] { balance_connections(); });
};

}  // namespace dyad
