#include "common/base/log.h"

#include <absl/time/time.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <climits>
#include <deque>
#include <mutex>

#include "common/base/recent_log.h"

namespace dyad {
namespace {

constexpr size_t recent_line_count = 1000;

struct LogState {
  std::mutex mutex;  // It is never held across a system call, because reactors take it.
  std::deque<std::string> recent_lines;
  std::atomic<uint64_t> dropped_line_count = 0;
  std::atomic<uint64_t> unreported_line_count = 0;  // Dropped, and not yet counted in the log.
};

// The state is never destroyed, because other threads may log during the exit.
LogState& get_state() {
  static auto* const state = new LogState;
  return *state;
}

// With its newline, the line fits PIPE_BUF, so a pipe takes either all of it or nothing.
std::string format_line(LogLevel level, std::string_view message) {
  constexpr std::array level_names{"info", "warning", "error"};
  const absl::Time now = absl::FromChrono(std::chrono::system_clock::now());
  std::string line =
      fmt::format("{} {} {}", absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", now, absl::UTCTimeZone()),
                  level_names.at(static_cast<size_t>(level)), message);
  line.resize(std::min<size_t>(line.size(), PIPE_BUF - 1));
  return line;
}

bool try_write_line(const std::string& line) {
  const std::string text = line + '\n';
  return TEMP_FAILURE_RETRY(::write(STDERR_FILENO, text.data(), text.size())) == std::ssize(text);
}

void report_dropped_lines(LogState& state) {
  const uint64_t count = state.unreported_line_count.exchange(0);
  if (count > 0 &&
      !try_write_line(format_line(
          LogLevel::warning, fmt::format("the log was blocked: dropped_line_count={}", count)))) {
    state.unreported_line_count += count;
  }
}

void write_to_stderr(LogLevel level, std::string_view message) {
  LogState& state = get_state();
  report_dropped_lines(state);
  std::string line = format_line(level, message);
  if (!try_write_line(line)) {
    ++state.dropped_line_count;
    ++state.unreported_line_count;
  }
  const std::lock_guard lock(state.mutex);
  state.recent_lines.push_back(std::move(line));
  if (state.recent_lines.size() > recent_line_count) {
    state.recent_lines.pop_front();
  }
}

LogSink log_sink = write_to_stderr;

}  // namespace

void set_log_sink(LogSink sink) { log_sink = sink; }

std::vector<std::string> get_recent_log_lines() {
  LogState& state = get_state();
  const std::lock_guard lock(state.mutex);
  return {state.recent_lines.begin(), state.recent_lines.end()};
}

uint64_t get_dropped_log_line_count() { return get_state().dropped_line_count; }

void write_log(LogLevel level, fmt::string_view format, fmt::format_args args) {
  log_sink(level, fmt::vformat(format, args));
}

}  // namespace dyad
