// The policy that moves host connections off busy I/O threads. It has no I/O.
//
// A load is a fraction of one core, and exceeds 1 if the thread has a backlog. Each planned move
// lowers the higher load of its two threads, so a plan never reverses an earlier one while the
// loads stay the same.
#pragma once

#include <cstddef>
#include <span>
#include <vector>

namespace dyad {

// The range of a thread's load over the last intervals. A thread sheds connections by its minimum
// and takes them by its maximum, so one burst of background work moves nothing.
struct ThreadLoad {
  double min_load = 0;
  double max_load = 0;
};

struct ConnectionLoad {
  size_t thread_index = 0;
  double load = 0;
};

struct ConnectionMove {
  size_t connection_index = 0;
  size_t thread_index = 0;

  bool operator==(const ConnectionMove&) const = default;
};

constexpr size_t max_planned_move_count = 16;

// Only a thread above `threshold_load` sheds connections. Each connection moves at most once.
std::vector<ConnectionMove> plan_connection_moves(std::vector<ThreadLoad> threads,
                                                  std::span<const ConnectionLoad> connections,
                                                  double threshold_load);

}  // namespace dyad
