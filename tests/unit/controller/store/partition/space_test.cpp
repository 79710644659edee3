#include <gtest/gtest.h>

#include "model_array.h"
#include "support/seed_count.h"

namespace dyad {
namespace {

constexpr ArraySettings fixed_pool{
    .initial_region_count = 6, .pool_region_count = 6, .cache_frame_count = 64};
constexpr ArraySettings growing_pool{
    .initial_region_count = 0, .pool_region_count = 100, .cache_frame_count = 64};

// Returns how many pages were written before the pool was full.
uint64_t fill_pool(ModelArray& array, ModelArray::Volume& volume) {
  for (uint64_t page_count = 0;; ++page_count) {
    const WriteOutcome outcome = array.write(volume, SectorRange::of_pages(page_count));
    if (outcome != WriteOutcome::appended) {
      EXPECT_EQ(outcome, WriteOutcome::out_of_space);
      return page_count;
    }
  }
}

uint64_t count_moved_pages(ModelArray& array) {
  return array.get_store().get_statistics().collector.moved_page_count;
}

TEST(PartitionSpace, AFullPoolDestagesDiscardsAndDeletesAcrossCrashes) {
  for (const uint64_t seed : list_seeds(4)) {
    SCOPED_TRACE(seed);
    ArraySettings settings = fixed_pool;
    settings.is_journaled = seed % 2 == 1;
    ModelArray array(seed, settings);
    ModelArray::Volume& volume = array.create_volume(2000);
    const uint64_t page_count = fill_pool(array, volume);
    EXPECT_GT(page_count, count_usable_pages(settings) * 5 / 4);
    for (int count = 0; count < 20; ++count) {
      array.take_over();
      array.run_for(array.fixture.get_random().draw_duration(1ms, 200ms));
    }
    ASSERT_TRUE(array.wait_until_clean());

    for (uint64_t index = 0; index < page_count; index += 4) {
      ASSERT_EQ(array.write(volume, SectorRange::of_pages(index), WriteKind::discard),
                WriteOutcome::appended);
    }
    ASSERT_TRUE(array.wait_until_clean());
    ModelArray::Volume& second_volume = array.create_volume(2000);
    EXPECT_GT(fill_pool(array, second_volume), page_count / 8);
    ASSERT_TRUE(array.verify_volumes());

    array.delete_volume(volume.log.get_volume_id());
    EXPECT_TRUE(array.fill_volume(array.create_volume(page_count / 2)));
    ASSERT_TRUE(array.verify_volumes());
  }
}

TEST(PartitionSpace, OverwritesTheWholeUsableCapacityWhileTwoDrivesFail) {
  for (const uint64_t seed : list_seeds(2)) {
    SCOPED_TRACE(seed);
    ArraySettings settings = fixed_pool;
    settings.is_journaled = seed % 2 == 1;
    ModelArray array(seed, settings);
    ModelArray::Volume& volume = array.create_volume(count_usable_pages(settings));
    ASSERT_TRUE(array.fill_volume(volume));
    ASSERT_TRUE(array.overwrite_pages(volume, volume.get_page_count()));
    array.fixture.media.faults[3] = array.fixture.media.faults[17] = DriveFault::failing;
    ASSERT_TRUE(array.overwrite_pages(volume, 3 * volume.get_page_count()));
    array.assignment.drives[3].is_failed = array.assignment.drives[17].is_failed = true;
    ASSERT_TRUE(array.overwrite_pages(volume, volume.get_page_count()));
    ASSERT_TRUE(array.wait_until_clean());
    ASSERT_TRUE(array.verify_volumes());
  }
}

TEST(PartitionSpace, FreesAFamilyThatWasDeletedWithoutAHolder) {
  ModelArray array(1, fixed_pool);
  ASSERT_TRUE(array.fill_volume(array.create_volume(20)));
  ModelArray::Volume& deleted_volume = array.create_volume(500);
  ASSERT_TRUE(array.fill_volume(deleted_volume));
  ASSERT_GT(array.get_allocated_bytes(), 400 * page_bytes);
  array.crash();
  array.delete_volume(deleted_volume.log.get_volume_id());
  array.take_over();
  array.run_for(2s);
  EXPECT_LT(array.get_store().get_progress().used_bytes, 30 * page_bytes);
  EXPECT_LT(array.get_allocated_bytes(), 200 * page_bytes);
  EXPECT_TRUE(array.verify_volumes());
}

TEST(PartitionSpace, MeasuresAVolumeExactlyOnceIdleAndRightAfterATakeover) {
  ModelArray array(1, growing_pool);
  ModelArray::Volume& volume = array.create_volume(1000);
  ASSERT_TRUE(array.fill_volume(volume));
  ASSERT_TRUE(array.overwrite_pages(volume, 500));
  ASSERT_EQ(array.write(volume, SectorRange::of_pages(10, 30), WriteKind::discard),
            WriteOutcome::appended);
  ASSERT_TRUE(array.wait_until_clean());
  const auto is_exact = [&] {
    const auto usage = array.get_store().get_progress().usage;
    return usage != nullptr && usage->at(0).volumes.at(0).referenced_bytes == 970 * page_bytes;
  };
  EXPECT_TRUE(array.fixture.run_until(is_exact, 7s));
  array.take_over();
  EXPECT_TRUE(array.fixture.run_until(is_exact, 1s));
}

TEST(PartitionSpace, FreesADeletedVolumesBlocksInAnOpenSegment) {
  ModelArray array(1, {.geometry = wide_geometry});
  ModelArray::Volume& volume = array.create_volume(100);
  ASSERT_TRUE(array.fill_volume(volume));
  ASSERT_TRUE(array.wait_until_clean());
  const uint64_t allocated_bytes = array.get_allocated_bytes();
  array.delete_volume(volume.log.get_volume_id());
  array.run_for(1s);
  EXPECT_LT(array.get_allocated_bytes(), allocated_bytes);
}

TEST(PartitionSpace, BoundsDeadPagesByWhatTheFileSystemHasFree) {
  constexpr uint64_t volume_bytes = 1000 * page_bytes;
  ModelArray array(1, growing_pool);
  ModelArray::Volume& volume = array.create_volume(volume_bytes / page_bytes);
  ASSERT_TRUE(array.fill_volume(volume));
  ASSERT_TRUE(array.overwrite_pages(volume, 5 * volume.get_page_count()));
  ASSERT_TRUE(array.wait_until_clean());
  array.run_for(1s);
  EXPECT_LT(count_moved_pages(array), volume.get_page_count());
  EXPECT_LT(array.get_allocated_bytes(), 4 * volume_bytes);
  EXPECT_GT(array.get_allocated_bytes(), 2 * volume_bytes);
  array.set_file_system_free_bytes(gib);
  array.run_for(1s);
  EXPECT_LT(array.get_allocated_bytes(), 2 * volume_bytes);
  EXPECT_TRUE(array.verify_volumes());
}

TEST(PartitionSpace, MovesNothingAfterATakeoverUntilThePauseAndSingleCopiesEnd) {
  ArraySettings settings = growing_pool;
  settings.collection_pause = 20s;
  ModelArray array(1, settings);
  ModelArray::Volume& volume = array.create_volume(1000);
  ASSERT_TRUE(array.fill_volume(volume));
  array.take_over();
  ASSERT_TRUE(array.overwrite_pages(volume, 4 * volume.get_page_count()));
  EXPECT_EQ(count_moved_pages(array), 0U);
  ++array.get_destage_totals().single_copy_shard_count;
  array.run_for(settings.collection_pause);
  EXPECT_EQ(count_moved_pages(array), 0U);
  --array.get_destage_totals().single_copy_shard_count;
  array.run_for(1s);
  EXPECT_GT(count_moved_pages(array), 0U);
}

TEST(PartitionSpace, WritesNothingOnceItIsIdle) {
  for (const uint64_t page_count : {100, 500, 2000}) {
    ModelArray array(1, fixed_pool);
    ModelArray::Volume& volume = array.create_volume(page_count);
    array.overwrite_pages(volume, 1500);
    array.run_for(10s);
    const uint64_t write_count = array.sum_traffic().write_count;
    array.run_for(10s);
    EXPECT_EQ(array.sum_traffic().write_count, write_count) << page_count;
  }
}

TEST(PartitionSpace, EmptiesAndReturnsTheRegionsThatThePoolNeeds) {
  ModelArray array(1,
                   {.initial_region_count = 12, .pool_region_count = 12, .cache_frame_count = 64});
  ModelArray::Volume& volume = array.create_volume(800);
  ASSERT_TRUE(array.fill_volume(volume));
  ASSERT_TRUE(array.overwrite_pages(volume, 3 * volume.get_page_count()));
  array.pool_region_count = 9;
  EXPECT_TRUE(array.fixture.run_until([&] { return array.assignment.regions.size() == 9; }, 2s));
  // It keeps what its own pages need.
  array.pool_region_count = 1;
  array.run_for(5s);
  EXPECT_GE(array.assignment.regions.size(), 6U);
  ASSERT_TRUE(array.overwrite_pages(volume, volume.get_page_count()));
  array.take_over();
  EXPECT_TRUE(array.verify_volumes());
}

}  // namespace
}  // namespace dyad
