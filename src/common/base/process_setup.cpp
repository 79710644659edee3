#include "common/base/process_setup.h"

#include <malloc.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/un.h>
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

cpu_set_t make_cpu_set(CpuRange range) {
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  for (uint32_t index = 0; index < range.cpu_count; ++index) {
    CPU_SET(range.first_cpu + index, &cpus);
  }
  return cpus;
}

Status bind_to_cpus(CpuRange range) {
  const cpu_set_t cpus = make_cpu_set(range);
  return ::sched_setaffinity(0, sizeof(cpus), &cpus) == 0
             ? Status()
             : make_errno_error(fmt::format("cannot run on CPU {}", range.first_cpu));
}

StatusOr<FileDescriptor> claim_cpu(uint32_t cpu) {
  // An abstract socket address is a lock that needs no file and ends with its process.
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format("dyad-cpu-{}", cpu).copy(&address.sun_path[1], sizeof(address.sun_path) - 1);
  FileDescriptor claim(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (::bind(claim.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return make_errno_error(fmt::format("cannot claim CPU {}", cpu));
  }
  RETURN_IF_ERROR(bind_to_cpus({cpu, 1}));
  return claim;
}

void unbind_thread() {
  if (cpu_set_t cpus; ::sched_getaffinity(::getpid(), sizeof(cpus), &cpus) == 0) {
    ::sched_setaffinity(0, sizeof(cpus), &cpus);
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
