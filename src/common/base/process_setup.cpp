#include "common/base/process_setup.h"

#include <malloc.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <csignal>
#include <memory>
#include <vector>

namespace dyad {

StatusOr<FileDescriptor> open_signal_descriptor(std::initializer_list<int> signal_numbers) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : signal_numbers) {
    sigaddset(&signals, signal_number);
  }
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  FileDescriptor descriptor(::signalfd(-1, &signals, SFD_CLOEXEC));
  if (!descriptor.is_open()) {
    return make_errno_error("cannot create a signalfd");
  }
  return descriptor;
}

void raise_descriptor_limit() {
  if (rlimit limit{}; ::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);
  }
}

void retain_freed_memory() {
  ::mallopt(M_MMAP_THRESHOLD, 32 << 20);  // The maximum.
  ::mallopt(M_TRIM_THRESHOLD, 256 << 20);
  ::mallopt(M_MXFAST, 0);  // Consolidating fast bins delays a change of ownership of many volumes.
}

void prefault_pages(MutableBytes range) {
  const size_t offset = std::bit_cast<uintptr_t>(range.data()) % ::sysconf(_SC_PAGESIZE);
  ::madvise(range.data() - offset, range.size() + offset, MADV_POPULATE_WRITE);
}

void prefault_heap(size_t byte_count) {
  std::vector<std::unique_ptr<std::byte[]>> blocks(byte_count / mib);
  for (auto& block : blocks) {
    block = std::make_unique_for_overwrite<std::byte[]>(mib);
    prefault_pages({block.get(), mib});
  }
}

void raise_thread_priority(int thread_id) {
  constexpr int nice_value = -10;
  constexpr sched_param real_time{.sched_priority = 1};
  constexpr sched_param time_shared{};
  if (::sched_setscheduler(thread_id, SCHED_RR | SCHED_RESET_ON_FORK, &real_time) != 0) {
    ::sched_setscheduler(thread_id, SCHED_OTHER | SCHED_RESET_ON_FORK, &time_shared);
    ::setpriority(PRIO_PROCESS, thread_id, nice_value);
  }
}

}  // namespace dyad
