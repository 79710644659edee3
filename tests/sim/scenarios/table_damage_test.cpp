// A stale, destroyed or unreadable copy of a table sector loses no block, and hides no lost write.
#include "common/base/checksum.h"
#include "common/config/volume_edits.h"
#include "common/format/checksum_table.h"
#include "sim/scenarios/home_scenario.h"

namespace dyad::sim {
namespace {

class TableDamageTest : public testing::Test, protected HomeScenario {
 protected:
  void SetUp() override {
    ASSERT_OK(write_home(tested_block));
    old_page = faults.read_range(faults.locate_page(tested_block));
    old_sector = read_copy(0);
    write_id = array.write_block(tested_block).value();
    ASSERT_OK(wait_until_destaged());
  }

  DriveRange locate_copy(uint32_t copy_index) const {
    return faults.locate_table_sector(tested_block, copy_index);
  }

  std::vector<std::byte> read_copy(uint32_t copy_index) const {
    return faults.read_range(locate_copy(copy_index));
  }

  Status wait_for_repair() {
    return array.poll_until([&] { return read_copy(0) == read_copy(1); }, 3 * test_scrub_interval);
  }

  std::vector<std::byte> old_page;
  std::vector<std::byte> old_sector;
  history::WriteId write_id{};
};

TEST_F(TableDamageTest, DestroyedOrStaleCopyLosesNoBlockAndIsRepairedByTheScrub) {
  const std::vector<std::byte> garbage(sector_bytes, std::byte{0x5a});
  for (const auto& contents : {garbage, std::vector<std::byte>(sector_bytes), old_sector}) {
    for (const uint32_t copy_index : {0, 1}) {
      faults.overwrite_range(locate_copy(copy_index), contents);
      ASSERT_OK(change_owner());
      ASSERT_EQ(array.read_block(tested_block).value(), write_id);
      ASSERT_OK(wait_for_repair());
    }
  }
}

TEST_F(TableDamageTest, LostWritesOfABlockAndOfEitherCopyCauseAMediaError) {
  faults.overwrite_range(faults.locate_page(tested_block), old_page);
  faults.allow_loss(tested_block);
  for (const uint32_t copy_index : {0, 1}) {
    faults.overwrite_range(locate_copy(copy_index), old_sector);
    ASSERT_OK(change_owner());
    ASSERT_EQ(array.read_block(tested_block).value(), lost_contents);
    ASSERT_OK(wait_for_repair());
  }
}

TEST_F(TableDamageTest, FailedDriveOfEitherCopyLeavesTheBlockReadable) {
  StorageFaults& storage_faults = array.get_enclosure().get_storage_faults();
  for (const uint32_t copy_index : {0, 1}) {
    ASSERT_OK(change_owner());
    storage_faults.failed_drive_index = locate_copy(copy_index).drive_index;
    EXPECT_EQ(array.read_block(tested_block).value(), write_id);
    storage_faults.failed_drive_index.reset();
  }
}

TEST_F(TableDamageTest, BadSectorOfEitherCopyIsRewrittenAndLosesNoBlock) {
  std::optional<DriveRange>& bad_range = array.get_enclosure().get_media().bad_range;
  for (const uint32_t copy_index : {0, 1}) {
    ASSERT_OK(change_owner());
    bad_range = locate_copy(copy_index);
    ASSERT_OK(array.poll_until([&] { return !bad_range; }, 30s));
    ASSERT_OK(workload.stop_and_verify());
  }
}

TEST_F(TableDamageTest, DestageIntoTheReserveLeavesTheSecondCopyToTheScrub) {
  const std::vector<std::byte> second_copy = read_copy(1);
  StorageFaults& storage_faults = array.get_enclosure().get_storage_faults();
  // The failed drive delays the destage until the controllers know of the exhaustion.
  storage_faults.failed_drive_index = faults.locate_page(tested_block).drive_index;
  write_id = array.write_block(tested_block).value();
  storage_faults.is_space_exhausted = true;
  ASSERT_OK(array.poll_until([&] { return get_owner_view().enclosure.space.is_exhausted; }, 5s));
  storage_faults.failed_drive_index.reset();
  ASSERT_OK(wait_until_destaged());
  ASSERT_OK(change_owner());
  EXPECT_EQ(array.read_block(tested_block).value(), write_id);
  EXPECT_TRUE(read_copy(1) == second_copy);

  storage_faults = {};
  EXPECT_OK(wait_for_repair());
}

TEST_F(TableDamageTest, ScrubAddsTheDigestToAnEntryOfEarlierFirmware) {
  const uint32_t seed = compute_crc32c(view_bytes(array.get_stored_config().volumes(0).uuid()));
  const std::array<uint64_t, 2> binding{tested_block.block_index, 0};
  const PageEntry legacy_entry{
      .checksum = compute_crc32c(faults.read_range(faults.locate_page(tested_block))) ^
                  compute_crc32c(view_struct(binding), seed)};
  const size_t entry_offset = faults.locate_page(tested_block).offset_bytes % stripe_unit_bytes /
                              page_bytes * page_entry_bytes;
  faults.overwrite_range(locate_copy(1), old_sector);
  std::ranges::copy(view_struct(legacy_entry), &old_sector[entry_offset]);
  faults.overwrite_range(locate_copy(0), old_sector);
  ASSERT_OK(change_owner());
  EXPECT_EQ(array.read_block(tested_block).value(), write_id);

  EXPECT_OK(array.poll_until(
      [&] {
        TableCopies copies{};
        std::memcpy(copies.data(), read_copy(0).data(), sector_bytes);
        TableSector sector = PageChecksums(seed).merge_copies(0, copies).sector;
        return sector.get_entry(entry_offset).has_digest();
      },
      3 * test_scrub_interval));
}

TEST_F(TableDamageTest, VolumeWithoutRoomForASecondCopyGetsOneAtItsNextResize) {
  constexpr uint64_t size_bytes = 2 * gib;
  ASSERT_OK(run_command(
      administrator.submit_edit("resize with no new metadata", [](wire::ArrayConfig& config) {
        const ExtentConfigs metadata_extents = config.volumes(0).metadata_extents();
        RETURN_IF_ERROR(resize_volume(config, simulated_drive_bytes, "vol1", size_bytes));
        *config.mutable_volumes(0)->mutable_metadata_extents() = metadata_extents;
        return Status();
      })));
  ASSERT_OK(change_owner());
  EXPECT_EQ(array.read_block(tested_block).value(), write_id);
  ASSERT_OK(run_command(administrator.resize_volume(1, size_bytes + page_bytes)));
  ASSERT_OK(wait_for_repair());

  faults.corrupt_range(locate_copy(0));
  ASSERT_OK(change_owner());
  EXPECT_EQ(array.read_block(tested_block).value(), write_id);
}

}  // namespace
}  // namespace dyad::sim
