#include <gtest/gtest.h>

#include "common/config/conversion_space.h"
#include "common/config/pool_growth.h"
#include "common/config/stored_config.h"
#include "common/format/volume_shard.h"
#include "support/status_assertions.h"
#include "support/store_array_config.h"

namespace dyad {
namespace {

class ConversionEdits : public testing::Test {
 protected:
  ConversionEdits() { config_.set_format_level(3); }

  void add_volume(uint64_t size_bytes) {
    const VolumeSpec spec{.name = fmt::format("vol{}", config_.last_volume_id() + 1),
                          .size_bytes = size_bytes};
    ASSERT_OK(create_volume(config_, test_store_drive_bytes, spec, SeededBytes()));
  }

  Status validate_config() const { return validate_array_config(config_, test_store_drive_bytes); }

  // The first volume has the ID 1, and prefers controller a.
  PartitionId find_first_partition() const {
    for (const wire::PartitionConfig& partition : config_.store().partitions()) {
      if (partition.preferred_slot() == 0 &&
          get_volume_shard_index(partition.id(), 2) == get_volume_shard_index(1, 2)) {
        return partition.id();
      }
    }
    return 0;
  }

  wire::ArrayConfig config_ = make_test_array_config();
};

TEST_F(ConversionEdits, EachLayoutIsValidAndARoundTripLeavesOnlyExtents) {
  add_volume(10 * mib);
  ASSERT_OK(activate_store(config_, make_test_store_spec()));
  ASSERT_OK(begin_conversion_to_store(config_, 0, find_first_partition(), SeededBytes()));
  EXPECT_OK(validate_config());
  finish_conversion(config_, 1);
  EXPECT_TRUE(is_in_store(config_.volumes(0)));
  EXPECT_OK(validate_config());

  ASSERT_OK(begin_conversion_to_home(config_, 0));
  EXPECT_TRUE(config_.has_journal_pool());
  EXPECT_OK(validate_config());
  finish_conversion(config_, 1);
  EXPECT_TRUE(config_.store().families().empty());
  remove_store(config_);
  config_.set_format_level(3);
  EXPECT_OK(validate_config());
}

TEST_F(ConversionEdits, ARepeatedConversionGetsANewFamily) {
  add_volume(10 * mib);
  ASSERT_OK(activate_store(config_, make_test_store_spec()));
  ASSERT_OK(begin_conversion_to_store(config_, 0, find_first_partition(), SeededBytes()));
  const uint32_t first_id = config_.volumes(0).family_id();
  cancel_conversion(config_, 1);
  EXPECT_FALSE(has_family(config_.volumes(0)));
  ASSERT_OK(begin_conversion_to_store(config_, 0, find_first_partition(), SeededBytes()));
  EXPECT_GT(config_.volumes(0).family_id(), first_id);
}

TEST_F(ConversionEdits, ASecondActivationKeepsTheLayoutOfDrivesThatHaveGrown) {
  ASSERT_OK(activate_store(config_, make_test_store_spec()));
  config_.mutable_store()->mutable_drives(3)->set_incarnation(2);
  ASSERT_OK(grow_pool(config_, 2 * test_store_drive_bytes));
  const std::string drive_use = encode_drive_use(config_);
  remove_store(config_);
  ASSERT_OK(activate_store(config_, make_test_store_spec()));
  EXPECT_EQ(encode_drive_use(config_), drive_use);
}

TEST_F(ConversionEdits, ActivationNeedsConsentToOvercommitment) {
  add_volume(1200 * mib);
  EXPECT_ERROR(activate_store(config_, make_test_store_spec()), "--overcommit on");
  ASSERT_OK(set_overcommitment(config_, true));
  ASSERT_OK(activate_store(config_, make_test_store_spec()));
  EXPECT_TRUE(config_.store().overcommit());
}

TEST_F(ConversionEdits, FreedExtentsMakeRoomForTheFollowingVolumes) {
  for (int index = 0; index < 4; ++index) {
    add_volume(270 * mib);
  }
  ASSERT_OK(set_overcommitment(config_, true));
  ASSERT_OK(activate_store(config_, make_test_store_spec()));
  constexpr ConversionDirection direction = ConversionDirection::to_store;
  DataUsage usage{.uncopied_bytes = {{1, 270 * mib}, {2, 100 * mib}, {3, 0}, {4, 150 * mib}}};
  EXPECT_EQ(list_conversion_order(config_, usage, direction), (std::vector{2, 1, 3, 0}));
  EXPECT_EQ(compute_missing_bytes(config_, usage, direction), 0);
  EXPECT_GT(compute_missing_bytes(config_, DataUsage(), direction), 270 * mib);
}

}  // namespace
}  // namespace dyad
