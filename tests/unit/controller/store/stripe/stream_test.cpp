#include <gtest/gtest.h>

#include <list>

#include "controller/store/stripe/stream_writer.h"
#include "controller/store/stripe/stripe_reader.h"
#include "support/store/memory_segment_pool.h"
#include "support/store/store_fixture.h"

namespace dyad {
namespace {

enum class ReadResult : uint8_t { intact, lost, wrong, waiting };

class Stream {
 public:
  Stream(uint64_t seed, const StoreGeometry& geometry)
      : fixture(seed), holder(fixture, {.geometry = geometry}) {}

  PageBatch& generate_batch(size_t page_count) {
    PageBatch& batch = batches.emplace_back(page_count);
    while (!batch.is_full()) {
      fixture.get_random().fill_bytes(batch.add_page({.block_index = next_block_index_++}));
    }
    return batch;
  }

  PageBatch& write_batch(size_t page_count) {
    PageBatch& batch = generate_batch(page_count);
    EXPECT_TRUE(fixture.run_task(writer.write_batch(batch)));
    return batch;
  }

  // Returns the worst result of any page.
  ReadResult read_batch(const PageBatch& batch) {
    std::vector<std::byte> buffer(batch.size() * page_bytes);
    std::vector<PageRead> reads;
    reads.reserve(batch.size());
    for (size_t index = 0; index < batch.size(); ++index) {
      reads.push_back(
          {batch.get_pointer(index), std::span(buffer).subspan(index * page_bytes, page_bytes)});
    }
    if (!fixture.run_task(reader.read_pages(reads, DriveCause::host_read), 2s)) {
      return ReadResult::waiting;
    }
    ReadResult result = ReadResult::intact;
    for (size_t index = 0; index < batch.size(); ++index) {
      if (reads[index].is_lost) {
        result = ReadResult::lost;
      } else if (view_text(reads[index].destination) != view_text(batch.get_pages(index, 1))) {
        return ReadResult::wrong;
      }
    }
    return result;
  }

  // Returns the block index of each address, and whether every summary was complete.
  std::pair<std::map<BlockAddress, uint64_t>, bool> read_summaries() {
    std::vector<SummaryEntry> entries;
    bool is_complete = true;
    for (const auto& [id, segment] : segments) {
      is_complete &= fixture.run_task(reader.read_summary(segment.contents, entries)).value();
    }
    std::map<BlockAddress, uint64_t> block_indexes;
    for (const SummaryEntry& entry : entries) {
      EXPECT_TRUE(block_indexes.emplace(entry.address, entry.key.block_index).second);
    }
    return {block_indexes, is_complete};
  }

  uint32_t get_drive_index(uint32_t column_index) {
    return segments.at(1).layout.units[column_index].drive_index;
  }

  StoreFixture fixture;
  TestHolder holder;
  MemorySegmentPool::Segments segments;
  MemorySegmentPool pool{holder.context, segments};
  StreamWriter writer{holder.context, pool, StreamKind::destage, DriveCause::destage};
  StripeReader reader{holder.context, pool};
  std::list<PageBatch> batches;

 private:
  uint64_t next_block_index_ = 0;
};

StoreGeometry draw_geometry(sim::Random& random) {
  const uint32_t unit_bytes = min_unit_bytes << random.draw_index(4);
  return {.unit_bytes = unit_bytes,
          .max_fragment_bytes = std::max(unit_bytes >> random.draw_index(4), page_bytes),
          .data_width = random.draw_between(2, max_data_width)};
}

// Concurrent writers meet two failing drives, and one is cancelled. Then two other drives go bad.
void check_stream_seed(uint64_t seed) {
  sim::Random random(seed);
  Stream stream(seed, draw_geometry(random));
  DriveMedia& media = stream.fixture.media;
  TaskGroup writers(stream.holder.context.condition);
  PageBatch cancelled_batch(3);
  for (int step = 0; step < 12; ++step) {
    writers.spawn(stream.writer.write_batch(stream.generate_batch(random.draw_between(1, 30))));
    if (step == 3 || step == 6) {
      media.faults[random.draw_index(drive_count)] = DriveFault::failing;
    } else if (step == 8) {
      random.fill_bytes(cancelled_batch.add_page({.block_index = UINT64_MAX}));
      stream.fixture.run_task(stream.writer.write_batch(cancelled_batch), 100us);
    }
    stream.fixture.run_until([] { return false; }, random.draw_duration(10us, 1ms));
  }
  ASSERT_TRUE(stream.fixture.run_task(writers.wait_for_all()));

  media.faults = {};
  media.corrupt_drive(random.draw_index(drive_count), random);
  if (random.draw_percent(50)) {
    media.corrupt_drive(random.draw_index(drive_count), random);
  } else {
    media.faults[random.draw_index(drive_count)] = DriveFault::failing;
  }
  const auto [block_indexes, is_complete] = stream.read_summaries();
  EXPECT_TRUE(is_complete);
  for (const PageBatch& batch : stream.batches) {
    EXPECT_EQ(stream.read_batch(batch), ReadResult::intact);
    for (size_t index = 0; index < batch.size(); ++index) {
      EXPECT_EQ(block_indexes.at(batch.get_pointer(index).address),
                batch.get_key(index).block_index);
    }
  }
  EXPECT_LE(std::ranges::count_if(stream.segments, [](auto& item) { return item.second.is_open; }),
            1);
}

TEST(Stream, KeepsPagesAndSummariesThroughAnyTwoBadDrives) {
  for (uint64_t seed = 1; seed <= 150 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    check_stream_seed(seed);
  }
}

TEST(Stream, WritesAndReadsFullStripeWithOneCommandPerColumn) {
  Stream stream(1, StoreGeometry::choose(15 * tib));
  const PageBatch& batch = stream.write_batch(stream.writer.get_stripe_page_count());

  EXPECT_EQ(batch.size(), 636U);
  EXPECT_EQ(stream.holder.drives.get_traffic(DriveCause::destage).write_count, 12U);
  EXPECT_EQ(stream.holder.drives.get_traffic(DriveCause::destage).write_bytes, 3 * mib);
  EXPECT_EQ(stream.read_batch(batch), ReadResult::intact);
  EXPECT_EQ(stream.holder.drives.get_traffic(DriveCause::host_read).read_count, 10U);
  EXPECT_EQ(stream.read_summaries().first.size(), batch.size());
}

TEST(Stream, RepairsPagesThatDriveLost) {
  Stream stream(1, tiny_geometry);
  stream.write_batch(1);
  stream.fixture.media.faults[stream.get_drive_index(0)] = DriveFault::losing_writes;
  const PageBatch& batch = stream.write_batch(5);
  stream.fixture.media.faults = {};

  EXPECT_EQ(stream.read_batch(batch), ReadResult::intact);

  stream.fixture.media.faults[stream.get_drive_index(3)] = DriveFault::failing;
  stream.fixture.media.faults[stream.get_drive_index(4)] = DriveFault::failing;
  EXPECT_EQ(stream.read_batch(batch), ReadResult::intact);
}

TEST(Stream, ReconstructsFromOnlyAsManyColumnsAsTheRowHasData) {
  Stream stream(1, tiny_geometry);
  const PageBatch& batch = stream.write_batch(1);
  stream.holder.context.assignment.drives[stream.get_drive_index(0)].is_failed = true;

  EXPECT_EQ(stream.read_batch(batch), ReadResult::intact);
  EXPECT_EQ(stream.holder.drives.get_traffic(DriveCause::host_read).read_count, 3U);
  EXPECT_EQ(stream.holder.drives.get_traffic(DriveCause::repair).write_count, 0U);
}

TEST(Stream, WaitsForThreeFailingDrivesUntilOneReturns) {
  Stream stream(1, tiny_geometry);
  const PageBatch& batch = stream.write_batch(5);
  for (uint32_t column = 0; column < 3; ++column) {
    stream.fixture.media.faults[stream.get_drive_index(column)] = DriveFault::failing;
  }
  EXPECT_EQ(stream.read_batch(batch), ReadResult::waiting);

  stream.fixture.media.faults[stream.get_drive_index(1)] = DriveFault::none;
  EXPECT_EQ(stream.read_batch(batch), ReadResult::intact);
}

TEST(Stream, ReportsLossWithThreeCorruptOrReplacedDrives) {
  Stream stream(1, tiny_geometry);
  const PageBatch& batch = stream.write_batch(5);
  stream.fixture.media.corrupt_drive(stream.get_drive_index(0), stream.fixture.get_random());
  stream.fixture.media.corrupt_drive(stream.get_drive_index(3), stream.fixture.get_random());
  ++stream.holder.context.assignment.drives[stream.get_drive_index(4)].incarnation;

  EXPECT_EQ(stream.read_batch(batch), ReadResult::lost);
}

TEST(Stream, DetectsCorruptionWithoutParity) {
  StoreGeometry geometry = tiny_geometry;
  geometry.parity_count = 0;
  Stream stream(1, geometry);
  const PageBatch& batch = stream.write_batch(5);
  EXPECT_EQ(stream.read_batch(batch), ReadResult::intact);

  stream.fixture.media.corrupt_drive(stream.get_drive_index(0), stream.fixture.get_random());
  EXPECT_EQ(stream.read_batch(batch), ReadResult::lost);
}

TEST(Stream, ReadsSummariesBeforeLostOne) {
  Stream stream(1, {.unit_bytes = 128 * kib, .max_fragment_bytes = page_bytes, .data_width = 2});
  stream.write_batch(20);
  for (uint32_t column = 1; column < 4; ++column) {
    stream.fixture.media.corrupt(
        stream.segments.at(1).layout.get_range(stream.holder.context.get_geometry(), column,
                                               11 * page_bytes, page_bytes),
        stream.fixture.get_random());
  }

  const auto [block_indexes, is_complete] = stream.read_summaries();

  EXPECT_FALSE(is_complete);
  EXPECT_EQ(block_indexes.size(), 19U);
}

TEST(Stream, ReleasesEmptySegmentsWhileEveryDriveFails) {
  Stream stream(1, tiny_geometry);
  stream.fixture.media.faults.fill(DriveFault::failing);
  TaskGroup writers(stream.holder.context.condition);
  writers.spawn(stream.writer.write_batch(stream.generate_batch(3)));
  ASSERT_TRUE(stream.fixture.run_until([&] {
    return stream.segments.size() > 9 &&
           stream.holder.context.is_waiting_for(WaitCause::failed_drives);
  }));
  EXPECT_TRUE(stream.segments.at(9).is_released);

  stream.fixture.media.faults = {};
  ASSERT_TRUE(stream.fixture.run_task(writers.wait_for_all()));
  EXPECT_EQ(stream.read_batch(stream.batches.front()), ReadResult::intact);
}

}  // namespace
}  // namespace dyad
