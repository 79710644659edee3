#include "common/base/log.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/sinks/ringbuffer_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <array>

#include "common/base/recent_log.h"

namespace dyad {
namespace {

constexpr size_t recent_line_count = 1000;

std::unique_ptr<spdlog::formatter> create_formatter() {
  return std::make_unique<spdlog::pattern_formatter>("%Y-%m-%dT%H:%M:%S.%fZ %l %v",
                                                     spdlog::pattern_time_type::utc);
}

const std::shared_ptr<spdlog::sinks::ringbuffer_sink_mt>& get_recent_line_sink() {
  static const auto sink = std::make_shared<spdlog::sinks::ringbuffer_sink_mt>(recent_line_count);
  return sink;
}

void write_to_stderr(LogLevel level, std::string_view message) {
  static const auto logger = [] {
    auto created = spdlog::stderr_logger_mt("dyad");
    created->set_formatter(create_formatter());
    created->sinks().push_back(get_recent_line_sink());
    return created;
  }();
  constexpr std::array levels{spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  logger->log(levels.at(static_cast<size_t>(level)), spdlog::string_view_t(message));
}

LogSink log_sink = write_to_stderr;

}  // namespace

void set_log_sink(LogSink sink) { log_sink = sink; }

// The sink's lock is held only for the copy, because a reactor may be waiting to log.
std::vector<std::string> get_recent_log_lines() {
  const auto formatter = create_formatter();
  std::vector<std::string> lines;
  for (const auto& message : get_recent_line_sink()->last_raw()) {
    spdlog::memory_buf_t line;
    formatter->format(message, line);
    lines.emplace_back(line.data(), line.size() - 1);  // Without the newline.
  }
  return lines;
}

void write_log(LogLevel level, fmt::string_view format, fmt::format_args args) {
  log_sink(level, fmt::vformat(format, args));
}

}  // namespace dyad
