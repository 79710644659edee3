#include "controller/control_plane/pool_space.h"

#include <gtest/gtest.h>

#include "support/store_array_config.h"

namespace dyad {
namespace {

TEST(GrowthEstimator, FollowsTheTrendOfTheLastDay) {
  GrowthEstimator estimator;
  estimator.add_sample(TimePoint(), 100 * tib);
  estimator.add_sample(TimePoint(30s), 0);
  EXPECT_FALSE(estimator.get_growth().has_value());

  for (Duration time = 1min; time <= 25h; time += 30s) {
    // An hourly snapshot grows, and is then deleted.
    const uint64_t snapshot_bytes = time % 1h / 1s * 2000;
    estimator.add_sample(TimePoint(time), 200 * tib + time / 1s * 1000 + snapshot_bytes);
  }
  const PoolGrowth growth = estimator.get_growth().value_or(PoolGrowth());
  EXPECT_NEAR(growth.bytes_per_second, 1000, 10);
  EXPECT_EQ(growth.period, 24h);
}

TEST(PoolSpace, ForecastsAndWarnsOnlyOfWhatIsKnown) {
  ArrayView view{.config = std::make_shared<wire::ArrayConfig>(make_test_store_config(1))};
  const uint64_t percent_bytes = measure_pool_space(view).usable_bytes / 100;
  view.controllers[0].online = true;
  wire::StoreReport& report = *view.controllers[0].report.mutable_store();
  report.set_used_bytes(97 * percent_bytes);
  report.set_unmerged_bytes(5 * percent_bytes);
  view.growth = {.bytes_per_second = static_cast<double>(percent_bytes) / 3600};
  PoolSpace pool = measure_pool_space(view);
  EXPECT_EQ(pool.time_until_full.value_or(0s) / 1min, 180);
  EXPECT_FALSE(pool.is_low());  // The volumes' sizes fit.
  EXPECT_FALSE(pool.is_nearly_full());

  report.set_unmerged_bytes(0);
  view.growth->bytes_per_second = -1;
  view.space = std::make_shared<SpaceTable>(SpaceTable::Families{
      {1, std::make_shared<FamilyUsage>(FamilyUsage{1, pool.usable_bytes, pool.usable_bytes})}});
  pool = measure_pool_space(view);
  EXPECT_FALSE(pool.time_until_full.has_value());
  EXPECT_TRUE(pool.is_low());
  EXPECT_TRUE(pool.is_nearly_full());
}

}  // namespace
}  // namespace dyad
