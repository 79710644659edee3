// Runs the real supervisor in a child process, with shell scripts as firmware.
#include "supervisor/supervisor.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "common/base/callback.h"
#include "common/boot/boot_policy.h"
#include "support/status_assertions.h"
#include "support/test_firmware.h"

namespace dyad::supervisor {
namespace {

constexpr std::string_view report_progress_forever =
    "while printf c >&$DYAD_PROGRESS_FD; do echo >>progress; sleep 0.05; done";

// The script logs "<name> <process ID>" to the file `boots`. SIGUSR1 makes it request a restart.
std::string make_script(std::string_view name, std::string_view body = report_progress_forever) {
  return fmt::format(R"(#!/bin/bash
ulimit -c 0
cd "$1"
trap 'exit 75' USR1
trap 'echo >terminated; exit 0' TERM
echo {} $$ >>boots
{}
)",
                     name, body);
}

bool wait_until(Callback<bool()> predicate) {
  const auto deadline = std::chrono::steady_clock::now() + 30s;
  while (!predicate()) {
    if (std::chrono::steady_clock::now() > deadline) {
      return false;
    }
    std::this_thread::sleep_for(5ms);
  }
  return true;
}

class SupervisorTest : public ::testing::Test {
 protected:
  void SetUp() override {
    // The controller of a killed supervisor becomes a child of this process.
    ASSERT_EQ(::prctl(PR_SET_CHILD_SUBREAPER, 1), 0);
    start_supervisor();
    ASSERT_EQ(wait_for_boot(), "old");
  }

  void TearDown() override { kill_machine(); }

  void start_supervisor() {
    supervisor_id_ = ::fork();
    CHECK(supervisor_id_ >= 0);
    if (supervisor_id_ == 0) {
      ::setpgid(0, 0);
      ::prctl(PR_SET_PDEATHSIG, SIGKILL);
      ::_exit(run_supervisor(options_).ok() ? 0 : 1);
    }
    ::setpgid(supervisor_id_, supervisor_id_);
  }

  void kill_machine() const {
    ::kill(-supervisor_id_, SIGKILL);
    while (::waitpid(-supervisor_id_, nullptr, 0) > 0) {
    }
  }

  std::string read_log(std::string_view name) const {
    return read_file(firmware_.root.get_path(name), mib).value_or("");
  }

  // Returns the name of the next script that boots.
  std::string wait_for_boot() {
    std::vector<std::string> words;
    const size_t index = 2 * boot_count_++;
    if (!wait_until([&] {
          words = absl::StrSplit(read_log("boots"), absl::ByAnyChar(" \n"));
          return words.size() > index + 2;
        })) {
      return "timeout";
    }
    controller_id_ = std::stoi(words[index + 1]);
    return words[index];
  }

  // Does what the running controller does to change its firmware.
  void boot_new_image(std::string_view program) {
    wire::BootDirective directive;
    *directive.mutable_next_image() =
        firmware_.directory.store_image(firmware_.pack_image("2.0.0", program)).value();
    BootPolicy policy(load_state());
    policy.set_directive(directive);
    ASSERT_OK(firmware_.directory.save_state(policy.get_state()));
    ::kill(controller_id_, SIGUSR1);
  }

  void expect_fallback(const char* expected_reason) {
    EXPECT_EQ(wait_for_boot(), "old");
    const std::string reason = load_state().failure().reason();
    EXPECT_TRUE(absl::StrContains(reason, expected_reason)) << reason;
  }

  wire::BootState load_state() const { return firmware_.directory.load_state().value(); }

  static int wait_for_exit(pid_t process_id) {
    int wait_status = -1;
    wait_until([&] { return ::waitpid(process_id, &wait_status, WNOHANG) == process_id; });
    return wait_status;
  }

  TestFirmware firmware_{make_script("old")};
  SupervisorOptions options_{.firmware_directory = firmware_.path,
                             .trusted_key_paths = {firmware_.public_key_path},
                             .program_arguments = {firmware_.root.get_path()},
                             .watchdog = {.stop_timeout = 1s}};
  pid_t supervisor_id_ = 0;
  pid_t controller_id_ = 0;
  size_t boot_count_ = 0;
};

TEST_F(SupervisorTest, BootsAgainAfterRestartRequestAndAfterKill) {
  for (const int signal_number : {SIGUSR1, SIGKILL}) {
    ::kill(controller_id_, signal_number);
    ASSERT_EQ(wait_for_boot(), "old");
    EXPECT_EQ(::getpgid(controller_id_), supervisor_id_);
  }
}

TEST_F(SupervisorTest, ControllerDiesWithSupervisor) {
  ::kill(supervisor_id_, SIGKILL);
  const int wait_status = wait_for_exit(controller_id_);
  EXPECT_EQ(WTERMSIG(wait_status), SIGKILL);
}

TEST_F(SupervisorTest, ForwardsSigtermWithoutFailingTrial) {
  boot_new_image(make_script("new"));
  ASSERT_EQ(wait_for_boot(), "new");
  ::kill(supervisor_id_, SIGTERM);
  EXPECT_EQ(wait_for_exit(supervisor_id_), 0);
  EXPECT_EQ(read_log("terminated"), "\n");
  EXPECT_EQ(load_state().primary().version(), "2.0.0");
}

TEST_F(SupervisorTest, KillsControllerThatHangsDuringItsStop) {
  ::kill(controller_id_, SIGSTOP);
  ::kill(supervisor_id_, SIGTERM);
  EXPECT_EQ(wait_for_exit(supervisor_id_), 0);
  EXPECT_EQ(read_log("terminated"), "");
}

TEST(WatchdogTest, WaitsForAStopForAsLongAsItMakesProgress) {
  const WatchdogOptions options;
  Watchdog watchdog(options, /*new_image=*/true);
  watchdog.record_stop_request();
  for (int report_count = 0; report_count < 10; ++report_count) {
    watchdog.record_progress(Progress::starting);
    for (int count = 1; count < options.stop_timeout / options.tick_interval; ++count) {
      ASSERT_OK(watchdog.record_tick());
    }
  }
  EXPECT_ERROR(watchdog.record_tick(), "hung during its stop");
}

TEST_F(SupervisorTest, ConfirmedImageFallsBackOnlyAfterACrashLoop) {
  wire::BootState state = load_state();
  *state.mutable_fallback() = state.primary();
  state.mutable_primary()->set_id("new");
  BootPolicy policy(state);
  for (const ExitKind kind : {ExitKind::killed, ExitKind::failure}) {
    for (int count = 0; count < 8; ++count) {
      ASSERT_EQ(policy.get_state().primary().id(), "new");
      policy.record_exit({kind, "crashed"});
    }
  }
  EXPECT_EQ(policy.get_state().primary().id(), state.fallback().id());
  EXPECT_EQ(policy.get_state().failure().image_id(), "new");
}

TEST_F(SupervisorTest, FallsBackAfterCrash) {
  boot_new_image(make_script("new", "kill -SEGV $$"));
  ASSERT_EQ(wait_for_boot(), "new");
  expect_fallback("signal 11");
}

TEST_F(SupervisorTest, FallsBackAfterHang) {
  boot_new_image(make_script("new", "printf c >&$DYAD_PROGRESS_FD; kill -STOP $$"));
  ASSERT_EQ(wait_for_boot(), "new");
  expect_fallback("hung");
}

TEST_F(SupervisorTest, FallsBackIfProgramIsNotExecutable) {
  boot_new_image("not a program");
  expect_fallback("could not be executed");
}

TEST_F(SupervisorTest, FallsBackIfStoredImageIsCorrupt) {
  boot_new_image(make_script("new"));
  ASSERT_EQ(wait_for_boot(), "new");
  firmware_.corrupt_program(load_state().primary().id());
  ::kill(controller_id_, SIGUSR1);
  expect_fallback("SHA-256");
}

TEST_F(SupervisorTest, KeepsNewImageAfterMachineFailure) {
  boot_new_image(make_script("new"));
  ASSERT_EQ(wait_for_boot(), "new");
  kill_machine();
  start_supervisor();
  EXPECT_EQ(wait_for_boot(), "new");
  EXPECT_FALSE(load_state().has_failure());
}

TEST_F(SupervisorTest, MachinePauseIsNotAHang) {
  ASSERT_TRUE(wait_until([&] { return read_log("progress").size() > 4; }));
  ::kill(-supervisor_id_, SIGSTOP);
  // This sleep is the injected fault.
  std::this_thread::sleep_for(2 * options_.watchdog.hang_timeout);
  const size_t report_count = read_log("progress").size();
  const std::string boots = read_log("boots");
  ::kill(-supervisor_id_, SIGCONT);
  ASSERT_TRUE(wait_until([&] { return read_log("progress").size() > report_count + 6; }));
  EXPECT_EQ(read_log("boots"), boots);
}

TEST_F(SupervisorTest, RefusesDirectoryThatIsInUse) {
  EXPECT_EQ(run_supervisor(options_).status().code(), StatusCode::kUnavailable);
  const Status status = install_factory_image(
      firmware_.path, firmware_.root.get_path("factory.img"), options_.trusted_key_paths);
  EXPECT_EQ(status.code(), StatusCode::kAlreadyExists);
}

}  // namespace
}  // namespace dyad::supervisor
