#include "lab/scenario/cpu_pressure.h"

#include <cstdlib>

#include "common/base/bytes.h"
#include "common/base/file.h"
#include "common/base/polling.h"

namespace dyad::scenario {
namespace {

// The file's first line is "some avg10=... avg60=... avg300=... total=<microseconds>".
std::optional<Duration> read_stall_time() {
  constexpr std::string_view key = "total=";
  const std::string text = read_file("/proc/pressure/cpu", kib).value_or("");
  const size_t index = text.find(key);
  if (index == std::string::npos) {
    return std::nullopt;
  }
  return std::chrono::microseconds(std::strtoll(&text[index + key.size()], nullptr, 10));
}

}  // namespace

CpuPressureMeter::CpuPressureMeter()
    : start_time_(get_time()), initial_stall_time_(read_stall_time()) {}

std::optional<double> CpuPressureMeter::read_percentage() const {
  const std::optional<Duration> stall_time = read_stall_time();
  if (!stall_time || !initial_stall_time_) {
    return std::nullopt;
  }
  return 100.0 * (*stall_time - *initial_stall_time_) / (get_time() - start_time_);
}

}  // namespace dyad::scenario
