// A gap in the journal's metadata is not the end of the log.
#include "common/format/journal_pool_layout.h"
#include "controller/datapath/journal/ring_format.h"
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

// Stores the descriptor of a discard that followed the commit of all earlier records.
void store_ring_descriptor(SimulatedArray& array, Lsn lsn) {
  const VolumeLayout ring{.journal_record_capacity = array.get_options().journal_record_capacity,
                          .extents = array.get_reservation(1).extents};
  DescriptorSector sector{};
  RecordDescriptor& descriptor = sector[lsn % descriptors_per_sector];
  descriptor = {.lsn = lsn,
                .volume_id = 1,
                .epoch = get_recovery_record(array, 1).get_established_epoch(),
                .kind = RecordKind::zero_range,
                .commit_distance = 1,
                .argument = 1};
  descriptor.update_checksum();
  const DriveRange range = ring.map_prefix(
      ring.get_descriptor_address(round_down(lsn, descriptors_per_sector)), sector_bytes);
  array.get_enclosure().get_media().drives.write_range(range, view_struct(sector));
}

TEST(JournalGap, LongGapInARingIsDamage) {
  for (const auto& [gap_start_lsn, gap_end_lsn] : {std::pair<Lsn, Lsn>(2, 15000), {1, 8192}}) {
    SCOPED_TRACE(gap_end_lsn);
    ArrayOptions options =
        SlowDestageScenario::make_options(factory_version, /*has_batteries=*/true);
    options.journal_record_capacity = 16384;
    SlowDestageScenario scenario(options);
    scenario.b.kill();
    ASSERT_OK(scenario.wait_for_mode(VolumeMode::solo));
    scenario.a.kill();
    for (Lsn lsn = 1; lsn < gap_start_lsn; ++lsn) {
      store_ring_descriptor(scenario.array, lsn);
    }
    store_ring_descriptor(scenario.array, gap_end_lsn);
    ASSERT_OK_AND_ASSIGN(const Lsn damaged_lsn, boot_until_damage_report(scenario));
    EXPECT_EQ(damaged_lsn, gap_start_lsn);
  }
}

}  // namespace
}  // namespace dyad::sim
