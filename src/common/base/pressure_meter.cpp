#include "common/base/pressure_meter.h"

#include <cstdlib>
#include <utility>

#include "common/base/bytes.h"
#include "common/base/file.h"
#include "common/base/polling.h"

namespace dyad {

PressureMeter::PressureMeter(std::initializer_list<std::string> resources)
    : resources_(resources), read_time_(get_time()), stall_time_(read_stall_time()) {}

std::optional<double> PressureMeter::read_percentage() {
  const TimePoint previous_read_time = std::exchange(read_time_, get_time());
  const std::optional<Duration> previous_stall_time = std::exchange(stall_time_, read_stall_time());
  if (!stall_time_ || !previous_stall_time) {
    return std::nullopt;
  }
  return 100.0 * (*stall_time_ - *previous_stall_time) / (read_time_ - previous_read_time);
}

// Each file's first line is "some avg10=... avg60=... avg300=... total=<microseconds>".
std::optional<Duration> PressureMeter::read_stall_time() const {
  constexpr std::string_view key = "total=";
  Duration stall_time{};
  for (const std::string& resource : resources_) {
    const std::string text = read_file("/proc/pressure/" + resource, kib).value_or("");
    const size_t index = text.find(key);
    if (index == std::string::npos) {
      return std::nullopt;
    }
    stall_time += std::chrono::microseconds(std::strtoll(&text[index + key.size()], nullptr, 10));
  }
  return stall_time;
}

}  // namespace dyad
