#pragma once

#include <initializer_list>

#include "base/file.h"

namespace dyad {

// Blocks the signals and returns a signalfd for them. Call it before any thread starts, so that all
// inherit the mask.
StatusOr<FileDescriptor> open_signal_descriptor(std::initializer_list<int> signal_numbers);

// Raises the limit on open files to its maximum.
void raise_descriptor_limit();

// Lets the calling thread, but not the threads that it starts, preempt busy ones, so that overload
// does not delay heartbeats. Without CAP_SYS_NICE or RLIMIT_NICE it has no effect.
void raise_thread_priority();

}  // namespace dyad
