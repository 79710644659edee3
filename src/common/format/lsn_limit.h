#pragma once

#include "common/base/ids.h"

namespace dyad {

// A record's LSN is below this limit. Every parser enforces it, so LSN arithmetic cannot overflow.
constexpr Lsn lsn_limit = Lsn{0xFF} << 56;

}  // namespace dyad
