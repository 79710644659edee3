// The classes of waiting requests. A class follows from a request's operation, its size and its
// host's share, and never from the length of a queue.
#pragma once

#include <concepts>

#include "common/base/bytes.h"

namespace dyad {

constexpr uint64_t large_request_bytes = 64 * kib;

enum class RequestClass : uint8_t {
  small_read,
  large_read,
  reservation_report,  // A report of ranges too.
  zero,
  compare_and_write,
  small_write,
  excess_write,  // A small write of a host that is ahead of its share: see HostShares.
  large_write,
};
constexpr size_t request_class_count = static_cast<size_t>(RequestClass::large_write) + 1;

// Bit i stands for the class with the value i.
using RequestClassMask = uint32_t;

template <std::same_as<RequestClass>... Classes>
constexpr RequestClassMask make_class_mask(Classes... classes) {
  return ((1U << static_cast<uint32_t>(classes)) | ...);
}

constexpr bool contains_class(RequestClassMask mask, RequestClass request_class) {
  return (mask & make_class_mask(request_class)) != 0;
}

constexpr RequestClassMask all_classes = (1U << request_class_count) - 1;
constexpr RequestClassMask read_classes = make_class_mask(
    RequestClass::small_read, RequestClass::large_read, RequestClass::reservation_report);
constexpr RequestClassMask write_classes = all_classes & ~read_classes;
constexpr RequestClassMask small_write_classes =
    make_class_mask(RequestClass::small_write, RequestClass::excess_write);
constexpr RequestClassMask large_classes =
    make_class_mask(RequestClass::large_read, RequestClass::large_write);
// These leave a part of each bounded resource to the other classes.
constexpr RequestClassMask bulk_classes =
    large_classes | make_class_mask(RequestClass::excess_write);
// The classes to which a volume's limits apply. Clusters renew their locks by compare-and-write.
constexpr RequestClassMask limited_classes =
    large_classes | small_write_classes | make_class_mask(RequestClass::small_read);

}  // namespace dyad
