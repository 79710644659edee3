#pragma once

#include <string_view>

#include "common/io/reactor.h"

namespace dyad {

// One reactor's warnings about what hosts sent, limited in rate so that no host can fill the log.
class HostErrorLog {
 public:
  HostErrorLog(const Reactor& reactor, std::string_view protocol)
      : reactor_(reactor), protocol_(protocol) {}

  void log_error(std::string_view source, std::string_view message);

 private:
  const Reactor& reactor_;
  std::string_view protocol_;
  TimePoint window_end_ = TimePoint::min();
  uint32_t window_line_count_ = 0;
};

}  // namespace dyad
