// Snapshots, clones and restores in one partition.
#include <gtest/gtest.h>

#include "model_array.h"

namespace dyad {
namespace {

class PartitionVersions : public testing::Test {
 protected:
  using Snapshot = ModelArray::Snapshot;

  static constexpr uint64_t page_count = 200;
  static constexpr ArraySettings settings{
      .initial_region_count = 6, .pool_region_count = 6, .cache_frame_count = 64};

  void SetUp() override { ASSERT_TRUE(array_.fill_volume(volume_)); }

  VersionStore& get_versions() const { return *volume_.store->get_version_store(); }
  uint64_t get_used_page_count() {
    return array_.get_store().get_progress().used_bytes / page_bytes;
  }
  // The map's own pages count too.
  bool wait_for_copies(uint64_t copy_count) {
    return array_.fixture.run_until(
        [&] { return get_used_page_count() / page_count == copy_count; }, 60s);
  }
  bool overwrite_volume() { return array_.fill_volume(volume_) && array_.wait_until_clean(); }
  bool open_partition() {
    array_.take_over();
    return array_.fixture.run_until([&] { return array_.get_store().is_open(); });
  }

  ModelArray array_{1, settings};
  ModelArray::Volume& volume_ = array_.create_volume(page_count);
};

TEST_F(PartitionVersions, AnIdlePartitionFreesADeletedSnapshotAlsoAfterATakeover) {
  for (const bool has_holder : {true, false}) {
    const Snapshot snapshot = array_.take_snapshot(volume_);
    ASSERT_TRUE(overwrite_volume() && wait_for_copies(2));
    if (!has_holder) {
      array_.crash();
    }
    array_.delete_snapshot(snapshot);
    ASSERT_TRUE(has_holder || open_partition());
    EXPECT_TRUE(wait_for_copies(1));
    EXPECT_EQ(get_versions().prepare_version(snapshot.version_id), VersionState::absent);
  }
  EXPECT_TRUE(array_.verify_volumes());
}

TEST_F(PartitionVersions, KeepsAnUnpublishedVersionUntilItsAttemptIsSettled) {
  ASSERT_TRUE(array_.freeze_version(volume_));
  ASSERT_TRUE(overwrite_volume());
  array_.run_for(10s);
  EXPECT_EQ(get_used_page_count() / page_count, 2U);
  array_.assignment.versions.volumes.front().settled_attempt_id = 1;
  EXPECT_TRUE(wait_for_copies(1));
}

TEST_F(PartitionVersions, DeletesAnUnpublishedVersionAtTheEndOfItsVolumesEpoch) {
  ASSERT_TRUE(array_.freeze_version(volume_));
  ASSERT_TRUE(overwrite_volume() && wait_for_copies(2));
  array_.reopen_volume(volume_);
  EXPECT_TRUE(wait_for_copies(1));
}

TEST_F(PartitionVersions, DeletesNothingWhileTheRetainedVersionsAreUnknown) {
  const Snapshot snapshot = array_.take_snapshot(volume_);
  array_.assignment.versions.retained_versions.reset();
  ASSERT_TRUE(open_partition() && overwrite_volume());
  array_.run_for(10s);
  EXPECT_TRUE(array_.verify_snapshot(snapshot));
}

TEST_F(PartitionVersions, TheDeletionOfASnapshotEndsAFullPool) {
  std::vector<Snapshot> snapshots;
  do {
    snapshots.push_back(array_.take_snapshot(volume_));
  } while (array_.fill_volume(volume_));
  ASSERT_EQ(array_.write(volume_, SectorRange::of_pages(0)), WriteOutcome::out_of_space);
  ASSERT_TRUE(array_.verify_snapshot(snapshots.front()));
  array_.delete_snapshot(snapshots[0]);
  array_.delete_snapshot(snapshots[1]);
  EXPECT_TRUE(array_.fill_volume(volume_));
  EXPECT_TRUE(array_.verify_snapshot(snapshots[2]));
}

TEST_F(PartitionVersions, ACloneOutlivesItsOriginAndSharesItsBlocks) {
  const Snapshot snapshot = array_.take_snapshot(volume_);
  ASSERT_TRUE(array_.wait_until_stored(snapshot));
  ModelArray::Volume& clone = array_.clone_snapshot(snapshot);
  ASSERT_TRUE(array_.overwrite_pages(clone, 10) && array_.wait_until_clean());
  EXPECT_EQ(get_used_page_count() / page_count, 1U);
  ASSERT_TRUE(overwrite_volume() && wait_for_copies(2));
  array_.delete_snapshot(snapshot);
  array_.delete_volume(snapshot.volume_id);
  EXPECT_TRUE(wait_for_copies(1));
  EXPECT_TRUE(open_partition() && array_.verify_volumes());
}

// The root has room for about 400 chains.
TEST_F(PartitionVersions, RestoresAndClonesNeverFillTheRootWhileTheirPredecessorsAreDeleted) {
  for (int count = 0; count < 300; ++count) {
    const std::optional<Snapshot> snapshot = array_.freeze_version(volume_);
    ASSERT_TRUE(snapshot) << count;
    array_.publish_snapshot(*snapshot);
    ASSERT_TRUE(array_.overwrite_pages(volume_, 3) && array_.wait_until_clean());
    ModelArray::Volume& clone = array_.clone_snapshot(*snapshot);
    ASSERT_TRUE(array_.overwrite_pages(clone, 3) && array_.wait_until_clean());
    array_.delete_volume(clone.log.get_volume_id());
    array_.restore_snapshot(volume_, *snapshot);
    array_.delete_snapshot(*snapshot);
    ASSERT_TRUE(array_.overwrite_pages(volume_, 1));
  }
  EXPECT_TRUE(array_.verify_volumes());
}

TEST_F(PartitionVersions, AFullCatalogRefusesBarriersAndDelaysClonesUntilOthersAreDeleted) {
  const Snapshot snapshot = array_.take_snapshot(volume_);
  ASSERT_TRUE(array_.wait_until_stored(snapshot));
  std::vector<VolumeId> clone_ids;
  while (clone_ids.size() < tiny_geometry.root_slot_bytes / 100) {
    clone_ids.push_back(array_.clone_snapshot(snapshot).log.get_volume_id());
  }
  EXPECT_TRUE(absl::IsResourceExhausted(get_versions().reserve_version().status()));
  ModelArray::Volume& last_clone = array_.clone_snapshot(snapshot);
  array_.delete_snapshot(snapshot);
  ASSERT_TRUE(array_.overwrite_pages(last_clone, 5) && array_.fill_volume(volume_));
  EXPECT_FALSE(array_.wait_until_clean(last_clone, 2s));
  EXPECT_EQ(array_.read(last_clone, {0, last_clone.stamps.size()}), ReadOutcome::ok);

  std::ranges::for_each(clone_ids, std::bind_front(&ModelArray::delete_volume, &array_));
  EXPECT_TRUE(array_.wait_until_clean());
  EXPECT_TRUE(array_.fixture.run_until([&] { return get_versions().reserve_version().ok(); }));
  EXPECT_TRUE(array_.verify_volumes());
}

TEST_F(PartitionVersions, ATakeoverReadsNoMoreAfter256Snapshots) {
  const auto count_takeover_commands = [&] {
    EXPECT_TRUE(array_.wait_until_clean() && open_partition());
    return array_.sum_traffic().read_count;
  };
  const uint64_t read_count = count_takeover_commands();
  for (int count = 0; count < 256; ++count) {
    array_.take_snapshot(volume_);
    ASSERT_TRUE(array_.overwrite_pages(volume_, 1));
  }
  EXPECT_LE(count_takeover_commands(), read_count + 1);
}

TEST_F(PartitionVersions, ReportsASnapshotWhoseBarrierARecoveryHasLost) {
  const VersionId head_id = get_versions().get_head_version().value();
  array_.publish_snapshot({volume_.log.get_volume_id(), *volume_.assignment.store, head_id + 1});
  EXPECT_TRUE(get_versions().lacks_barrier());
  const Snapshot repair = array_.freeze_version(volume_).value();
  EXPECT_FALSE(get_versions().lacks_barrier());
  ASSERT_TRUE(overwrite_volume());
  EXPECT_TRUE(
      array_.verify_snapshot({repair.volume_id, repair.placement, head_id + 1, repair.stamps}));
}

TEST_F(PartitionVersions, AnUnreadableRecordStallsDestageUntilItsSnapshotIsDeletedAndItIsReplaced) {
  ASSERT_TRUE(array_.wait_until_clean());
  ASSERT_EQ(array_.write(volume_, SectorRange::of_pages(3)), WriteOutcome::appended);
  CachedRecord& record = *volume_.log.find_record(volume_.log.get_last_lsn());
  array_.corrupt_record(record);
  ASSERT_FALSE(volume_.log.verify_data(record));
  record.data_state = DataState::unreadable;
  const Snapshot snapshot = array_.take_snapshot(volume_);
  ASSERT_EQ(array_.write(volume_, SectorRange::of_pages(3)), WriteOutcome::appended);
  EXPECT_FALSE(array_.wait_until_clean(2s));
  array_.delete_snapshot(snapshot);
  EXPECT_TRUE(array_.wait_until_clean() && array_.verify_volumes());
}

}  // namespace
}  // namespace dyad
