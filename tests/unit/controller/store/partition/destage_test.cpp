#include <gtest/gtest.h>

#include "model_array.h"

namespace dyad {
namespace {

uint64_t count_inserted_pages(ModelArray& array) {
  return array.get_store().get_statistics().destage.inserted_page_count;
}

// Writes the page, and makes its record one that no copy can repair.
void write_unreadable_record(ModelArray& array, ModelArray::Volume& volume, uint64_t page_index) {
  ASSERT_EQ(array.write(volume, SectorRange::of_pages(page_index)), WriteOutcome::appended);
  CachedRecord& record = *volume.log.find_latest_records(page_index)[0];
  array.corrupt_record(record);
  ASSERT_FALSE(volume.log.verify_data(record));
  record.data_state = DataState::unreadable;
}

TEST(PartitionDestage, FillsStripesWithTheRecordsOfSeveralVolumes) {
  constexpr uint64_t stripe_page_count = 636;
  ModelArray array(1, {.geometry = wide_geometry, .cache_frame_count = 16384});
  for (int count = 0; count < 7; ++count) {
    ASSERT_TRUE(array.fill_volume(array.create_volume(2 * stripe_page_count / 7)));
  }
  for (auto& [id, volume] : array.volumes) {
    volume.goal.urgent_lsn = volume.log.get_last_lsn();
  }
  ASSERT_TRUE(array.wait_until_clean());
  EXPECT_EQ(array.get_drives().get_traffic(DriveCause::destage).write_count, 2 * max_column_count);
  EXPECT_TRUE(array.verify_volumes());
}

TEST(PartitionDestage, WritesAPageOnceForAllItsSectorsAndReadsOnlyIfSomeAreMissing) {
  ModelArray array(1, {});
  ModelArray::Volume& volume = array.create_volume(2);
  ASSERT_TRUE(array.fill_volume(volume));
  ASSERT_TRUE(array.wait_until_clean());
  for (uint64_t sector = 0; sector < 2 * sectors_per_page - 1; ++sector) {
    ASSERT_EQ(array.write(volume, {sector, 1}), WriteOutcome::appended);
  }
  ASSERT_TRUE(array.wait_until_clean());
  EXPECT_EQ(count_inserted_pages(array), 4U);
  EXPECT_EQ(array.get_drives().get_traffic(DriveCause::destage_read).read_count, 1U);
  EXPECT_TRUE(array.verify_volumes());
}

TEST(PartitionDestage, KeepsASectorThatFollowsADiscardDuringAMerge) {
  ModelArray array(1, {});
  ModelArray::Volume& volume = array.create_volume(1);
  ASSERT_TRUE(array.fill_volume(volume));
  ASSERT_TRUE(array.wait_until_clean());
  ASSERT_EQ(array.write(volume, {1, 1}), WriteOutcome::appended);
  ASSERT_TRUE(array.fixture.run_until(
      [&] { return array.get_drives().get_traffic(DriveCause::destage_read).read_count > 0; }));
  ASSERT_EQ(array.write(volume, SectorRange::of_pages(0), WriteKind::discard),
            WriteOutcome::appended);
  ASSERT_EQ(array.write(volume, {2, 1}), WriteOutcome::appended);
  ASSERT_TRUE(array.wait_until_clean());
  EXPECT_TRUE(array.verify_volumes());
}

TEST(PartitionDestage, LeavesABusyVolumeInTheCacheAndDestagesAnIdleOne) {
  ModelArray array(1, {});
  ModelArray::Volume& busy_volume = array.create_volume(4);
  ModelArray::Volume& idle_volume = array.create_volume(4);
  ASSERT_TRUE(array.fill_volume(idle_volume));
  for (int count = 0; count < 20; ++count) {
    ASSERT_TRUE(array.fill_volume(busy_volume));
    array.run_for(100ms);
  }
  EXPECT_EQ(idle_volume.log.get_record_count(), 0U);
  EXPECT_EQ(count_inserted_pages(array), 4U);
}

TEST(PartitionDestage, DiscardsSixteenTebibytesWithoutWritingData) {
  ModelArray array(1, {});
  ModelArray::Volume& volume = array.create_volume(200);
  ASSERT_TRUE(array.fill_volume(volume));
  ASSERT_TRUE(array.wait_until_clean());
  const uint64_t write_count = array.get_drives().get_traffic(DriveCause::destage).write_count;
  ASSERT_EQ(array.write(volume, SectorRange::of_pages(1, UINT32_MAX), WriteKind::discard),
            WriteOutcome::appended);
  ASSERT_TRUE(array.wait_until_clean(100ms));
  EXPECT_EQ(array.get_drives().get_traffic(DriveCause::destage).write_count, write_count);
  EXPECT_TRUE(array.verify_volumes());
  EXPECT_TRUE(array.fixture.run_until(
      [&] { return array.get_store().get_progress().used_bytes < 8 * page_bytes; }, 1s));
}

TEST(PartitionDestage, AnUnreadableRecordStopsOnlyItsVolumeUntilItIsOverwritten) {
  ModelArray array(1, {});
  ModelArray::Volume& stalled_volume = array.create_volume(8);
  ModelArray::Volume& other_volume = array.create_volume(300);
  write_unreadable_record(array, stalled_volume, 5);
  EXPECT_FALSE(array.wait_until_clean(stalled_volume, 3s));
  EXPECT_TRUE(stalled_volume.store->get_destage_health().is_stalled);
  EXPECT_EQ(stalled_volume.store->get_destage_health().unreadable_page_index, 5U);

  ASSERT_TRUE(array.fill_volume(other_volume));
  EXPECT_TRUE(array.wait_until_clean(other_volume));
  EXPECT_FALSE(other_volume.store->get_destage_health().is_stalled);

  ASSERT_EQ(array.write(stalled_volume, SectorRange::of_pages(5)), WriteOutcome::appended);
  EXPECT_TRUE(array.wait_until_clean());
  EXPECT_TRUE(array.verify_volumes());
}

TEST(PartitionDestage, ARecordThatThePartnerCannotRepairBecomesLostAndNotOlderData) {
  ModelArray array(1, {});
  ModelArray::Volume& volume = array.create_volume(8);
  ASSERT_TRUE(array.fill_volume(volume));
  ASSERT_TRUE(array.wait_until_clean());
  write_unreadable_record(array, volume, 5);
  volume.goal.is_partner_attached = true;
  EXPECT_FALSE(array.wait_until_clean(partner_repair_timeout - 100ms));
  ASSERT_TRUE(array.wait_until_clean());
  EXPECT_EQ(volume.store->get_status().lost_blocks.count, 1U);
  array.take_over();
  EXPECT_EQ(array.read(volume, SectorRange::of_pages(5)), ReadOutcome::lost);
}

TEST(PartitionDestage, AnUnavailablePageStopsOnlyTheVolumeThatWroteAPartOfIt) {
  ModelArray array(1, {.geometry = unprotected_geometry});
  ModelArray::Volume& stalled_volume = array.create_volume(1);
  ModelArray::Volume& other_volume = array.create_volume(20);
  ASSERT_TRUE(array.fill_volume(stalled_volume));
  ASSERT_TRUE(array.wait_until_clean());
  array.fixture.media.faults[array.find_stored_copies(stalled_volume, 0).at(0).drive_index] =
      DriveFault::failing;
  ASSERT_EQ(array.write(stalled_volume, {1, 1}), WriteOutcome::appended);
  EXPECT_FALSE(array.wait_until_clean(stalled_volume, 3s));
  EXPECT_EQ(stalled_volume.store->get_destage_health().unreadable_page_index, 0U);

  ASSERT_TRUE(array.fill_volume(other_volume));
  EXPECT_TRUE(array.wait_until_clean(other_volume, 200ms));

  ASSERT_EQ(array.write(stalled_volume, SectorRange::of_pages(0)), WriteOutcome::appended);
  EXPECT_TRUE(array.wait_until_clean());
  EXPECT_FALSE(stalled_volume.store->get_destage_health().is_stalled);
  EXPECT_TRUE(array.verify_volumes());
}

TEST(PartitionDestage, AnOfflineVolumeKeepsItsRecordsAndStopsNoOther) {
  ModelArray array(1, {});
  ModelArray::Volume& offline_volume = array.create_volume(100);
  ModelArray::Volume& other_volume = array.create_volume(200);
  ASSERT_TRUE(array.fill_volume(offline_volume));
  offline_volume.is_offline = true;
  array.take_over();
  ASSERT_TRUE(array.overwrite_pages(other_volume, 1500));
  EXPECT_GT(offline_volume.log.get_record_count(), 0U);
  offline_volume.is_offline = false;
  array.take_over();
  ASSERT_TRUE(array.wait_until_clean());
  EXPECT_TRUE(array.verify_volumes());
}

TEST(PartitionDestage, ReportsAStallWhileAllDrivesFail) {
  ModelArray array(1, {});
  ModelArray::Volume& volume = array.create_volume(8);
  ASSERT_TRUE(array.fill_volume(volume));
  array.fixture.media.faults.fill(DriveFault::failing);
  EXPECT_FALSE(array.wait_until_clean(1s));
  EXPECT_TRUE(volume.store->get_destage_health().is_stalled);
  array.fixture.media.faults = {};
  EXPECT_TRUE(array.wait_until_clean());
  EXPECT_FALSE(volume.store->get_destage_health().is_stalled);
  EXPECT_TRUE(array.verify_volumes());
}

class LaggingMarker : public testing::Test {
 protected:
  void SetUp() override {
    volume_.is_marker_failing = true;
    ASSERT_TRUE(array_.fill_volume(volume_));
    ASSERT_FALSE(array_.wait_until_clean(1s));
    ASSERT_EQ(count_inserted_pages(array_), 8U);
    array_.crash();
    volume_.is_marker_failing = false;
  }

  uint64_t count_repeated_pages() {
    array_.take_over();
    EXPECT_TRUE(array_.wait_until_clean());
    EXPECT_TRUE(array_.verify_volumes());
    return count_inserted_pages(array_);
  }

  ModelArray array_{1, {}};
  ModelArray::Volume& volume_ = array_.create_volume(8);
};

TEST_F(LaggingMarker, TheNextHolderSkipsWhatTheRootHasApplied) {
  EXPECT_EQ(count_repeated_pages(), 0U);
}

TEST_F(LaggingMarker, AnAppliedLsnIsVoidIfALaterEpochBeganAtIt) {
  volume_.assignment.record.begin_epoch(++volume_.assignment.target.epoch, 8, 0);
  EXPECT_EQ(count_repeated_pages(), 8U);
}

TEST(AppliedVolumes, DecodeToThemselvesUnlessTheyAreTruncated) {
  sim::Random random(1);
  VolumesSection contents;
  for (int count = 0; count < 50; ++count) {
    const std::string section = encode_volumes_section(contents);
    EXPECT_EQ(decode_volumes_section(view_bytes(section)).value(), contents);
    EXPECT_FALSE(decode_volumes_section(
                     view_bytes(section).first(random.draw_between(1, section.size() - 1)))
                     .ok());
    const VolumeId id = random.draw_between(1, 1000);
    contents.volumes[id] = {id,
                            random.draw_between(1, 9),
                            random.draw_bits(),
                            random.draw_between(1, id),
                            random.draw_between(1, 9),
                            random.draw_between(0, 9),
                            random.draw_between(0, 9)};
    VersionTree tree(id, id);
    for (uint32_t index = random.draw_between(1, 4); index > 0; --index) {
      tree.branch_volume(id + index, random.draw_between(1, 9), 0);
    }
    contents.chains[id].assign(tree.get_chains().begin(), tree.get_chains().end());
    contents.lost_version_id = random.draw_index(3);
  }
}

}  // namespace
}  // namespace dyad
