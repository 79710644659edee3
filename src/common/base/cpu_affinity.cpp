#include "common/base/cpu_affinity.h"

#include <fmt/ranges.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include "common/base/check.h"

namespace dyad {

CpuList list_allowed_cpus() {
  cpu_set_t mask;
  CHECK(::sched_getaffinity(::getpid(), sizeof(mask), &mask) == 0);
  CpuList cpus;
  for (uint32_t cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &mask)) {
      cpus.push_back(cpu);
    }
  }
  return cpus;
}

uint32_t count_allowed_cpus() { return static_cast<uint32_t>(list_allowed_cpus().size()); }

cpu_set_t make_cpu_set(std::span<const uint32_t> cpus) {
  cpu_set_t mask;
  CPU_ZERO(&mask);
  for (const uint32_t cpu : cpus) {
    CPU_SET(cpu, &mask);
  }
  return mask;
}

Status bind_to_cpus(std::span<const uint32_t> cpus) {
  const cpu_set_t mask = make_cpu_set(cpus);
  return ::sched_setaffinity(0, sizeof(mask), &mask) == 0
             ? Status()
             : make_errno_error(fmt::format("cannot run on CPU {}", fmt::join(cpus, ",")));
}

StatusOr<FileDescriptor> claim_cpu(uint32_t cpu) {
  // An abstract socket address is a lock that needs no file and ends with its process.
  sockaddr_un address{.sun_family = AF_UNIX};
  fmt::format("dyad-cpu-{}", cpu).copy(&address.sun_path[1], sizeof(address.sun_path) - 1);
  FileDescriptor claim(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (::bind(claim.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    return make_errno_error(fmt::format("cannot claim CPU {}", cpu));
  }
  RETURN_IF_ERROR(bind_to_cpus({&cpu, 1}));
  return claim;
}

void unbind_thread() { bind_to_cpus(list_allowed_cpus()).IgnoreError(); }

}  // namespace dyad
