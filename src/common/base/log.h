#pragma once

#include <fmt/core.h>

#include <string_view>

namespace dyad {

enum class LogLevel { info, warning, error };

// Replaces the default sink, standard error. Call it before any other thread starts.
using LogSink = void (*)(LogLevel level, std::string_view message);
void set_log_sink(LogSink sink);

void write_log(LogLevel level, fmt::string_view format, fmt::format_args args);

template <typename... Args>
void log_info(fmt::format_string<Args...> format, Args&&... args) {
  write_log(LogLevel::info, format, fmt::make_format_args(args...));
}

template <typename... Args>
void log_warning(fmt::format_string<Args...> format, Args&&... args) {
  write_log(LogLevel::warning, format, fmt::make_format_args(args...));
}

template <typename... Args>
void log_error(fmt::format_string<Args...> format, Args&&... args) {
  write_log(LogLevel::error, format, fmt::make_format_args(args...));
}

}  // namespace dyad
