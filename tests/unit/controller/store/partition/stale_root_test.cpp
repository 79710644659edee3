#include <gtest/gtest.h>

#include "model_array.h"

namespace dyad {
namespace {

// The holder fails before the partition's marker is raised, so only a volume's marker excludes the
// old root.
class StaleRoot : public testing::Test {
 protected:
  void write_checkpoint() {
    ASSERT_TRUE(array.fill_volume(volume));
    ASSERT_TRUE(array.wait_until_clean());
  }

  // Writes a checkpoint, ends the holder, and returns the drives' contents from before both.
  DriveMedia crash_after_checkpoint() {
    const DriveMedia old_media = media;
    write_checkpoint();
    array.crash();
    media.marker = old_media.marker;
    return old_media;
  }

  DriveRange get_root_range(uint32_t drive_index) const {
    const Extent extent = array.assignment.root_extent;
    return {drive_index, extent.offset_bytes, extent.length_bytes};
  }

  void copy_roots(const DriveMedia& source) {
    std::vector<std::byte> data(array.assignment.root_extent.length_bytes);
    for (uint32_t index = 0; index < drive_count; ++index) {
      source.read(get_root_range(index), data);
      media.write(get_root_range(index), data);
    }
  }

  void expect_takeover_to_wait() {
    array.take_over();
    array.run_for(1s);
    EXPECT_FALSE(array.get_store().is_open());
    EXPECT_TRUE(array.get_store().is_waiting_for(WaitCause::damaged_metadata));
    EXPECT_EQ(array.sum_traffic().write_count, 0U);
  }

  ModelArray array{1, {}};
  DriveMedia& media = array.fixture.media;
  ModelArray::Volume& volume = array.create_volume(4);
};

TEST_F(StaleRoot, IsRefusedIfItLacksAVolumeThatHasACheckpoint) {
  array.run_for(100ms);
  copy_roots(crash_after_checkpoint());
  expect_takeover_to_wait();
}

TEST_F(StaleRoot, IsRefusedBelowTheCheckpointOfAnOfflineVolume) {
  write_checkpoint();
  copy_roots(crash_after_checkpoint());
  volume.is_offline = true;
  expect_takeover_to_wait();
}

TEST_F(StaleRoot, IsReplacedOnceTheDriveWithTheNewestRootAnswers) {
  write_checkpoint();
  const DriveMedia old_media = crash_after_checkpoint();
  const DriveMedia new_media = media;
  copy_roots(old_media);
  // Drive 0 gets the only copy.
  std::vector<std::byte> data(array.assignment.root_extent.length_bytes);
  std::vector<std::byte> old_data(data.size());
  for (uint32_t index = 0; index < drive_count && data == old_data; ++index) {
    new_media.read(get_root_range(index), data);
    old_media.read(get_root_range(index), old_data);
  }
  media.write(get_root_range(0), data);
  media.faults[0] = DriveFault::hung;
  expect_takeover_to_wait();

  media.faults = {};
  ASSERT_TRUE(array.fixture.run_until([&] { return array.get_store().is_open(); }));
  EXPECT_TRUE(array.verify_volumes());
}

TEST(AppliedVolumes, OfAnEarlierEpochDoNotCoverACheckpoint) {
  const std::string section =
      encode_volumes_section({.volumes = {{1,
                                           {.volume_id = 1,
                                            .epoch = 2,
                                            .lsn = 100,
                                            .family_id = 1,
                                            .version_id = first_version_id}}}});
  const auto is_covered = [&](VolumeCheckpoint checkpoint) {
    return check_applied_volumes(view_bytes(section), {&checkpoint, 1}).ok();
  };
  EXPECT_TRUE(is_covered({.volume_id = 1, .epoch = 2, .lsn = 100}));
  EXPECT_FALSE(is_covered({.volume_id = 1, .epoch = 2, .lsn = 101}));
  EXPECT_FALSE(is_covered({.volume_id = 1, .epoch = 3, .lsn = 70}));
}

}  // namespace
}  // namespace dyad
