#include <gtest/gtest.h>

#include "support/map/map_fixture.h"
#include "support/map/map_model.h"

namespace dyad {
namespace {

constexpr FamilyId measured_family_id = 7;

class MapUsage : public testing::Test {
 protected:
  MapUsage() {
    fixture_.catalog = &catalog_;
    CHECK(fixture_.reopen().ok());
  }

  // Returns the frozen version.
  VersionId take_snapshot() {
    return std::exchange(head_id_, catalog_.add_version(measured_family_id, head_id_));
  }
  void delete_snapshot(VersionId version_id) {
    catalog_.delete_version(measured_family_id, version_id);
    fixture_.map->request_sweep(measured_family_id);
  }
  void write_blocks(uint64_t first_index, uint64_t count) {
    fixture_.write_blocks({first_index, measured_family_id, head_id_}, count, 1);
  }
  FamilyUsage measure_usage(VolumeHeads volumes = {}) {
    volumes[1] = head_id_;
    fixture_.settle_and_reopen();
    fixture_.run(fixture_.map->load_counters());
    CounterChanges changes;
    return measure_family(measured_family_id, volumes, fixture_.map->get_counters(), catalog_,
                          changes);
  }

  TestCatalog catalog_;
  VersionId head_id_ = catalog_.add_version(measured_family_id, 0);
  MapFixture fixture_;
};

VersionUsage make_usage(VersionId version_id, uint64_t referenced_count, uint64_t used_count) {
  return {version_id, referenced_count * page_bytes, used_count * page_bytes};
}

TEST_F(MapUsage, ChargesABlockToTheNewestSnapshotThatReadsIt) {
  write_blocks(0, 100);
  const VersionId first_id = take_snapshot();
  write_blocks(90, 30);
  const VersionId second_id = take_snapshot();
  write_blocks(0, 5);
  fixture_.map->discard({50, measured_family_id, head_id_}, 20);

  FamilyUsage usage = measure_usage();
  EXPECT_EQ(usage.versions,
            (std::vector{make_usage(first_id, 100, 10), make_usage(second_id, 120, 25),
                         make_usage(head_id_, 100, 0)}));
  EXPECT_EQ(usage.stored_bytes, 135 * page_bytes);
  EXPECT_EQ(usage.snapshot_bytes, 35 * page_bytes);

  delete_snapshot(first_id);
  usage = measure_usage();
  EXPECT_EQ(usage.versions,
            (std::vector{make_usage(second_id, 120, 25), make_usage(head_id_, 100, 0)}));
  EXPECT_EQ(usage.stored_bytes, 125 * page_bytes);
}

TEST_F(MapUsage, ChargesNoSnapshotForWhatACloneReads) {
  write_blocks(0, 100);
  const VersionId snapshot_id = take_snapshot();
  write_blocks(0, 40);
  const VersionId clone_id = catalog_.add_version(measured_family_id, snapshot_id);

  const FamilyUsage usage = measure_usage({{2, clone_id}});
  EXPECT_EQ(usage.snapshot_bytes, 0U);
  EXPECT_EQ(usage.stored_bytes, 140 * page_bytes);
  EXPECT_EQ(usage.volumes,
            (std::vector<VolumeUsage>{{1, 100 * page_bytes}, {2, 100 * page_bytes}}));
}

TEST_F(MapUsage, KeepsNoCountersForDeletedVersions) {
  for (uint64_t index = 0; index < 50; ++index) {
    write_blocks(index, 2);
    delete_snapshot(take_snapshot());
  }

  EXPECT_EQ(measure_usage().versions, std::vector{make_usage(head_id_, 51, 0)});
  EXPECT_EQ(fixture_.map->get_counters().size(), 1U);
}

TEST(MapCounters, ACheckpointWritesFewPagesBeside65536Versions) {
  constexpr uint32_t family_count = 256;
  MapFixture fixture;
  for (VersionId version_id = 1; version_id <= 256; ++version_id) {
    for (FamilyId family_id = 1; family_id <= family_count; ++family_id) {
      fixture.write_blocks({version_id, family_id, version_id}, 1, 1);
    }
  }
  fixture.settle_and_reopen();
  for (FamilyId family_id = 1; family_id <= 100; ++family_id) {
    fixture.write_blocks({0, family_id, 256}, 1, 1);
    fixture.run(fixture.map->flush());
  }

  // Each flush rewrites one leaf. MemoryLog's section has room for only 11 changes.
  EXPECT_LT(fixture.map->get_statistics().written_page_count, 300U);
  fixture.run(fixture.map->load_counters());
  const CounterValues& counters = fixture.map->get_counters();
  EXPECT_EQ(counters.size(), 65536U);
  EXPECT_EQ(counters.at(get_counter_position(100, 256, CounterKind::blocks)), 2);
}

}  // namespace
}  // namespace dyad
