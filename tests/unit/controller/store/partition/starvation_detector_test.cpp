#include "controller/store/partition/starvation_detector.h"

#include <gtest/gtest.h>

namespace dyad {
namespace {

class StarvationDetection : public testing::Test {
 protected:
  // Adds the counts in each of the samples of three periods, and returns the last result.
  bool add_samples(bool is_waiting, uint64_t journaled_count, uint64_t destaged_count) {
    bool is_starved = false;
    for (int index = 0; index < 30; ++index) {
      sample_ = {.time = sample_.time + StarvationDetector::period / 10,
                 .is_waiting_for_drives = is_waiting,
                 .journaled_count = sample_.journaled_count + journaled_count,
                 .destaged_count = sample_.destaged_count + destaged_count};
      is_starved = detector_.add_sample(sample_);
    }
    return is_starved;
  }

  StarvationDetector detector_;
  StarvationDetector::Sample sample_;
};

TEST_F(StarvationDetection, LastsWhileDestageWaitsAndGainsLittleOnTheJournal) {
  EXPECT_TRUE(add_samples(/*is_waiting=*/true, 100, 150));
  EXPECT_FALSE(add_samples(/*is_waiting=*/true, 100, 250));
  EXPECT_TRUE(add_samples(/*is_waiting=*/true, 100, 0));
}

TEST_F(StarvationDetection, NeedsAWaitingDestageAndAGrowingJournal) {
  EXPECT_FALSE(add_samples(/*is_waiting=*/false, 100, 0));
  EXPECT_FALSE(add_samples(/*is_waiting=*/true, 0, 0));
}

}  // namespace
}  // namespace dyad
