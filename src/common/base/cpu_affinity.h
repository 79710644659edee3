// The CPUs that a process may use. Every thread count and every CPU assignment derives from
// list_allowed_cpus, so that a program under `taskset` or in a cpuset stays within its mask.
#pragma once

#include <sched.h>

#include <span>
#include <vector>

#include "common/base/file.h"

namespace dyad {

using CpuList = std::vector<uint32_t>;  // In ascending order.

// Returns the affinity mask of the main thread, whatever CPU the calling thread is bound to.
CpuList list_allowed_cpus();
uint32_t count_allowed_cpus();

cpu_set_t make_cpu_set(std::span<const uint32_t> cpus);
// Restricts the calling thread, and the threads and processes that it starts, to `cpus`.
Status bind_to_cpus(std::span<const uint32_t> cpus);

// Binds the calling thread to `cpu`, unless a thread of another array on this machine has claimed
// it. The claim lasts while the result is open.
StatusOr<FileDescriptor> claim_cpu(uint32_t cpu);
// Gives the calling thread the CPUs of the main thread, instead of those that it inherited.
void unbind_thread();

}  // namespace dyad
