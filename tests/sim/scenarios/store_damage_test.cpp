// At format level 4, the damage that causes known issues of the lower levels loses nothing.
#include "sim/scenarios/slow_destage_scenario.h"

namespace dyad::sim {
namespace {

constexpr uint64_t written_block_count = 24;

// The parameter is the first of two damaged drives.
class StoreDamage : public testing::TestWithParam<uint32_t>, protected SlowDestageScenario {
 protected:
  StoreDamage() : SlowDestageScenario(make_damage_options()) {}

  static ArrayOptions make_damage_options() {
    return {.volumes = {{.size_bytes = 256 * mib, .unused_bytes = 255 * mib}},
            .cache_bytes = mib,
            .shard_count = 1,
            .format_level = store_format_level};
  }

  void write_all_blocks() {
    for (uint64_t index = 0; index < written_block_count; ++index) {
      ASSERT_OK_AND_ASSIGN(contents[index], array.write_block({1, index}));
    }
  }

  void expect_all_contents() {
    for (uint64_t index = 0; index < written_block_count; ++index) {
      expect_contents({1, index}, contents[index]);
    }
  }

  Status wait_for_checkpoint() {
    const Lsn lsn = array.get_reservation(1).marker;
    RETURN_IF_ERROR(array.wait_until([&] { return array.get_reservation(1).marker > lsn; }, 5s));
    return array.run_for(2s);
  }

  // Only the journal has the blocks' latest contents afterwards.
  void journal_all_blocks_and_kill_owner() {
    b.kill();
    ASSERT_OK(wait_for_mode(VolumeMode::solo));
    const Lsn checkpoint_lsn = array.get_reservation(1).marker;
    write_all_blocks();
    a.kill();
    ASSERT_EQ(array.get_reservation(1).marker, checkpoint_lsn);
  }

  void replace_drives(const SimulatedDrives& source) {
    for (const uint32_t drive_index : drive_indexes) {
      drives.copy_drive(drive_index, source);
    }
  }

  void restart_without_caches() {
    a.replace_with_spare();
    b.replace_with_spare();
    b.start();
    ASSERT_OK(array.run_for(2s));
  }

  const std::array<uint32_t, 2> drive_indexes{GetParam(), (GetParam() + 1) % drive_count};
  SimulatedDrives& drives = array.get_enclosure().get_media().drives;
  StorageFaults& faults = array.get_enclosure().get_storage_faults();
  std::array<history::WriteId, written_block_count> contents{};
};
INSTANTIATE_TEST_SUITE_P(Drives, StoreDamage, testing::Range(0U, drive_count, 2U));

TEST_P(StoreDamage, TwoBlankDrivesLoseNoBlockAndNoJournalRecord) {
  write_all_blocks();
  ASSERT_OK(wait_for_checkpoint());
  ASSERT_OK_AND_ASSIGN(const history::WriteId destaged_contents, array.write_block({1, 100}));
  ASSERT_OK(wait_for_checkpoint());
  journal_all_blocks_and_kill_owner();
  replace_drives({});
  restart_without_caches();
  expect_all_contents();
  expect_contents({1, 100}, destaged_contents);
}

TEST_P(StoreDamage, TwoFailedDrivesDoNotBlockTheReplay) {
  journal_all_blocks_and_kill_owner();
  faults.failed_drive_index = drive_indexes[0];
  faults.unreadable_extent = {0, simulated_drive_bytes};
  faults.unreadable_drive_index = drive_indexes[1];
  restart_without_caches();
  expect_all_contents();
}

TEST_P(StoreDamage, CorruptionThatKeepsTheCrc32cOfTheJournalIsRepaired) {
  std::vector<DriveRange> written_ranges;
  array.get_enclosure().set_write_fault_selector([&](const DriveRange& range) {
    if (std::ranges::count(drive_indexes, range.drive_index) > 0) {
      written_ranges.push_back(range);
    }
    return WriteFault();
  });
  journal_all_blocks_and_kill_owner();
  array.get_enclosure().set_write_fault_selector(nullptr);
  constexpr std::array<uint8_t, 5> polynomial{0xf1, 0x76, 0xec, 0x05, 0x01};
  for (const DriveRange& range : written_ranges) {
    std::vector<std::byte> data(range.length_bytes);
    drives.read_range(range, data);
    for (size_t index = 0; index < polynomial.size(); ++index) {
      data[data.size() / 2 + index] ^= std::byte{polynomial.at(index)};
    }
    drives.write_range(range, data);
  }
  restart_without_caches();
  expect_all_contents();
}

TEST_P(StoreDamage, TwoDrivesThatMissWritesAndALargeDiscardReviveNothing) {
  write_all_blocks();
  ASSERT_OK(wait_for_checkpoint());
  const SimulatedDrives old_drives = drives;
  ASSERT_OK(array.run_io({OperationType::deallocate, 1, 0, 128 * mib}));
  contents.fill(history::zero_contents);
  ASSERT_OK_AND_ASSIGN(contents[0], array.write_block({}));
  ASSERT_OK(wait_for_checkpoint());
  b.kill();
  ASSERT_OK(wait_for_mode(VolumeMode::solo));
  a.kill();
  replace_drives(old_drives);
  restart_without_caches();
  expect_all_contents();
}

TEST_P(StoreDamage, FailedDriveLeavesNoDiscardUnprotectedOrUnreadable) {
  write_all_blocks();
  ASSERT_OK(wait_for_checkpoint());
  ASSERT_OK(array.run_io({OperationType::deallocate, 1, 0, 128 * mib}));
  contents.fill(history::zero_contents);
  faults.failed_drive_index = drive_indexes[0];
  a.get_cache().fail_battery();
  ASSERT_OK(wait_for_mode(VolumeMode::journaled));
  ASSERT_OK(array.poll_until([this] { return is_complete_on_drives(); }, 5s));
  restart_without_caches();
  expect_all_contents();
}

// The parameter selects the write at which the power fails. Both caches are lost with it, and the
// volume is mirrored, so nothing can repeat the destage.
TEST_P(StoreDamage, RecoveryAfterATornDestageFindsEachBlockWhole) {
  write_all_blocks();
  ASSERT_OK(wait_for_checkpoint());
  const auto old_contents = contents;
  write_all_blocks();
  uint32_t write_count = 0;
  const uint32_t first_torn_count = GetParam() / 4 + 1;
  array.get_enclosure().set_write_fault_selector([&](const DriveRange& /*range*/) {
    return ++write_count < first_torn_count
               ? WriteFault()
               : WriteFault{.kind = WriteFault::torn, .length_bytes = sector_bytes};
  });
  ASSERT_OK(array.wait_until([&] { return write_count >= first_torn_count; }, 5s));
  array.get_enclosure().kill();
  array.get_enclosure().set_write_fault_selector(nullptr);
  array.get_enclosure().start();
  ASSERT_OK(recover_without_caches());
  for (uint64_t index = 0; index < written_block_count; ++index) {
    expect_contents({1, index}, old_contents[index]);
  }
}

}  // namespace
}  // namespace dyad::sim
