#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "common/base/checksum.h"
#include "controller/datapath/home/map_update.h"
#include "controller/datapath/home/metadata_cache.h"

namespace dyad {
namespace {

constexpr uint32_t checksum_seed = 0x1234;
constexpr uint64_t max_page_count = max_volume_bytes / page_bytes;

uint64_t get_drive_index(uint64_t address) { return address / stripe_unit_bytes % drive_count; }

MapNodeId get_node_id(uint32_t level, uint64_t page_index) {
  return {level, page_index >> (level + 1) * map_fanout_bits};
}

TEST(MetadataLayout, EntriesAndNodesHaveDistinctAddressesInsideTheExtents) {
  const VolumeLayout layout{.journal_record_capacity = 3 * journal_capacity_granularity};
  std::set<uint64_t> entry_addresses;
  std::map<uint64_t, std::tuple<uint32_t, uint64_t, uint32_t>> nodes_by_address;
  for (const uint64_t end_index :
       {uint64_t{4000}, 4 * gib / page_bytes + 2000, 4 * tib / page_bytes + 2000, max_page_count}) {
    for (uint64_t page_index = end_index - 4000; page_index < end_index; ++page_index) {
      const uint64_t end_address =
          get_required_metadata_bytes((page_index + 1) * page_bytes) * drive_count;
      const uint64_t entry_address = get_entry_address(layout, page_index);
      ASSERT_LT(entry_address, end_address);
      ASSERT_TRUE(entry_addresses.insert(entry_address).second);
      ASSERT_NE(get_drive_index(entry_address),
                get_drive_index(layout.get_home_address(page_index * page_bytes)));
      for (uint32_t level = 0; level < map_level_count; ++level) {
        const MapNodeId id = get_node_id(level, page_index);
        ASSERT_NE(get_drive_index(get_node_address(id, 0)),
                  get_drive_index(get_node_address(id, 1)));
        for (const uint32_t copy_index : {0U, 1U}) {
          const uint64_t address = get_node_address(id, copy_index);
          const std::tuple copy(id.level, id.index, copy_index);
          ASSERT_LT(address, end_address);
          ASSERT_EQ(nodes_by_address.emplace(address, copy).first->second, copy);
        }
      }
    }
  }
  for (const uint64_t address : entry_addresses) {
    ASSERT_FALSE(nodes_by_address.contains(round_down(address, sector_bytes)));
  }
}

TEST(MetadataLayout, TakesUnderAQuarterPercentOfALargeVolume) {
  EXPECT_LT(get_required_metadata_bytes(tib) * drive_count, tib / 400);
}

TEST(MetadataLayout, SecondTableCopiesShareNoAddressWithFirstOnesAndNoDriveWithTheirData) {
  const VolumeLayout layout{.journal_record_capacity = 3 * journal_capacity_granularity};
  for (const uint64_t size_bytes : {mib, 1344 * mib - stripe_unit_bytes, 1344 * mib, 7 * gib}) {
    const uint64_t length_bytes = get_redundant_metadata_bytes(size_bytes);
    const VolumeLayout metadata{.extents = {{0, length_bytes}}};
    std::map<uint64_t, uint64_t> first_addresses;
    for (uint64_t page_index = 0; page_index < size_bytes / page_bytes; page_index += 15) {
      const uint64_t first = round_down(get_entry_address(layout, page_index), sector_bytes);
      const uint64_t second = get_table_copy_address(metadata, size_bytes, first, 1).value();
      ASSERT_LT(second, length_bytes * drive_count);
      ASSERT_GE(second % stripe_unit_bytes, 64 * sector_bytes);  // Nodes precede it.
      ASSERT_NE(get_drive_index(second), get_drive_index(first));
      ASSERT_NE(get_drive_index(second),
                get_drive_index(layout.get_home_address(page_index * page_bytes)));
      ASSERT_EQ(first_addresses.emplace(first, first).first->second, first);
      ASSERT_EQ(first_addresses.emplace(second, first).first->second, first);
    }
    const VolumeLayout smaller{.extents = {{0, length_bytes - stripe_unit_bytes}}};
    EXPECT_EQ(get_table_copy_address(smaller, size_bytes, get_entry_address(layout, 0), 1),
              std::nullopt);
  }
}

TEST(KnownIssue, TableCopiesShareADevice) {
  constexpr uint64_t device_count = 12;
  const VolumeLayout metadata{.extents = {{0, get_redundant_metadata_bytes(gib)}}};
  const uint64_t first = get_entry_address({}, 0);
  const uint64_t second = get_table_copy_address(metadata, gib, first, 1).value();
  EXPECT_NONFATAL_FAILURE(
      EXPECT_NE(get_drive_index(first) % device_count, get_drive_index(second) % device_count),
      "device_count");
}

class ChecksumTable : public testing::Test {
 protected:
  ChecksumTable() {
    std::minstd_rand random;
    std::ranges::generate(page, [&] { return static_cast<std::byte>(random()); });
  }

  // Follows the first firmware of format level 3, whose two masks have 16 bits.
  PageEntry make_legacy_entry(uint64_t page_index, uint32_t masks = 0) const {
    const std::array<uint64_t, 2> binding{page_index, masks};
    return std::bit_cast<PageEntry>(
        uint64_t{masks} << 32 |
        (compute_crc32c(page) ^ compute_crc32c(view_struct(binding), checksum_seed)));
  }

  // Changes the page, and returns a sector in which every entry matches it.
  TableVersion make_version(uint32_t sequence) {
    std::memcpy(page.data(), &sequence, sizeof(sequence));
    TableVersion version{.sequence = sequence};
    for (size_t index = 0; index < pages_per_stripe_unit; ++index) {
      version.sector.entries[index] = checksums.make_entry(index, page, 0, 0);
    }
    return version;
  }

  TableSector seal_version(const TableVersion& version) const {
    return checksums.seal_sector(sector_address, version);
  }

  auto merge_entries(const TableSector& first, const TableSector& second) const {
    return checksums.merge_copies(sector_address, {first, second}).sector.entries;
  }

  static constexpr uint64_t sector_address = 100 * sector_bytes;
  const PageChecksums checksums{checksum_seed};
  PageBuffer page{};
};

TEST_F(ChecksumTable, RecordsCrcGivesTheSameEntryAsItsData) {
  const PageEntry entry = checksums.make_entry(7, page, compute_crc32c(page));
  EXPECT_EQ(entry, checksums.make_entry(7, page, 0, 0));
  EXPECT_EQ(checksums.find_lost_sectors(7, page, entry), 0);
}

TEST_F(ChecksumTable, EntryMatchesNoOtherPageOrVolume) {
  const PageEntry entry = checksums.make_entry(7, page, 0, 0);
  EXPECT_EQ(checksums.find_lost_sectors(8, page, entry), all_sectors);
  EXPECT_EQ(checksums.find_lost_sectors(7 + (uint64_t{1} << 32), page, entry), all_sectors);
  EXPECT_EQ(PageChecksums(checksum_seed + 1).find_lost_sectors(7, page, entry), all_sectors);
}

TEST_F(ChecksumTable, BlankEntryDoesNotMatchABlankPage) {
  EXPECT_EQ(checksums.find_lost_sectors(0, PageBuffer{}, PageEntry{}), all_sectors);
}

TEST_F(ChecksumTable, OnlyMaskedSectorsMayChange) {
  constexpr SectorMask unverified_sectors = 0b0000'0110;
  constexpr SectorMask lost_sectors = 0b1000'0000;
  const PageEntry entry = checksums.make_entry(7, page, unverified_sectors, lost_sectors);
  for (uint32_t sector = 0; sector < sectors_per_page; ++sector) {
    PageBuffer changed_page = page;
    changed_page[sector * sector_bytes + 9] ^= std::byte{1};
    const bool is_masked = ((unverified_sectors | lost_sectors) >> sector & 1) != 0;
    EXPECT_EQ(checksums.find_lost_sectors(7, changed_page, entry),
              is_masked ? lost_sectors : all_sectors);
  }
}

TEST_F(ChecksumTable, EveryBitFlipInAnEntryIsDetected) {
  const auto entry = std::bit_cast<uint64_t>(checksums.make_entry(7, page, 1, 2));
  for (uint32_t bit = 0; bit < 64; ++bit) {
    EXPECT_EQ(
        checksums.find_lost_sectors(7, page, std::bit_cast<PageEntry>(entry ^ uint64_t{1} << bit)),
        all_sectors);
  }
}

TEST_F(ChecksumTable, VersionsThatEndInTheirOwnCrc32cMatchOnlyTheirOwnEntries) {
  const auto write_version = [&](uint32_t version) {
    constexpr size_t covered_bytes = page_bytes - sizeof(uint32_t);
    std::memcpy(page.data(), &version, sizeof(version));
    const uint32_t crc = compute_crc32c(Bytes(page).first(covered_bytes));
    std::memcpy(&page[covered_bytes], &crc, sizeof(crc));
    return compute_crc32c(page);
  };
  const uint32_t page_crc = write_version(0);
  const PageEntry entry = checksums.make_entry(7, page, page_crc);
  for (uint32_t version = 1; version <= 100; ++version) {
    ASSERT_EQ(write_version(version), page_crc);
    ASSERT_EQ(checksums.find_lost_sectors(7, page, entry), all_sectors);
  }
}

TEST_F(ChecksumTable, EarlierFirmwareAcceptsEverySealedEntry) {
  const TableSector stored = seal_version(make_version(5));
  for (size_t index = 0; index < pages_per_stripe_unit; ++index) {
    const auto masks = static_cast<uint32_t>(std::bit_cast<uint64_t>(stored.entries[index]) >> 32);
    EXPECT_EQ(masks & (all_sectors << 16 | all_sectors), 0);
    EXPECT_EQ(stored.entries[index], make_legacy_entry(index, masks));
  }
}

TEST_F(ChecksumTable, NewerCopyCountsEvenWhenTheSequenceWrapsAround) {
  for (const uint32_t sequence : {1U, UINT32_MAX}) {
    const TableSector older = seal_version(make_version(sequence));
    const TableVersion newer = make_version(get_next_table_sequence(sequence));
    EXPECT_EQ(merge_entries(older, seal_version(newer)), newer.sector.entries);
    EXPECT_EQ(merge_entries(seal_version(newer), older), newer.sector.entries);
  }
}

TEST_F(ChecksumTable, BlankFlippedOrMisdirectedCopyIsIgnored) {
  const TableSector misdirected = checksums.seal_sector(0, make_version(9));
  const TableVersion version = make_version(5);
  const TableSector intact = seal_version(version);
  TableSector flipped = intact;
  flipped.entries[3].checksum ^= 1;
  for (const TableSector& damaged : {TableSector(), flipped, misdirected}) {
    EXPECT_EQ(merge_entries(damaged, intact), version.sector.entries);
    EXPECT_EQ(merge_entries(intact, damaged), version.sector.entries);
  }
}

TEST_F(ChecksumTable, EntryOfEarlierFirmwareOverridesTheSecondCopy) {
  TableVersion version = make_version(5);
  const TableSector second = seal_version(version);
  TableSector first = second;
  page.fill(std::byte{1});
  first.entries[3] = version.sector.entries[3] = make_legacy_entry(3);

  EXPECT_EQ(merge_entries(first, second), version.sector.entries);
  EXPECT_EQ(merge_entries(first, {}), version.sector.entries);
  EXPECT_EQ(checksums.find_lost_sectors(3, page, first.entries[3]), 0);
}

TEST(MapNodeFormat, IsValidOnlyUnchangedAndAtItsOwnAddress) {
  const MapNodeId id{.level = 1, .index = 5};
  MapNode node{};
  node.set_state(700, PageState::checksummed);
  node.seal(checksum_seed, id, {.epoch = 2, .update_count = 3});
  EXPECT_TRUE(node.is_valid(checksum_seed, id));
  EXPECT_FALSE(node.is_valid(checksum_seed + 1, id));
  EXPECT_FALSE(node.is_valid(checksum_seed, {.level = 0, .index = 5}));
  EXPECT_FALSE(node.is_valid(checksum_seed, {.level = 1, .index = 6}));
  for (size_t offset = 0; offset < sector_bytes; ++offset) {
    auto bytes = std::bit_cast<std::array<std::byte, sector_bytes>>(node);
    bytes[offset] ^= std::byte{0x10};
    EXPECT_FALSE(std::bit_cast<MapNode>(bytes).is_valid(checksum_seed, id));
  }
}

TEST(MapNodeFormat, LeafWithAChildIsInvalid) {
  MapNode node{};
  node.set_state(1023, PageState::mixed);
  node.seal(checksum_seed, {}, {});
  EXPECT_FALSE(node.is_valid(checksum_seed, {}));
}

// A map whose nodes are in memory.
class AllocationMap : public testing::Test {
 protected:
  // Stops after `level_count` levels, as a crash would. Returns the number of stored nodes.
  size_t apply_changes(const std::vector<StateRun>& changes,
                       uint32_t level_count = map_level_count) {
    MapUpdate update(changes);
    for (uint32_t level = map_level_count; level-- > 0;) {
      for (MapUpdate::Visit& visit : update.get_visits(level)) {
        visit.node = &get_node(visit.id);
        if (visit.split_state) {
          visit.node->reset_states(*visit.split_state);
        }
      }
      update.plan_children(level);
    }
    size_t stored_count = 0;
    for (uint32_t level = 0; level < level_count; ++level) {
      for (const MapUpdate::Visit& visit : update.get_visits(level)) {
        stored_count += update.apply_visit(visit) ? 1 : 0;
      }
    }
    return stored_count;
  }

  PageState get_state(uint64_t page_index) {
    MapNodeId id = map_root;
    while (get_node(id).get_state(id.get_slot(page_index)) == PageState::mixed) {
      id = id.get_child(id.get_slot(page_index));
    }
    return get_node(id).get_state(id.get_slot(page_index));
  }

  MapNode& get_node(MapNodeId id) { return nodes_by_address[get_node_address(id, 0)]; }

  std::map<uint64_t, MapNode> nodes_by_address;
};

TEST_F(AllocationMap, UnchangedStateStoresNoNode) {
  const std::vector<StateRun> changes{{{5, 6}, PageState::checksummed}};
  EXPECT_EQ(apply_changes(changes), map_level_count);
  EXPECT_EQ(apply_changes(changes), 0);
  EXPECT_EQ(apply_changes({{{6, 7}, PageState::checksummed}}), 1);
}

TEST_F(AllocationMap, DiscardOfUnwrittenPagesStoresNoNode) {
  EXPECT_EQ(apply_changes({{{1, max_page_count - 1}, PageState::discarded}}), 0);
}

TEST_F(AllocationMap, DiscardOfAnyLengthStoresAtMostTwoNodesOfEachLevel) {
  apply_changes({{{0, max_page_count}, PageState::checksummed}});
  EXPECT_EQ(apply_changes({{{1, max_page_count - 1}, PageState::discarded}}), 7);
  EXPECT_EQ(get_state(0), PageState::checksummed);
  EXPECT_EQ(get_state(1), PageState::discarded);
}

TEST_F(AllocationMap, UniformChildrenCollapse) {
  apply_changes({{{5, 6}, PageState::checksummed}});
  apply_changes({{{5, 6}, PageState::zero}});
  EXPECT_EQ(get_node(map_root).summarize_states(), PageState::zero);
}

// Returns the pages around a node boundary of each level.
std::vector<uint64_t> list_boundary_pages() {
  std::vector<uint64_t> page_indices{0, 1};
  for (uint32_t level = 1; level < map_level_count; ++level) {
    for (const uint64_t multiple : {1, 2, 15}) {
      const uint64_t boundary = multiple << level * map_fanout_bits;
      page_indices.insert(page_indices.end(), {boundary - 2, boundary - 1, boundary, boundary + 1});
    }
  }
  return page_indices;
}

PageState apply_to_state(const std::vector<StateRun>& changes, uint64_t page_index,
                         PageState state) {
  for (const StateRun& change : changes) {
    if (change.pages.contains(page_index)) {
      return change.state;
    }
  }
  return state;
}

TEST_F(AllocationMap, InterruptedUpdateLeavesEachPageOldOrNewAndCanBeRepeated) {
  constexpr std::array states{PageState::zero, PageState::unverified, PageState::checksummed};
  const std::vector<uint64_t> page_indices = list_boundary_pages();
  std::map<uint64_t, PageState> expected_states;
  std::mt19937 random;
  for (int iteration = 0; iteration < 1000; ++iteration) {
    std::array<uint64_t, 4> bounds{};
    std::ranges::sample(page_indices, bounds.begin(), bounds.size(), random);
    std::vector<StateRun> changes;
    for (size_t index = 0; index + 1 < bounds.size(); index += 1 + random() % 2) {
      changes.push_back({{bounds[index], bounds[index + 1]}, states[random() % states.size()]});
    }
    apply_changes(changes, random() % map_level_count);
    for (const uint64_t page_index : page_indices) {
      PageState& expected = expected_states[page_index];
      const PageState old_state =
          std::exchange(expected, apply_to_state(changes, page_index, expected));
      ASSERT_TRUE(get_state(page_index) == old_state || get_state(page_index) == expected);
    }
    apply_changes(changes);
    for (const auto& [page_index, expected] : expected_states) {
      ASSERT_EQ(get_state(page_index), expected) << "page_index=" << page_index;
    }
  }
}

TEST(MetadataCacheEviction, TakesTheLeastRecentlyUsedUnpinnedSector) {
  MetadataCache cache(3);
  const auto make_key = [](uint64_t index) { return SectorKey{1, index * sector_bytes}; };
  const SectorPin pinned(cache, cache.insert_sector(make_key(0)));
  cache.insert_sector(make_key(1));
  cache.insert_sector(make_key(2));
  {
    const SectorPin used(cache, *cache.find_sector(make_key(1)));
  }

  cache.insert_sector(make_key(3));

  EXPECT_EQ(cache.find_sector(make_key(0)), &*pinned);
  EXPECT_NE(cache.find_sector(make_key(1)), nullptr);
  EXPECT_EQ(cache.find_sector(make_key(2)), nullptr);
  EXPECT_EQ(cache.get_sector_count(), 3);
}

TEST(MetadataCacheEviction, DroppedSectorKeepsItsImageWhileItIsPinned) {
  MetadataCache cache(1);
  const SectorPin dropped(cache, cache.insert_sector({}));
  cache.drop_sector(*dropped);
  EXPECT_EQ(cache.find_sector({}), nullptr);
  EXPECT_NE(&cache.insert_sector({}), &*dropped);
}

TEST(MapUpdate, SplitDiscardOfAWholeRootSlotVisitsItsChild) {
  const std::vector<StateRun> changes = split_root_slot_changes(
      std::array{StateRun{map_root.get_slot_pages(1), PageState::discarded}});
  MapNode root{};
  root.reset_states(PageState::mixed);
  MapUpdate update(changes);
  update.get_visits(map_root.level).front().node = &root;
  update.plan_children(map_root.level);

  ASSERT_EQ(update.get_visits(map_root.level - 1).size(), 1);
  EXPECT_EQ(update.get_visits(map_root.level - 1).front().id, map_root.get_child(1));
  EXPECT_EQ((PageRange{changes.front().pages.first, changes.back().pages.end}),
            map_root.get_slot_pages(1));
}

TEST(MetadataLayout, MapEndsBeforeTheWriteListsAndProbes) {
  for (uint64_t size_bytes = mib; size_bytes <= max_volume_bytes;
       size_bytes += std::max<uint64_t>(mib, size_bytes / 4096)) {
    const VolumeLayout layout{.extents = {{0, get_required_metadata_bytes(size_bytes)}}};
    const uint64_t last_address =
        get_node_address({.level = 0, .index = size_bytes / page_bytes / map_fanout}, 1);
    ASSERT_LT(last_address, get_write_list_address(
                                layout, layout.map_prefix(last_address, sector_bytes).drive_index))
        << "size_bytes=" << size_bytes;
  }
}

}  // namespace
}  // namespace dyad
