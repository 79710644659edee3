#include "controller/store/segments/interval_set.h"

#include <gtest/gtest.h>

#include <set>

#include "sim/runtime/random.h"

namespace dyad {
namespace {

TEST(IntervalSet, MatchesSetOfValues) {
  sim::Random random(1);
  IntervalSet intervals;
  std::set<uint32_t> values;
  for (uint32_t step = 0; step < 20000; ++step) {
    const uint32_t begin = random.draw_between(0, 400);
    const uint32_t end = begin + random.draw_between(0, random.choose_value({1U, 3U, 30U}));
    ASSERT_EQ(intervals.count_values(begin, end),
              std::distance(values.lower_bound(begin), values.lower_bound(end)));
    if (random.draw_percent(50)) {
      intervals.insert(begin, end);
      for (uint32_t value = begin; value < end; ++value) {
        values.insert(value);
      }
    } else if (random.draw_percent(90) || values.size() < 2) {
      intervals.erase(begin, end);
      values.erase(values.lower_bound(begin), values.lower_bound(end));
    } else {
      ASSERT_EQ(intervals.take_lowest(), values.extract(values.begin()).value());
      ASSERT_EQ(intervals.take_highest(), values.extract(*values.rbegin()).value());
    }
    ASSERT_EQ(intervals.size(), values.size());
  }
  const auto is_last_of_interval = [&](uint32_t value) { return !values.contains(value + 1); };
  EXPECT_EQ(intervals.get_intervals().size(), std::ranges::count_if(values, is_last_of_interval));
}

}  // namespace
}  // namespace dyad
