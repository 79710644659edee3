#pragma once

#include "support/run_until.h"
#include "support/status_assertions.h"

namespace dyad {

// A fixture whose tests run once per backend. Use it with TEST_P and INSTANTIATE_FOR_BACKENDS.
class EventLoopFixture : public ::testing::TestWithParam<IoBackend> {
 protected:
  void SetUp() override {
    auto loop = create_event_loop(GetParam());
    if (get_message(loop.status()).starts_with("cannot set up io_uring")) {
      GTEST_SKIP() << loop.status();
    }
    ASSERT_OK(loop);
    loop_ = *std::move(loop);
  }

  Status wait_until(Callback<bool()> predicate) { return run_until(*loop_, std::move(predicate)); }

  void run_iterations(int iteration_count) {
    for (int index = 0; index < iteration_count; ++index) {
      loop_->stop();
      loop_->run();
    }
  }

  const Endpoint any_loopback_port_{.host = "127.0.0.1"};
  std::unique_ptr<EventLoop> loop_;
};

}  // namespace dyad

#define INSTANTIATE_FOR_BACKENDS(suite)                                                       \
  INSTANTIATE_TEST_SUITE_P(, suite, ::testing::Values(IoBackend::io_uring, IoBackend::epoll), \
                           [](const auto& test) { return std::string(to_string(test.param)); })
