#include "common/base/crash_policy.h"

#include <execinfo.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdlib>

#include "common/base/file_tree.h"

namespace dyad {
namespace {

// The kernel ignores RLIMIT_CORE for a core_pattern that is a pipe, unless the limit is exactly 1.
// A hard limit of 0 forbids that value, and then the empty filter omits all memory from the dump.
// PR_SET_DUMPABLE would also hide the process from profilers and from the lab.
void disable_core_dumps() {
  constexpr rlimit limit{.rlim_cur = 1, .rlim_max = 1};
  ::setrlimit(RLIMIT_CORE, &limit);
  write_file("/proc/self/coredump_filter", "0").IgnoreError();
}

[[maybe_unused]] void print_stack_trace(int signal_number) {
  std::array<void*, 48> frames{};
  ::backtrace_symbols_fd(frames.data(), ::backtrace(frames.data(), frames.size()), STDERR_FILENO);
  std::raise(signal_number);
}

}  // namespace

void apply_crash_policy() {
  const char* setting = std::getenv("DYAD_CORE_DUMPS");
  if (setting == nullptr || std::string_view(setting) != "1") {
    disable_core_dumps();
  }
#ifndef DYAD_HAS_SANITIZER  // A sanitizer has its own handlers.
  // The first call loads libgcc, which is not safe in a signal handler.
  void* frame = nullptr;
  ::backtrace(&frame, 1);
  struct sigaction action{};
  action.sa_handler = print_stack_trace;
  action.sa_flags = static_cast<int>(SA_RESETHAND);
  for (const int signal_number : {SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV}) {
    ::sigaction(signal_number, &action, nullptr);
  }
#endif
}

}  // namespace dyad
