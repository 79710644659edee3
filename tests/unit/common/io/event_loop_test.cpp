#include <unistd.h>

#include <atomic>
#include <future>

#include "common/base/file.h"
#include "support/event_loop_fixture.h"

namespace dyad {
namespace {

struct CallbackJob : Job {
  explicit CallbackJob(Callback<void()> on_run = nullptr)
      : Job{.run = [](Job& job) { static_cast<CallbackJob&>(job).callback(); }},
        callback(std::move(on_run)) {}
  Callback<void()> callback;
};

class EventLoopTest : public EventLoopFixture {};
INSTANTIATE_FOR_BACKENDS(EventLoopTest);

TEST(IoBackendTest, ParsesNamesAndRefusesOthers) {
  EXPECT_EQ(parse_io_backend("auto").value(), IoBackend::automatic);
  EXPECT_EQ(parse_io_backend("io_uring").value(), IoBackend::io_uring);
  EXPECT_EQ(parse_io_backend("epoll").value(), IoBackend::epoll);
  EXPECT_FALSE(parse_io_backend("kqueue").ok());
}

TEST_P(EventLoopTest, FiresTimersInDeadlineOrderAndNeverEarly) {
  std::string trace;
  const TimePoint start_time = loop_->get_time();
  const auto first = loop_->create_timer([&] { trace += "first "; });
  const auto second = loop_->create_timer([&] {
    trace += "second";
    loop_->stop();
  });
  const auto cancelled = loop_->create_timer([&] { trace += "cancelled "; });
  const auto distant = loop_->create_timer([&] { trace += "distant "; });
  second->start(0us);
  first->start(200us);
  second->start(3ms);
  distant->start(Duration::max());
  cancelled->start(0us);
  cancelled->cancel();
  loop_->run();
  EXPECT_EQ(trace, "first second");
  EXPECT_TRUE(loop_->get_time() - start_time >= 3ms);
  EXPECT_FALSE(second->is_pending());
  EXPECT_TRUE(distant->is_pending());
}

TEST_P(EventLoopTest, FiresZeroDelayTimerOncePerIteration) {
  int expiry_count = 0;
  std::unique_ptr<Timer> timer = loop_->create_timer([&] {
    ++expiry_count;
    timer->start(0us);
  });
  timer->start(0us);
  run_iterations(5);
  EXPECT_EQ(expiry_count, 5);
}

TEST_P(EventLoopTest, KeepsCapturesOfCallbackThatDestroysItsTimer) {
  const auto capture = std::make_shared<int>();
  std::unique_ptr<Timer> timer = loop_->create_timer([&timer, capture] {
    timer.reset();
    EXPECT_EQ(capture.use_count(), 2);
  });
  timer->start(0us);
  ASSERT_OK(wait_until([&] { return capture.use_count() == 1; }));
}

TEST_P(EventLoopTest, RunsChainedDeferredCallsAndJobsInOneIteration) {
  std::string trace;
  const auto last_call = loop_->create_deferred_call([&] { trace += "last"; });
  CallbackJob job([&] {
    trace += "job ";
    last_call->schedule();
  });
  const auto first_call = loop_->create_deferred_call([&] {
    trace += "first ";
    loop_->post(job);
  });
  first_call->schedule();
  loop_->create_deferred_call([&] { trace += "destroyed "; })->schedule();
  first_call->schedule();
  run_iterations(1);
  EXPECT_EQ(trace, "first job last");
}

TEST_P(EventLoopTest, DestroysCallbacksThatNeverRan) {
  const auto capture = std::make_shared<int>();
  auto timer = loop_->create_timer([capture] {});
  timer->start(1s);
  loop_->post([timer = std::move(timer)] {});
  loop_->post(*std::make_unique<CallbackJob>());
  loop_.reset();
  EXPECT_EQ(capture.use_count(), 1);
}

TEST_P(EventLoopTest, ReportsReadableDescriptorUntilItIsDrained) {
  std::array<int, 2> pipe_ends{};
  ASSERT_EQ(::pipe(pipe_ends.data()), 0);
  const FileDescriptor reader(pipe_ends[0]);
  FileDescriptor writer(pipe_ends[1]);
  std::string input;
  std::unique_ptr<DescriptorWatch> watch = loop_->watch_readable(reader.get(), [&] {
    if (char character = 0; ::read(reader.get(), &character, 1) == 1) {
      input += character;
    } else {
      watch.reset();
    }
  });
  ASSERT_EQ(::write(writer.get(), "abc", 3), 3);
  ASSERT_OK(wait_until([&] { return input == "abc"; }));
  writer.reset();
  ASSERT_OK(wait_until([&] { return watch == nullptr; }));
}

TEST_P(EventLoopTest, LosesNoWakeUpWhileJobMovesBetweenLoops) {
  for (const Duration max_spin : {0us, 20us}) {
    constexpr int total_hop_count = 5000;
    std::atomic<int> hop_count = 0;
    CallbackJob job;
    ASSERT_OK_AND_ASSIGN(const auto group, EventLoopGroup::create("test", 3, GetParam(), max_spin));
    job.callback = [&] {
      if (++hop_count < total_hop_count) {
        group->get_loop(hop_count % 3).post(job);
      }
    };
    group->start();
    group->get_loop(0).post(job);
    ASSERT_OK(wait_until([&] { return hop_count == total_hop_count; }));
  }
}

TEST_P(EventLoopTest, BusyTimeIsTheMeanCpuTimeOfTheGroup) {
  ASSERT_OK_AND_ASSIGN(const auto group, EventLoopGroup::create("test", 2, GetParam()));
  std::atomic<bool> is_working = true;
  group->get_loop(0).post([&] {
    while (is_working) {
    }
  });
  const TimePoint start_time = loop_->get_time();
  group->start();
  EXPECT_OK(wait_until([&] { return group->get_busy_time() >= 10ms; }));
  EXPECT_TRUE(loop_->get_time() - start_time >= 15ms);
  is_working = false;
  group->stop();
}

TEST_P(EventLoopTest, RunsEachThreadsJobsAndCallbacksInOrder) {
  constexpr size_t job_count = 4000;
  std::array<std::vector<CallbackJob>, 3> jobs;
  std::array<size_t, 3> run_counts{};
  const auto post_jobs = [&](size_t producer) {
    jobs[producer].resize(job_count);
    for (size_t index = 0; index < job_count; ++index) {
      CallbackJob& job = jobs[producer][index];
      job.callback = [&run_counts, producer, index] { EXPECT_EQ(run_counts[producer]++, index); };
      index % 8 == 0 ? loop_->post(std::move(job.callback)) : loop_->post(job);
    }
  };
  ASSERT_OK_AND_ASSIGN(const auto group, EventLoopGroup::create("test", 2, GetParam()));
  group->get_loop(0).post([&] { post_jobs(0); });
  group->get_loop(1).post([&] { post_jobs(1); });
  group->start();
  const std::jthread plain_thread(post_jobs, 2);
  ASSERT_OK(wait_until([&] { return run_counts == std::array{job_count, job_count, job_count}; }));
}

TEST_P(EventLoopTest, DeliversCallbackWhileThePostingLoopBlocks) {
  std::promise<void> promise;
  std::future_status result = std::future_status::deferred;
  ASSERT_OK_AND_ASSIGN(const auto group, EventLoopGroup::create("test", 1, GetParam()));
  group->start();
  loop_->post([&, future = promise.get_future()] {
    group->get_loop(0).post([&] { promise.set_value(); });
    result = future.wait_for(30s);
  });
  run_iterations(1);
  EXPECT_TRUE(result == std::future_status::ready);
}

}  // namespace
}  // namespace dyad
