// The time that a run's hardware needs for a command that is one of many in a queue. It follows
// from the run's options and from the steps of the format level, never from what the array did.
#pragma once

#include "sim/array/array_options.h"
#include "sim/array/host_io.h"

namespace dyad::sim {

// What can change during a run.
struct ServiceConditions {
  uint32_t format_level = 2;
  bool is_journaled = true;  // The volume's mode is `solo` or `journaled`.
  // What a fault that the failure detector tolerates adds to each message.
  Duration fault_delay{};
};

// Returns the time for the first `byte_count` bytes of `io`.
Duration compute_service_time(const ArrayOptions& options, const ServiceConditions& conditions,
                              const HostIo& io, uint32_t byte_count);

}  // namespace dyad::sim
