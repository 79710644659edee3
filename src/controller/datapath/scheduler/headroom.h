// Paces writes by the free part of a space that background work refills: the cache's frames, a
// journal, or a partition's segments.
//
// A headroom is that free part, in units of the range within which writes are paced. Each class has
// a zone in that range, and its writes start once they have waited for
//
//   zone_center_wait * (top of the zone - headroom) / (headroom - bottom of the zone)
//
// So the headroom settles where the writes take what is freed, whatever that costs the drives, and
// the zones below stay free for the classes that precede. All shards of both controllers see the
// same free frames, so their writes wait equally long without any exchange.
#pragma once

#include "common/base/time.h"
#include "controller/datapath/scheduler/request_class.h"

namespace dyad {

// No write waits.
constexpr double ample_headroom = 1;

// Returns Duration::max() below the class's zone.
constexpr Duration compute_required_wait(RequestClass request_class, double headroom) {
  constexpr Duration zone_center_wait = 25ms;
  const auto [bottom, top] = request_class == RequestClass::large_write    ? std::pair(0.75, 1.0)
                             : request_class == RequestClass::excess_write ? std::pair(0.2, 0.4)
                                                                           : std::pair(0.0, 0.0625);
  if (headroom >= top || headroom < bottom + 1e-6) {
    return headroom >= top ? Duration() : Duration::max();
  }
  return std::chrono::duration_cast<Duration>(zone_center_wait * (top - headroom) /
                                              (headroom - bottom));
}

}  // namespace dyad
