#include "controller/store/map_format/map_slice.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "controller/store/map_format/version_counters.h"

namespace dyad {
namespace {

constexpr FamilyId slice_family_id = 5;

class CountingCatalog final : public VersionCatalog {
 public:
  VersionId add_version(VersionId parent_id, bool is_readable) {
    parent_ids_.push_back(parent_id);
    const auto version_id = static_cast<VersionId>(parent_ids_.size() - 1);
    if (is_readable) {
      readable_ids_.push_back(version_id);
    }
    return version_id;
  }

  VersionId find_ancestor(FamilyId /*family_id*/, VersionId version_id,
                          VersionId max_version_id) const override {
    ++search_count;
    while (version_id > max_version_id) {
      version_id = parent_ids_[version_id];
    }
    return version_id;
  }
  std::span<const VersionId> get_readable_versions(FamilyId /*family_id*/) const override {
    return readable_ids_;
  }

  mutable size_t search_count = 0;

 private:
  std::vector<VersionId> parent_ids_{0};
  std::vector<VersionId> readable_ids_;
};

MapEntry make_slice_entry(uint64_t block_index, VersionId version_id) {
  return {.position = get_position(slice_family_id, block_index), .version_id = version_id};
}

// Follows each readable version's parents to the first entry.
std::vector<MapEntry> search_unreadable_entries(std::vector<MapEntry> row,
                                                const CountingCatalog& catalog) {
  std::set<VersionId> read_ids;
  for (VersionId version_id : catalog.get_readable_versions(slice_family_id)) {
    while (version_id != 0 && std::ranges::count(row, version_id, &MapEntry::version_id) == 0) {
      version_id = catalog.find_ancestor(slice_family_id, version_id, version_id - 1);
    }
    read_ids.insert(version_id);
  }
  std::erase_if(row, [&](const MapEntry& entry) { return read_ids.contains(entry.version_id); });
  return row;
}

TEST(UnreadableEntries, AgreeWithASearchFromEveryReadableVersion) {
  constexpr VersionId version_count = 40;
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    CountingCatalog catalog;
    for (VersionId count = 0; count < version_count; ++count) {
      catalog.add_version(count == 0 ? 0 : 1 + random() % count,
                          random() % 3 == 0 || count + 1 == version_count);
    }
    MapSlice slice;
    std::vector<MapEntry> expected_entries;
    for (uint64_t block_index = 0; block_index < 8; ++block_index) {
      std::vector<MapEntry> row;
      for (VersionId version_id = 1; version_id <= version_count; ++version_id) {
        if (random() % 8 <= block_index) {
          row.push_back(make_slice_entry(block_index, version_id));
        }
      }
      slice.append({.entries = row});
      std::ranges::copy(search_unreadable_entries(row, catalog),
                        std::back_inserter(expected_entries));
    }
    ASSERT_EQ(find_unreadable_entries(slice, catalog), expected_entries) << seed;
  }
}

// A merge does this in one callback, and the supervisor kills a controller that takes a second.
TEST(UnreadableEntries, TakeAFewSearchesEachIfAThousandClonesHaveWrittenTheSameBlocks) {
  CountingCatalog catalog;
  const VersionId origin_id = catalog.add_version(0, false);
  std::vector<VersionId> version_ids{origin_id};
  for (int count = 0; count < 1000; ++count) {
    const VersionId snapshot_id = catalog.add_version(origin_id, true);
    version_ids.insert(version_ids.end(), {snapshot_id, catalog.add_version(snapshot_id, false),
                                           catalog.add_version(snapshot_id, true)});
  }
  MapSlice slice;
  for (uint64_t block_index = 0; block_index < 2; ++block_index) {
    for (const VersionId version_id : version_ids) {
      slice.entries.push_back(make_slice_entry(block_index, version_id));
    }
  }

  EXPECT_EQ(find_unreadable_entries(slice, catalog).size(), 2 * 1001U);
  CounterChanges changes;
  count_versions(slice.entries, 1, catalog, changes);
  EXPECT_LT(catalog.search_count, 4 * slice.entries.size());
}

}  // namespace
}  // namespace dyad
