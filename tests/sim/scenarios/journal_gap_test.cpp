// A gap in the journal's metadata is not the end of the log.
#include <gtest/gtest-spi.h>

#include "common/config/volume_edits.h"
#include "common/format/journal_pool_layout.h"
#include "controller/datapath/journal/ring_format.h"
#include "controller/datapath/journal_pool/pool_format.h"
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
      SlowDestageScenario::make_options(/*format_level=*/3, /*has_batteries=*/true));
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

void expect_damage_at_ring_gap(uint64_t capacity, Lsn gap_start_lsn, Lsn gap_end_lsn) {
  SCOPED_TRACE(gap_end_lsn);
  ArrayOptions options =
      SlowDestageScenario::make_options(/*format_level=*/2, /*has_batteries=*/true);
  options.journal_record_capacity = capacity;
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

TEST(JournalGap, LongGapInARingIsDamage) {
  expect_damage_at_ring_gap(16384, 2, 15000);
  expect_damage_at_ring_gap(16384, 1, 8192);
}

TEST(JournalGap, GapOfAnyLengthInASparseRingIsDamage) {
  constexpr uint64_t capacity = 1 << 20;
  expect_damage_at_ring_gap(capacity, 1, 15000);
  expect_damage_at_ring_gap(capacity, 2, capacity - 200);
}

TEST(KnownIssue, LongGapInARingOnDrivesWithoutHolesEndsTheLog) {
  constexpr uint64_t capacity = 1 << 20;
  ArrayOptions options =
      SlowDestageScenario::make_options(/*format_level=*/2, /*has_batteries=*/true);
  options.journal_record_capacity = capacity;
  options.enclosure.max_protocol_version = 1;
  SlowDestageScenario scenario(options);
  scenario.b.kill();
  ASSERT_OK(scenario.wait_for_mode(VolumeMode::solo));
  scenario.a.kill();
  store_ring_descriptor(scenario.array, 1);
  store_ring_descriptor(scenario.array, capacity - 200);
  const Status status = boot_until_damage_report(scenario).status();
  ASSERT_OK(scenario.array.read_block({}));
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(status.ok()), "status");
}

// Both controllers have lost power, and one segment of the pool holds the only copy of each block.
class SegmentDamage : public testing::Test, protected SlowDestageScenario {
 protected:
  static constexpr BlockAddress last_block{.block_index = 5};

  SegmentDamage()
      : SlowDestageScenario(make_options(/*format_level=*/3, /*has_batteries=*/false)) {}

  void SetUp() override {
    ASSERT_OK_AND_ASSIGN(contents_, write_blocks(last_block.block_index + 1));
    cut_power_of_controllers();
    for (const JournalSector& sector : list_journal_sectors(array)) {
      if (sector.kind == JournalSector::segment_header &&
          sector.lsn == last_block.block_index + 1) {
        headers_.push_back(sector.range);
      }
    }
    ASSERT_EQ(headers_.size(), 2);
  }

  void zero_first_pages(DriveRange header) {
    header.length_bytes = 2 * page_bytes;
    array.get_enclosure().get_media().drives.write_range(
        header, std::vector<std::byte>(header.length_bytes));
  }

  void store_free_header(const DriveRange& range) {
    SegmentHeader header{.half_epoch = 1, .sequence = 1};
    update_checksum(header);
    array.get_enclosure().get_media().drives.write_range(range, view_struct(header));
  }

  void expect_last_block_after_outage(uint32_t drive_index) {
    array.get_enclosure().get_storage_faults().failed_drive_index = drive_index;
    b.start();
    ASSERT_OK(array.run_for(1s));
    array.get_enclosure().get_storage_faults() = {};
    ASSERT_OK(array.run_for(6s));
    expect_contents(last_block, contents_);
  }

  history::WriteId contents_{};
  std::vector<DriveRange> headers_;  // The segment's, and the index's.
};

TEST_F(SegmentDamage, IndexFindsTheRecordsOfAZeroedSegmentStart) {
  zero_first_pages(headers_[0]);
  damage_sector(array, {.range = headers_[1]}, SectorDamage::zeros);
  b.start();
  expect_contents(last_block, contents_);
}

TEST_F(SegmentDamage, ContentsAfterTwoZeroedStartsAreDamage) {
  zero_first_pages(headers_[0]);
  zero_first_pages(headers_[1]);
  EXPECT_OK(boot_until_damage_report(*this));
}

TEST_F(SegmentDamage, StraySectorInASegmentThatWasNeverOpenedIsNoDamage) {
  const JournalPoolLayout pool = get_journal_pool_layout(array.get_stored_config());
  const VolumeLayout half{.extents = array.get_reservation(get_pool_half_id(Slot::a)).extents};
  SimulatedDrives& drives = array.get_enclosure().get_media().drives;
  int stray_sector_count = 0;
  for (uint32_t number = 0; number < pool.shard_count * pool.segments_per_shard; ++number) {
    const SegmentLocation location(pool, Slot::a, number % pool.shard_count,
                                   number / pool.shard_count);
    if (drives.count_hole_bytes(half.map_prefix(location.get_index_address(0), sector_bytes)) > 0) {
      drives.write_range(
          half.map_prefix(location.get_segment_address(pool.segment_bytes / 2), sector_bytes),
          view_bytes(std::string(sector_bytes, 'x')));
      ++stray_sector_count;
    }
  }
  ASSERT_GT(stray_sector_count, 0);
  b.start();
  expect_contents(last_block, contents_);
}

TEST_F(SegmentDamage, SegmentOnTwoReplacedDrivesIsDamageUntilItsVolumesAreRecovered) {
  const JournalPoolLayout pool = get_journal_pool_layout(array.get_stored_config());
  const VolumeLayout half{.extents = array.get_reservation(get_pool_half_id(Slot::b)).extents};
  for (uint32_t shard_index = 0; shard_index < pool.shard_count; ++shard_index) {
    const SegmentLocation location(pool, Slot::b, shard_index, 0);
    for (const uint64_t address :
         {location.get_segment_address(0), location.get_index_address(0)}) {
      array.get_enclosure().get_media().drives.write_range(
          half.map_prefix(address, sector_bytes), view_bytes(std::string(sector_bytes, '\xff')));
    }
  }
  ASSERT_OK(boot_until_damage_report(*this));
  ASSERT_OK(array.run_for(1s));
  const ArrayView view = b.get_control_plane()->get_view();
  administrator.submit_edit("accept data loss", [view](wire::ArrayConfig& config) {
    for (wire::VolumeConfig& volume : *config.mutable_volumes()) {
      volume.mutable_data_loss_consent()->set_epoch(view.volumes.at(volume.id()).epoch);
      volume.mutable_data_loss_consent()->set_cache_id(view.controllers[1].report.cache_id());
    }
    return Status();
  });
  ASSERT_OK(array.wait_for_message("salvaged="));
  ASSERT_OK(array.run_for(5s));
  expect_contents(last_block, contents_);

  b.cut_power();
  b.start();
  expect_contents(last_block, contents_);
}

TEST_F(SegmentDamage, FreeSegmentSurvivesSuccessiveReplacementsOfItsDrives) {
  const JournalPoolLayout pool = get_journal_pool_layout(array.get_stored_config());
  const VolumeLayout half{.extents = array.get_reservation(get_pool_half_id(Slot::b)).extents};
  SimulatedDrives& drives = array.get_enclosure().get_media().drives;
  const std::string ones(sector_bytes, '\xff');
  std::vector<DriveRange> index_headers;
  for (uint32_t number = 0; number < pool.shard_count * pool.segments_per_shard; ++number) {
    const SegmentLocation location(pool, Slot::b, number % pool.shard_count,
                                   number / pool.shard_count);
    index_headers.push_back(half.map_prefix(location.get_index_address(0), sector_bytes));
    store_free_header(index_headers.back());
    drives.write_range(half.map_prefix(location.get_segment_address(0), sector_bytes),
                       view_bytes(ones));
  }
  b.start();
  expect_contents(last_block, contents_);
  ASSERT_OK(array.run_for(2s));

  b.cut_power();
  ASSERT_OK(array.run_for(100ms));
  for (const DriveRange& header : index_headers) {
    drives.write_range(header, view_bytes(ones));
  }
  b.start();
  expect_contents(last_block, contents_);
}

TEST_F(SegmentDamage, ZeroedSegmentStartWaitsForItsUnreadableIndex) {
  zero_first_pages(headers_[0]);
  expect_last_block_after_outage(headers_[1].drive_index);
}

TEST_F(SegmentDamage, LostSegmentHeaderBesideAnUnreadableIndex) {
  store_free_header(headers_[0]);
  expect_last_block_after_outage(headers_[1].drive_index);
}

TEST_F(SegmentDamage, LostIndexHeaderBesideAnUnreadableSegment) {
  store_free_header(headers_[1]);
  expect_last_block_after_outage(headers_[0].drive_index);
}

TEST_F(SegmentDamage, TwoBadHeaderSectorsBlockNoReplay) {
  array.get_enclosure().get_media().bad_range = headers_[0];
  StorageFaults& faults = array.get_enclosure().get_storage_faults();
  faults.unreadable_extent = {headers_[1].offset_bytes, sector_bytes};
  faults.unreadable_drive_index = headers_[1].drive_index;
  b.start();
  expect_contents(last_block, contents_);
}

TEST_F(SegmentDamage, ReadOfARecordOnAFailedDriveGetsAMediaError) {
  array.get_enclosure().get_storage_faults().failed_drive_index = headers_[0].drive_index;
  array.get_hosts().front().may_fail_read = [](const HostIo&) { return true; };
  b.start();
  ASSERT_OK(array.run_for(3s));  // Until then, reads wait for the partner's copy.
  expect_contents(last_block, lost_contents);
}

TEST_F(SegmentDamage, KnownIssueZeroedRecordAndCommitMarkLookUnwritten) {
  for (const JournalSector& sector : list_journal_sectors(array)) {
    if (sector.kind != JournalSector::segment_header && sector.lsn == last_block.block_index + 1) {
      damage_sector(array, sector, SectorDamage::zeros);
    }
  }
  b.start();
  EXPECT_NONFATAL_FAILURE(expect_contents(last_block, contents_), "Which is: 0");
}

TEST_F(SegmentDamage, KnownIssueTwoFailedDrivesWithoutRecordsBlockTheReplay) {
  // They have the first segment of the shard in the half of b, and its index.
  StorageFaults& faults = array.get_enclosure().get_storage_faults();
  faults.failed_drive_index = 1;
  faults.unreadable_extent = array.get_reservation(get_pool_half_id(Slot::b)).extents[0];
  faults.unreadable_drive_index = 5;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(boot_until_damage_report(*this).ok()), "damage_report");
}

// Restarts a solo owner, whose last descriptor sector fails reads from `outage_delay` after the
// fence. Returns whether the replay preceded the outage. If so, the partner then replays the ring.
StatusOr<bool> restart_with_ring_outage(Duration outage_delay, bool has_superseded_record) {
  constexpr BlockAddress last_block{.block_index = 39};
  SlowDestageScenario scenario(
      SlowDestageScenario::make_options(/*format_level=*/2, /*has_batteries=*/true));
  SimulatedArray& array = scenario.array;
  scenario.b.kill();
  RETURN_IF_ERROR(scenario.wait_for_mode(VolumeMode::solo));
  ASSIGN_OR_RETURN(history::WriteId contents, scenario.write_blocks(last_block.block_index + 1));
  if (has_superseded_record) {
    ASSIGN_OR_RETURN(contents, array.write_block(last_block));
  }
  const VolumeLayout ring{.journal_record_capacity = array.get_options().journal_record_capacity,
                          .extents = array.get_reservation(1).extents};
  const DriveRange range = ring.map_prefix(
      ring.get_descriptor_address(round_down(last_block.block_index, descriptors_per_sector)),
      sector_bytes);
  const Epoch old_epoch = array.get_reservation(1).epoch;
  scenario.a.kill();
  scenario.a.start();
  RETURN_IF_ERROR(array.wait_until([&] { return array.get_reservation(1).epoch > old_epoch; }));
  RETURN_IF_ERROR(array.run_for(outage_delay));
  StorageFaults& faults = array.get_enclosure().get_storage_faults();
  faults.unreadable_extent = {.offset_bytes = range.offset_bytes, .length_bytes = sector_bytes};
  faults.unreadable_drive_index = range.drive_index;
  RETURN_IF_ERROR(array.run_for(100ms));
  if (get_recovery_record(array, 1).get_established_epoch() == old_epoch) {
    return false;
  }
  faults = {};
  RETURN_IF_ERROR(array.write_block({}).status());
  scenario.a.kill();
  scenario.b.start();
  scenario.expect_contents(last_block, contents);
  return true;
}

TEST(JournalGap, OutageJustAfterAReplayErasesNoDescriptor) {
  for (const bool has_superseded_record : {false, true}) {
    SCOPED_TRACE(has_superseded_record);
    // The bisection ends at an outage that begins between the replay's read and the writer's.
    Duration min_delay{};
    Duration max_delay = 20ms;
    while (max_delay - min_delay > 20us) {
      const Duration delay = (min_delay + max_delay) / 2;
      ASSERT_OK_AND_ASSIGN(const bool has_replayed,
                           restart_with_ring_outage(delay, has_superseded_record));
      (has_replayed ? max_delay : min_delay) = delay;
    }
    EXPECT_GT(min_delay, 0ms);
    EXPECT_LT(max_delay, 20ms);
  }
}

}  // namespace
}  // namespace dyad::sim
