// An estimate of the CPU time that this thread has spent in loops over records and pages. The
// simulator reads it around each callback, to delay the reactor and to detect unbounded work.
#pragma once

#include "common/base/time.h"

namespace dyad {

constexpr Duration record_visit_cost = 50ns;  // About one cache miss.
constexpr Duration page_copy_cost = 400ns;

inline constinit thread_local Duration metered_work{};

inline void charge_work(Duration cost) { metered_work += cost; }

}  // namespace dyad
