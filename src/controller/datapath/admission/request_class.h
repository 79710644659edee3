// The classes of waiting requests, and their order.
#pragma once

#include <algorithm>

#include "common/base/bytes.h"
#include "common/base/time.h"

namespace dyad {

// A request of this size is large. A host floods a volume if its waiting small writes total this.
constexpr uint64_t bulk_threshold_bytes = 64 * kib;

enum class RequestClass : uint8_t {
  small_read,
  large_read,
  reservation_report,
  zero,
  compare_and_write,
  small_write,
  flood_write,  // A small write of a host that floods its volume.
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
constexpr RequestClassMask large_classes =
    make_class_mask(RequestClass::large_read, RequestClass::large_write);
constexpr RequestClassMask bulk_classes =
    large_classes | make_class_mask(RequestClass::flood_write);
// The classes to which a volume's limits apply. Clusters renew their locks by compare-and-write.
constexpr RequestClassMask limited_classes =
    bulk_classes | make_class_mask(RequestClass::small_read, RequestClass::small_write);

// The wait after which a large request goes before a new small one.
constexpr Duration small_request_priority = 200ms;

// A large request gains at most this much priority while it waits behind those of its own volume.
// Beyond that, volumes take turns, so that one deep queue does not set the wait of all others.
constexpr Duration max_backlog_priority = 250ms;

// Returns the priority of a request whose host first sent it `age` ago, and which has spent
// `backlog_wait` of that behind requests of its volume and class. The highest goes first. Every
// priority grows without bound, so no class starves.
constexpr Duration compute_priority(RequestClass request_class, Duration age,
                                    Duration backlog_wait = {}) {
  if (request_class == RequestClass::flood_write) {
    // A burst of an open-loop host looks like a flood, so it waits a tenth as long as a large
    // write.
    return age + std::min(9 * age, small_request_priority);
  }
  if (contains_class(large_classes, request_class)) {
    return age - backlog_wait + std::min(backlog_wait, max_backlog_priority);
  }
  return age + small_request_priority;
}

}  // namespace dyad
