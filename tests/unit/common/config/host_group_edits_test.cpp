#include "common/config/host_group_edits.h"

#include "common/config/feature_use.h"
#include "common/config/luns.h"
#include "support/host_group_edits.h"
#include "support/status_assertions.h"

namespace dyad {
namespace {

uint32_t get_mapped_lun(const wire::ArrayConfig& config, int host_index, int volume_index) {
  return list_luns(config, config.hosts(host_index)).at(config.volumes(volume_index).id());
}

TEST(HostGroups, MembersShareALunThatNoneHasInUseOrReserved) {
  wire::ArrayConfig config = make_group_test_config();
  const std::string shared = config.volumes(0).name();
  ASSERT_OK(map_volume_at_lun(config, "host0", config.volumes(1).name(), 0));
  ASSERT_OK(map_volume_at_lun(config, "host1", config.volumes(2).name(), 1));
  ASSERT_OK(unmap_volumes(config, "host1", {.all = true}));
  ASSERT_OK(create_host_group(config, "cluster", {"host0", "host1"}));
  ASSERT_OK(map_group_volumes(config, "cluster", {shared}, /*is_read_only=*/false));
  ASSERT_OK(map_volume_at_lun(config, "host3", config.volumes(1).name(), 2));
  ASSERT_OK(add_group_members(config, "cluster", {"host2", "host3"}));

  for (const int host_index : {0, 1, 2}) {
    EXPECT_EQ(get_mapped_lun(config, host_index, 0), 2U);
  }
  EXPECT_EQ(get_mapped_lun(config, 3, 0), 0U);
  EXPECT_FALSE(check_features_unused(config, 3).ok());
}

TEST(HostGroups, GroupAdoptsTheLunOfAMemberThatMapsTheVolume) {
  wire::ArrayConfig config = make_group_test_config();
  ASSERT_OK(map_volume_at_lun(config, "host1", config.volumes(0).name(), 77));
  ASSERT_OK(create_host_group(config, "cluster", {"host0", "host1"}));
  ASSERT_OK(map_group_volumes(config, "cluster", {config.volumes(0).name()}, false));
  EXPECT_EQ(get_mapped_lun(config, 0, 0), 77U);
}

TEST(HostGroups, RandomEditsKeepTheInvariants) {
  int applied_count = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    FastRandom random(seed);
    wire::ArrayConfig config = make_group_test_config();
    for (int step = 0; step < 100; ++step) {
      const wire::ArrayConfig before = config;
      if (apply_group_test_edit(config, [&](size_t count) { return random.draw_below(count); })) {
        ++applied_count;
        ASSERT_OK(check_no_address_reuse(before, config)) << seed;
      }
    }
  }
  EXPECT_GT(applied_count, 2000);
}

}  // namespace
}  // namespace dyad
