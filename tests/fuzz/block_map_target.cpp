#include "fuzz/targets.h"
#include "support/map/map_fixture.h"

namespace dyad::fuzz {
namespace {

constexpr uint64_t map_block_count = 64;

void change_map(Input& input, MapFixture& fixture, VersionId version_id) {
  for (uint32_t count = 1 + input.take_index(6); count > 0; --count) {
    const MapKey key{input.take_index(map_block_count / 2), 1 + input.take_index(2), version_id};
    const uint64_t block_count = 1 + input.take_index(8);
    if (input.take_index(4) == 3) {
      fixture.map->discard(key, block_count);
    } else {
      fixture.write_blocks(key, block_count, version_id, 1 + input.take_index(4));
    }
  }
  fixture.run(fixture.map->flush());
}

std::vector<BlockLookup> read_map(MapFixture& fixture, VersionId version_id) {
  std::vector<BlockLookup> results = fixture.look_up({0, 1, version_id}, map_block_count);
  for (BlockLookup& result : results) {
    result.version_id = 0;  // Merges drop tombstones.
  }
  return results;
}

}  // namespace

// The mutated pages have valid checksums, as if faulty firmware had written them.
bool fuzz_block_map(Input& input) {
  MapFixture fixture({.small_run_leaf_count = 3,
                      .step_leaf_count = 4,
                      .max_leaf_record_count = 3,
                      .max_index_child_count = 3},
                     mib);
  const VersionId last_version_id = 1 + input.take_index(5);
  for (VersionId version_id = 1; version_id <= last_version_id; ++version_id) {
    change_map(input, fixture, version_id);
  }
  const std::vector<BlockLookup> expected = read_map(fixture, last_version_id);
  fixture.run(fixture.log->commit_root());
  fixture.durable_state.map_section = input.mutate_message(fixture.durable_state.map_section);
  if (!fixture.reopen().ok()) {
    CHECK_GT(input.get_mutation_count(), 0U);
    return false;
  }
  fixture.log->mutate_page = [&](MutableBytes page) { input.mutate_bytes(page.first(256)); };
  const std::vector<BlockLookup> stored = read_map(fixture, last_version_id);
  fixture.run(fixture.map->finish_merges());
  const std::vector<BlockLookup> merged = read_map(fixture, last_version_id);
  CHECK(input.get_mutation_count() > 0 || (stored == expected && merged == expected));

  // Whatever was stored, the map keeps new writes.
  fixture.log->mutate_page = nullptr;
  fixture.write_blocks({0, 1, last_version_id}, map_block_count, 99);
  fixture.run(fixture.map->finish_merges());
  for (const BlockLookup& result : read_map(fixture, last_version_id)) {
    CHECK(result.state == BlockState::mapped && result.value.pointer.checksum == 99);
  }
  return fixture.map->get_statistics().lost_page_count == 0;
}

}  // namespace dyad::fuzz
