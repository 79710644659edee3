#include "controller/frontend/common/host_error_log.h"

#include "common/base/log.h"

namespace dyad {

void HostErrorLog::log_error(std::string_view source, std::string_view message) {
  constexpr uint32_t max_lines_per_second = 20;
  const TimePoint now = reactor_.get_time();
  if (now >= window_end_) {
    window_end_ = now + 1s;
    window_line_count_ = 0;
  }
  ++window_line_count_;
  if (window_line_count_ <= max_lines_per_second) {
    log_warning("{}: {}: {}", protocol_, source, message);
  } else if (window_line_count_ == max_lines_per_second + 1) {
    log_warning("{}: suppressing host errors beyond {} per second", protocol_,
                max_lines_per_second);
  }
}

}  // namespace dyad
