#include "common/format/store_geometry.h"

#include <gtest/gtest.h>

#include "support/status_assertions.h"

namespace dyad {
namespace {

TEST(StoreGeometry, BoundsUnitsAndRegionsAtEveryDriveSize) {
  for (uint64_t drive_bytes = 32 * mib; drive_bytes <= 32 * tib; drive_bytes += drive_bytes / 3) {
    const StoreGeometry geometry = StoreGeometry::choose(drive_bytes);
    ASSERT_OK(geometry.validate());
    EXPECT_LE(drive_bytes / geometry.unit_bytes, drive_bytes <= 8 * tib ? 1U << 18 : 1U << 20)
        << drive_bytes;
    EXPECT_GE(drive_bytes / geometry.get_region_bytes(), 256U) << drive_bytes;
    EXPECT_LE(drive_bytes / geometry.get_region_bytes(), 1024U) << drive_bytes;
  }
}

TEST(StoreGeometry, RefusesFragmentLargerThanUnit) {
  StoreGeometry geometry = StoreGeometry::choose(64 * mib);
  geometry.max_fragment_bytes = 2 * geometry.unit_bytes;
  EXPECT_TRUE(get_message(geometry.validate()).starts_with("max_fragment_bytes=131072"));
}

}  // namespace
}  // namespace dyad
