// A gap in the journal's metadata is not the end of the log.
#include "common/format/journal_pool_layout.h"
#include "sim/scenarios/slow_destage_scenario.h"

namespace dyad::sim {
namespace {

// Starts b, and returns the LSN of volume 1 that it reports as damaged.
StatusOr<Lsn> boot_until_damage_report(SlowDestageScenario& scenario) {
  const auto get_damaged_lsn = [&] {
    ControlPlane* control_plane = scenario.b.get_control_plane();
    return control_plane != nullptr ? control_plane->get_view().volumes.at(1).damaged_journal_lsn
                                    : 0;
  };
  scenario.b.start();
  RETURN_IF_ERROR(scenario.array.poll_until([&] { return get_damaged_lsn() != 0; }, 2s));
  return get_damaged_lsn();
}

TEST(JournalGap, DamagedDataIsNotTornWhileItsIndexIsUnreadable) {
  SlowDestageScenario scenario(
      SlowDestageScenario::make_options(level_3_version, /*has_batteries=*/true));
  SimulatedArray& array = scenario.array;
  scenario.b.kill();
  ASSERT_OK(scenario.wait_for_mode(VolumeMode::solo));
  ASSERT_OK(array.write_block({}));
  scenario.a.kill();
  StorageFaults& faults = array.get_enclosure().get_storage_faults();
  faults.unreadable_extent = array.get_reservation(get_pool_half_id(Slot::a)).extents[0];
  for (const JournalSector& sector : list_journal_sectors(array)) {
    if (sector.kind == JournalSector::data) {
      damage_sector(array, sector, SectorDamage::bit_flip);
    } else if (sector.kind == JournalSector::index_entry) {
      faults.unreadable_drive_index = sector.range.drive_index;
    }
  }
  ASSERT_OK_AND_ASSIGN(const Lsn damaged_lsn, boot_until_damage_report(scenario));
  EXPECT_EQ(damaged_lsn, 1);
}

}  // namespace
}  // namespace dyad::sim
