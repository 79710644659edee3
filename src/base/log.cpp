#include "base/log.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <array>

namespace dyad {
namespace {

void write_to_stderr(LogLevel level, std::string_view message) {
  static const auto logger = [] {
    auto created = spdlog::stderr_logger_mt("dyad");
    created->set_pattern("%Y-%m-%dT%H:%M:%S.%fZ %l %v", spdlog::pattern_time_type::utc);
    return created;
  }();
  constexpr std::array levels{spdlog::level::info, spdlog::level::warn, spdlog::level::err};
  logger->log(levels.at(static_cast<size_t>(level)), spdlog::string_view_t(message));
}

LogSink log_sink = write_to_stderr;

}  // namespace

void set_log_sink(LogSink sink) { log_sink = sink; }

void write_log(LogLevel level, fmt::string_view format, fmt::format_args args) {
  log_sink(level, fmt::vformat(format, args));
}

}  // namespace dyad
