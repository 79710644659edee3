#include <gtest/gtest.h>

#include <set>

#include "common/config/feature_use.h"
#include "common/config/secret_sealer.h"
#include "common/config/stored_config.h"
#include "common/config/volume_deletion.h"
#include "common/protocol/enclosure.pb.h"
#include "support/status_assertions.h"
#include "support/store_array_config.h"

namespace dyad {
namespace {

class StoreEdits : public testing::Test {
 protected:
  Status add_volume(const VolumeSpec& spec) {
    return create_volume(config_, test_store_drive_bytes, spec,
                         SeededBytes(config_.volumes_size()));
  }
  const wire::VolumeConfig& get_volume(std::string_view name) const {
    return *find_volume(config_, name).value();
  }
  PartitionId get_partition_of(std::string_view name) const {
    return get_partition_id(config_, get_volume(name));
  }
  PartitionLoads make_loads_that_favor(std::string_view name) const {
    PartitionLoads loads;
    for (const wire::PartitionConfig& partition : config_.store().partitions()) {
      loads[partition.id()].load_percent = partition.id() == get_partition_of(name) ? 5 : 40;
    }
    return loads;
  }
  Status validate_config() const { return validate_array_config(config_, test_store_drive_bytes); }

  static StatusOr<uint64_t> compute_capacity(uint32_t device_count, uint32_t parity_count) {
    StoreSpec spec = make_test_store_spec();
    spec.geometry->parity_count = parity_count;
    for (uint32_t index = 0; index < drive_count; ++index) {
      spec.device_indexes.push_back(index % device_count);
    }
    wire::ArrayConfig config = make_test_array_config();
    RETURN_IF_ERROR(create_store(config, spec));
    return compute_usable_bytes(config);
  }

  wire::ArrayConfig config_ = make_test_store_config(8);
};

TEST_F(StoreEdits, NewVolumesFillThePartitionsEvenlyWithConsecutiveIds) {
  ASSERT_OK(validate_config());
  std::map<PartitionId, int> volume_counts;
  std::set<std::string> keys;
  for (uint32_t id = 1; const wire::VolumeConfig& volume : config_.volumes()) {
    EXPECT_EQ(volume.preferred_slot(), (id + 1) % 2);
    EXPECT_EQ(volume.id(), id++);
    EXPECT_TRUE(list_volume_extents(volume).empty());
    ++volume_counts[get_partition_id(config_, volume)];
    keys.insert(find_family(config_.store(), volume.family_id())->key());
  }
  EXPECT_EQ(keys.size(), 8);
  for (const wire::PartitionConfig& partition : config_.store().partitions()) {
    EXPECT_EQ(volume_counts[partition.id()], 2);
    EXPECT_EQ(partition.regions_size(), 4);
  }
}

TEST_F(StoreEdits, ANewVolumeAvoidsLoadedPartitionsAndSkipsIdsOfOtherShards) {
  const PartitionLoads loads = make_loads_that_favor("vol2");
  ASSERT_OK(add_volume({.name = "new", .size_bytes = mib, .partition_loads = loads}));
  EXPECT_EQ(get_partition_of("new"), get_partition_of("vol2"));
  EXPECT_EQ(get_volume("new").id(), 10);
  EXPECT_OK(validate_config());
}

TEST_F(StoreEdits, SkippingIdsOfOtherShardsNeverPassesTheLimitOfTheMap) {
  config_.set_last_volume_id(max_new_volume_id - 1);
  // The last ID belongs to the shard of vol2.
  const PartitionLoads loads = make_loads_that_favor("vol1");
  EXPECT_TRUE(absl::IsResourceExhausted(
      add_volume({.name = "new", .size_bytes = mib, .partition_loads = loads})));
}

TEST_F(StoreEdits, FreeSpaceChoosesThePartitionOnlyOnceThePoolHasNoRegion) {
  const PartitionLoads loads{{get_partition_of("vol2"), {.free_bytes = gib}}};
  wire::ArrayConfig original = config_;
  ASSERT_OK(add_volume({.name = "new", .size_bytes = mib, .partition_loads = loads}));
  EXPECT_NE(get_partition_of("new"), get_partition_of("vol2"));

  config_ = std::move(original);
  for (const Extent& region : list_free_regions(config_)) {
    *config_.mutable_store()->mutable_partitions(0)->add_regions() = to_extent_config(region);
  }
  ASSERT_OK(add_volume({.name = "new", .size_bytes = mib, .partition_loads = loads}));
  EXPECT_EQ(get_partition_of("new"), get_partition_of("vol2"));
}

TEST_F(StoreEdits, AMoveTakesThePartitionsOtherVolumesAlong) {
  ASSERT_OK(move_volume(config_, "vol1", Slot::b));
  EXPECT_EQ(list_volumes_moving_with(config_, get_volume("vol1")),
            std::vector<std::string>{"vol5"});
  EXPECT_EQ(get_volume("vol5").preferred_slot(), 1);
  EXPECT_EQ(get_volume("vol3").preferred_slot(), 0);
  EXPECT_OK(validate_config());
}

TEST_F(StoreEdits, ARequestedOwnerNeverMovesOtherVolumes) {
  ASSERT_OK(move_volume(config_, "vol1", Slot::b));
  ASSERT_OK(move_volume(config_, "vol3", Slot::b));
  const VolumeSpec spec{.name = "new", .size_bytes = mib, .preferred_slot = Slot::a};
  EXPECT_TRUE(absl::IsFailedPrecondition(add_volume(spec)));

  const PartitionId emptied_id = get_partition_of("vol3");
  ASSERT_OK(delete_volume(config_, "vol3", false));
  ASSERT_OK(delete_volume(config_, "vol7", false));
  ASSERT_OK(add_volume(spec));
  EXPECT_EQ(get_partition_of("new"), emptied_id);
  EXPECT_EQ(get_volume("new").preferred_slot(), 0);
  EXPECT_OK(validate_config());
}

TEST_F(StoreEdits, UsableCapacityExcludesParityOneDeviceWorkingSpaceAndThreeCaches) {
  // Each of four partitions has a root extent, a region and 64 segments of 12 units. The slack
  // covers regions of up to 2.5% of a drive.
  constexpr uint64_t shared_bytes =
      test_store_drive_bytes - 4 * (64 * kib + mib + 2 * mib) + test_store_drive_bytes / 40;
  const auto get_expected_bytes = [](uint64_t data_bytes) {
    return round_down((data_bytes - 3 * mib) * 4 / 5, page_bytes);
  };
  EXPECT_EQ(*compute_capacity(24, 2), get_expected_bytes(23 * shared_bytes / 12 * 10));
  EXPECT_EQ(*compute_capacity(8, 2), get_expected_bytes(15 * shared_bytes));
  EXPECT_EQ(*compute_capacity(5, 2), get_expected_bytes(8 * shared_bytes));
  constexpr uint64_t narrow_shared_bytes = shared_bytes + 4 * (2 * mib - 2 * mib * 10 / 12);
  EXPECT_EQ(*compute_capacity(1, 0), get_expected_bytes(24 * narrow_shared_bytes));
  EXPECT_TRUE(get_message(compute_capacity(4, 2).status())
                  .starts_with("parity needs 5 devices, and the enclosure has 4"));
}

TEST_F(StoreEdits, SizesExceedTheUsableCapacityOnlyWithOvercommitment) {
  const uint64_t free_bytes = compute_usable_bytes(config_) - 8 * mib;
  ASSERT_OK(add_volume({.name = "large", .size_bytes = free_bytes}));
  const std::string full_config = config_.SerializeAsString();
  EXPECT_TRUE(absl::IsResourceExhausted(add_volume({.name = "extra", .size_bytes = 1})));
  EXPECT_TRUE(absl::IsResourceExhausted(
      resize_volume(config_, test_store_drive_bytes, "vol1", mib + sector_bytes)));
  EXPECT_EQ(config_.SerializeAsString(), full_config);

  ASSERT_OK(set_overcommitment(config_, true));
  ASSERT_OK(add_volume({.name = "extra", .size_bytes = max_volume_bytes}));
  EXPECT_OK(validate_config());
  EXPECT_TRUE(absl::IsFailedPrecondition(set_overcommitment(config_, false)));
  ASSERT_OK(delete_volume(config_, "extra", false));
  EXPECT_OK(set_overcommitment(config_, false));
}

TEST_F(StoreEdits, VolumesOfBothLayoutsCoexist) {
  config_ = make_test_array_config();
  add_test_volumes(config_, 1);
  ASSERT_OK(create_store(config_, make_test_store_spec()));
  add_test_volumes(config_, 1);
  ASSERT_OK(resize_volume(config_, test_store_drive_bytes, "vol1", 32 * mib));
  EXPECT_FALSE(is_in_store(get_volume("vol1")));
  EXPECT_TRUE(is_in_store(get_volume("vol2")));
  EXPECT_OK(validate_config());
}

TEST_F(StoreEdits, ValidationNamesEachBrokenInvariant) {
  using Config = wire::ArrayConfig;
  const std::vector<std::pair<std::string, std::function<void(Config&)>>> cases{
      {"format level 3", [](Config& config) { config.set_format_level(3); }},
      {"preferred_slot", [](Config& config) { config.mutable_volumes(0)->set_preferred_slot(1); }},
      {"shard", [](Config& config) { config.mutable_volumes(0)->set_family_id(3); }},
      {"family_id=99", [](Config& config) { config.mutable_volumes(0)->set_family_id(99); }},
      {"extent_count", [](Config& config) { config.mutable_volumes(0)->add_extents(); }},
      {"key_length",
       [](Config& config) { config.mutable_store()->mutable_families(0)->clear_key(); }},
      {"drive_count", [](Config& config) { config.mutable_store()->add_drives(); }},
      {"overlap", [](Config& config) {
         *config.mutable_store()->mutable_partitions(0)->add_regions() =
             config.store().partitions(1).regions(0);
       }}};
  for (const auto& [expected_text, damage_config] : cases) {
    config_ = make_test_store_config(8);
    damage_config(config_);
    EXPECT_NE(get_message(validate_config()).find(expected_text), std::string::npos)
        << expected_text << ": " << validate_config();
  }
}

class StoredStore : public StoreEdits {
 protected:
  static constexpr const char* secret = "the secret of the array";

  std::string seal_config() {
    CHECK(SecretSealer(secret).seal_secrets(config_, SeededBytes()).ok());
    return serialize_stored_config(config_);
  }
};

TEST_F(StoredStore, KeysAreStoredOnlySealed) {
  const std::string value = seal_config();
  for (const wire::FamilyConfig& family : config_.store().families()) {
    EXPECT_EQ(value.find(family.key().substr(0, 8)), std::string::npos);
  }
  wire::ArrayConfig stored = decode_stored_config(value).value();
  ASSERT_OK(validate_array_config(stored, test_store_drive_bytes));
  EXPECT_FALSE(SecretSealer("another secret, of equal use").open_secrets(stored).ok());
  ASSERT_OK(SecretSealer(secret).open_secrets(stored));
  EXPECT_EQ(stored.SerializeAsString(), config_.SerializeAsString());
}

TEST_F(StoredStore, ADeletionRemovesTheKeyFromTheSealedSecrets) {
  const wire::ArrayConfig before = decode_stored_config(seal_config()).value();
  ASSERT_OK(delete_volume(config_, "vol2", false));
  wire::ArrayConfig after = decode_stored_config(seal_config()).value();
  *after.mutable_store() = before.store();
  EXPECT_EQ(get_message(SecretSealer(secret).open_secrets(after)),
            "the sealed secrets lack the key of family_id=2");
}

TEST_F(StoredStore, AKeyMustMatchItsCheckValue) {
  config_.mutable_store()->mutable_families(0)->mutable_key()->back() ^= 1;
  wire::ArrayConfig stored = decode_stored_config(seal_config()).value();
  EXPECT_TRUE(absl::IsDataLoss(SecretSealer(secret).open_secrets(stored)));
}

TEST_F(StoredStore, AnOfflineDeletionKeepsTheOtherKeys) {
  wire::ArrayConfig stored = decode_stored_config(seal_config()).value();
  ASSERT_OK(delete_volume(stored, "vol1", false));
  ASSERT_OK(SecretSealer(secret).open_secrets(stored));
  EXPECT_EQ(stored.store().families(0).key(), config_.store().families(1).key());
}

TEST_F(StoredStore, AResetOfTheCredentialsCannotDestroyTheKeys) {
  wire::ArrayConfig stored = decode_stored_config(seal_config()).value();
  replace_lost_secrets(stored, {});
  EXPECT_TRUE(absl::IsFailedPrecondition(SecretSealer(secret).seal_secrets(stored, SeededBytes())));
}

TEST_F(StoredStore, TheEnclosureFindsTheVolumeIds) {
  ASSERT_OK(delete_volume(config_, "vol8", false));
  ASSERT_OK(retain_volume(config_, "vol7", false, 0));
  wire::VolumeInventory inventory;
  ASSERT_TRUE(inventory.ParseFromString(seal_config()));
  EXPECT_EQ(inventory.nested_config().volumes_size(), 6);
  ASSERT_EQ(inventory.nested_config().store().deleted_volumes_size(), 1);
  EXPECT_EQ(inventory.nested_config().store().deleted_volumes(0).id(), 7);
  EXPECT_EQ(inventory.nested_config().last_volume_id(), 8);
}

TEST_F(StoredStore, TheStubIsAValidConfigurationWithoutVolumes) {
  wire::ArrayConfig stub;
  ASSERT_TRUE(stub.ParseFromString(seal_config()));
  EXPECT_OK(validate_array_config(stub, test_store_drive_bytes));
  EXPECT_EQ(stub.format_level(), 4);
  EXPECT_EQ(stub.volumes_size(), 0);

  stub.set_format_level(5);
  stub.set_nested_config("a later format");
  EXPECT_EQ(decode_stored_config(stub.SerializeAsString())->uuid(), config_.uuid());
  stub.set_format_level(4);
  EXPECT_FALSE(decode_stored_config(stub.SerializeAsString()).ok());
}

}  // namespace
}  // namespace dyad
