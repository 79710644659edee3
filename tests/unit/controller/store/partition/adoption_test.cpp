#include <gtest/gtest.h>

#include "model_array.h"

namespace dyad {
namespace {

// With the default policy.
class PartitionAdoption : public testing::Test {
 protected:
  static constexpr uint64_t write_page_count = 99;
  static constexpr uint64_t volume_page_count = 20 * write_page_count;

  void SetUp() override {
    ASSERT_TRUE(array_.fixture.run_until([this] { return array_.get_store().is_open(); }));
    array_.run_for(20ms);
  }

  // Each write is a group of its own.
  void write_pages(ModelArray::Volume& volume, uint64_t first_index, uint64_t page_count) {
    ASSERT_EQ(array_.write(volume, SectorRange::of_pages(first_index, page_count)),
              WriteOutcome::appended);
    ASSERT_TRUE(array_.fixture.run_until([&] { return volume.uncommitted_changes.empty(); }));
  }

  void write_volume(ModelArray::Volume& volume, uint64_t step_page_count = write_page_count) {
    for (uint64_t index = 0; index < volume.get_page_count(); index += step_page_count) {
      write_pages(volume, index, step_page_count);
    }
  }

  void adopt_volume() {
    write_volume(volume_);
    ASSERT_TRUE(array_.wait_until_clean());
    ASSERT_GT(get_adopted_page_count(), volume_page_count * 8 / 10);
  }

  uint64_t get_adopted_page_count() {
    return array_.get_store().get_statistics().destage.adopted_page_count;
  }

  PartitionScrub run_scrub() {
    const uint32_t number = ++array_.assignment.due_scrub_number;
    EXPECT_TRUE(array_.fixture.run_until(
        [&] { return array_.get_store().get_progress().last_scrub.number == number; }));
    return array_.get_store().get_progress().last_scrub;
  }

  void corrupt_drives(std::initializer_list<uint32_t> drive_indexes) {
    for (const uint32_t drive_index : drive_indexes) {
      for (const Extent& region : array_.assignment.regions) {
        array_.fixture.media.corrupt({drive_index, region.offset_bytes, region.length_bytes},
                                     array_.fixture.get_random());
      }
    }
  }

  ModelArray array_{1,
                    {.geometry = wide_geometry,
                     .initial_region_count = 8,
                     .pool_region_count = 8,
                     .cache_frame_count = 6000,
                     .is_journaled = true}};
  ModelArray::Volume& volume_ = array_.create_volume(volume_page_count);
};

TEST_F(PartitionAdoption, WritesLargeColdGroupsOnce) {
  adopt_volume();
  EXPECT_LT(array_.get_drives().get_traffic(DriveCause::destage).write_bytes,
            volume_page_count * page_bytes / 4);
  EXPECT_EQ(array_.find_stored_copies(volume_, 3).size(), 1U);
  EXPECT_TRUE(array_.verify_volumes());
  EXPECT_EQ(array_.get_drives().get_traffic(DriveCause::host_read).read_bytes,
            volume_page_count * page_bytes);
}

TEST_F(PartitionAdoption, RewritesSmallGroups) {
  write_volume(volume_, 11);
  ASSERT_TRUE(array_.wait_until_clean());
  EXPECT_EQ(get_adopted_page_count(), 0U);
}

TEST_F(PartitionAdoption, RewritesWhatTheCacheMostlyAbsorbs) {
  for (int count = 0; count < 30; ++count) {
    write_pages(volume_, 0, write_page_count);
  }
  ASSERT_TRUE(array_.wait_until_clean());
  EXPECT_EQ(get_adopted_page_count(), 0U);
}

TEST_F(PartitionAdoption, EndsInAPoolThatIsShortOfSpace) {
  write_volume(array_.create_volume(6 * volume_page_count));
  ASSERT_TRUE(array_.wait_until_clean());
  const uint64_t adopted_count = get_adopted_page_count();
  write_volume(volume_);
  ASSERT_TRUE(array_.wait_until_clean());
  EXPECT_EQ(get_adopted_page_count(), adopted_count);
}

// Rule S4: only the writer knows that a group has its parity.
TEST_F(PartitionAdoption, RewritesTheGroupsOfAnEarlierHolder) {
  write_volume(volume_);
  array_.crash();
  array_.keeps_volume_epochs = true;
  array_.take_over();
  array_.run_for(200ms);  // The journal's index is loaded by then.
  ASSERT_TRUE(array_.wait_until_clean());
  EXPECT_EQ(get_adopted_page_count(), 0U);
  EXPECT_TRUE(array_.verify_volumes());
}

TEST_F(PartitionAdoption, DoesNotMapAPageThatWasCorruptWhenItWasJournaled) {
  ASSERT_EQ(array_.write(volume_, SectorRange::of_pages(0, write_page_count)),
            WriteOutcome::appended);
  CachedRecord& record = *volume_.log.find_record(Lsn{5});
  const Bytes cached_data = volume_.log.get_data(record);
  const std::vector<std::byte> data(cached_data.begin(), cached_data.end());
  array_.corrupt_record(record);
  ASSERT_TRUE(array_.fixture.run_until([&] { return volume_.uncommitted_changes.empty(); }));
  volume_.log.restore_data(record, data);
  ASSERT_TRUE(array_.wait_until_clean());
  EXPECT_TRUE(array_.verify_volumes());
}

TEST_F(PartitionAdoption, ReconstructsPagesOfAnyTwoDrives) {
  adopt_volume();
  for (uint32_t drive_index = 0; drive_index < drive_count; drive_index += 2) {
    array_.fixture.media.faults = {};
    array_.fixture.media.faults[drive_index] = DriveFault::failing;
    array_.fixture.media.faults[drive_index + 1] = DriveFault::failing;
    EXPECT_TRUE(array_.verify_volumes());
  }
}

// The last segment is still the journal's.
TEST_F(PartitionAdoption, AScrubRepairsAdoptedPagesAndNothingElse) {
  adopt_volume();
  PartitionScrub scrub = run_scrub();
  EXPECT_GT(scrub.verified_bytes, volume_page_count * page_bytes);
  EXPECT_EQ(scrub.repaired_page_count + scrub.lost_page_count, 0U);
  for (uint32_t drive_index = 0; drive_index < drive_count; drive_index += 2) {
    corrupt_drives({drive_index, drive_index + 1});
    scrub = run_scrub();
    EXPECT_GT(scrub.repaired_page_count, 0U);
    EXPECT_EQ(scrub.lost_page_count, 0U);
  }
  EXPECT_TRUE(array_.verify_volumes());
  EXPECT_EQ(array_.get_drives().get_traffic(DriveCause::host_read).read_bytes,
            volume_page_count * page_bytes);
}

TEST_F(PartitionAdoption, SurvivesTwoMoreDrivesAfterARebuild) {
  adopt_volume();
  for (const uint32_t drive_index : {0, 1}) {
    array_.assignment.drives[drive_index].is_failed = true;
    array_.fixture.media.faults[drive_index] = DriveFault::failing;
  }
  array_.assignment.is_degraded = true;
  ASSERT_TRUE(array_.fixture.run_until([this] {
    const PartitionProgress progress = array_.get_store().get_progress();
    return progress.drives == array_.assignment.drives &&
           progress.rebuild.missing_column_count == 0U;
  }));
  EXPECT_GT(array_.get_drives().get_traffic(DriveCause::rebuild).write_bytes, 0U);
  corrupt_drives({2, 3});
  EXPECT_TRUE(array_.verify_volumes());
}

// Rule S7.
TEST_F(PartitionAdoption, TheNextHolderKeepsAnInheritedSegmentWithAdoptedPages) {
  adopt_volume();
  array_.take_over();
  ModelArray::Volume& other = array_.create_volume(volume_page_count);
  for (int count = 0; count < 3; ++count) {
    write_volume(other);
    ASSERT_TRUE(array_.wait_until_clean());
  }
  EXPECT_TRUE(array_.verify_volumes());
}

TEST_F(PartitionAdoption, TheCollectorMovesAdoptedPagesAndFreesTheirSegments) {
  ModelArray::Volume& large = array_.create_volume(3 * volume_page_count);
  write_volume(large);
  ASSERT_TRUE(array_.wait_until_clean());
  ASSERT_GT(get_adopted_page_count(), large.get_page_count() * 8 / 10);
  const uint64_t allocated_bytes = array_.get_allocated_bytes();
  for (uint64_t index = 0; index < large.get_page_count(); index += write_page_count) {
    ASSERT_EQ(array_.write(large, SectorRange::of_pages(index, 90), WriteKind::discard),
              WriteOutcome::appended);
  }
  EXPECT_TRUE(array_.fixture.run_until(
      [&] { return array_.get_allocated_bytes() < allocated_bytes * 2 / 3; }));
  EXPECT_GT(array_.get_store().get_statistics().collector.moved_page_count, 0U);
  EXPECT_TRUE(array_.verify_volumes());
}

}  // namespace
}  // namespace dyad
