#include "lab/scenario/fill_rate_regulator.h"

#include <gtest/gtest.h>

namespace dyad::scenario {
namespace {

constexpr uint64_t min_fill_drive_rate = 1'000'000'000;
constexpr uint64_t max_fill_drive_rate = 2'500'000'000;

// Models a cache of 8 GB, which is destaged from half full on with the rate that the journal
// leaves. Returns whether it fills within a minute.
bool simulate_cache_fill(FillRateRegulator& regulator, double host_rate) {
  constexpr double cache_bytes = 8e9;
  constexpr double journal_bytes_per_byte = 1.25;
  double dirty_bytes = 0;
  for (TimePoint time; time < TimePoint(60s) && dirty_bytes < cache_bytes; time += 20ms) {
    regulator.add_sample(time, static_cast<uint64_t>(dirty_bytes));
    const auto drive_rate = static_cast<double>(regulator.get_rate());
    const double write_rate = std::min(host_rate, 0.8 * drive_rate / journal_bytes_per_byte);
    const double destage_rate =
        dirty_bytes > cache_bytes / 2 ? drive_rate - journal_bytes_per_byte * write_rate : 0;
    dirty_bytes += 0.02 * (write_rate - destage_rate);
  }
  return dirty_bytes >= cache_bytes;
}

TEST(FillRateRegulator, FillsACacheThatAFixedRateDoesNot) {
  FillRateRegulator fixed_rate(max_fill_drive_rate, max_fill_drive_rate);
  EXPECT_FALSE(simulate_cache_fill(fixed_rate, 7e8));

  FillRateRegulator regulator(min_fill_drive_rate, max_fill_drive_rate);
  EXPECT_TRUE(simulate_cache_fill(regulator, 7e8));
  EXPECT_GT(regulator.get_rate(), 1'400'000'000U);  // The journal still takes all that hosts write.
}

TEST(FillRateRegulator, KeepsTheMinimumWhileHostsStallAndThenReturnsToTheMaximum) {
  FillRateRegulator regulator(min_fill_drive_rate, max_fill_drive_rate);
  EXPECT_FALSE(simulate_cache_fill(regulator, 0));
  EXPECT_EQ(regulator.get_rate(), min_fill_drive_rate);

  for (uint64_t index = 1; index <= 10; ++index) {
    regulator.add_sample(TimePoint(60s + std::chrono::seconds(index)), index * min_fill_drive_rate);
  }
  EXPECT_EQ(regulator.get_rate(), max_fill_drive_rate);
}

}  // namespace
}  // namespace dyad::scenario
