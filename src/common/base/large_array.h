#pragma once

#include <sys/mman.h>

#include <array>
#include <cstdlib>
#include <memory>

#include "common/base/bytes.h"
#include "common/base/check.h"

namespace dyad {

template <typename T>
using LargeArray = std::unique_ptr<T[], decltype(&std::free)>;

// Allocates an uninitialized array, on huge pages if it is large, to keep random access to it from
// missing the TLB.
template <typename T>
  requires std::is_trivial_v<T>
LargeArray<T> allocate_large_array(size_t element_count) {
  constexpr size_t huge_page_bytes = 2 * mib;
  const size_t required_bytes = element_count * sizeof(std::array<T, 1>);
  const size_t alignment = required_bytes >= huge_page_bytes ? huge_page_bytes : alignof(T);
  const size_t size_bytes = round_up(required_bytes, alignment);
  void* memory = std::aligned_alloc(alignment, size_bytes);
  CHECK(memory != nullptr);
  if (alignment == huge_page_bytes) {
    ::madvise(memory, size_bytes, MADV_HUGEPAGE);
  }
  return {static_cast<T*>(memory), &std::free};
}

}  // namespace dyad
