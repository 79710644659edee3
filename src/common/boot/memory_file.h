// The launcher includes this file, so it must need no library of the distribution.
#pragma once

#include <sys/mman.h>

#include <cerrno>

namespace dyad {

// With a descriptor appended, it is an entry of LD_PRELOAD for a library of the firmware image.
constexpr const char* bundled_library_prefix = "/proc/self/fd/";

// As memfd_create, for a file that can be executed. Fails with EACCES if vm.memfd_noexec is 2.
inline int create_executable_memory_file(const char* name, unsigned flags) {
  // MFD_EXEC, which vm.memfd_noexec=1 requires and kernels before 6.3 refuse.
  constexpr unsigned executable_flag = 0x10;
  const int descriptor = ::memfd_create(name, flags | executable_flag);
  return descriptor < 0 && errno != EACCES ? ::memfd_create(name, flags) : descriptor;
}

}  // namespace dyad
