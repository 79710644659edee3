#include <gtest/gtest.h>

#include "support/map/map_fixture.h"
#include "support/map/map_model.h"

namespace dyad {
namespace {

constexpr BlockMapSettings small_pages{.small_run_leaf_count = 4,
                                       .step_leaf_count = 8,
                                       .max_leaf_record_count = 8,
                                       .max_index_child_count = 4};

MapKey make_key(uint64_t block_index, VersionId version_id = 1) {
  return {block_index, 7, version_id};
}

size_t count_state(std::span<const BlockLookup> results, BlockState state) {
  return std::ranges::count(results, state, &BlockLookup::state);
}

int64_t count_live_blocks(const MapFixture& fixture) {
  int64_t count = 0;
  for (const auto& [id, segment] : fixture.log->state.segments) {
    count += segment.stream == StreamKind::destage ? segment.live_page_count : 0;
  }
  return count;
}

Task<> expect_liveness(MapFixture& fixture, SummaryEntry page, bool is_live) {
  EXPECT_EQ(co_await fixture.map->may_have_pages({&page, 1}), is_live);
}

// Returns the interval of the page that it loses.
MapInterval lose_page(MapFixture& fixture, uint8_t height, uint64_t block_index) {
  for (LoggedPage* logged : fixture.log->list_map_pages()) {
    const MapPageHeader header = logged->contents->value().header;
    if (header.height == height && header.interval.contains(get_position(make_key(block_index)))) {
      logged->contents->reset();
      return header.interval;
    }
  }
  ADD_FAILURE() << "no page has height=" << int{height};
  return {};
}

TEST(BlockMap, InsertsAndFlushesWithoutReadingTheBase) {
  MapFixture fixture;
  fixture.write_blocks(make_key(0), 20000, 1);
  fixture.settle_and_reopen();

  fixture.write_blocks(make_key(0), 1000, 2, 20);
  fixture.run(fixture.map->flush());

  EXPECT_EQ(fixture.log->read_page_count, 0);
  EXPECT_FALSE(fixture.map->has_unpublished_changes());
}

TEST(BlockMap, StoresAScatteredEntryInUnder22BytesWithIndexesAndFilters) {
  MapFixture fixture;
  fixture.write_blocks(make_key(0), 50000, 1, 5000);
  fixture.settle_and_reopen();

  EXPECT_LT(fixture.log->list_map_pages().size() * page_bytes, 50000 * 22);
}

TEST(BlockMap, WritesOnePageForADiscardOfAWholeVolume) {
  MapFixture fixture;
  fixture.write_blocks(make_key(0), 20000, 1);
  fixture.settle_and_reopen();

  fixture.map->discard(make_key(5), family_block_count - 5);
  fixture.run(fixture.map->flush());

  EXPECT_EQ(fixture.map->get_statistics().written_page_count, 1);
  EXPECT_EQ(count_state(fixture.look_up(make_key(0), 1024), BlockState::mapped), 5);
  EXPECT_TRUE(fixture.store.run_until([&] { return count_live_blocks(fixture) == 5; }));
}

TEST(BlockMap, LeavesNothingOfADroppedFamily) {
  MapFixture fixture(small_pages);
  fixture.write_blocks(make_key(0), 300, 1);
  fixture.write_blocks(make_key(0, 2), 100, 2);
  fixture.settle_and_reopen();

  fixture.map->drop_family(7);

  EXPECT_EQ(count_state(fixture.look_up(make_key(0, 2), 300), BlockState::unmapped), 300);
  fixture.settle_and_reopen();
  EXPECT_EQ(count_live_blocks(fixture), 0);
  EXPECT_TRUE(fixture.log->list_map_pages().empty());
}

TEST(BlockMap, FreesADroppedFamilyWithoutRewritingTheOthers) {
  MapFixture fixture;
  fixture.write_blocks({0, 6, 1}, 100000, 1);
  fixture.write_blocks(make_key(0), 1000, 1);
  fixture.settle_and_reopen();
  fixture.write_blocks({0, 6, 1}, 4000, 2, 25);
  fixture.run(fixture.map->flush());

  fixture.map->drop_family(7);
  fixture.run(fixture.map->flush());

  ASSERT_TRUE(fixture.store.run_until([&] { return count_live_blocks(fixture) <= 104000; }));
  EXPECT_LT(fixture.map->get_statistics().written_page_count, 80);
}

TEST(BlockMap, KeepsTinyFlushesInOneRunOfOneWriteEach) {
  MapFixture fixture;
  for (uint64_t index = 0; index < 100; ++index) {
    fixture.write_blocks(make_key(index * 1000), 1, 1);
    fixture.run(fixture.map->flush());
  }

  EXPECT_EQ(fixture.map->get_statistics().run_count, 1);
  EXPECT_EQ(fixture.log->write_count, 100);
}

TEST(BlockMap, ReadsEachHeightOnceForAColdRangeInSeveralRuns) {
  MapFixture fixture;
  fixture.write_blocks(make_key(0), 100000, 1);
  fixture.settle_and_reopen();
  fixture.write_blocks(make_key(0), 5000, 2, 20);
  fixture.run(fixture.map->flush());
  fixture.run(fixture.log->commit_root());
  ASSERT_TRUE(fixture.reopen().ok());
  ASSERT_EQ(fixture.map->get_statistics().run_count, 2);
  fixture.log->read_latency = 1s;
  std::vector<BlockLookup> results(max_transfer_bytes / page_bytes);
  EXPECT_FALSE(fixture.map->try_lookup(make_key(5000), results));
  const Duration start_time = fixture.store.simulation.get_time();

  fixture.run(fixture.map->lookup(make_key(5000), results));

  EXPECT_EQ((fixture.store.simulation.get_time() - start_time) / 1s, 3);
  EXPECT_EQ(results[0].value.pointer.checksum, 2);
  EXPECT_EQ(results[1].value.pointer.checksum, 1);
  EXPECT_TRUE(fixture.map->try_lookup(make_key(5000), results));
}

TEST(BlockMap, SharesAReadWithALookupThatIsCancelled) {
  MapFixture fixture;
  fixture.write_blocks(make_key(0), 10, 1);
  fixture.settle_and_reopen();
  BlockLookup cancelled_result;
  BlockLookup result;
  std::optional<TaskGroup> cancelled_tasks(fixture.log->get_context().condition);
  TaskGroup tasks(fixture.log->get_context().condition);
  cancelled_tasks->spawn(fixture.map->lookup(make_key(1), {&cancelled_result, 1}));
  tasks.spawn(fixture.map->lookup(make_key(2), {&result, 1}));

  cancelled_tasks.reset();
  fixture.run(tasks.wait_for_all());

  EXPECT_EQ(result.state, BlockState::mapped);
  EXPECT_EQ(fixture.log->read_page_count, 1);
}

TEST(BlockMap, TellsTheReplacedContinuationsOfALeafFromItsPresentOnes) {
  MapFixture fixture(small_pages);
  for (VersionId version_id = 1; version_id <= 40; ++version_id) {
    fixture.write_blocks(make_key(0, version_id), 1, version_id);
    fixture.run(fixture.map->finish_merges());
  }
  const std::vector<LoggedPage*> live_pages = fixture.log->list_map_pages();
  size_t dead_count = 0;

  for (auto& [id, segment] : fixture.log->state.segments) {
    for (LoggedPage& page : segment.pages) {
      if (segment.stream == StreamKind::map &&
          page.summary.key.version_id == continuation_page_tag) {
        const bool is_live = std::ranges::count(live_pages, &page) > 0;
        dead_count += is_live ? 0 : 1;
        fixture.run(expect_liveness(fixture, page.summary, is_live));
      }
    }
  }

  EXPECT_GT(dead_count, 0U);
}

TEST(BlockMap, ReadsFewLeavesForUnwrittenBlocksOfAThinVolume) {
  MapFixture fixture;
  fixture.write_blocks(make_key(0), 100000, 1, 1000);
  fixture.settle_and_reopen();
  const size_t leaf_count = fixture.map->get_statistics().leaf_count;
  const size_t index_page_count = fixture.log->list_map_pages().size() - leaf_count;

  for (uint64_t index = 0; index < 1000; ++index) {
    ASSERT_EQ(fixture.look_up(make_key(index * 100000 + 1))[0].state, BlockState::unmapped);
  }

  EXPECT_LT(fixture.log->read_page_count, index_page_count + 30);
}

TEST(BlockMap, KeepsTheCacheWithinItsCapacity) {
  MapFixture fixture(small_pages, 20 * page_bytes);
  fixture.write_blocks(make_key(0), 2000, 1);
  fixture.settle_and_reopen();

  for (uint64_t index = 0; index < 2000; index += 7) {
    ASSERT_EQ(fixture.look_up(make_key(index))[0].state, BlockState::mapped);
    ASSERT_LT(fixture.cache.get_page_count(), 20);
  }
}

class LongMerge : public testing::Test {
 protected:
  LongMerge() {
    fixture.write_blocks(make_key(0), 2000, 1);
    fixture.settle_and_reopen();
    fixture.write_blocks(make_key(0), 2000, 2);
    fixture.run(fixture.map->flush());
  }

  uint64_t get_debt_bytes() const { return fixture.map->get_statistics().merge_debt_bytes; }

  MapFixture fixture{small_pages};
};

TEST_F(LongMerge, ResumesAfterATakeoverWithoutAnotherCommitOfTheRoot) {
  ASSERT_TRUE(fixture.store.run_until([&] { return count_live_blocks(fixture) < 2200; }));

  ASSERT_TRUE(fixture.reopen().ok());

  // The 16 steps between two roots move at most 8 leaves of 8 entries each.
  EXPECT_LT(count_live_blocks(fixture), 2200 + 16 * 8 * 8);
  EXPECT_TRUE(fixture.store.run_until([&] { return get_debt_bytes() == 0; }));
  EXPECT_EQ(count_live_blocks(fixture), 2000);
}

TEST_F(LongMerge, DoesNotDelayAFlush) {
  fixture.log->read_latency = 24h;
  ASSERT_TRUE(fixture.store.run_until([&] { return get_debt_bytes() > 0; }));
  fixture.write_blocks(make_key(0), 1, 3);

  EXPECT_TRUE(fixture.store.run_task(fixture.map->flush(), 10ms));
}

TEST(BlockMap, ReportsAFullMemtableUntilAFlushBegins) {
  MapFixture fixture({.memtable_record_count = 10});
  fixture.write_blocks(make_key(0), 10, 1);
  EXPECT_FALSE(fixture.map->has_room());
  TaskGroup tasks(fixture.log->get_context().condition);

  tasks.spawn(fixture.map->flush());

  EXPECT_TRUE(fixture.map->has_room());
  EXPECT_TRUE(fixture.map->has_unpublished_changes());
}

TEST(BlockMap, LosesExactlyTheBlocksOfALostPageUntilTheyAreWritten) {
  for (const uint8_t height : {0, 1}) {
    MapFixture fixture(small_pages);
    fixture.write_blocks(make_key(0), 1000, 1);
    fixture.settle_and_reopen();
    fixture.write_blocks(make_key(400), 80, 2);
    fixture.run(fixture.map->flush());
    const MapInterval interval = lose_page(fixture, height, 440);
    fixture.run(fixture.log->commit_root());
    ASSERT_TRUE(fixture.reopen().ok());
    const auto count_lost_blocks = [&](VersionId version_id) {
      return count_state(fixture.look_up(make_key(0, version_id), 1000), BlockState::lost);
    };
    const uint64_t first_index = make_map_key(interval.first, 1).block_index;

    EXPECT_EQ(count_lost_blocks(1), interval.get_length());
    fixture.settle_and_reopen();
    EXPECT_EQ(count_lost_blocks(1), interval.get_length());
    fixture.write_blocks(make_key(first_index), 1, 3);
    fixture.map->discard(make_key(first_index + 1), 2);
    fixture.settle_and_reopen();
    EXPECT_EQ(count_lost_blocks(1), interval.get_length() - 3);
    EXPECT_EQ(count_lost_blocks(2), interval.get_length() - 3);
  }
}

TEST(BlockMap, RefusesAMoveWhoseSourceWasDiscardedAndMergedAway) {
  MapFixture fixture;
  fixture.write_blocks(make_key(0), 2, 1);
  fixture.settle_and_reopen();
  std::vector<BlockMove> moves;
  for (const LoggedPage& page : fixture.log->state.segments.at(1).pages) {
    moves.push_back({page.summary, fixture.log->append_page(StreamKind::moved, {}, 1)});
  }
  fixture.run(fixture.map->check_liveness(moves));
  fixture.map->discard(make_key(0), 1);
  fixture.run(fixture.map->finish_merges());

  fixture.run(fixture.map->insert_moves(moves));

  const std::vector<BlockLookup> results = fixture.look_up(make_key(0), 2);
  EXPECT_EQ(results[0].state, BlockState::unmapped);
  EXPECT_EQ(results[1].value.pointer, moves[1].destination);
}

TEST(BlockMap, KeepsADiscardThatHidesAMovedBlockOfADeletedSnapshot) {
  TestCatalog catalog;
  catalog.add_version(7, catalog.add_version(7, 0));
  MapFixture fixture;
  fixture.catalog = &catalog;
  fixture.write_blocks(make_key(0), 1, 1);
  fixture.map->discard(make_key(0, 2), 1);
  fixture.settle_and_reopen();
  BlockMove move{fixture.log->state.segments.at(1).pages[0].summary,
                 fixture.log->append_page(StreamKind::moved, {}, 1)};
  fixture.run(fixture.map->check_liveness({&move, 1}));
  fixture.map->request_sweep(7);
  TaskGroup tasks(fixture.log->get_context().condition);
  tasks.spawn(fixture.map->finish_merges());  // The move stays in the next memtable.
  fixture.run(fixture.map->insert_moves({&move, 1}));
  ASSERT_TRUE(move.is_live);

  catalog.delete_version(7, 1);
  fixture.run(tasks.wait_for_all());

  EXPECT_EQ(fixture.look_up(make_key(0, 2))[0].state, BlockState::unmapped);
  fixture.settle_and_reopen();
  EXPECT_TRUE(fixture.log->list_map_pages().empty());
}

TEST(BlockMap, StoresABlockWithMoreVersionsThanAPageHolds) {
  MapFixture fixture;
  for (VersionId version_id = 1; version_id <= 1000; ++version_id) {
    fixture.map->discard(make_key(0, version_id), family_block_count);
    fixture.write_blocks(make_key(version_id % 2, version_id), 2, version_id);
  }
  const auto check_versions = [&] {
    for (VersionId version_id = 1; version_id <= 1000; version_id += 37) {
      const std::vector<BlockLookup> results = fixture.look_up(make_key(0, version_id), 3);
      ASSERT_EQ(results[1].value.pointer.checksum, version_id);
      ASSERT_EQ(count_state(results, BlockState::mapped), 2);
    }
  };

  fixture.run(fixture.map->flush());
  check_versions();
  fixture.settle_and_reopen();
  check_versions();
}

TEST(BlockMap, RefusesAMalformedRootSection) {
  MapFixture fixture;
  fixture.write_blocks(make_key(0), 1, 1);
  fixture.settle_and_reopen();

  fixture.durable_state.map_section.pop_back();

  EXPECT_EQ(get_message(fixture.reopen()),
            "the block map's section_bytes=151 does not match its run_count=1");
}

}  // namespace
}  // namespace dyad
