// Statistics and formats that the parts of a report share.
#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <optional>
#include <vector>

#include "common/base/time.h"
#include "common/protocol/management.h"

namespace dyad::scenario {

inline std::optional<Duration> get_median(std::vector<Duration> values) {
  if (values.empty()) {
    return std::nullopt;
  }
  std::ranges::sort(values);
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

inline std::optional<Duration> get_maximum(const std::vector<Duration>& values) {
  return values.empty() ? std::nullopt : std::optional(std::ranges::max(values));
}

inline double to_seconds(Duration duration) { return to_milliseconds(duration) / 1000; }

inline std::string format_time(std::optional<Duration> duration) {
  if (!duration) {
    return "";
  }
  return fmt::format("{:.{}f} ms", to_milliseconds(*duration), *duration < 100ms ? 2 : 0);
}

inline api::Json to_json_milliseconds(std::optional<Duration> duration) {
  return duration ? api::Json(to_milliseconds(*duration)) : api::Json();
}

}  // namespace dyad::scenario
