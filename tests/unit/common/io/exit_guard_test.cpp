#include "common/io/exit_guard.h"

#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "common/io/mapped_cache_medium.h"
#include "support/event_loop_fixture.h"
#include "support/temporary_directory.h"

namespace dyad {
namespace {

struct ExitingHandler : StreamHandler {
  size_t on_receive(Bytes /*input*/) override { ::_exit(0); }
  void on_close(const Status& /*cause*/) override { ::_exit(1); }
};

// Holds a cache lock and a listener, and sends the listener's address to `test_endpoint`.
[[noreturn]] void run_owner(IoBackend backend, const Endpoint& test_endpoint,
                            const std::string& cache_path) {
  CHECK(::setpgid(0, 0) == 0 && start_exit_guard().ok());
  const auto loop = *create_event_loop(backend);
  const auto medium = *create_mapped_cache_medium(*loop, cache_path, true);
  const auto listener = *loop->listen({.host = "127.0.0.1"}, [](std::unique_ptr<Socket>) {});
  ExitingHandler handler;
  const auto stream = loop->connect(test_endpoint, handler);
  stream->write(view_bytes(to_string(listener->get_endpoint())));
  std::thread([&] { loop->run(); }).join();
  ::_exit(1);
}

class ExitGuardTest : public EventLoopFixture, protected StreamHandler {
 protected:
  void SetUp() override {
    EventLoopFixture::SetUp();
    if (!loop_ || !is_exit_guard_supported()) {
      GTEST_SKIP();
    }
    ASSERT_EQ(::prctl(PR_SET_CHILD_SUBREAPER, 1UL), 0);
    const auto on_accept = [this](std::unique_ptr<Socket> socket) {
      stream_ = loop_->adopt(std::move(socket), *this);
    };
    ASSERT_OK_AND_ASSIGN(const auto listener, loop_->listen(any_loopback_port_, on_accept));
    owner_pid_ = ::fork();
    ASSERT_GE(owner_pid_, 0);
    if (owner_pid_ == 0) {
      ::closefrom(STDERR_FILENO + 1);
      run_owner(GetParam(), listener->get_endpoint(), directory_.get_path("cache"));
    }
    ASSERT_OK(wait_until([&] { return !owner_endpoint_.empty(); }));
  }

  void TearDown() override { ::prctl(PR_SET_CHILD_SUBREAPER, 0UL); }

  size_t on_receive(Bytes input) override {
    owner_endpoint_ += view_text(input);
    return input.size();
  }
  void on_close(const Status& cause) override { close_cause_ = cause; }

  void expect_cleanup_by_guard() {
    ASSERT_OK(wait_until([&] { return !close_cause_.ok(); }));
    // The kernel's own cleanup would end the connection with a FIN.
    EXPECT_TRUE(get_message(close_cause_).ends_with("reset by peer")) << close_cause_;
    EXPECT_OK(create_mapped_cache_medium(*loop_, directory_.get_path("cache"), true));
    EXPECT_OK(loop_->listen(parse_endpoint(owner_endpoint_).value(), nullptr));
    int exited_process_count = 0;
    EXPECT_OK(wait_until([&] {
      exited_process_count += ::waitpid(-1, nullptr, WNOHANG | __WALL) > 0 ? 1 : 0;
      return exited_process_count == 2;
    }));
  }

  TemporaryDirectory directory_;
  pid_t owner_pid_ = 0;
  std::unique_ptr<Stream> stream_;
  std::string owner_endpoint_;
  Status close_cause_;
};
INSTANTIATE_FOR_BACKENDS(ExitGuardTest);

TEST_P(ExitGuardTest, ReleasesResourcesAfterProcessGroupIsKilled) {
  ASSERT_EQ(::killpg(owner_pid_, SIGKILL), 0);
  expect_cleanup_by_guard();
}

TEST_P(ExitGuardTest, ResetsAConnectionEarlyOnlyIfItsPortIsUrgent) {
  std::vector<std::unique_ptr<Socket>> accepted_sockets;
  const auto on_accept = [&](auto socket) { accepted_sockets.push_back(std::move(socket)); };
  ASSERT_OK_AND_ASSIGN(const auto listener, loop_->listen(any_loopback_port_, on_accept));
  const auto urgent_stream = loop_->connect(listener->get_endpoint(), *this);
  ASSERT_OK(wait_until([&] { return !accepted_sockets.empty(); }));

  set_urgent_ports({listener->get_endpoint().port});
  reset_urgent_connections();
  set_urgent_ports({});
  EXPECT_OK(wait_until([&] { return !close_cause_.ok(); }));

  close_cause_ = {};
  stream_->write(view_bytes("x"));
  int status = -1;
  EXPECT_OK(
      wait_until([&] { return status != -1 || ::waitpid(owner_pid_, &status, WNOHANG) > 0; }));
  EXPECT_EQ(status, 0) << "the owner did not receive the byte";
  EXPECT_GT(::waitpid(-1, nullptr, __WALL), 0);  // The guard.
}

TEST_P(ExitGuardTest, ReleasesResourcesAfterNormalExit) {
  stream_->write(view_bytes("x"));
  expect_cleanup_by_guard();
}

TEST_P(ExitGuardTest, KeepsConnectionsWhileOwnerIsStopped) {
  ASSERT_EQ(::killpg(owner_pid_, SIGSTOP), 0);
  EXPECT_EQ(::waitpid(owner_pid_, nullptr, WUNTRACED), owner_pid_);
  run_iterations(100);
  EXPECT_OK(close_cause_);
  ASSERT_EQ(::killpg(owner_pid_, SIGKILL), 0);
  expect_cleanup_by_guard();
}

}  // namespace
}  // namespace dyad
