#include "common/config/drive_edits.h"

#include <gtest/gtest.h>

#include "common/config/pool_growth.h"
#include "common/config/store_edits.h"
#include "support/status_assertions.h"

namespace dyad {
namespace {

class DriveEdits : public testing::Test {
 protected:
  void create_store_on_devices(uint32_t device_count) {
    config_.set_cache_bytes(64 * mib);
    config_.set_shard_count(1);
    StoreSpec spec{.drive_bytes = 2 * gib};
    for (uint32_t index = 0; index < drive_count; ++index) {
      spec.device_indexes.push_back(index % device_count);
    }
    ASSERT_OK(create_store(config_, spec));
  }

  // Does what the partitions' holders do.
  void report_missing_columns(uint32_t column_count) {
    for (wire::PartitionConfig& partition : *config_.mutable_store()->mutable_partitions()) {
      partition.clear_changed_drive_mask();
      partition.set_missing_column_count(column_count);
    }
  }

  int count_tolerated() const { return count_tolerated_failures(config_.store(), {}); }

  wire::ArrayConfig config_;
};

TEST_F(DriveEdits, FailsTheFaultyDrivesOfADeviceTogether) {
  create_store_on_devices(6);
  const DriveMask first_device = select_drives([](uint32_t index) { return index % 6 == 1; });
  const DriveMask both_devices = first_device | first_device << 3;
  ASSERT_OK(fail_drive(config_, 7, both_devices));
  EXPECT_EQ(select_failed_drives(config_.store()), first_device);
  report_missing_columns(1);
  ASSERT_OK(fail_drive(config_, 4, both_devices));
  EXPECT_EQ(select_failed_drives(config_.store()), both_devices);
  EXPECT_EQ(count_tolerated(), 0);
}

TEST_F(DriveEdits, GrowsByWholeRegionsUpToTheirLimit) {
  create_store_on_devices(drive_count);
  const uint64_t initial_usable_bytes = compute_usable_bytes(config_);
  EXPECT_ERROR(grow_pool(config_, gib), "enlarge every drive");
  EXPECT_ERROR(grow_pool(config_, 2 * gib + mib), "enlarge every drive");
  ASSERT_OK(grow_pool(config_, tib));
  EXPECT_EQ(config_.store().drive_bytes(), 16 * gib);
  EXPECT_GT(compute_usable_bytes(config_), 8 * initial_usable_bytes);
  EXPECT_OK(validate_store(config_, 16 * gib));
  EXPECT_ERROR(grow_pool(config_, tib), "its limit of 4096 regions");
}

TEST_F(DriveEdits, AbandonsOnlyDeadDrivesThatDataNeeds) {
  create_store_on_devices(drive_count);
  EXPECT_TRUE(absl::IsFailedPrecondition(abandon_drives(config_, 0b011, /*dead_drives=*/0b011)));
  EXPECT_TRUE(absl::IsFailedPrecondition(abandon_drives(config_, 0b1111, /*dead_drives=*/0b111)));
  EXPECT_TRUE(absl::IsFailedPrecondition(abandon_drives(config_, 0x3fffff, 0x3fffff)));
  EXPECT_EQ(select_failed_drives(config_.store()), DriveMask());

  for (int count = 0; count < 2; ++count) {
    ASSERT_OK(abandon_drives(config_, 0b111, /*dead_drives=*/0b111));
    EXPECT_EQ(select_failed_drives(config_.store()), DriveMask(0b111));
    EXPECT_EQ(config_.store().drives(2).incarnation(), 1);
    EXPECT_EQ(count_tolerated(), -1);
  }
}

TEST_F(DriveEdits, ThirdFailureNeedsRebuild) {
  create_store_on_devices(drive_count);
  ASSERT_OK(fail_drive(config_, 0, {}));
  report_missing_columns(1);
  ASSERT_OK(fail_drive(config_, 1, {}));
  EXPECT_EQ(count_tolerated(), 0);

  EXPECT_TRUE(absl::IsFailedPrecondition(fail_drive(config_, 2, {})));
  EXPECT_EQ(select_failed_drives(config_.store()), DriveMask(0b11));

  report_missing_columns(1);
  EXPECT_OK(fail_drive(config_, 2, {}));
}

TEST_F(DriveEdits, UnavailableDrivesCountAsLost) {
  create_store_on_devices(drive_count);
  const DriveMask unavailable(0b110);

  EXPECT_EQ(count_tolerated_failures(config_.store(), unavailable), 0);
  EXPECT_TRUE(absl::IsFailedPrecondition(fail_drive(config_, 0, unavailable)));
  EXPECT_OK(fail_drive(config_, 1, unavailable));
}

TEST_F(DriveEdits, DrivesOfOneDeviceCountOnceAndFourDevicesRemain) {
  create_store_on_devices(5);
  for (const uint32_t drive_index : {4, 9, 14, 19}) {
    ASSERT_OK(fail_drive(config_, drive_index, {}));
  }
  EXPECT_EQ(count_tolerated(), 1);
  report_missing_columns(0);
  for (const uint32_t drive_index : {3, 8, 13, 18}) {
    ASSERT_OK(fail_drive(config_, drive_index, {}));
  }
  EXPECT_TRUE(absl::IsFailedPrecondition(fail_drive(config_, 23, {})));
}

TEST_F(DriveEdits, NoDriveFailsWithoutParity) {
  create_store_on_devices(drive_count);
  config_.mutable_store()->mutable_geometry()->set_parity_count(0);

  EXPECT_TRUE(absl::IsFailedPrecondition(fail_drive(config_, 0, {})));
}

TEST_F(DriveEdits, ReplacementKeepsWhatOtherDataNeeds) {
  create_store_on_devices(drive_count);
  ASSERT_OK(fail_drive(config_, 0, {}));
  ASSERT_OK(fail_drive(config_, 1, {}));
  EXPECT_TRUE(absl::IsFailedPrecondition(replace_drive(config_, 0, {})));
  report_missing_columns(2);
  EXPECT_TRUE(absl::IsFailedPrecondition(replace_drive(config_, 0, DriveMask().set(0))));
  EXPECT_TRUE(absl::IsFailedPrecondition(replace_drive(config_, 0, DriveMask().set(5))));

  ASSERT_OK(replace_drive(config_, 0, DriveMask().set(1)));

  EXPECT_EQ(config_.store().drives(0).incarnation(), 1);
  EXPECT_EQ(select_failed_drives(config_.store()), DriveMask(0b10));
  EXPECT_EQ(count_tolerated(), 0);
}

}  // namespace
}  // namespace dyad
