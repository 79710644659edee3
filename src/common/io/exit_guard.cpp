// The guard is a process that shares its owner's memory and descriptor table. While it lives, the
// owner's exit frees neither, so that exit is quick. The guard then closes the descriptors, and its
// own exit unmaps the memory.
//
// The guard runs with the thread-local storage of the owner's main thread, and the owner may die
// holding any lock. So the guard calls no library function except syscall(2). That writes errno
// only on a failure, and no call that precedes the owner's exit can fail.
#include "common/io/exit_guard.h"

#include <dirent.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <thread>

#include "common/base/bytes.h"
#include "common/base/check.h"
#include "common/base/file.h"
#include "common/base/process_setup.h"
#include "common/base/time.h"

namespace dyad {
namespace {

// Closing a socket is not enough: a pending io_uring request keeps it open until the ring is
// unmapped. connect(AF_UNSPEC) resets a connection and stops a listener. A descriptor without
// FD_CLOEXEC may be inherited, and still in use by another process.
void reset_tcp_socket(int descriptor) {
  int protocol = 0;
  socklen_t length = sizeof(protocol);
  if (::syscall(SYS_getsockopt, descriptor, SOL_SOCKET, SO_PROTOCOL, &protocol, &length) == 0 &&
      protocol == IPPROTO_TCP && ::syscall(SYS_fcntl, descriptor, F_GETFD) == FD_CLOEXEC) {
    static constexpr sockaddr no_address{.sa_family = AF_UNSPEC};
    ::syscall(SYS_connect, descriptor, &no_address, sizeof(no_address));
  }
}

// In network byte order.
std::array<std::atomic<uint16_t>, std::tuple_size_v<UrgentPorts>> urgent_ports;

// `system_call` is getsockname or getpeername.
bool has_urgent_port(int descriptor, long system_call) {
  sockaddr_in address{};  // An IPv6 address is truncated, but has its port at the same offset.
  socklen_t length = sizeof(address);
  return ::syscall(system_call, descriptor, &address, &length) == 0 &&
         std::ranges::any_of(urgent_ports,
                             [&](const auto& port) { return port == address.sin_port; });
}

// Returns -1 for "." and "..".
int parse_descriptor(const char* name) {
  int descriptor = 0;
  for (; *name >= '0' && *name <= '9'; ++name) {
    descriptor = 10 * descriptor + (*name - '0');
  }
  return *name == '\0' ? descriptor : -1;
}

void reset_all_tcp_sockets() {
  const long directory = ::syscall(SYS_openat, AT_FDCWD, "/proc/self/fd", O_RDONLY | O_DIRECTORY);
  alignas(dirent64) std::array<char, kib> entries;
  long byte_count = 0;
  while ((byte_count = ::syscall(SYS_getdents64, directory, entries.data(), entries.size())) > 0) {
    for (long offset = 0; offset < byte_count;) {
      const auto* entry = reinterpret_cast<const dirent64*>(&entries[offset]);
      reset_tcp_socket(parse_descriptor(entry->d_name));
      offset += entry->d_reclen;
    }
  }
}

// Nice value 10 yields to a takeover, yet frees the memory soon on a busy machine. Where the
// scheduler groups processes by session, only the group's value counts.
void lower_priority() {
  static constexpr sched_param time_shared{};
  ::syscall(SYS_sched_setscheduler, 0, SCHED_OTHER | SCHED_RESET_ON_FORK, &time_shared);
  ::syscall(SYS_setpriority, PRIO_PROCESS, 0, 10);
  ::syscall(SYS_write, ::syscall(SYS_openat, AT_FDCWD, "/proc/self/autogroup", O_WRONLY), "10",
            2UL);
  ::syscall(SYS_sched_yield);
}

struct GuardMemory {
  int owner_pidfd = 0;
  std::atomic<bool> has_own_session = false;
  alignas(16) std::array<std::byte, 64 * kib> stack{};
};

int run_guard(void* argument) {
  GuardMemory& memory = *static_cast<GuardMemory*>(argument);
  ::syscall(SYS_setsid);
  ::syscall(SYS_prctl, PR_SET_NAME, "dyad-exit-guard");
  memory.has_own_session.store(true);

  // A pidfd is readable once every thread has exited, so no store to the cache file can follow.
  pollfd owner{.fd = memory.owner_pidfd, .events = POLLIN};
  ::syscall(SYS_ppoll, &owner, 1UL, nullptr, nullptr, 0UL);
  if ((owner.revents & POLLIN) == 0) {
    return 1;
  }
  ::syscall(SYS_close, owner.fd);  // Frees a descriptor, in case the table is full.
  reset_urgent_connections();
  reset_all_tcp_sockets();
  ::syscall(SYS_close_range, 0U, ~0U, 0U);
  lower_priority();
  return 0;
}

// The guard inherits a full signal mask, so it never runs one of the owner's handlers.
pid_t clone_guard(GuardMemory& memory) {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  const pid_t guard_pid = ::clone(run_guard, memory.stack.data() + memory.stack.size(),
                                  CLONE_VM | CLONE_FILES, &memory);
  ::pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return guard_pid;
}

}  // namespace

void set_urgent_ports(const UrgentPorts& ports) {
  for (size_t index = 0; index < ports.size(); ++index) {
    urgent_ports[index] = htons(ports[index]);
  }
}

// Probing is faster than listing /proc/self/fd. A socket that it misses is reset with the others.
void reset_urgent_connections() {
  constexpr int max_descriptor_gap = 512;
  for (int descriptor = 0, gap = 0; gap < max_descriptor_gap; ++descriptor) {
    gap = ::syscall(SYS_fcntl, descriptor, F_GETFD) < 0 ? gap + 1 : 0;
    if (gap == 0 && (has_urgent_port(descriptor, SYS_getsockname) ||
                     has_urgent_port(descriptor, SYS_getpeername))) {
      reset_tcp_socket(descriptor);
    }
  }
}

bool is_exit_guard_supported() {
#ifdef DYAD_HAS_SANITIZER
  return false;
#else
  return true;
#endif
}

Status start_exit_guard() {
  if (!is_exit_guard_supported()) {
    return {};
  }
  static GuardMemory memory;
  CHECK(!memory.has_own_session.load() && ::gettid() == ::getpid());
  FileDescriptor owner_pidfd(static_cast<int>(::syscall(SYS_pidfd_open, ::getpid(), 0U)));
  memory.owner_pidfd = owner_pidfd.get();
  const pid_t guard_pid = owner_pidfd.is_open() ? clone_guard(memory) : -1;
  if (guard_pid < 0) {
    return make_errno_error("cannot start the exit guard");
  }
  // Until then, a signal to the owner's process group would kill the guard too.
  while (!memory.has_own_session.load()) {
    if (::waitpid(guard_pid, nullptr, WNOHANG | __WALL) != 0) {
      return make_error(StatusCode::kInternal, "the exit guard was killed during its start");
    }
    std::this_thread::sleep_for(100us);
  }
  raise_thread_priority(guard_pid);
  owner_pidfd.release();
  return {};
}

}  // namespace dyad
