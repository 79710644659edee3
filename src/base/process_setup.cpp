#include "base/process_setup.h"

#include <sched.h>
#include <sys/resource.h>
#include <sys/signalfd.h>

#include <csignal>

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

Status bind_to_cpus(uint32_t first_cpu, uint32_t cpu_count) {
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  for (uint32_t cpu = first_cpu; cpu < first_cpu + cpu_count; ++cpu) {
    CPU_SET(cpu, &cpus);
  }
  return ::sched_setaffinity(0, sizeof(cpus), &cpus) == 0
             ? Status()
             : make_errno_error(fmt::format("cannot run on CPU {}", first_cpu));
}

void raise_thread_priority() {
  constexpr int nice_value = -10;
  const sched_param parameters{};
  ::sched_setscheduler(0, SCHED_OTHER | SCHED_RESET_ON_FORK, &parameters);
  ::setpriority(PRIO_PROCESS, 0, nice_value);
}

}  // namespace dyad
