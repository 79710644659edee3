#include "controller/volume_failure_log.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <condition_variable>
#include <csignal>
#include <ctime>
#include <map>

#include "common/base/checksum.h"
#include "common/base/log.h"
#include "common/base/time.h"

namespace dyad {
namespace {

constexpr uint32_t max_volume_failure_count = 3;
constexpr int64_t failure_retention_seconds = 3600;
// The supervisor kills a hung controller after 900 ms.
constexpr Duration hang_sample_interval = 100ms;
constexpr uint32_t hang_sample_count = 5;
constexpr std::array fatal_signals{SIGABRT, SIGFPE, SIGILL, SIGSEGV};

struct VolumeFailure {
  int64_t unix_seconds = 0;
  VolumeId volume_id = 0;  // 0: the entry is unused.
  uint32_t image_id_checksum = 0;
};
// The whole file. Each boot owns the entry that was the oldest at its start.
using VolumeFailures = std::array<VolumeFailure, 32>;

// What the signal handler needs.
struct {
  int descriptor = -1;
  off_t entry_offset = 0;
  uint32_t image_id_checksum = 0;
  std::array<struct sigaction, fatal_signals.size()> previous_actions{};
} failure_log_state;

// It is async-signal-safe. A volume_id of 0 withdraws this boot's entry.
void store_volume_failure(VolumeId volume_id) {
  const VolumeFailure failure{volume_id != 0 ? ::time(nullptr) : 0, volume_id,
                              failure_log_state.image_id_checksum};
  [[maybe_unused]] const ssize_t byte_count = ::pwrite(
      failure_log_state.descriptor, &failure, sizeof(failure), failure_log_state.entry_offset);
}

void restore_signal_actions() {
  for (size_t index = 0; index < fatal_signals.size(); ++index) {
    ::sigaction(fatal_signals[index], &failure_log_state.previous_actions[index], nullptr);
  }
}

void handle_fatal_signal(int signal_number) {
  if (const VolumeId volume_id = thread_activity.volume_id; volume_id != 0) {
    store_volume_failure(volume_id);
  }
  restore_signal_actions();
  ::raise(signal_number);
}

std::vector<VolumeId> find_failing_volumes(const VolumeFailures& failures) {
  std::vector<VolumeId> volume_ids;
  std::map<VolumeId, uint32_t> failure_counts;
  for (const VolumeFailure& failure : failures) {
    if (failure.volume_id != 0 &&
        failure.image_id_checksum == failure_log_state.image_id_checksum &&
        failure.unix_seconds > ::time(nullptr) - failure_retention_seconds &&
        failure.unix_seconds <= ::time(nullptr) &&
        ++failure_counts[failure.volume_id] == max_volume_failure_count) {
      volume_ids.push_back(failure.volume_id);
    }
  }
  return volume_ids;
}

}  // namespace

VolumeFailureLog::VolumeFailureLog(const std::string& path, std::string_view image_id) {
  failure_log_state.image_id_checksum = compute_crc32c(view_bytes(image_id));
  if (auto file = open_file(path, O_RDWR | O_CREAT); file.ok()) {
    file_ = *std::move(file);
  } else {
    log_warning("failures cannot be attributed to volumes: {}", get_message(file.status()));
  }
  VolumeFailures failures{};
  if (::pread(file_.get(), failures.data(), sizeof(failures), 0) > 0) {
    failing_volume_ids_ = find_failing_volumes(failures);
  }
  const auto entry_index =
      std::ranges::min_element(failures, {}, &VolumeFailure::unix_seconds) - failures.begin();
  failure_log_state.descriptor = file_.get();
  failure_log_state.entry_offset = entry_index * off_t{sizeof(VolumeFailure)};

  struct sigaction action{};
  action.sa_handler = handle_fatal_signal;
  for (size_t index = 0; index < fatal_signals.size(); ++index) {
    ::sigaction(fatal_signals[index], &action, &failure_log_state.previous_actions[index]);
  }
  watcher_ = std::jthread([this](const std::stop_token& stop_token) { watch_threads(stop_token); });
}

VolumeFailureLog::~VolumeFailureLog() { restore_signal_actions(); }

void VolumeFailureLog::watch_current_thread() {
  thread_local const absl::Cleanup on_thread_exit = [this] {
    const std::scoped_lock lock(mutex_);
    std::erase_if(threads_, [](const auto& thread) { return thread.activity == &thread_activity; });
  };
  const std::scoped_lock lock(mutex_);
  threads_.push_back({.activity = &thread_activity});
}

// It counts samples and reads no clock, so a pause of the whole process is no hang.
VolumeId VolumeFailureLog::sample_threads() {
  VolumeId hung_volume_id = 0;
  for (WatchedThread& thread : threads_) {
    const VolumeId volume_id = thread.activity->volume_id;
    const uint32_t scope_count = thread.activity->scope_count;
    const bool is_stuck =
        std::exchange(thread.scope_count, scope_count) == scope_count && volume_id != 0;
    thread.stuck_sample_count = is_stuck ? thread.stuck_sample_count + 1 : 0;
    if (thread.stuck_sample_count >= hang_sample_count) {
      hung_volume_id = volume_id;
    }
  }
  return hung_volume_id;
}

void VolumeFailureLog::watch_threads(const std::stop_token& stop_token) {
  std::condition_variable_any stop_condition;
  std::unique_lock lock(mutex_);
  VolumeId stored_volume_id = 0;
  while (!stop_condition.wait_for(lock, stop_token, hang_sample_interval,
                                  [&] { return stop_token.stop_requested(); })) {
    if (const VolumeId volume_id = sample_threads(); volume_id != stored_volume_id) {
      store_volume_failure(volume_id);
      stored_volume_id = volume_id;
    }
  }
}

}  // namespace dyad
