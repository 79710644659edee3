#pragma once

#include <initializer_list>

#include "base/file.h"

namespace dyad {

// Blocks the signals and returns a signalfd for them. Call it before any thread starts, so that all
// inherit the mask.
StatusOr<FileDescriptor> open_signal_descriptor(std::initializer_list<int> signal_numbers);

// Raises the limit on open files to its maximum.
void raise_descriptor_limit();

// Restricts the calling thread, and the threads and processes that it starts, to these CPUs.
Status bind_to_cpus(uint32_t first_cpu, uint32_t cpu_count);

// Lets the calling thread, but not the threads that it starts, preempt busy ones, so that overload
// does not delay heartbeats. Without CAP_SYS_NICE or RLIMIT_NICE it has no effect.
void raise_thread_priority();

}  // namespace dyad
