#include "controller/frontend/common/connection_moves.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "common/base/fast_random.h"

namespace dyad {
namespace {

using Moves = std::vector<ConnectionMove>;
using Connections = std::vector<ConnectionLoad>;

Moves plan_steady_moves(const std::vector<double>& loads, const Connections& connections) {
  std::vector<ThreadLoad> threads;
  threads.reserve(loads.size());
  for (const double load : loads) {
    threads.push_back({load, load});
  }
  return plan_connection_moves(threads, connections, 0.7);
}

TEST(ConnectionMoves, ABusyThreadShedsToTheIdlestUntilItIsBelowTheThreshold) {
  EXPECT_EQ(plan_steady_moves({1, 0.2, 0.3}, {{0, 0.05}, {0, 0.2}, {0, 0.15}, {2, 0.1}}),
            (Moves{{1, 1}, {2, 2}}));
}

TEST(ConnectionMoves, NothingMovesWithoutAGain) {
  EXPECT_EQ(plan_steady_moves({0.7, 0}, {{0, 0.2}}), Moves());
  EXPECT_EQ(plan_steady_moves({1, 0.9}, {{0, 0.02}}), Moves());
  EXPECT_EQ(plan_steady_moves({1, 0.5}, {{0, 0.5}, {0, 0}}), Moves());
  EXPECT_EQ(plan_steady_moves({1}, {{0, 0.1}}), Moves());
}

TEST(ConnectionMoves, OneBurstMovesNothingToOrFromItsThread) {
  const Connections connections{{0, 0.1}};
  EXPECT_EQ(plan_connection_moves({{0.3, 1}, {0.1, 0.1}}, connections, 0.7), Moves());
  EXPECT_EQ(plan_connection_moves({{1, 1}, {0.1, 0.9}}, connections, 0.7), Moves());
}

TEST(ConnectionMoves, AThreadWithoutConnectionsDoesNotBlockTheNext) {
  EXPECT_EQ(plan_steady_moves({1, 0.9, 0.1}, {{1, 0.3}}), (Moves{{0, 2}}));
}

TEST(ConnectionMoves, RepeatedPlansEndAndNeverRaiseTheHighestLoad) {
  for (uint64_t seed = 1; seed <= 500; ++seed) {
    FastRandom random(seed);
    std::vector<double> loads(2 + random.draw_below(7));
    std::ranges::generate(loads, [&] { return 0.8 * random.draw_fraction(); });
    Connections connections(random.draw_below(60));
    for (ConnectionLoad& connection : connections) {
      connection = {random.draw_below(loads.size()), 0.1 * random.draw_fraction()};
      loads[connection.thread_index] += connection.load;
    }
    int round_count = 0;
    for (Moves moves; !(moves = plan_steady_moves(loads, connections)).empty();) {
      ASSERT_LT(++round_count, 10) << "seed=" << seed;
      const double highest_load = std::ranges::max(loads);
      for (const auto [index, thread_index] : moves) {
        loads[std::exchange(connections[index].thread_index, thread_index)] -=
            connections[index].load;
        loads[thread_index] += connections[index].load;
      }
      ASSERT_LE(std::ranges::max(loads), highest_load) << "seed=" << seed;
    }
  }
}

}  // namespace
}  // namespace dyad
