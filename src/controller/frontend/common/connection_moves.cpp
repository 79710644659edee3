#include "controller/frontend/common/connection_moves.h"

#include <algorithm>
#include <cmath>
#include <optional>
#include <utility>

namespace dyad {
namespace {

// A thread sheds connections only to one whose load is lower by this share of its own.
constexpr double min_relative_gap = 0.15;
// A connection's load is an estimate, so it may take only this much of the gap.
constexpr double max_gap_share = 0.7;

// Returns the connection of `thread_index` that comes closest to halving `gap`.
std::optional<size_t> choose_connection(std::span<const ConnectionLoad> connections,
                                        size_t thread_index, double gap) {
  const auto get_error = [&](size_t index) { return std::abs(connections[index].load - gap / 2); };
  std::optional<size_t> best_index;
  for (size_t index = 0; index < connections.size(); ++index) {
    const ConnectionLoad& connection = connections[index];
    if (connection.thread_index == thread_index && connection.load > 0 &&
        connection.load <= max_gap_share * gap &&
        (!best_index || get_error(index) < get_error(*best_index))) {
      best_index = index;
    }
  }
  return best_index;
}

void add_thread_load(ThreadLoad& thread, double load) {
  thread.min_load += load;
  thread.max_load += load;
}

}  // namespace

std::vector<ConnectionMove> plan_connection_moves(std::vector<ThreadLoad> threads,
                                                  std::span<const ConnectionLoad> connections,
                                                  double threshold_load) {
  std::vector<ConnectionLoad> candidates(connections.begin(), connections.end());
  std::vector<ConnectionMove> moves;
  while (moves.size() < max_planned_move_count) {
    const auto source = std::ranges::max_element(threads, {}, &ThreadLoad::min_load);
    const auto target = std::ranges::min_element(threads, {}, &ThreadLoad::max_load);
    if (source == threads.end() || source->min_load <= threshold_load ||
        target->max_load > (1 - min_relative_gap) * source->min_load) {
      break;
    }
    const std::optional<size_t> index = choose_connection(candidates, source - threads.begin(),
                                                          source->min_load - target->max_load);
    if (!index) {
      source->min_load = 0;  // The rest of its work must run there. The next thread may shed some.
      continue;
    }
    const double load = std::exchange(candidates[*index].load, 0);
    add_thread_load(*source, -load);
    add_thread_load(*target, load);
    moves.push_back({*index, static_cast<size_t>(target - threads.begin())});
  }
  return moves;
}

}  // namespace dyad
