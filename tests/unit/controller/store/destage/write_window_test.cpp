#include "controller/store/destage/write_window.h"

#include <gtest/gtest.h>

namespace dyad {
namespace {

// Returns how many pages the window lets a partition keep in flight on fast drives.
size_t measure_window(uint64_t cache_page_count) {
  WriteWindow window(636, 10, cache_page_count);
  size_t page_count = 0;
  for (int index = 0; index < 10; ++index) {
    for (page_count = 0; window.has_room(page_count);) {
      page_count += window.get_batch_page_count();
    }
    window.record_batch(page_count, 1ms);
  }
  return page_count;
}

TEST(WriteWindow, GrowsToThreeBatchesOrA24thOfTheCache) {
  EXPECT_EQ(measure_window(100'000), 3 * 636);
  EXPECT_NEAR(measure_window(4800), 200, 10);
}

}  // namespace
}  // namespace dyad
