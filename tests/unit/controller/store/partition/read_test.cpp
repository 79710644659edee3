#include <gtest/gtest.h>

#include "model_array.h"

namespace dyad {
namespace {

class PartitionRead : public testing::Test {
 protected:
  void start_array(const ArraySettings& settings, uint64_t page_count = 40) {
    array_.emplace(1, settings);
    volume_ = &array_->create_volume(page_count);
    ASSERT_TRUE(array_->fill_volume(*volume_));
    ASSERT_TRUE(array_->wait_until_clean());
  }

  ReadOutcome read_page(uint64_t page_index) {
    return array_->read(*volume_, SectorRange::of_pages(page_index));
  }

  Duration time_unavailable_read() {
    const Duration start_time = array_->fixture.simulation.get_time();
    EXPECT_EQ(read_page(3), ReadOutcome::unavailable);
    return array_->fixture.simulation.get_time() - start_time;
  }

  void corrupt_page(uint64_t page_index) {
    for (const DriveRange& copy : array_->find_stored_copies(*volume_, page_index)) {
      array_->fixture.media.corrupt(copy, array_->fixture.get_random());
    }
  }

  std::optional<ModelArray> array_;
  ModelArray::Volume* volume_ = nullptr;
};

TEST_F(PartitionRead, TakesOneCommandForEachColumnOfConsecutivePages) {
  start_array({.geometry = wide_geometry, .cache_frame_count = 8192}, 256);
  ASSERT_TRUE(array_->verify_volumes());
  EXPECT_LE(array_->get_drives().get_traffic(DriveCause::host_read).read_count, 14U);
  EXPECT_EQ(array_->get_drives().get_traffic(DriveCause::host_read).read_bytes, 256 * page_bytes);
}

TEST_F(PartitionRead, ConfirmsTheEpochIfOnlyTheMapWasRead) {
  start_array({});
  ASSERT_EQ(array_->write(*volume_, SectorRange::of_pages(3), WriteKind::discard),
            WriteOutcome::appended);
  ASSERT_TRUE(array_->wait_until_clean());
  array_->take_over();
  EXPECT_EQ(read_page(3), ReadOutcome::ok);
  EXPECT_EQ(array_->get_confirmation_count(), 1U);
  // With the map cached, it calls no handler, and leaves the confirmation to the volume.
  EXPECT_EQ(read_page(3), ReadOutcome::ok);
  EXPECT_EQ(array_->get_confirmation_count(), 1U);
}

TEST_F(PartitionRead, IsUnavailableWhileItsDrivesFail) {
  start_array({});
  array_->fixture.media.faults.fill(DriveFault::failing);
  EXPECT_LT(time_unavailable_read(), 150ms);
  array_->fixture.media.faults = {};
  EXPECT_TRUE(array_->verify_volumes());
}

TEST_F(PartitionRead, IsUnavailableAtOnceWithoutAConnection) {
  start_array({});
  array_->fixture.media.faults.fill(DriveFault::hung);
  array_->set_connected(false);
  EXPECT_LT(time_unavailable_read(), 20ms);
}

TEST_F(PartitionRead, WaitsLongerForASlowDrive) {
  start_array({});
  array_->fixture.media.faults.fill(DriveFault::hung);
  const Duration duration = time_unavailable_read();
  EXPECT_GE(duration, HostReads::read_timeout);
  EXPECT_LT(duration, HostReads::read_timeout + 20ms);
}

TEST_F(PartitionRead, BeginsAgainIfALaterWriteOvertakesItsLookup) {
  start_array({});
  // One of the drives has the page of the map that the lookup waits for.
  for (int attempt = 0; attempt < 500 && array_->raced_read_count == 0; ++attempt) {
    array_->take_over();
    array_->run_for(50ms);
    array_->fixture.media.faults[array_->fixture.get_random().draw_index(drive_count)] =
        DriveFault::hung;
    array_->start_read(*volume_, SectorRange::of_pages(3));
    ASSERT_EQ(array_->write(*volume_, SectorRange::of_pages(3)), WriteOutcome::appended);
    array_->wait_until_clean(50ms);
    array_->fixture.media.faults = {};
    ASSERT_TRUE(array_->wait_until_clean());
    array_->run_for(50ms);
  }
  EXPECT_GT(array_->raced_read_count, 0U);
}

TEST_F(PartitionRead, KeepsItsSegmentFromBeingReused) {
  start_array({.initial_region_count = 8, .pool_region_count = 8}, 20);
  array_->set_file_system_free_bytes(0);
  array_->delay_host_reads([this] {
    array_->start_read(*volume_, SectorRange::of_pages(0, 20));
    ASSERT_TRUE(array_->fill_volume(*volume_));
    ASSERT_TRUE(array_->wait_until_clean());
    ASSERT_TRUE(array_->fill_volume(array_->create_volume(100)));
    ASSERT_EQ(array_->write(*volume_, SectorRange::of_pages(0, 20), WriteKind::discard),
              WriteOutcome::appended);
    ASSERT_TRUE(array_->wait_until_clean());
    array_->run_for(600ms);
    ASSERT_GT(array_->get_store().get_statistics().collector.victim_count, 0U);
    ASSERT_TRUE(array_->fill_volume(array_->create_volume(400)));
  });
}

TEST_F(PartitionRead, ReportsExactlyTheLostSectors) {
  start_array({.geometry = unprotected_geometry});
  corrupt_page(3);
  EXPECT_EQ(read_page(3), ReadOutcome::lost);
  EXPECT_EQ(read_page(2), ReadOutcome::ok);
  EXPECT_EQ(volume_->store->get_status().lost_blocks.offset_bytes, 3 * page_bytes);

  constexpr SectorRange written_sectors{3 * sectors_per_page + 2, 2};
  ASSERT_EQ(array_->write(*volume_, written_sectors), WriteOutcome::appended);
  ASSERT_TRUE(array_->wait_until_clean());
  array_->take_over();
  EXPECT_EQ(array_->read(*volume_, written_sectors), ReadOutcome::ok);
  EXPECT_EQ(array_->read(*volume_, {written_sectors.first - 1, 1}), ReadOutcome::lost);
  EXPECT_EQ(array_->read(*volume_, {written_sectors.first + 2, 1}), ReadOutcome::lost);

  ASSERT_EQ(array_->write(*volume_, SectorRange::of_pages(3)), WriteOutcome::appended);
  ASSERT_TRUE(array_->wait_until_clean());
  EXPECT_TRUE(array_->verify_volumes());
  EXPECT_EQ(volume_->store->get_status().lost_blocks.count, 0U);
}

TEST_F(PartitionRead, KeepsAPageLostWhenItsSegmentIsCollected) {
  constexpr uint64_t page_count = 600;
  start_array({.geometry = unprotected_geometry}, page_count);
  corrupt_page(0);
  for (int count = 0;
       count < 5000 && array_->get_store().get_statistics().collector.lost_page_count == 0;
       ++count) {
    const uint64_t page_index = array_->fixture.get_random().draw_between(1, page_count - 1);
    ASSERT_EQ(array_->write(*volume_, SectorRange::of_pages(page_index)), WriteOutcome::appended);
  }
  ASSERT_EQ(array_->get_store().get_statistics().collector.lost_page_count, 1U);
  ASSERT_TRUE(array_->wait_until_clean());
  array_->take_over();
  EXPECT_EQ(read_page(0), ReadOutcome::lost);
  EXPECT_EQ(array_->read(*volume_, SectorRange::of_pages(1, page_count - 1)), ReadOutcome::ok);
}

}  // namespace
}  // namespace dyad
