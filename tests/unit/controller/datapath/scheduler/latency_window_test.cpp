#include "controller/datapath/scheduler/latency_window.h"

#include <gtest/gtest.h>

#include "common/base/limits.h"

namespace dyad {
namespace {

constexpr LatencyWindow::Settings yielding_settings{2ms, 64 * kib, 64 * kib};
constexpr LatencyWindow::Settings following_settings{5ms, 16 * kib, 256 * kib, true};

// Keeps the window full on a path of 500 MB/s that adds `delay`. Returns the rate at the end.
double saturate_window(LatencyWindow& window, Duration delay) {
  Duration latency{};
  for (int index = 0; index < 50'000; ++index) {
    while (window.get_in_flight_bytes() < window.get_size_bytes()) {
      window.begin_request(page_bytes);
    }
    latency = std::max<Duration>(delay, 2ns * static_cast<int64_t>(window.get_in_flight_bytes()));
    window.complete_request(page_bytes, window.get_in_flight_bytes(), latency);
  }
  return static_cast<double>(window.get_size_bytes()) / to_milliseconds(latency) * 1000;
}

TEST(LatencyWindow, ConvergesOnTheBaseLatencyPlusTheQueueingTime) {
  LatencyWindow window(yielding_settings);
  saturate_window(window, 1ms);
  EXPECT_NEAR(window.get_size_bytes(), 1'500'000, 20'000);
}

TEST(LatencyWindow, FillsAPathThatIsSlowerThanTheQueueingTimeEvenWhenIdle) {
  LatencyWindow window(yielding_settings);
  EXPECT_GT(saturate_window(window, 10ms), 490e6);
}

TEST(LatencyWindow, DelayOfABusyCoreKeepsOnlyAYieldingWindowSmall) {
  LatencyWindow yielding(yielding_settings);
  LatencyWindow following(following_settings);
  saturate_window(yielding, 100us);
  saturate_window(following, 100us);
  EXPECT_LT(saturate_window(yielding, 8ms), 10e6);
  EXPECT_GT(saturate_window(following, 8ms), 490e6);
}

TEST(LatencyWindow, DoesNotGrowWhileItIsNotUsed) {
  LatencyWindow window(following_settings);
  for (int index = 0; index < 1000; ++index) {
    window.complete_request(page_bytes, window.begin_request(page_bytes), 100us);
  }
  EXPECT_EQ(window.get_size_bytes(), following_settings.initial_bytes);
}

}  // namespace
}  // namespace dyad
