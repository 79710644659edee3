#pragma once

#include <initializer_list>

#include "common/base/bytes.h"
#include "common/base/file.h"

namespace dyad {

// Blocks the signals and returns a signalfd for them. Call it before any thread starts, so that all
// inherit the mask.
StatusOr<FileDescriptor> open_signal_descriptor(std::initializer_list<int> signal_numbers);

// Raises the limit on open files to its maximum.
void raise_descriptor_limit();

// Keeps freed memory in the process. Otherwise every burst that grows a queue pays for its page
// faults again, which lengthens the burst.
void retain_freed_memory();
// Backs the range with memory, and leaves its contents unchanged.
void prefault_pages(MutableBytes range);
// Adds resident memory to the heap of the calling thread. It needs retain_freed_memory.
void prefault_heap(size_t byte_count);

// Lets a thread (0 is the caller), but not the threads that it starts, preempt busy ones, so that
// overload delays neither heartbeats nor a takeover. It needs CAP_SYS_NICE or RLIMIT_RTPRIO. With
// only RLIMIT_NICE its effect is weaker.
void raise_thread_priority(int thread_id = 0);

}  // namespace dyad
