#include "lab/scenario/thread_load_monitor.h"

#include <gmock/gmock.h>
#include <pthread.h>
#include <unistd.h>

#include "common/base/polling.h"
#include "lab/scenario/report.h"
#include "support/status_assertions.h"

namespace dyad::scenario {
namespace {

TEST(ThreadLoadMonitor, FindsAThreadThatNeverSleeps) {
  const std::jthread spinner([](const std::stop_token& stop_token) {
    ::pthread_setname_np(::pthread_self(), "spinner");
    while (!stop_token.stop_requested()) {
    }
  });
  const ThreadLoadMonitor monitor(::getpid());
  const auto is_saturated = [&] {
    return monitor.get_peak_load().value_or(ThreadLoad()).is_saturated();
  };
  ASSERT_OK(wait_until("saturation", 60s, is_saturated, ThreadLoad::interval));
  EXPECT_THAT(format_report({.proxy_load = monitor.get_peak_load()}),
              ::testing::HasSubstr(
                  "Link proxy: SATURATED, so the waits include its queue; thread spinner"));
}

TEST(ThreadLoadMonitor, ReportsSaturationOnlyForAThreadThatRarelySleeps) {
  EXPECT_THAT(format_report({.proxy_load = ThreadLoad{"mirror-0", 30, 30}}),
              ::testing::HasSubstr("Link proxy: not saturated"));
  EXPECT_THAT(format_report_json({.proxy_load = ThreadLoad{"mirror-0", 31, 51}}),
              ::testing::HasSubstr("\"saturated\": true"));
}

}  // namespace
}  // namespace dyad::scenario
