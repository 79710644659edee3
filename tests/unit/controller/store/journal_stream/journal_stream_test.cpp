#include <gtest/gtest.h>

#include "controller/store/journal_stream/segment_list.h"
#include "test_partition.h"

namespace dyad {
namespace {

using VolumeState = TestPartition::VolumeState;

void start_serving(TestPartition& partition) {
  partition.take_over();
  ASSERT_TRUE(partition.wait_until_serving());
}

void write_records(TestPartition& partition, VolumeId volume_id, int record_count) {
  for (int index = 0; index < record_count; ++index) {
    ASSERT_TRUE(partition.write_record(volume_id, RecordMix::pages));
  }
  ASSERT_TRUE(partition.wait_until_acknowledged());
}

std::vector<journal_stream::StoredSegment> get_root_entries(const TestPartition& partition) {
  return journal_stream::decode_journal_section(view_bytes(partition.root.section)).value();
}

TEST(JournalStream, CommitsAtDepthOneInOneRoundTrip) {
  TestPartition partition(1, {.geometry = full_geometry});
  start_serving(partition);
  partition.run_for(10ms);
  for (int index = 0; index < 100; ++index) {
    const Duration start_time = partition.fixture.simulation.get_time();
    write_records(partition, 1, 1);
    // A command takes up to 500 us.
    ASSERT_LT(partition.fixture.simulation.get_time() - start_time, 600us);
  }
  // A page and its listing take two data fragments of a page each.
  EXPECT_EQ(partition.get_drives().get_traffic(DriveCause::journal).write_count, 100 * 4);
}

TEST(JournalStream, SpreadsNarrowGroupsOverAllColumnsInAlignedFragments) {
  TestPartition partition(1, {.geometry = full_geometry});
  start_serving(partition);
  for (int index = 0; index < 30; ++index) {
    write_records(partition, 1, 1);
  }
  const SegmentLayout layout = partition.root.layouts.at(1);
  for (uint32_t column = 0; column < max_column_count; ++column) {
    for (uint32_t index = 0; index <= 10; ++index) {
      std::array<std::byte, sector_bytes> sector;
      partition.fixture.media.read(
          layout.get_range(full_geometry, column, index * page_bytes, sector_bytes), sector);
      Bytes input = sector;
      const auto header = take_struct<journal_stream::FragmentHeader>(input);
      EXPECT_EQ(header->nonce == get_root_entries(partition)[0].nonce, index < 10);
    }
  }
}

TEST(JournalStream, StoresNeitherDataNorArgumentsInPlaintext) {
  TestPartition partition(1, {.geometry = full_geometry});
  start_serving(partition);
  for (int index = 0; index < 40; ++index) {
    partition.write_record(1, RecordMix::all_kinds);
  }
  ASSERT_TRUE(partition.wait_until_acknowledged());
  std::string stored(max_column_count * 64 * kib, 0);
  for (uint32_t column = 0; column < max_column_count; ++column) {
    partition.fixture.media.read(
        partition.root.layouts.at(1).get_range(full_geometry, column, 0, 64 * kib),
        std::as_writable_bytes(std::span(stored)).subspan(column * 64 * kib, 64 * kib));
  }
  const auto is_stored = [&](const auto& value) {
    return stored.find(view_text(view_struct(value))) != std::string::npos;
  };
  EXPECT_TRUE(is_stored(get_root_entries(partition)[0].nonce));
  EXPECT_EQ(stored.find("xxxxxxxx"), std::string::npos);
  for (const auto& [lsn, record] : partition.models.at(1).records) {
    EXPECT_FALSE(record.descriptor.has_sectors() && is_stored(record.descriptor.argument));
    EXPECT_FALSE(is_stored(record.descriptor.checksum));
  }
}

TEST(JournalStream, ServesMirroredVolumesWithoutAReadAndAvoidsTheInheritedFrontier) {
  TestPartition partition(1, {});
  start_serving(partition);
  write_records(partition, 1, 3);
  partition.advance_checkpoint(1, 3);
  partition.run_for(5ms);
  const auto inherited_layouts = partition.root.layouts;
  partition.crash();
  const DriveMedia inherited_media = partition.fixture.media;
  for (auto& [volume_id, model] : partition.models) {
    model.record.mode = VolumeMode::mirrored;
  }

  start_serving(partition);
  write_records(partition, 1, 3);
  EXPECT_EQ(partition.get_drives().get_traffic(DriveCause::replay).read_count, 0);
  for (const auto& [id, layout] : inherited_layouts) {
    for (uint32_t column = 0; column < layout.get_column_count(); ++column) {
      const DriveRange range = layout.get_range(tiny_geometry, column, 0, tiny_geometry.unit_bytes);
      std::vector<std::byte> before(range.length_bytes);
      std::vector<std::byte> after(range.length_bytes);
      inherited_media.read(range, before);
      partition.fixture.media.read(range, after);
      EXPECT_TRUE(before == after);
    }
  }
  partition.run_for(200ms);
  EXPECT_EQ(partition.root.layouts.size(), 1 + partition.settings.options.frontier_segment_count);
}

TEST(JournalStream, ReplayWaitsWhileThreeDrivesOfASegmentFail) {
  TestPartition partition(1, {});
  start_serving(partition);
  write_records(partition, 1, 1);
  partition.crash();
  for (uint32_t column = 0; column < 3; ++column) {
    partition.fixture.media.faults[partition.root.layouts.at(1).units[column].drive_index] =
        DriveFault::failing;
  }
  partition.take_over();
  EXPECT_FALSE(partition.wait_until_serving(2s));
  EXPECT_EQ(partition.get_volume(1).state, VolumeState::replaying);

  partition.fixture.media.faults[partition.root.layouts.at(1).units[0].drive_index] = {};
  ASSERT_TRUE(partition.wait_until_serving());
  partition.verify_records();
}

TEST(JournalStream, ReportsADestroyedLastGroupOfAnIdleVolumeAsDamage) {
  TestPartition partition(1, {.geometry = full_geometry});
  start_serving(partition);
  write_records(partition, 1, 1);
  partition.run_for(50ms);
  partition.crash();
  for (uint32_t column = 0; column < 3; ++column) {
    partition.fixture.media.corrupt_drive(partition.root.layouts.at(1).units[column].drive_index,
                                          partition.fixture.get_random());
  }
  partition.take_over();
  partition.run_for(1s);
  EXPECT_EQ(partition.get_volume(1).state, VolumeState::damaged);
  EXPECT_EQ(partition.get_volume(2).state, VolumeState::serving);
}

TEST(JournalStream, RejectsWritesWhileAllDrivesFailAndThenContinues) {
  TestPartition partition(1, {});
  start_serving(partition);
  partition.fixture.media.faults.fill(DriveFault::failing);
  ASSERT_TRUE(partition.write_record(1, RecordMix::pages));
  partition.run_for(5s);
  EXPECT_TRUE(partition.get_volume(1).sink->has_been_rejected());
  EXPECT_EQ(partition.models.at(1).exposed_lsn, 0);
  EXPECT_LE(partition.get_store().get_segment_count(), 4);

  partition.fixture.media.faults = {};
  ASSERT_TRUE(partition.wait_until_acknowledged());
  EXPECT_FALSE(partition.get_volume(1).sink->has_been_rejected());
  start_serving(partition);
  partition.verify_records();
}

TEST(JournalStream, EndsTheRejectionWhenTheFailedRecordsHaveLeft) {
  TestPartition partition(1, {});
  start_serving(partition);
  partition.fixture.media.faults.fill(DriveFault::failing);
  ASSERT_TRUE(partition.write_record(1, RecordMix::pages));
  partition.run_for(5s);
  ASSERT_TRUE(partition.get_volume(2).sink->has_been_rejected());

  partition.get_volume(1).sink.reset();  // As when its mode becomes `mirrored`.
  partition.fixture.media.faults = {};
  partition.run_for(1s);
  EXPECT_TRUE(partition.get_volume(2).sink->is_ready());
}

TEST(JournalStream, ScansASegmentWhoseSummaryIsDestroyed) {
  TestPartition partition(1, {});
  start_serving(partition);
  write_records(partition, 1, 30);
  partition.run_for(50ms);
  partition.crash();
  const journal_stream::SummaryPointer summary = get_root_entries(partition)[0].last_summary;
  ASSERT_NE(summary.segment_id, 0);
  for (uint32_t index = 0; index < summary.location.get_fragment_count(); ++index) {
    partition.fixture.media.corrupt(
        partition.root.layouts.at(summary.segment_id)
            .get_range(tiny_geometry, summary.location.column_indexes[index],
                       summary.location.get_offset_bytes(index), sector_bytes),
        partition.fixture.get_random());
  }
  start_serving(partition);
  partition.verify_records();
}

TEST(JournalStream, LoadsAnOlderCopyOfARecordWhoseNewestIsDestroyed) {
  TestPartition partition(1, {});
  start_serving(partition);
  write_records(partition, 1, 1);
  const auto first_layouts = partition.root.layouts;
  start_serving(partition);  // No listing shows the record to be committed, so it is written again.
  ASSERT_EQ(partition.get_stream().get_statistics().record_count, 1);
  for (const auto& [id, layout] : partition.root.layouts) {
    for (uint32_t column = 0; column < layout.get_column_count() && !first_layouts.contains(id);
         ++column) {
      partition.fixture.media.corrupt(
          layout.get_range(tiny_geometry, column, 0, tiny_geometry.unit_bytes),
          partition.fixture.get_random());
    }
  }
  partition.verify_records();
}

TEST(JournalStream, FindsGroupsOnDrivesThatItSkippedEarlierInTheSegment) {
  TestPartition partition(
      1, {.geometry = full_geometry, .options = {.summary_interval_bytes = 512 * kib}});
  start_serving(partition);
  partition.run_for(10ms);
  // The failure ends the first segment. Both drives are suspect when the second begins.
  const SegmentLayout layout = partition.root.layouts.at(2);
  for (uint32_t column = 1; column <= 2; ++column) {
    partition.fixture.media.faults[layout.units[column].drive_index] = DriveFault::failing;
  }
  for (int index = 0; index < 300; ++index) {
    write_records(partition, 1, 1);
  }
  ASSERT_EQ(partition.get_stream().get_statistics().failed_group_count, 1);
  partition.fixture.media.faults = {};
  partition.run_for(2s);
  write_records(partition, 1, 1);
  partition.crash();
  // Each pair of neighbors fails in a replay of the same state.
  for (uint32_t column = 0; column < max_column_count; ++column) {
    partition.fixture.media.faults = {};
    partition.fixture.media.faults[layout.units[column].drive_index] = DriveFault::failing;
    partition.fixture.media.faults[layout.units[(column + 1) % max_column_count].drive_index] =
        DriveFault::failing;
    const DurableRoot root = partition.root;
    const auto models = partition.models;
    start_serving(partition);
    partition.verify_records();
    partition.crash();
    partition.root = root;
    partition.models = models;
  }
}

TEST(JournalStream, BoundsItsLengthAndNamesTheOldestRecordsForDestage) {
  constexpr uint64_t max_length_bytes = 8 * 48 * kib;
  TestPartition partition(1, {.options = {.max_length_bytes = max_length_bytes}});
  start_serving(partition);
  JournalStream& stream = partition.get_stream();
  EXPECT_EQ(stream.get_pressure(), JournalPressure::low);
  while (partition.write_record(1, RecordMix::pages)) {
    ASSERT_TRUE(partition.wait_until_acknowledged());
  }
  partition.run_for(10ms);
  EXPECT_TRUE(stream.is_full());
  EXPECT_EQ(stream.get_length_bytes(), max_length_bytes);
  EXPECT_EQ(stream.get_pressure(), JournalPressure::over_three_quarters_full);
  EXPECT_EQ(stream.get_urgent_lsn(2), 0);
  EXPECT_LT(stream.get_urgent_lsn(1), partition.models.at(1).exposed_lsn);

  partition.advance_checkpoint(1, stream.get_urgent_lsn(1));
  partition.run_for(10ms);
  EXPECT_EQ(stream.get_pressure(), JournalPressure::low);
}

TEST(JournalStream, GrowsToNearlyHalfItsLimitWhileDestageIsBusy) {
  constexpr uint64_t max_length_bytes = 16 * 48 * kib;
  TestPartition partition(1, {.options = {.max_length_bytes = max_length_bytes}});
  start_serving(partition);
  JournalStream& stream = partition.get_stream();
  stream.set_destage_busy(true);
  while (stream.get_urgent_lsn(1) == 0) {
    write_records(partition, 1, 1);
    partition.run_for(1ms);
  }
  EXPECT_EQ(stream.get_length_bytes(), max_length_bytes / 2);
  EXPECT_EQ(stream.get_pressure(), JournalPressure::filling);

  const Lsn busy_lsn = stream.get_urgent_lsn(1);
  stream.set_destage_busy(false);
  partition.run_for(200ms);
  EXPECT_GT(stream.get_urgent_lsn(1), busy_lsn);
}

// Volume 1 writes and checkpoints. Volume 2 adds a record to every segment, and then goes offline.
class StalledVolume : public testing::Test {
 protected:
  void SetUp() override {
    start_serving(partition);
    for (int index = 0; index < 20; ++index) {
      write_records(partition, 2, 1);
      write_records(partition, 1, 50);
      partition.advance_checkpoint(1, UINT64_MAX);
    }
    ASSERT_GE(partition.get_stream().get_length_bytes(), 20 * segment_bytes);
    partition.models.at(2).is_offline = true;
    start_serving(partition);
  }

  static constexpr uint64_t segment_bytes = 3 * 64 * kib;
  TestPartition partition{
      1, {.geometry = {.unit_bytes = 64 * kib, .max_fragment_bytes = 64 * kib, .data_width = 3}}};
};

TEST_F(StalledVolume, IsCopiedForwardUnderLoad) {
  for (int index = 0; index < 100; ++index) {
    write_records(partition, 1, 10);
    partition.advance_checkpoint(1, UINT64_MAX);
    partition.run_for(30ms);
  }
  EXPECT_LE(partition.get_stream().get_length_bytes(), 5 * segment_bytes);
  EXPECT_LE(partition.get_stream().get_statistics().copied_record_count, 20);
  partition.models.at(2).is_offline = false;
  start_serving(partition);
  partition.verify_records();
}

TEST_F(StalledVolume, PinsNothingAfterItsDeletion) {
  partition.models.at(2).is_deleted = true;
  partition.run_for(200ms);
  EXPECT_LE(partition.get_stream().get_length_bytes(), segment_bytes);
}

TEST(JournalStream, AnOfflineVolumeThatFilledTheJournalStopsNoOther) {
  TestPartition partition(1, {.options = {.max_length_bytes = 0}});
  start_serving(partition);
  while (partition.write_record(1, RecordMix::pages)) {
    ASSERT_TRUE(partition.wait_until_acknowledged());
  }
  partition.models.at(1).is_offline = true;
  start_serving(partition);
  partition.run_for(2s);
  for (int index = 0; index < 50; ++index) {
    write_records(partition, 2, 2);
    partition.advance_checkpoint(2, UINT64_MAX);
    partition.run_for(2ms);
  }
}

TEST(JournalStream, RecoversFromTakeoversThatFillTheRootWithFrontiers) {
  TestPartition partition(1, {.max_section_bytes = 2 * kib});
  start_serving(partition);
  write_records(partition, 1, 5);
  partition.fixture.media.faults.fill(DriveFault::hung);
  for (int index = 0; index < 20; ++index) {
    partition.take_over();
    partition.run_for(5ms);
  }
  EXPECT_EQ(get_root_entries(partition).size(), 25);
  partition.fixture.media.faults = {};
  ASSERT_TRUE(partition.wait_until_serving());
  partition.run_for(10ms);
  write_records(partition, 1, 5);
  partition.verify_records();
}

}  // namespace
}  // namespace dyad
