#pragma once

#include "controller/store/format/store_settings.h"

namespace dyad {

// The groups of most tests are too small and too hot for the defaults.
constexpr JournalStreamOptions make_eager_adoption_options(JournalStreamOptions options = {}) {
  options.min_adopted_cold_share = 0;
  options.min_adopted_density = 0;
  options.max_adoption_fill = 1000;
  return options;
}

}  // namespace dyad
