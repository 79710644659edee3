#pragma once

#include <functional>

#include "common/base/array_secret.h"
#include "common/base/time.h"
#include "common/io/endpoint.h"
#include "controller/management/upgrade/format_converter.h"

namespace dyad::upgrade {

struct AgentOptions {
  ArraySecret secret;
  Endpoint enclosure_endpoint;
  const FormatConverter* format_converter = &get_firmware_converter();
  // After an upgrade, a failure of the new image rolls it back for this long, or until activation.
  Duration trial_duration = 30min;
  // An image on trial fails if it cannot begin to resync with a serving partner in this time.
  Duration join_timeout = 60s;
  // Returns the time for which the average I/O thread has worked since the boot.
  std::function<Duration()> get_busy_time = [] { return Duration{}; };
};

}  // namespace dyad::upgrade
