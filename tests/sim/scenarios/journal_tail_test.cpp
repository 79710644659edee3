// An acknowledged record has its commit mark, so damage to it never looks torn.
#include "common/format/journal_pool_layout.h"
#include "sim/array/home_faults.h"
#include "sim/scenarios/slow_destage_scenario.h"

namespace dyad::sim {
namespace {

class JournalTail : public testing::TestWithParam<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(, JournalTail, testing::Values(2, 3),
                         [](const auto& test) { return test.index == 0 ? "Ring" : "Pool"; });

TEST_P(JournalTail, DamagedRecordKeepsItsLsnIfItsOwnerDiesAtTheAcknowledgement) {
  SlowDestageScenario scenario(
      SlowDestageScenario::make_options(GetParam(), /*has_batteries=*/true));
  SimulatedArray& array = scenario.array;
  scenario.b.kill();
  ASSERT_OK(array.wait_for_message("recovered="));
  ASSERT_OK_AND_ASSIGN(const history::WriteId contents, array.write_block({}));
  scenario.a.cut_power();
  array.get_enclosure().cut_power();
  for (const JournalSector& sector : list_journal_sectors(array)) {
    if (sector.kind == JournalSector::data) {
      damage_sector(array, sector, SectorDamage::bit_flip);
    }
  }

  array.get_enclosure().start();
  scenario.b.start();
  ASSERT_OK(array.run_for(1s));
  EXPECT_EQ(get_recovery_record(array, 1).epoch_starts.back().first_lsn, 2);
  scenario.a.start();
  ASSERT_OK(array.wait_until_settled());
  scenario.expect_contents({}, contents);
}

TEST(JournalTailOfPool, RecordsSurviveAnOutageBetweenTheirReplayAndTheirLoad) {
  constexpr uint64_t write_count = 200;
  for (const Duration outage_duration : {500ms, 6000ms}) {
    SCOPED_TRACE(outage_duration.count());
    SlowDestageScenario scenario(
        SlowDestageScenario::make_options(/*format_level=*/3, /*has_batteries=*/false));
    SimulatedArray& array = scenario.array;
    ASSERT_OK_AND_ASSIGN(const history::WriteId contents, scenario.write_blocks(write_count));
    scenario.cut_power_of_controllers();
    scenario.a.start();
    ASSERT_OK(array.wait_for_message("recovered="));

    array.get_enclosure().get_storage_faults().unreadable_extent = {.length_bytes =
                                                                        simulated_drive_bytes};
    scenario.b.start();
    ASSERT_OK(array.run_for(outage_duration));
    array.heal();
    ASSERT_OK(array.run_for(5s));
    scenario.expect_contents({.block_index = write_count - 1}, contents);
    EXPECT_OK(array.wait_until_settled());
  }
}

// Every fourth drive holds segments of the first shard in the half of controller a.
TEST(JournalTailOfPool, UnreadableDriveWithNoLiveRecordKeepsNoVolumeOffline) {
  for (uint32_t drive_index = 0; drive_index < drive_count; drive_index += 4) {
    SCOPED_TRACE(drive_index);
    ArrayOptions options =
        SlowDestageScenario::make_options(/*format_level=*/3, /*has_batteries=*/false);
    options.enclosure.write_bytes_per_second = 0;
    SlowDestageScenario scenario(options);
    SimulatedArray& array = scenario.array;
    ASSERT_OK(array.write_block({}));
    ASSERT_OK(array.wait_until([&] { return array.get_reservation(1).marker == 1; }));
    scenario.cut_power_of_controllers();
    StorageFaults& faults = array.get_enclosure().get_storage_faults();
    faults.unreadable_extent = array.get_reservation(get_pool_half_id(Slot::a)).extents[0];
    faults.unreadable_drive_index = drive_index;

    scenario.b.start();
    ASSERT_OK(array.write_block({}));
  }
}

// The index drive of the records fails while they are written. Their group drive, and the drive
// `further_drive_index`, fail while they are replayed.
void expect_records_after_outages(uint64_t write_count,
                                  std::optional<uint32_t> further_drive_index) {
  ArrayOptions options =
      SlowDestageScenario::make_options(/*format_level=*/3, /*has_batteries=*/false);
  options.enclosure.write_bytes_per_second = 0;
  SlowDestageScenario scenario(options);
  SimulatedArray& array = scenario.array;
  ASSERT_OK(array.run_for(1s));  // Preallocation decides the order of the segments.
  ASSERT_OK(array.write_block({.block_index = 9}));
  std::map<JournalSector::Kind, uint32_t> drive_indices;
  for (const JournalSector& sector : list_journal_sectors(array)) {
    drive_indices[sector.kind] = sector.range.drive_index;
  }
  ASSERT_OK(array.wait_until([&] { return array.get_reservation(1).marker == 1; }));
  StorageFaults& faults = array.get_enclosure().get_storage_faults();
  faults.failed_drive_index = drive_indices.at(JournalSector::index_entry);
  ASSERT_OK_AND_ASSIGN(const history::WriteId contents, scenario.write_blocks(write_count));
  scenario.cut_power_of_controllers();
  ASSERT_OK(array.run_for(100ms));

  faults.failed_drive_index = drive_indices.at(JournalSector::data);
  if (further_drive_index) {
    faults.unreadable_extent = array.get_reservation(get_pool_half_id(Slot::a)).extents[0];
    faults.unreadable_drive_index = further_drive_index;
  }
  scenario.a.start();
  scenario.b.start();
  ASSERT_OK(array.run_for(3s));
  array.heal();
  ASSERT_OK(array.wait_until_settled());
  scenario.expect_contents({.block_index = write_count - 1}, contents);
}

TEST(JournalTailOfPool, RecordSurvivesOutagesOfItsIndexDriveAndThenOfItsGroupDrive) {
  for (const uint64_t write_count : {1U, 2U}) {
    SCOPED_TRACE(write_count);
    expect_records_after_outages(write_count, std::nullopt);
  }
}

TEST(JournalTailOfPool, RecordSurvivesAnOutageOfItsGroupDriveAndItsCommitMarkDrive) {
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    SCOPED_TRACE(drive_index);
    expect_records_after_outages(1, drive_index);
  }
}

TEST(JournalTailOfPool, ManyRecordsWithoutDataAreLostTogether) {
  SlowDestageScenario scenario(
      SlowDestageScenario::make_options(/*format_level=*/3, /*has_batteries=*/false));
  SimulatedArray& array = scenario.array;
  constexpr BlockAddress last_block{.volume_id = 1, .block_index = 99};
  HomeFaults faults(array);
  faults.allow_all_losses();
  array.get_enclosure().get_storage_faults().failing_extent =
      array.get_reservation(1).extents.front();
  ASSERT_OK(scenario.write_blocks(last_block.block_index + 1));
  scenario.a.replace_with_spare();
  scenario.b.replace_with_spare();
  array.get_enclosure().kill();
  for (const JournalSector& sector : list_journal_sectors(array)) {
    if (sector.kind == JournalSector::data) {
      damage_sector(array, sector, SectorDamage::zeros);
    }
  }
  array.heal();

  // Each record waits 2 s for the partner's copy.
  ASSERT_OK(array.poll_until(
      [&] {
        return array.get_reservation(1).marker > last_block.block_index && array.is_redundant();
      },
      10s));
  scenario.expect_contents(last_block, lost_contents);
}

}  // namespace
}  // namespace dyad::sim
