#include "portals/carrier_history.h"

#include <gtest/gtest.h>

namespace dyad::portals {
namespace {

TEST(CarrierHistoryTest, KeepsALeaseDuringAShortLossOfTheCarrier) {
  CarrierHistory history;
  const TimePoint now;
  history.record_interface({.index = 1, .has_carrier = true}, now);
  EXPECT_TRUE(history.permits_lease(1, false, now));
  history.record_interface({.index = 1, .has_carrier = false}, now);
  EXPECT_FALSE(history.permits_lease(1, false, now));
  EXPECT_TRUE(history.permits_lease(1, true, now + carrier_debounce_delay - 1ms));
  EXPECT_FALSE(history.permits_lease(1, true, now + carrier_debounce_delay));
}

TEST(CarrierHistoryTest, DelaysANewLeaseAfterTheCarrierReturns) {
  CarrierHistory history;
  const TimePoint now;
  history.record_interface({.index = 1, .has_carrier = false}, now);
  history.record_interface({.index = 1, .has_carrier = true}, now);
  EXPECT_FALSE(history.permits_lease(1, false, now + carrier_debounce_delay - 1ms));
  EXPECT_TRUE(history.permits_lease(1, false, now + carrier_debounce_delay));
}

}  // namespace
}  // namespace dyad::portals
