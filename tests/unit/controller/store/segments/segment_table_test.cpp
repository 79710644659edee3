#include <gtest/gtest.h>

#include <set>

#include "common/base/work_meter.h"
#include "unit/controller/store/segments/segment_array.h"

namespace dyad {
namespace {

constexpr StoreGeometry full_geometry{.unit_bytes = 4 * mib,
                                      .max_fragment_bytes = 256 * kib,
                                      .region_unit_count = 256,
                                      .root_slot_bytes = 256 * kib};

std::set<uint32_t> collect_drives(std::span<const SegmentLayout> layouts) {
  std::set<uint32_t> drive_indexes;
  for (const SegmentLayout& layout : layouts) {
    for (uint32_t column = 0; column < layout.get_column_count(); ++column) {
      drive_indexes.insert(layout.units[column].drive_index);
    }
  }
  return drive_indexes;
}

uint32_t find_highest_unit(std::span<const SegmentLayout> layouts) {
  uint32_t unit_index = 0;
  for (const SegmentLayout& layout : layouts) {
    unit_index = std::max(
        unit_index, std::ranges::max(layout.units, {}, &AllocationUnit::unit_index).unit_index);
  }
  return unit_index;
}

void release_segments(SegmentTable& table, std::span<const SegmentLayout> layouts) {
  for (const SegmentLayout& layout : layouts) {
    table.release_segment(layout.id);
  }
}

TEST(SegmentTable, ServesStreamsOfFullPoolInOrderOfUrgencyAndUsesEveryUnit) {
  SegmentArray array(make_assignment(tiny_geometry, 5));
  ASSERT_TRUE(array.take_over());
  EXPECT_EQ(array.get_table().get_usage().free_bytes, 5 * 4 * 24 / 5 * 3 * 16 * kib);

  EXPECT_GT(array.allocate_segments(StreamKind::journal).size(), 75);
  EXPECT_GE(array.allocate_segments(StreamKind::destage).size(), 2);
  EXPECT_GE(array.allocate_segments(StreamKind::moved).size(), 2);
  EXPECT_GE(array.allocate_segments(StreamKind::map).size(), 3);
  EXPECT_TRUE(array.commit_root());
  while (array.get_table().try_allocate_segment(StreamKind::segment_table)) {
  }
  EXPECT_EQ(array.get_table().get_usage().allocated_bytes, 5 * 4 * 24 / 5 * 3 * 16 * kib);
}

TEST(SegmentTable, KeepsReservesOfFullPoolWhenTwoDevicesFail) {
  SegmentArray array(make_assignment(tiny_geometry, 5, 8));
  ASSERT_TRUE(array.take_over());
  array.allocate_segments(StreamKind::journal);
  for (DriveDescription& drive : array.assignment.drives) {
    drive.is_failed = drive.device_index < 2;
  }
  array.publish_assignment();

  const SpaceReserves reserves;
  EXPECT_GE(array.allocate_segments(StreamKind::destage).size(), reserves.destage_segment_count);
  EXPECT_GE(array.allocate_segments(StreamKind::moved).size(), reserves.moved_segment_count);
  EXPECT_GE(array.allocate_segments(StreamKind::map).size(), reserves.map_segment_count);
}

TEST(SegmentTable, NarrowsSegmentsOnceADeviceWithAFailedDriveIsFull) {
  SegmentArray array(make_assignment(full_geometry, 1, 12));
  ASSERT_TRUE(array.take_over());
  array.assignment.drives[12].is_failed = true;
  array.publish_assignment();
  ASSERT_EQ(array.allocate_segments(StreamKind::destage, 255).size(), 255);

  // Its device has about one free unit, and each of the other 11 has 256.
  const std::vector<SegmentLayout> layouts = array.allocate_segments(StreamKind::destage, 200);
  ASSERT_EQ(layouts.size(), 200);
  EXPECT_EQ(layouts.back().data_width, 9);
}

TEST(SegmentTable, ResumesWaitingAllocationAfterRelease) {
  SegmentArray array(make_assignment(tiny_geometry, 1));
  ASSERT_TRUE(array.take_over());
  const std::vector<SegmentLayout> layouts = array.allocate_segments(StreamKind::destage);
  std::optional<Task<SegmentLayout>> allocation(
      array.get_table().allocate_segment(StreamKind::destage));
  allocation->start();
  ASSERT_TRUE(array.holder->context.is_waiting_for(WaitCause::no_space));

  release_segments(array.get_table(), layouts);

  EXPECT_TRUE(array.run_until(
      [&] { return !array.holder->context.is_waiting_for(WaitCause::no_space); }, 2ms));
}

TEST(SegmentTable, ReusesSegmentOnlyAfterLaterRootAndEarlierPins) {
  SegmentArray array(make_assignment(tiny_geometry, 2));
  ASSERT_TRUE(array.take_over());
  SegmentTable& table = array.get_table();
  const std::vector<SegmentLayout> layouts = array.allocate_segments(StreamKind::destage, 2);
  Task<> earlier_commit = array.holder->store.get_roots().commit_root();
  earlier_commit.start();
  ASSERT_TRUE(array.run_until([&] { return array.holder->drives.get_pending_count() > 0; }));

  table.release_segment(layouts[0].id);
  EXPECT_FALSE(array.wait_for_releases(50ms));
  EXPECT_TRUE(array.wait_for_releases());

  std::optional<SegmentPin> earlier_pin(table);
  table.release_segment(layouts[1].id);
  const SegmentPin later_pin(table);
  EXPECT_FALSE(array.wait_for_releases());
  EXPECT_EQ(table.find_layout(layouts[1].id), layouts[1]);
  earlier_pin.reset();
  EXPECT_TRUE(array.wait_for_releases());
  EXPECT_EQ(table.find_layout(layouts[1].id), std::nullopt);
  EXPECT_EQ(array.allocate_segments(StreamKind::map, 1)[0].generation, layouts[0].generation + 1);
}

TEST(SegmentTable, SpreadsDataAndParityOverAllDrives) {
  SegmentArray array(make_assignment(full_geometry, 4));
  ASSERT_TRUE(array.take_over());
  std::array<uint32_t, drive_count> unit_counts{};
  std::array<uint32_t, drive_count> parity_counts{};
  std::set<uint32_t> partners;
  for (const SegmentLayout& layout : array.allocate_segments(StreamKind::destage, 1200)) {
    for (uint32_t column = 0; column < layout.get_column_count(); ++column) {
      ++unit_counts[layout.units[column].drive_index];
      parity_counts[layout.units[column].drive_index] += column >= layout.data_width ? 1 : 0;
    }
    if (collect_drives({&layout, 1}).contains(0)) {
      partners.merge(collect_drives({&layout, 1}));
    }
  }
  EXPECT_LE(std::ranges::max(unit_counts) - std::ranges::min(unit_counts), 2);
  EXPECT_GT(std::ranges::min(parity_counts), 60);
  EXPECT_EQ(partners.size(), drive_count);
}

TEST(SegmentTable, ChoosesWidthFromHealthyDevices) {
  SegmentArray array(make_assignment(full_geometry, 1, 6));
  ASSERT_TRUE(array.take_over());
  for (uint32_t failed_count = 0; failed_count <= 3; ++failed_count) {
    const SegmentLayout layout = array.allocate_segments(StreamKind::destage, 1).at(0);
    EXPECT_EQ(layout.data_width, 4 - failed_count);
    for (const uint32_t drive_index : collect_drives({&layout, 1})) {
      EXPECT_GE(drive_index % 6, failed_count);
    }
    for (DriveDescription& drive : array.assignment.drives) {
      drive.is_failed = drive.device_index <= failed_count;
    }
    array.publish_assignment();
  }
  EXPECT_TRUE(array.allocate_segments(StreamKind::map, 1).empty());
}

TEST(SegmentTable, FormsFrontierWithoutSuspectDrivesBeforeAnyTablePageIsRead) {
  SegmentArray array(make_assignment(full_geometry, 10));
  ASSERT_TRUE(array.take_over());
  const std::vector<SegmentLayout> layouts = array.allocate_segments(StreamKind::destage, 3000);
  ASSERT_TRUE(
      array.run_until([&] { return array.get_table().capture_section().size() < 12 * kib; }));
  ASSERT_TRUE(array.commit_root());
  array.media.faults[3] = array.media.faults[4] = DriveFault::failing;

  ASSERT_TRUE(array.choose_root());
  ASSERT_TRUE(array.run_until([&] { return array.holder->drives.get_pending_count() == 0; }));
  const DriveTraffic& traffic = array.holder->drives.get_traffic(DriveCause::root);
  EXPECT_LT(traffic.read_bytes, 64 * kib);
  EXPECT_FALSE(array.get_table().is_loaded(layouts[0].id));
  for (uint32_t count = 0; count < 24; ++count) {
    const auto layout = array.get_table().try_allocate_segment(StreamKind::journal);
    ASSERT_TRUE(layout && layout->data_width == max_data_width);
    EXPECT_FALSE(collect_drives({&*layout, 1}).contains(3));
  }
  EXPECT_EQ(array.holder->drives.get_traffic(DriveCause::collection).read_count, 0);
}

TEST(SegmentTable, LoadsOneEntryWithTwoReads) {
  SegmentArray array(make_assignment(full_geometry, 10));
  ASSERT_TRUE(array.take_over());
  const SegmentLayout layout = array.allocate_segments(StreamKind::destage, 3000).at(1500);
  ASSERT_TRUE(array.commit_root() && array.choose_root());
  ASSERT_TRUE(array.run_until([&] { return array.holder->drives.get_pending_count() == 0; }));
  const DriveTraffic& traffic = array.holder->drives.get_traffic(DriveCause::root);
  const uint64_t read_count = traffic.read_count;

  ASSERT_TRUE(array.run_task(array.get_table().load_segment(layout.id)));

  EXPECT_EQ(array.get_table().find_layout(layout.id), layout);
  EXPECT_EQ(traffic.read_count - read_count, 2);
}

TEST(SegmentTable, ReleasesAndListsSegmentsThatAreNotLoaded) {
  SegmentArray array(make_assignment(tiny_geometry, 20));
  ASSERT_TRUE(array.take_over());
  const std::vector<SegmentLayout> journal = array.allocate_segments(StreamKind::journal, 2);
  array.allocate_segments(StreamKind::destage, 200);
  ASSERT_TRUE(array.commit_root() && array.choose_root());
  ASSERT_FALSE(array.get_table().is_loaded(journal[0].id));

  array.get_table().release_segment(journal[0].id);

  EXPECT_EQ(array.run_task(array.get_table().list_segments(StreamKind::journal)),
            std::vector{journal[1].id});
}

TEST(SegmentTable, NamesWaitForLostPage) {
  SegmentArray array(make_assignment(tiny_geometry, 20));
  ASSERT_TRUE(array.take_over());
  const SegmentId id = array.allocate_segments(StreamKind::destage, 200).at(0).id;
  ASSERT_TRUE(array.commit_root() && array.choose_root());
  for (uint32_t index = 0; index < drive_count; ++index) {
    array.media.corrupt({index, array.assignment.regions[0].offset_bytes, gib}, array.get_random());
  }

  EXPECT_FALSE(array.run_task(array.get_table().load_segment(id), 5s));
  EXPECT_TRUE(array.holder->context.is_waiting_for(WaitCause::damaged_metadata));
}

TEST(SegmentTable, CommitsInheritedRootBeforeItWritesPagesForLargeFrontier) {
  SegmentArray array(make_assignment(tiny_geometry, 20));
  ASSERT_TRUE(array.choose_root());
  const size_t segment_count = array.allocate_segments(StreamKind::journal, 200).size();
  ASSERT_FALSE(array.get_table().does_section_fit());
  ASSERT_EQ(array.holder->drives.get_completed_write_count(), 0);

  ASSERT_TRUE(array.commit_root());

  EXPECT_EQ(array.holder->store.get_roots().get_committed_sequence(), 2);
  ASSERT_TRUE(array.take_over());
  EXPECT_EQ(array.run_task(array.get_table().list_segments(StreamKind::journal))->size(),
            segment_count);
}

// Failed segments would otherwise use up the reserve, and wait for the root that waits for them.
TEST(SegmentTable, WritesPagesOfFullPoolAfterManyFailedStripes) {
  SegmentArray array(make_assignment(tiny_geometry, 10));
  ASSERT_TRUE(array.take_over());
  const std::vector<SegmentLayout> layouts = array.allocate_segments(StreamKind::map);
  array.media.faults.fill(DriveFault::failing);
  release_segments(array.get_table(), layouts);
  ASSERT_FALSE(array.get_table().does_section_fit());
  ASSERT_FALSE(array.wait_for_releases(2s));

  array.media.faults = {};

  EXPECT_TRUE(array.wait_for_releases());
}

TEST(SegmentTable, KeepsFootprintAndRootsSmallUnderChurn) {
  SegmentArray array(make_assignment(full_geometry, 4));
  ASSERT_TRUE(array.take_over());
  std::deque<SegmentLayout> layouts;
  uint32_t highest_unit = 0;
  constexpr uint32_t root_count = 2000;
  for (uint32_t count = 0; count < root_count; ++count) {
    layouts.push_back(array.allocate_segments(StreamKind::destage, 1).at(0));
    highest_unit = std::max(highest_unit, find_highest_unit({&layouts.back(), 1}));
    if (layouts.size() > 200) {
      array.get_table().release_segment(layouts.front().id);
      layouts.pop_front();
    }
    ASSERT_TRUE(array.commit_root());
  }
  EXPECT_LE(highest_unit, 105);
  EXPECT_LE(array.get_table().get_allocated_bytes(StreamKind::segment_table), 80 * mib);
  const DriveTraffic& traffic = array.holder->drives.get_traffic(DriveCause::root);
  EXPECT_LT(traffic.write_count, 4 * root_count);
  EXPECT_LT(traffic.write_bytes, 32 * kib * root_count);
}

TEST(SegmentTable, DeallocatesSurplusOfFreedUnits) {
  SegmentArray array(make_assignment(full_geometry, 1));
  ASSERT_TRUE(array.take_over());
  release_segments(array.get_table(), array.allocate_segments(StreamKind::destage, 20));

  array.run_until([] { return false; }, 10s);

  // Of the ten units of each drive, two stay.
  EXPECT_EQ(array.holder->drives.get_traffic(DriveCause::deallocation).write_count,
            8 * drive_count);
}

class FullFileSystemTest : public testing::TestWithParam<bool> {};

// The parameter is whether another holder follows the release.
TEST_P(FullFileSystemTest, DeallocatesEveryFreeUnitAndNoUsedOne) {
  SegmentArray array(make_assignment(full_geometry, 2));
  ASSERT_TRUE(array.take_over());
  const std::vector<SegmentLayout> layouts = array.allocate_segments(StreamKind::destage, 30);
  const auto get_first_sector = [](const SegmentLayout& layout, uint32_t column) {
    return layout.get_range(full_geometry, column, 0, sector_bytes);
  };
  const auto is_kept = [](const SegmentLayout& layout) { return layout.id % 3 == 0; };
  for (const SegmentLayout& layout : layouts) {
    for (uint32_t column = 0; column < layout.get_column_count(); ++column) {
      array.media.write(get_first_sector(layout, column), std::array<std::byte, sector_bytes>{});
    }
    if (!is_kept(layout)) {
      array.get_table().release_segment(layout.id);
    }
  }
  ASSERT_TRUE(array.wait_for_releases());
  ASSERT_TRUE(!GetParam() || array.take_over());
  const uint64_t free_bytes = array.get_table().get_usage().free_bytes;

  array.media.file_system_free_bytes = 0;
  array.run_until([] { return false; }, 10s);

  for (const SegmentLayout& layout : layouts) {
    for (uint32_t column = 0; column < layout.get_column_count(); ++column) {
      ASSERT_EQ(array.media.count_written_sectors(get_first_sector(layout, column)),
                is_kept(layout) ? 1 : 0);
    }
  }
  const DriveTraffic& traffic = array.holder->drives.get_traffic(DriveCause::deallocation);
  const uint64_t command_count = traffic.write_count;
  array.run_until([] { return false; }, 10s);
  EXPECT_EQ(traffic.write_count, command_count);
  uint64_t allocated_bytes = 0;
  while (const auto layout = array.get_table().try_allocate_segment(StreamKind::segment_table)) {
    allocated_bytes += uint64_t{layout->data_width} * full_geometry.unit_bytes;
  }
  EXPECT_EQ(allocated_bytes, free_bytes);
}

INSTANTIATE_TEST_SUITE_P(SegmentTable, FullFileSystemTest, testing::Bool());

TEST(SegmentTable, RequestsRegionsTwoSecondsAheadOfOneGigabytePerSecond) {
  StoreGeometry geometry = full_geometry;
  geometry.region_unit_count = 4;
  SegmentArray array(make_assignment(geometry, 0));
  array.assignment.may_grow = true;
  ASSERT_TRUE(array.take_over());
  uint32_t grant_count = 0;
  for (uint32_t count = 0; count < 200; ++count) {
    const size_t missing_count =
        array.holder->store.get_progress().requested_region_count - array.assignment.regions.size();
    grant_count += missing_count > 0 ? 1 : 0;
    grant_regions(array.assignment, static_cast<uint32_t>(missing_count));
    array.publish_assignment();
    ASSERT_EQ(array.allocate_segments(StreamKind::journal, 1).size(), 1);
    ASSERT_GT(array.get_table().get_available_bytes(StreamKind::journal), 1900 * mib);
    ASSERT_LT(array.get_table().get_available_bytes(StreamKind::journal), 4 * gib);
  }
  EXPECT_LE(grant_count, 10);
}

TEST(SegmentTable, ReturnsEmptyRegionsOnlyDuringShortage) {
  SegmentArray array(make_assignment(tiny_geometry, 6));
  ASSERT_TRUE(array.take_over());
  std::vector<SegmentLayout> layouts = array.allocate_segments(StreamKind::destage, 25);
  EXPECT_TRUE(array.holder->store.get_progress().returned_regions.empty());
  array.assignment.pool_shortage_region_count = 6;
  array.publish_assignment();

  const PartitionProgress progress = array.holder->store.get_progress();

  const std::vector<Extent> regions = array.assignment.regions;
  ASSERT_EQ(progress.returned_regions, (std::vector{regions[5], regions[4], regions[3]}));
  EXPECT_EQ(progress.requested_region_count, 3);
  layouts = array.allocate_segments(StreamKind::map);
  EXPECT_LT(find_highest_unit(layouts) * tiny_geometry.unit_bytes, regions[3].offset_bytes);

  array.assignment.regions.resize(3);
  array.assignment.pool_shortage_region_count = 0;
  array.publish_assignment();
  EXPECT_TRUE(array.holder->store.get_progress().returned_regions.empty());
  grant_regions(array.assignment, 1);
  array.publish_assignment();
  EXPECT_GE(array.allocate_segments(StreamKind::map).size(), 15);
}

// Three quarters of the segments are released, evenly, so no region is empty.
void fill_regions_sparsely(SegmentArray& array) {
  const std::vector<SegmentLayout> layouts = array.allocate_segments(StreamKind::map);
  for (size_t index = 0; index < layouts.size(); ++index) {
    if (index % 4 == 0) {
      array.get_table().add_live_pages(layouts[index].id, 10);
    } else {
      array.get_table().release_segment(layouts[index].id);
    }
  }
  ASSERT_TRUE(array.wait_for_releases());
}

TEST(SegmentTable, EvacuatesRegionsUntilShortageIsCovered) {
  SegmentArray array(make_assignment(tiny_geometry, 10));
  ASSERT_TRUE(array.take_over());
  SegmentTable& table = array.get_table();
  const SegmentLayout frontier = array.allocate_segments(StreamKind::journal, 1).at(0);
  ASSERT_NO_FATAL_FAILURE(fill_regions_sparsely(array));
  array.assignment.pool_shortage_region_count = 6;
  array.publish_assignment();

  for (uint32_t step = 0; array.holder->store.get_progress().returned_regions.size() < 6; ++step) {
    ASSERT_TRUE(step < 100 && table.is_evacuating());
    ASSERT_FALSE(table.must_evacuate(frontier.id));
    if (const auto victim = array.run_task(table.choose_victim(VictimPolicy::evacuation)).value()) {
      ASSERT_TRUE(table.must_evacuate(victim->layout.id));
      ASSERT_FALSE(table.must_evacuate(array.allocate_segments(StreamKind::moved, 1).at(0).id));
      table.release_segment(victim->layout.id);
    }
    ASSERT_TRUE(array.commit_root());
  }

  EXPECT_FALSE(table.is_evacuating());
  for (const Extent& region : array.holder->store.get_progress().returned_regions) {
    std::erase(array.assignment.regions, region);
    for (uint32_t index = 0; index < drive_count; ++index) {
      array.media.deallocate({index, region.offset_bytes, region.length_bytes});
    }
  }
  ASSERT_TRUE(array.take_over());
  EXPECT_EQ(array.run_task(array.get_table().list_segments(StreamKind::journal)),
            std::vector{frontier.id});
}

TEST(SegmentTable, EndsEvacuationWhenItNeedsRegion) {
  SegmentArray array(make_assignment(tiny_geometry, 4));
  ASSERT_TRUE(array.take_over());
  ASSERT_NO_FATAL_FAILURE(fill_regions_sparsely(array));
  array.assignment.pool_shortage_region_count = 1;
  array.publish_assignment();
  array.holder->store.get_progress();
  ASSERT_TRUE(array.get_table().is_evacuating());

  array.allocate_segments(StreamKind::map);

  EXPECT_FALSE(array.get_table().is_evacuating());
  EXPECT_EQ(array.get_table().get_available_bytes(StreamKind::map), 0);
}

TEST(SegmentTable, IgnoresListedUnitsOfReturnedRegion) {
  SegmentArray array(make_assignment(tiny_geometry, 3));
  ASSERT_TRUE(array.take_over());
  array.assignment.regions.resize(1);
  ASSERT_TRUE(array.take_over());

  EXPECT_LT(find_highest_unit(array.allocate_segments(StreamKind::map)), 8);
}

TEST(SegmentTable, RefusesReplacementInReleasedSegment) {
  SegmentArray array(make_assignment(tiny_geometry, 2));
  ASSERT_TRUE(array.take_over());
  SegmentTable& table = array.get_table();
  const uint64_t free_bytes = table.get_usage().free_bytes;
  const SegmentLayout layout = array.allocate_segments(StreamKind::destage, 1).at(0);
  const AllocationUnit unit = table.take_spare_unit(layout, 1).value();
  table.release_segment(layout.id);

  EXPECT_FALSE(table.replace_unit(layout, 1, unit));

  ASSERT_TRUE(array.wait_for_releases());
  EXPECT_EQ(table.get_usage().free_bytes, free_bytes);
}

TEST(SegmentTable, ChoosesVictimsAmongClosedUnheldSegmentsWithDeadPages) {
  SegmentArray array(make_assignment(tiny_geometry, 10));
  ASSERT_TRUE(array.take_over());
  SegmentTable& table = array.get_table();
  const auto add_segment = [&](StreamKind stream, int32_t live_page_count) {
    const SegmentId id = array.allocate_segments(stream, 1).at(0).id;
    table.add_live_pages(id, live_page_count);
    return id;
  };
  const auto choose_victim = [&](VictimPolicy policy) {
    const std::optional<SegmentInfo> victim = array.run_task(table.choose_victim(policy)).value();
    return victim ? victim->layout.id : 0;
  };
  const SegmentId old_id = add_segment(StreamKind::moved, 6);
  for (uint32_t count = 0; count < 30; ++count) {
    add_segment(StreamKind::destage, 10);
  }
  const SegmentId sparse_id = add_segment(StreamKind::map, 2);
  add_segment(StreamKind::journal, 0);
  const SegmentHold hold(table, add_segment(StreamKind::destage, 0));
  ASSERT_TRUE(table.try_allocate_segment(StreamKind::destage));

  EXPECT_EQ(choose_victim(VictimPolicy::cost_benefit), old_id);
  EXPECT_EQ(choose_victim(VictimPolicy::greedy), sparse_id);
  table.release_segment(old_id);
  table.release_segment(sparse_id);
  table.add_live_pages(sparse_id, -2);
  EXPECT_EQ(choose_victim(VictimPolicy::cost_benefit), 0);
  EXPECT_EQ(table.get_usage().used_bytes, 300 * page_bytes);
}

// Its live pages would take more usable units than its release frees.
TEST(SegmentTable, ChoosesNoNearlyFullVictimWithUnitOnFailedDrive) {
  SegmentArray array(make_assignment(full_geometry, 1));
  ASSERT_TRUE(array.take_over());
  SegmentTable& table = array.get_table();
  const SegmentLayout layout = array.allocate_segments(StreamKind::destage, 1).at(0);
  const auto has_victim = [&] {
    return array.run_task(table.choose_victim(VictimPolicy::greedy)).value().has_value();
  };
  const auto capacity = static_cast<int32_t>(get_page_capacity(full_geometry, layout.data_width));
  table.add_live_pages(layout.id, capacity * 95 / 100);
  EXPECT_TRUE(has_victim());

  array.assignment.drives[layout.units[0].drive_index].is_failed = true;
  array.publish_assignment();
  EXPECT_FALSE(has_victim());

  table.add_live_pages(layout.id, -capacity * 10 / 100);
  EXPECT_TRUE(has_victim());
}

// The counts of a merge exceed the section, and the table needs two directory pages.
TEST(SegmentTable, PagesOfAPoolWithAUsable200TebibytesFit90Mebibytes) {
  // Without one drive, the parity, and the fifth that the collector keeps.
  constexpr uint64_t max_drive_bytes = 200 * tib / (drive_count - 1) * 12 / 10 * 5 / 4;
  for (uint64_t drive_bytes = max_drive_bytes; drive_bytes > gib; drive_bytes -= drive_bytes / 16) {
    const uint64_t segment_count = drive_bytes / StoreGeometry::choose(drive_bytes).unit_bytes *
                                   drive_count / max_column_count;
    EXPECT_LT(get_entry_page_index(segment_count) * sizeof(TablePage), 90 * mib) << drive_bytes;
  }
}

TEST(SegmentTable, KeepsCountsOfLargeTableAndChoosesVictimsWithFewScans) {
  constexpr uint32_t segment_count = 1 << 14;
  SegmentArray array(make_assignment(full_geometry, 34));
  ASSERT_TRUE(array.take_over());
  uint64_t live_page_count = 0;
  for (const SegmentLayout& layout : array.allocate_segments(StreamKind::destage, segment_count)) {
    const uint32_t page_count = array.get_random().draw_between(1, 10000);
    array.get_table().add_live_pages(layout.id, static_cast<int32_t>(page_count));
    live_page_count += page_count;
  }
  ASSERT_FALSE(array.get_table().does_section_fit());
  ASSERT_TRUE(array.commit_root() && array.take_over());
  SegmentTable& table = array.get_table();
  EXPECT_EQ(table.get_usage().used_bytes, live_page_count * page_bytes);
  ASSERT_TRUE(array.run_task(table.load_table()));

  const Duration start_work = metered_work;
  for (uint32_t count = 0; count < 160; ++count) {
    const SegmentInfo victim =
        array.run_task(table.choose_victim(VictimPolicy::greedy)).value().value();
    ASSERT_LT(victim.live_page_count, 150);
    table.release_segment(victim.layout.id);
  }
  EXPECT_LT(metered_work - start_work, 160 * 2000 * record_visit_cost);
}

}  // namespace
}  // namespace dyad
