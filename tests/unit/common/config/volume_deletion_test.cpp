#include "common/config/volume_deletion.h"

#include <gtest/gtest.h>

#include "common/config/host_edits.h"
#include "common/config/luns.h"
#include "common/config/schedule_edits.h"
#include "support/status_assertions.h"
#include "support/store_array_config.h"

namespace dyad {
namespace {

class VolumeDeletion : public testing::Test {
 protected:
  void TearDown() override { EXPECT_OK(validate_array_config(config_, test_store_drive_bytes)); }

  Status add_volume(const std::string& name, uint64_t size_bytes = mib) {
    return create_volume(config_, test_store_drive_bytes, {.name = name, .size_bytes = size_bytes},
                         SeededBytes(config_.last_volume_id()));
  }
  Status retain(std::string_view name) { return retain_volume(config_, name, /*force=*/true, 0); }
  const wire::VolumeConfig& get_volume(std::string_view name) const {
    return *find_volume(config_, name).value();
  }

  wire::ArrayConfig config_ = make_test_store_config(4);
};

TEST_F(VolumeDeletion, UndeletionRestoresTheIdentityAndTheOrder) {
  const wire::ArrayConfig original = config_;
  ASSERT_OK(retain("vol2"));
  EXPECT_ERROR(find_volume(config_, "vol2").status(), "does not exist");
  EXPECT_EQ(config_.store().deleted_volumes(0).deletion().expiry_time_us(), 24h / 1us);
  ASSERT_OK(undelete_volume(config_, "vol2", ""));
  config_.mutable_volumes(1)->clear_host_reservations();
  EXPECT_EQ(config_.SerializeAsString(), original.SerializeAsString());
}

TEST_F(VolumeDeletion, KeepsTheKeyUntilTheErasure) {
  const wire::VolumeConfig volume = get_volume("vol1");
  ASSERT_OK(retain("vol1"));
  ASSERT_OK(delete_volume(config_, "vol2", /*force=*/true));
  EXPECT_NE(find_family(config_.store(), volume.family_id()), nullptr);
  erase_volume(config_, volume.id());
  EXPECT_EQ(find_family(config_.store(), volume.family_id()), nullptr);
  EXPECT_ERROR(undelete_volume(config_, "vol1", ""), "no deleted volume");
}

TEST_F(VolumeDeletion, FreesTheNameAndTheSizeAtOnce) {
  const uint64_t free_bytes = compute_usable_bytes(config_) - sum_volume_bytes(config_);
  ASSERT_OK(add_volume("large", free_bytes));
  const std::string first_uuid = format_uuid(get_volume("large").uuid());
  ASSERT_OK(retain("large"));
  ASSERT_OK(add_volume("large", free_bytes));
  EXPECT_ERROR(undelete_volume(config_, "large", ""), "--as");
  EXPECT_ERROR(undelete_volume(config_, "large", "old"), "exceeds the usable capacity");

  ASSERT_OK(retain("large"));
  EXPECT_NE(format_uuid((*find_deleted_volume(config_, "large"))->uuid()), first_uuid);
  ASSERT_OK(undelete_volume(config_, first_uuid, "old"));
  EXPECT_EQ(format_uuid(get_volume("old").uuid()), first_uuid);
}

TEST_F(VolumeDeletion, RemovesMappingsForGood) {
  ASSERT_OK(add_host(config_, {.name = "db1", .iqn = "iqn.2027-01.example:db1"}));
  ASSERT_OK(map_volumes(config_, "db1", {.names = {"vol1"}}));
  EXPECT_ERROR(retain_volume(config_, "vol1", /*force=*/false, 0), "mapped to host 'db1'");
  ASSERT_OK(retain("vol1"));
  ASSERT_OK(undelete_volume(config_, "vol1", ""));
  EXPECT_FALSE(is_volume_mapped(**find_host(config_, "db1"), get_volume("vol1").id()));
}

TEST_F(VolumeDeletion, FollowsAMoveOfItsPartition) {
  const PartitionId partition_id = get_partition_id(config_, get_volume("vol1"));
  const Slot slot = get_partner(to_slot(get_volume("vol1").preferred_slot()));
  ASSERT_OK(retain("vol1"));
  move_partition(config_, partition_id, slot);
  EXPECT_EQ(config_.store().deleted_volumes(0).preferred_slot(), to_index(slot));
}

TEST_F(VolumeDeletion, OutlastsTheReuseOfOtherNsids) {
  ASSERT_OK(retain("vol1"));
  for (uint32_t index = 0; index < 2 * max_volume_count; ++index) {
    ASSERT_OK(add_volume("scratch"));
    ASSERT_OK(delete_volume(config_, "scratch", /*force=*/false));
  }
  EXPECT_OK(undelete_volume(config_, "vol1", ""));
}

TEST_F(VolumeDeletion, TheOldestMakesRoomOnceNoNsidIsFree) {
  ASSERT_OK(add_host(config_, {.name = "db1", .nqn = "nqn.2027-01.example:db1"}));
  ASSERT_OK(retain("vol1"));
  ASSERT_OK(retain("vol2"));
  for (uint32_t nsid = 5; nsid <= max_volume_count; ++nsid) {
    ASSERT_OK(add_volume(fmt::format("vol{}", nsid), page_bytes));
  }
  const wire::ArrayConfig full = config_;
  ASSERT_OK(add_volume("new"));
  EXPECT_EQ(get_volume("new").nsid(), 1U);
  EXPECT_ERROR(check_no_address_reuse(full, config_), "NSID 1,");
  EXPECT_ERROR(undelete_volume(config_, "vol1", ""), "no deleted volume");

  const wire::ArrayConfig before = config_;
  ASSERT_OK(undelete_volume(config_, "vol2", ""));
  EXPECT_OK(check_no_address_reuse(before, config_));
}

TEST_F(VolumeDeletion, AScheduleSkipsADeletedVolumeAndEndsWithTheLast) {
  ASSERT_OK(create_schedule(
      config_,
      {.name = "hourly", .volume_names = {"vol2", "vol1"}, .interval_s = 1, .retention_s = 9}));
  ASSERT_OK(retain("vol1"));
  EXPECT_EQ(list_scheduled_volumes(config_, config_.store().schedules(0)).size(), 1U);
  ASSERT_OK(undelete_volume(config_, "vol1", ""));
  EXPECT_EQ(list_scheduled_volumes(config_, config_.store().schedules(0)).size(), 2U);
  ASSERT_OK(delete_volume(config_, "vol1", /*force=*/true));
  ASSERT_OK(delete_volume(config_, "vol2", /*force=*/true));
  EXPECT_EQ(config_.store().schedules_size(), 0);
}

}  // namespace
}  // namespace dyad
