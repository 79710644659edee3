#include "common/base/descriptor_limit.h"

#include <sys/eventfd.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>

namespace dyad {

// The kernel allocates the lowest free descriptor, so the highest ones are used last.
bool has_spare_descriptors() {
  constexpr rlim_t max_reserved_count = 256;
  const int lowest_free_descriptor = eventfd(0, EFD_CLOEXEC);
  if (lowest_free_descriptor < 0) {
    return false;
  }
  close(lowest_free_descriptor);
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlim_t reserved_count = std::min(limit.rlim_cur / 8, max_reserved_count);
  return static_cast<rlim_t>(lowest_free_descriptor) + reserved_count < limit.rlim_cur;
}

}  // namespace dyad
