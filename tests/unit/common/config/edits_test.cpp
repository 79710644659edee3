
#include <algorithm>
#include <random>

#include "common/config/feature_use.h"
#include "common/config/host_edits.h"
#include "common/config/luns.h"
#include "common/config/port_edits.h"
#include "common/config/volume_edits.h"
#include "common/format/volume_layout.h"
#include "support/status_assertions.h"

namespace dyad {
namespace {

constexpr const char* host_nqn = "nqn.2024-01.com.example:db1";

constexpr const char* host_iqn = "iqn.2024-01.com.example:db1";

void fill_zeros(MutableBytes output) { std::ranges::fill(output, std::byte{0}); }

// The addresses of `before` map to the same drive ranges in `after`.
bool is_extension_of(const wire::VolumeConfig& after, const wire::VolumeConfig& before) {
  for (int index = 0; index < before.extents_size(); ++index) {
    const wire::ExtentConfig& old_extent = before.extents(index);
    const wire::ExtentConfig& new_extent = after.extents().at(index);
    const bool may_grow = index + 1 == before.extents_size();
    if (new_extent.offset_bytes() != old_extent.offset_bytes() ||
        new_extent.length_bytes() < old_extent.length_bytes() ||
        (new_extent.length_bytes() > old_extent.length_bytes() && !may_grow)) {
      return false;
    }
  }
  return true;
}

class ConfigEdits : public testing::Test {
 protected:
  ConfigEdits() {
    const PortSpec port{.listen = {"127.0.0.1", 1}};
    const SlotSpec slot{{port}, port, port, port};
    config_ =
        build_initial_config({.cache_bytes = 4 * mib, .slots = {slot, slot}}, fill_zeros).value();
  }

  Status add_volume(const std::string& name, uint64_t size_bytes = mib) {
    return create_volume(config_, drive_bytes_, {.name = name, .size_bytes = size_bytes},
                         fill_zeros);
  }

  void add_volumes(uint32_t count) {
    for (uint32_t number = 1; number <= count; ++number) {
      ASSERT_OK(add_volume(fmt::format("vol{}", number)));
    }
  }

  wire::VolumeConfig get_volume(const std::string& name) const {
    return *find_volume(config_, name).value();
  }

  std::vector<VolumeId> get_mapped_ids() const {
    return {config_.hosts(0).volume_ids().begin(), config_.hosts(0).volume_ids().end()};
  }

  wire::ArrayConfig config_;
  uint64_t drive_bytes_ = 15 * tib;
};

TEST_F(ConfigEdits, NewMappingGetsALunBelow256AndOldOnesKeepTheirs) {
  using Luns = std::map<VolumeId, uint32_t>;
  config_.set_format_level(2);
  add_volumes(300);
  ASSERT_OK(add_host(config_, {.name = "db", .iqn = host_iqn, .volumes = {{"vol2", "vol298"}}}));
  config_.set_format_level(3);
  ASSERT_OK(map_volumes(config_, "db", {.names = {"vol299"}}));
  ASSERT_OK(map_volumes(config_, "db", {.names = {"vol1"}}));
  EXPECT_EQ(list_luns(config_, config_.hosts(0)), (Luns{{1, 2}, {2, 1}, {298, 297}, {299, 0}}));
  EXPECT_ERROR(map_volume_at_lun(config_, "db", "vol5", 1), "has volume 'vol2' at LUN 1");
  EXPECT_ERROR(check_features_unused(config_, 2), "a LUN for each mapping (host 'db')");

  ASSERT_OK(delete_volume(config_, "vol299", /*force=*/true));
  ASSERT_OK(map_volumes(config_, "db", {.names = {"vol300"}}));
  EXPECT_EQ(list_luns(config_, config_.hosts(0)), (Luns{{1, 2}, {2, 1}, {298, 297}, {300, 3}}));
  ASSERT_OK(unmap_volumes(config_, "db", {.names = {"vol1", "vol300"}}));
  EXPECT_OK(check_features_unused(config_, 2));
}

TEST_F(ConfigEdits, HostThatMapsAllVolumesStaysBelowLun256AfterManyCreations) {
  config_.set_format_level(3);
  ASSERT_OK(add_host(config_, {.name = "db", .iqn = host_iqn, .volumes = {.all = true}}));
  for (uint32_t index = 0; index < 600; ++index) {
    ASSERT_OK(add_volume("scratch"));
    ASSERT_EQ(list_luns(config_, config_.hosts(0)).at(index + 1), index % 256);
    ASSERT_OK(delete_volume(config_, "scratch", /*force=*/false));
  }
}

// Host "db" has vol1 at LUN 0 and vol2 at LUN 1.
class ReleasedLuns : public ConfigEdits {
 protected:
  void SetUp() override {
    config_.set_format_level(3);
    add_volumes(258);
    ASSERT_OK(add_host(
        config_, {.name = "db", .nqn = host_nqn, .iqn = host_iqn, .volumes = {{"vol1", "vol2"}}}));
  }
  void TearDown() override { EXPECT_OK(validate_array_config(config_, drive_bytes_)); }

  // Returns the LUN of the mapping.
  uint32_t map_volume(const std::string& name) {
    EXPECT_OK(map_volumes(config_, "db", {.names = {name}}));
    return list_luns(config_, config_.hosts(0)).at(get_volume(name).id());
  }
};

TEST_F(ReleasedLuns, ReturnOnlyToTheUnmappedVolume) {
  ASSERT_OK(unmap_volumes(config_, "db", {.names = {"vol1"}}));
  EXPECT_EQ(map_volume("vol257"), 2);
  ASSERT_OK(unmap_volumes(config_, "db", {.names = {"vol257"}}));
  EXPECT_EQ(map_volume("vol3"), 3);
  EXPECT_EQ(map_volume("vol1"), 0);
  EXPECT_EQ(map_volume("vol257"), 2);
}

TEST_F(ReleasedLuns, StayReservedAfterADeletion) {
  ASSERT_OK(delete_volume(config_, "vol1", /*force=*/true));
  EXPECT_EQ(map_volume("vol257"), 2);
}

TEST_F(ReleasedLuns, OutliveTheHostEntry) {
  ASSERT_OK(remove_host(config_, "db"));
  ASSERT_OK(add_host(config_, {.name = "db", .iqn = "iqn.2024-01.com.example:DB1"}));
  EXPECT_EQ(map_volume("vol257"), 2);
}

TEST_F(ReleasedLuns, FollowTheIqn) {
  ASSERT_OK(set_host_iqn(config_, "db", "iqn.2024-01.com.example:other"));
  ASSERT_OK(unmap_volumes(config_, "db", {.names = {"vol1"}}));
  ASSERT_OK(map_volume_at_lun(config_, "db", "vol257", 0));
  ASSERT_OK(set_host_iqn(config_, "db", host_iqn));
  EXPECT_GT(map_volume("vol257"), 1);
  EXPECT_EQ(map_volume("vol2"), 1);
}

TEST_F(ReleasedLuns, AreRestoredWithAClearedIqn) {
  ASSERT_EQ(map_volume("vol258"), 2);
  ASSERT_EQ(map_volume("vol257"), 3);
  ASSERT_OK(map_volume_at_lun(config_, "db", "vol5", 9));
  ASSERT_OK(set_host_iqn(config_, "db", ""));
  ASSERT_OK(set_host_iqn(config_, "db", host_iqn));
  EXPECT_EQ(map_volume("vol5"), 9);
  EXPECT_EQ(map_volume("vol258"), 2);
  EXPECT_EQ(map_volume("vol257"), 3);
}

TEST_F(ReleasedLuns, AreNotReusedAtOnceIfNoOtherIsBelow256) {
  for (uint32_t number = 3; number <= portable_lun_count; ++number) {
    map_volume(fmt::format("vol{}", number));
  }
  ASSERT_OK(unmap_volumes(config_, "db", {.all = true}));
  EXPECT_EQ(map_volume("vol258"), 257);
}

TEST_F(ConfigEdits, NewVolumeAvoidsAReleasedLunThatIsItsDefault) {
  config_.set_format_level(3);
  add_volumes(1);
  ASSERT_OK(add_host(config_, {.name = "db", .iqn = host_iqn}));
  ASSERT_OK(map_volume_at_lun(config_, "db", "vol1", 1));
  ASSERT_OK(map_volumes(config_, "db", {.all = true}));
  ASSERT_OK(delete_volume(config_, "vol1", /*force=*/false));
  ASSERT_OK(add_volume("vol2"));
  EXPECT_NE(list_luns(config_, config_.hosts(0)).at(2), 1);
}

TEST_F(ConfigEdits, IqnBelongsToOneHostInAnyCase) {
  ASSERT_OK(add_host(config_, {.name = "db", .iqn = host_iqn}));
  EXPECT_ERROR(add_host(config_, {.name = "other", .iqn = "iqn.2024-01.com.example:DB1"}),
               "already belongs to host 'db'");
}

TEST_F(ConfigEdits, IscsiPortsAreValidatedAndKeepTheirIndexes) {
  const PortSpec first{.listen = {"127.0.0.1", 2}};
  const PortSpec second{.listen = {"127.0.0.1", 3}};
  const PortSpec wildcard{.listen = {"0.0.0.0", 2}};
  const PortSpec nvme_port{.listen = {"127.0.0.1", 1}};
  EXPECT_ERROR(set_iscsi_ports(config_, Slot::a, {first, first}), "127.0.0.1:2 is used twice");
  EXPECT_ERROR(set_iscsi_ports(config_, Slot::a, {nvme_port}), "127.0.0.1:1 is used twice");
  EXPECT_ERROR(set_iscsi_ports(config_, Slot::a, {wildcard}), "other machines can connect to");

  config_.set_format_level(2);
  ASSERT_OK(set_iscsi_ports(config_, Slot::a, {first, second}));
  const wire::ArrayConfig before = config_;
  ASSERT_OK(set_iscsi_ports(config_, Slot::a, {second}));
  EXPECT_EQ(get_iscsi_port_index(config_.slots(0), 0), 1);
  EXPECT_ERROR(check_new_feature_use(before, config_), "needs format level 3");
  ASSERT_OK(set_iscsi_ports(config_, Slot::a, {second, first}));
  EXPECT_EQ(config_.SerializeAsString(), before.SerializeAsString());
}

TEST_F(ConfigEdits, MetadataDoesNotFragmentAVolumeThatGrowsInManySteps) {
  config_.set_format_level(3);
  ASSERT_OK(add_volume("a"));
  for (uint64_t size_bytes = gib; size_bytes <= tib; size_bytes += gib) {
    ASSERT_OK(resize_volume(config_, tib, "a", size_bytes));
  }
  EXPECT_LE(config_.volumes(0).extents_size(), 12);
  EXPECT_OK(validate_array_config(config_, tib));
}

TEST_F(ConfigEdits, BalancesPreferredSlots) {
  add_volumes(2);
  EXPECT_EQ(get_volume("vol1").preferred_slot(), 0);
  EXPECT_EQ(get_volume("vol2").preferred_slot(), 1);
  ASSERT_OK(move_volume(config_, "vol2", Slot::a));
  ASSERT_OK(add_volume("vol3"));
  EXPECT_EQ(get_volume("vol3").preferred_slot(), 1);
}

TEST_F(ConfigEdits, ReusesNeitherAnIdNorAnNsidWhileOthersRemain) {
  add_volumes(2);
  ASSERT_OK(delete_volume(config_, "vol2", false));
  ASSERT_OK(add_volume("vol2"));
  EXPECT_EQ(get_volume("vol2").id(), 3);
  EXPECT_EQ(get_volume("vol2").nsid(), 3);
}

TEST_F(ConfigEdits, ReusesTheNsidThatWasReleasedFirstAtTheVolumeLimit) {
  add_volumes(max_volume_count);
  EXPECT_ERROR(add_volume("extra"), "limit of 1024 volumes");
  ASSERT_OK(delete_volume(config_, "vol700", false));
  ASSERT_OK(delete_volume(config_, "vol5", false));
  ASSERT_OK(add_volume("extra"));
  EXPECT_EQ(get_volume("extra").nsid(), 700);
  EXPECT_OK(validate_array_config(config_, drive_bytes_));
}

TEST_F(ConfigEdits, RoundsASizeUpToABlockAndNeverShrinks) {
  ASSERT_OK(add_volume("vol1", 5000));
  EXPECT_EQ(get_volume("vol1").size_bytes(), 5120);
  EXPECT_ERROR(resize_volume(config_, drive_bytes_, "vol1", 4096), "cannot shrink");
  EXPECT_OK(resize_volume(config_, drive_bytes_, "vol1", max_volume_bytes));
}

TEST_F(ConfigEdits, NamesTheCauseOfAnInvalidVolume) {
  add_volumes(1);
  EXPECT_ERROR(add_volume("vol1"), "volume 'vol1' already exists");
  EXPECT_ERROR(add_volume("empty", 0), "invalid volume size");
  EXPECT_ERROR(add_volume("huge", max_volume_bytes + 1), "at most 64 TiB");
  EXPECT_ERROR(validate_volume_size(mib, 1024), "invalid block size 1024");
  EXPECT_ERROR(add_volume(std::string(65, 'v')), "expected 1 to 64");
  for (const char* name : {"", "-v", "a b", "a/b", "..", "é"}) {
    EXPECT_ERROR(add_volume(name), "invalid volume name") << name;
  }
}

TEST_F(ConfigEdits, RandomEditsOnFullDrivesKeepDataInPlaceAndUseAllSpace) {
  config_.set_format_level(2);  // `required_bytes` has no metadata extents.
  drive_bytes_ = 100 * stripe_unit_bytes;
  const uint64_t journal_capacity = choose_journal_record_capacity(config_.cache_bytes());
  std::mt19937 random(1);
  int refusal_count = 0;
  for (int step = 0; step < 5000; ++step) {
    const std::string name = fmt::format("vol{}", random() % 12);
    const bool exists = find_volume(config_, name).ok();
    if (exists && random() % 3 == 0) {
      ASSERT_OK(delete_volume(config_, name, false));
      continue;
    }
    const wire::VolumeConfig old_volume = exists ? get_volume(name) : wire::VolumeConfig();
    const std::string old_config = config_.SerializeAsString();
    const uint64_t size_bytes = old_volume.size_bytes() + (1 + random() % 50) * mib;
    uint64_t required_bytes = get_required_extent_bytes(size_bytes, journal_capacity);
    for (const wire::VolumeConfig& volume : config_.volumes()) {
      required_bytes += volume.name() == name ? 0 : get_extent_bytes(volume);
    }

    const Status status = exists ? resize_volume(config_, drive_bytes_, name, size_bytes)
                                 : add_volume(name, size_bytes);

    ASSERT_EQ(status.ok(), required_bytes <= drive_bytes_) << status;
    ASSERT_TRUE(status.ok() ? is_extension_of(get_volume(name), old_volume)
                            : config_.SerializeAsString() == old_config);
    ASSERT_OK(validate_array_config(config_, drive_bytes_));
    refusal_count += status.ok() ? 0 : 1;
  }
  EXPECT_GT(refusal_count, 100);
}

TEST_F(ConfigEdits, DeletesAMappedVolumeOnlyWithForce) {
  add_volumes(2);
  ASSERT_OK(add_host(config_, {.name = "db1", .nqn = host_nqn, .volumes = {{"vol2", "vol1"}}}));
  EXPECT_ERROR(delete_volume(config_, "vol1", false), "mapped to host 'db1'");
  EXPECT_EQ(get_mapped_ids(), (std::vector<VolumeId>{1, 2}));
  ASSERT_OK(delete_volume(config_, "vol1", true));
  EXPECT_EQ(get_mapped_ids(), std::vector<VolumeId>{2});
}

TEST_F(ConfigEdits, MapsNoVolumeIfOneIsUnknown) {
  add_volumes(1);
  ASSERT_OK(add_host(config_, {.name = "db1", .nqn = host_nqn}));
  EXPECT_ERROR(map_volumes(config_, "db1", {{"vol1", "vol9"}}), "volume 'vol9' does not exist");
  EXPECT_TRUE(get_mapped_ids().empty());
}

TEST_F(ConfigEdits, UnmappingOneOfAllVolumesKeepsTheOthers) {
  add_volumes(3);
  ASSERT_OK(add_host(config_, {.name = "db1", .nqn = host_nqn, .volumes = {.all = true}}));
  ASSERT_OK(unmap_volumes(config_, "db1", {{"vol2"}}));
  EXPECT_FALSE(is_volume_mapped(config_.hosts(0), 2));
  EXPECT_EQ(get_mapped_ids(), (std::vector<VolumeId>{1, 3}));
}

TEST_F(ConfigEdits, NamesTheCauseOfAnInvalidHost) {
  ASSERT_OK(add_host(config_, {.name = "db1", .nqn = host_nqn}));
  EXPECT_ERROR(add_host(config_, {.name = "db2"}), "needs an NQN");
  EXPECT_ERROR(add_host(config_, {.name = "db2", .nqn = host_nqn}), "belongs to host 'db1'");
  EXPECT_ERROR(add_host(config_, {.name = "db2", .nqn = "db2"}), "invalid nqn 'db2'");
  EXPECT_ERROR(add_host(config_, {.name = "db2", .iqn = host_nqn}), "invalid iqn");
  EXPECT_ERROR(add_host(config_, {.name = "db2", .nqn = host_nqn + std::string(200, 'x')}), "223");
  for (uint32_t number = 2; number <= max_host_count; ++number) {
    const std::string name = std::to_string(number);
    ASSERT_OK(add_host(config_, {.name = name, .nqn = host_nqn + name}));
  }
  EXPECT_ERROR(add_host(config_, {.name = "db2", .iqn = "eui.01"}), "limit of 256 hosts");
}

TEST_F(ConfigEdits, RefusesToDrainTheLastController) {
  ASSERT_OK(drain_controller(config_, Slot::a));
  EXPECT_ERROR(drain_controller(config_, Slot::b), "controller a is drained");
  rejoin_controller(config_, Slot::a);
  config_.mutable_upgrade()->set_evacuated_slot(0);
  EXPECT_ERROR(drain_controller(config_, Slot::b), "an upgrade is restarting controller a");
}

TEST_F(ConfigEdits, ValidationNamesEachCorruptField) {
  using Config = wire::ArrayConfig;
  const std::vector<std::pair<const char*, void (*)(Config&)>> corruptions{
      {"slot_count=1", [](Config& config) { config.mutable_slots()->RemoveLast(); }},
      {"slot b: image_port", [](Config& config) { config.mutable_slots(1)->clear_image_port(); }},
      {"shard_count=0", [](Config& config) { config.set_shard_count(0); }},
      {"cache_bytes=0", [](Config& config) { config.set_cache_bytes(0); }},
      {"uuid_length=0", [](Config& config) { config.mutable_volumes(0)->clear_uuid(); }},
      {"duplicate id=2", [](Config& config) { config.mutable_volumes(0)->set_id(2); }},
      {"id=2 is outside", [](Config& config) { config.set_last_volume_id(1); }},
      {"nsid=1025", [](Config& config) { config.mutable_volumes(0)->set_nsid(1025); }},
      {"duplicate nsid=1", [](Config& config) { config.add_released_nsids(1); }},
      {"block size 0", [](Config& config) { config.mutable_volumes(0)->set_block_bytes(0); }},
      {"slot=2", [](Config& config) { config.mutable_volumes(0)->set_preferred_slot(2); }},
      {"extent_bytes", [](Config& config) { config.mutable_volumes(0)->set_size_bytes(tib); }},
      {"volume_id=9", [](Config& config) { config.mutable_hosts(0)->add_volume_ids(9); }},
      {"capacity=0",
       [](Config& config) { config.mutable_volumes(0)->set_journal_record_capacity(0); }},
      {"overlap",
       [](Config& config) { config.mutable_volumes(1)->mutable_extents(0)->set_offset_bytes(0); }},
      {"length_bytes",
       [](Config& config) {
         config.mutable_volumes(1)->mutable_extents(0)->set_length_bytes(-stripe_unit_bytes);
       }},
  };
  add_volumes(2);
  ASSERT_OK(add_host(config_, {.name = "db1", .nqn = host_nqn}));
  ASSERT_OK(validate_array_config(config_, drive_bytes_));
  for (const auto& [expected_text, corrupt_config] : corruptions) {
    Config config = config_;
    corrupt_config(config);
    EXPECT_ERROR(validate_array_config(config, drive_bytes_), expected_text);
  }
}

}  // namespace
}  // namespace dyad
