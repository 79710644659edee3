#include "controller/datapath/cache/volume_log.h"

#include <gtest/gtest.h>

#include <random>

#include "common/base/checksum.h"
#include "controller/datapath/cache/cache_scan.h"
#include "controller/datapath/cache/log_cursor.h"
#include "support/memory_cache_medium.h"

namespace dyad {
namespace {

constexpr FrameBudget budget(8 * kib);
constexpr uint64_t frame_count = 96;
constexpr uint32_t page_count = 6;
constexpr uint32_t sector_count = page_count * sectors_per_page;
constexpr int uncached = -1;

// The value of every byte of each sector, or `uncached`.
using Contents = std::vector<int>;

// One boot on a cache file that has volumes 1 and 2.
struct BootedCache {
  explicit BootedCache(std::string memory = make_blank_cache_file(frame_count)) {
    medium.memory = std::move(memory);
    const CacheFile file = CacheFile::open(medium, *medium.open()).value();
    cache.emplace(file, pool, budget, 1);
    CacheScan scan(file, pool, budget, 1, {{1, {.volume_index = 0}}, {2, {.volume_index = 1}}});
    scan.scan_part(0);
    scan.release_free_frames(0, cache->frames);
    log.emplace(*cache, 1, 0).adopt_stored_records(scan.collect_records(0));
    other_log.emplace(*cache, 2, 1).adopt_stored_records(scan.collect_records(1));
  }

  void insert_record(const RecordDescriptor& descriptor) {
    ASSERT_TRUE(cache->frames.ensure_available(1));
    const std::string data(descriptor.get_data_bytes(), static_cast<char>(descriptor.lsn));
    (descriptor.volume_id == 1 ? log : other_log)->insert(descriptor, view_bytes(data));
  }

  Contents read_contents(Lsn max_lsn = UINT64_MAX) {
    Contents contents;
    std::array<std::byte, page_bytes> page;
    for (uint64_t page_index = 0; page_index < page_count; ++page_index) {
      const PageLookup lookup = log->read_sectors(page_index * page_bytes, page, max_lsn);
      EXPECT_EQ(lookup.data_state, DataState::present);
      for (uint32_t sector = 0; sector < sectors_per_page; ++sector) {
        const bool is_cached = (lookup.uncached_sectors >> sector & 1) == 0;
        contents.push_back(is_cached ? static_cast<int>(page[sector * sector_bytes]) : uncached);
      }
    }
    return contents;
  }

  MemoryCacheMedium medium;
  FramePool pool{frame_count};
  std::optional<ShardCache> cache;
  std::optional<VolumeLog> log;
  std::optional<VolumeLog> other_log;
};

RecordDescriptor make_write(Lsn lsn, uint64_t page_index, uint32_t first_sector = 0,
                            uint32_t count = sectors_per_page, VolumeId volume_id = 1) {
  RecordDescriptor descriptor{
      .lsn = lsn,
      .volume_id = volume_id,
      .epoch = 1,
      .page_index = page_index,
      .kind = RecordKind::data,
      .first_sector = first_sector,
      .sector_count = count,
      .commit_distance = 1,
      .argument =
          compute_crc32c(view_bytes(std::string(count * sector_bytes, static_cast<char>(lsn))))};
  descriptor.update_checksum();
  return descriptor;
}

std::vector<RecordDescriptor> generate_log(std::mt19937& random, Lsn last_lsn) {
  std::vector<RecordDescriptor> descriptors;
  for (Lsn lsn = 1; lsn <= last_lsn; ++lsn) {
    const uint32_t page_index = random() % page_count;
    const uint32_t first_sector = random() % sectors_per_page;
    RecordDescriptor descriptor =
        make_write(lsn, page_index, first_sector, 1 + random() % (sectors_per_page - first_sector));
    if (random() % 8 == 0) {
      descriptor = make_write(lsn, page_index, 0, 0);
      descriptor.kind = RecordKind::zero_range;
      descriptor.argument = 1 + random() % (page_count - page_index);
      descriptor.update_checksum();
    }
    descriptors.push_back(descriptor);
  }
  return descriptors;
}

Contents replay_log(std::span<const RecordDescriptor> descriptors) {
  Contents contents(sector_count, uncached);
  for (const RecordDescriptor& descriptor : descriptors) {
    if (descriptor.is_barrier()) {
      continue;
    }
    const bool is_data = descriptor.kind == RecordKind::data;
    std::fill_n(&contents[descriptor.get_volume_offset() / sector_bytes],
                is_data ? descriptor.sector_count : descriptor.argument * sectors_per_page,
                is_data ? static_cast<int>(descriptor.lsn) : 0);
  }
  return contents;
}

TEST(VolumeLog, ReadsExactlyTheCommittedRecordsAboveTheCheckpoint) {
  for (uint32_t seed = 0; seed < 50; ++seed) {
    std::mt19937 random(seed);
    const auto descriptors = generate_log(random, 100);
    BootedCache booted;
    for (const RecordDescriptor& descriptor : descriptors) {
      booted.insert_record(descriptor);
      booted.log->commit_through(subtract_saturating(descriptor.lsn, random() % 4));
      booted.log->release_through(
          subtract_saturating(booted.log->get_commit_lsn(), 10 + random() % 60));
      const auto live = std::span(descriptors)
                            .first(booted.log->get_commit_lsn())
                            .subspan(booted.log->get_checkpoint_lsn());
      ASSERT_EQ(booted.read_contents(), replay_log(live)) << "seed " << seed;
    }
  }
}

TEST(VolumeLog, ReadsAndRecoversTheSameContentsAtEveryStepOfACleanup) {
  for (uint32_t seed = 0; seed < 20; ++seed) {
    std::mt19937 random(seed);
    const auto descriptors = generate_log(random, 80);
    BootedCache booted;
    for (const RecordDescriptor& descriptor : descriptors) {
      booted.cache->cleanup.start_slice(random() % 2);
      booted.insert_record(descriptor);
      booted.log->commit_through(descriptor.lsn);
      const Contents expected = replay_log(std::span(descriptors).first(descriptor.lsn));
      ASSERT_EQ(booted.read_contents(), expected) << "seed " << seed;
      ASSERT_EQ(BootedCache(booted.medium.memory).read_contents(), expected) << "seed " << seed;
    }
  }
}

// Every sixth record or so is a barrier.
std::vector<RecordDescriptor> generate_log_with_barriers(std::mt19937& random, Lsn last_lsn) {
  std::vector<RecordDescriptor> descriptors = generate_log(random, last_lsn);
  for (RecordDescriptor& descriptor : descriptors) {
    if (random() % 6 == 0) {
      descriptor = make_write(descriptor.lsn, descriptor.lsn, 0, 0);
      descriptor.kind = RecordKind::barrier;
      descriptor.argument = descriptor.lsn + 1;
      descriptor.update_checksum();
    }
  }
  return descriptors;
}

void expect_contents_at_barriers(BootedCache& booted, std::span<const RecordDescriptor> log) {
  for (const RecordDescriptor& descriptor : log) {
    if (descriptor.is_barrier() || &descriptor == &log.back()) {
      ASSERT_EQ(booted.read_contents(descriptor.lsn), replay_log(log.first(descriptor.lsn)))
          << "lsn=" << descriptor.lsn;
    }
  }
}

TEST(VolumeLog, KeepsTheContentsAtEachBarrierThroughCleanupsAndBoots) {
  for (uint32_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const auto descriptors = generate_log_with_barriers(random, 70);
    BootedCache booted;
    for (const RecordDescriptor& descriptor : descriptors) {
      booted.cache->cleanup.start_slice(random() % 4);
      booted.insert_record(descriptor);
      booted.log->commit_through(descriptor.lsn);
    }
    booted.cache->cleanup.start_slice(SIZE_MAX);
    EXPECT_LT(booted.log->get_record_count(), descriptors.size());
    expect_contents_at_barriers(booted, descriptors);
    BootedCache rebooted(booted.medium.memory);
    expect_contents_at_barriers(rebooted, descriptors);
  }
}

TEST(VolumeLog, KeepsTheContentsAtEachBarrierThroughABackfillThatBeginsWithThem) {
  for (uint32_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const auto descriptors = generate_log_with_barriers(random, 70);
    std::vector<RecordDescriptor> backlog = descriptors;
    std::ranges::shuffle(backlog, random);
    std::ranges::partition(backlog, &RecordDescriptor::is_barrier);
    BootedCache booted;
    booted.log->begin_backfill();
    booted.log->commit_through(descriptors.size());
    for (const RecordDescriptor& descriptor : backlog) {
      booted.cache->cleanup.start_slice(random() % 8);
      booted.insert_record(descriptor);
    }
    expect_contents_at_barriers(booted, descriptors);
  }
}

class SlicedCleanup : public testing::Test, protected BootedCache {
 protected:
  static constexpr Lsn write_count = 40;
  static constexpr size_t slice_step_count = 4;

  SlicedCleanup() {
    cache->cleanup.start_slice(0);
    for (Lsn lsn = 1; lsn <= write_count; ++lsn) {
      insert_record(make_write(lsn, lsn));
    }
    log->commit_through(write_count);
  }

  void discard_pages(uint64_t page_index, uint32_t count) {
    RecordDescriptor descriptor = make_write(log->get_last_lsn() + 1, page_index, 0, 0);
    descriptor.kind = RecordKind::zero_range;
    descriptor.argument = count;
    descriptor.update_checksum();
    insert_record(descriptor);
    log->commit_through(descriptor.lsn);
  }

  // Returns the number of slices.
  size_t finish_cleanup() {
    size_t slice_count = 0;
    for (; !cache->cleanup.is_empty(); ++slice_count) {
      const size_t record_count = log->get_record_count();
      cache->cleanup.start_slice(slice_step_count);
      EXPECT_LE(record_count - log->get_record_count(), slice_step_count);
    }
    return slice_count;
  }
};

TEST_F(SlicedCleanup, ManyLargeDiscardsShareOneSweep) {
  for (int index = 0; index < 30; ++index) {
    discard_pages(11, UINT32_MAX);
  }
  EXPECT_LE(finish_cleanup(), (write_count + 30) / slice_step_count + 1);
  EXPECT_EQ(log->get_record_count(), 10 + 30);
}

TEST_F(SlicedCleanup, SweepContinuesAfterItsNextRecordIsReleased) {
  discard_pages(21, UINT32_MAX);
  cache->cleanup.start_slice(slice_step_count);
  log->release_through(10);
  finish_cleanup();
  EXPECT_EQ(log->get_record_count(), 10 + 1);
}

TEST_F(SlicedCleanup, InvalidatedLogReleasesItsRecordsInSlices) {
  log->invalidate();
  EXPECT_TRUE(log->is_damaged());
  EXPECT_TRUE(log->is_releasing());
  EXPECT_GE(log->get_record_count(), write_count - slice_step_count);
  log->release_through(5);
  finish_cleanup();
  EXPECT_FALSE(log->is_releasing());
  EXPECT_EQ(log->get_record_count(), 0);
  EXPECT_EQ(log->get_last_lsn(), 5);
}

TEST_F(SlicedCleanup, DiscardAboveContinuesInTheNextSlice) {
  const Lsn last_kept_lsn = write_count - slice_step_count - 1;
  cache->cleanup.start_slice(slice_step_count);
  EXPECT_FALSE(log->discard_above(last_kept_lsn));
  cache->cleanup.start_slice(slice_step_count);
  EXPECT_TRUE(log->discard_above(last_kept_lsn));
  EXPECT_EQ(log->get_record_count(), last_kept_lsn);
}

TEST_F(SlicedCleanup, SmallDiscardVisitsOnlyItsPages) {
  discard_pages(11, 8);
  EXPECT_EQ(finish_cleanup(), 8 / slice_step_count);
  EXPECT_EQ(log->get_record_count(), write_count - 8 + 1);
}

TEST_F(SlicedCleanup, CursorAtTheCheckpointSkipsRecordsThatAwaitRelease) {
  log->release_through(30);
  ASSERT_TRUE(log->is_releasing());
  const LogCursor cursor(*log, log->get_checkpoint_lsn());
  EXPECT_EQ(cursor.get_next()->descriptor.lsn, 31);
  finish_cleanup();
  EXPECT_EQ(log->get_record_count(), write_count - 30);
  EXPECT_EQ(cursor.get_preceding_count(), 0);
}

TEST_F(SlicedCleanup, DeletedVolumeLeavesItsEntryToTheNextVolume) {
  log->release_deleted_volume();
  cache->file.store_volume_entry(0, {.volume_id = 3, .complete_lsn = 7});
  finish_cleanup();
  EXPECT_EQ(log->get_record_count(), 0);
  EXPECT_EQ(cache->file.load_volume_entry(0).complete_lsn, 7);
}

TEST(VolumeLog, HigherLsnWinsInAnyArrivalOrder) {
  for (uint32_t seed = 0; seed < 200; ++seed) {
    std::mt19937 random(seed);
    auto descriptors = generate_log(random, 60);
    const Contents expected = replay_log(descriptors);
    std::ranges::shuffle(descriptors, random);

    BootedCache booted;
    booted.log->begin_backfill();
    booted.log->commit_through(60);
    for (const RecordDescriptor& descriptor : descriptors) {
      booted.insert_record(descriptor);
      booted.insert_record(descriptors[random() % descriptors.size()]);
    }
    EXPECT_EQ(booted.log->get_complete_lsn(), 0);
    booted.log->end_backfill();
    EXPECT_EQ(booted.log->get_complete_lsn(), 60);
    ASSERT_EQ(booted.read_contents(), expected) << "seed " << seed;
  }
}

TEST(VolumeLog, RecoversFromAKillAfterEveryStore) {
  std::mt19937 random(1);
  const auto descriptors = generate_log(random, 120);
  BootedCache booted;
  Lsn appended_lsn = 0;
  size_t kill_count = 0;
  booted.medium.on_store = [&] {
    ++kill_count;
    BootedCache rebooted(booted.medium.memory);
    const Lsn last_lsn = rebooted.log->get_last_lsn();
    ASSERT_FALSE(rebooted.log->is_damaged());
    ASSERT_TRUE(rebooted.log->has_contiguous_tail());
    ASSERT_GE(last_lsn, appended_lsn);
    rebooted.log->commit_through(last_lsn);
    ASSERT_EQ(rebooted.read_contents(), replay_log(std::span(descriptors).first(last_lsn)));
  };
  for (const RecordDescriptor& descriptor : descriptors) {
    booted.insert_record(descriptor);
    appended_lsn = descriptor.lsn;
    booted.log->commit_through(subtract_saturating(appended_lsn, random() % 4));
  }
  EXPECT_GT(kill_count, 4 * descriptors.size());
}

TEST(VolumeLog, KeepsAPredecessorUntilItsSuccessorCommits) {
  BootedCache booted;
  booted.insert_record(make_write(1, 0));
  booted.log->commit_through(1);
  booted.insert_record(make_write(2, 0));
  booted.log->discard_uncommitted([](const RecordDescriptor&) { return true; });
  EXPECT_EQ(booted.read_contents()[0], 1);
}

TEST(LogCursor, CountsOnlyTheRecordsThatRemain) {
  BootedCache booted;
  for (Lsn lsn = 1; lsn <= 3; ++lsn) {
    booted.insert_record(make_write(lsn, lsn));
  }
  const LogCursor cursor(*booted.log, 3);
  booted.insert_record(make_write(4, 3));
  booted.insert_record(make_write(5, 1));
  booted.log->commit_through(5);
  EXPECT_EQ(cursor.get_preceding_count(), 1);
  EXPECT_EQ(cursor.get_next()->descriptor.lsn, 4);
}

TEST(LogCursor, CountsARecordThatIsInsertedBeforeIt) {
  BootedCache booted;
  booted.insert_record(make_write(2, 2));
  booted.insert_record(make_write(4, 4));
  const LogCursor cursor(*booted.log, 2);
  booted.insert_record(make_write(3, 3));
  booted.insert_record(make_write(1, 1));
  EXPECT_EQ(cursor.get_preceding_count(), 2);
}

TEST(CacheFile, ACorruptDescriptorDamagesOnlyItsVolume) {
  BootedCache booted;
  const RecordDescriptor descriptor = make_write(1, 0);
  booted.insert_record(descriptor);
  booted.insert_record(make_write(1, 0, 0, sectors_per_page, 2));
  std::string memory = booted.medium.memory;
  memory[memory.find(view_text(view_struct(descriptor))) + 9] ^= 1;

  const BootedCache rebooted(memory);
  EXPECT_TRUE(rebooted.log->is_damaged());
  EXPECT_FALSE(rebooted.other_log->is_damaged());
  EXPECT_TRUE(BootedCache(rebooted.medium.memory).log->is_damaged());
}

TEST(CacheFile, CorruptMetadataIsHarmlessOrDetected) {
  std::mt19937 random(2);
  BootedCache booted;
  for (const RecordDescriptor& descriptor : generate_log(random, 50)) {
    booted.insert_record(descriptor);
    booted.log->commit_through(descriptor.lsn);
  }
  constexpr size_t descriptors_offset = page_bytes + max_volume_count * 16;
  size_t damaged_count = 0;
  for (int round = 0; round < 300; ++round) {
    std::string memory = booted.medium.memory;
    const size_t offset = round % 4 == 0 ? page_bytes + random() % 32
                                         : descriptors_offset + random() % (frame_count * 32);
    std::fill_n(&memory[offset], 1 + random() % 40,
                static_cast<char>(round % 2 == 0 ? 0 : random()));
    BootedCache rebooted(memory);
    damaged_count += rebooted.log->is_damaged() ? 1 : 0;
    ASSERT_TRUE(rebooted.log->is_damaged() || rebooted.read_contents() == booted.read_contents());
  }
  EXPECT_GT(damaged_count, 0);
}

TEST(CacheFile, NeverServesCorruptData) {
  BootedCache booted;
  booted.insert_record(make_write(1, 0));
  booted.log->commit_through(1);
  booted.medium.memory[booted.medium.memory.find(std::string(page_bytes, 1))] = 2;
  std::array<std::byte, sector_bytes> sector;
  EXPECT_EQ(booted.log->read_sectors(0, sector).data_state, DataState::missing);
}

TEST(CacheFile, DetectsACorruptionDuringARead) {
  BootedCache booted;
  const std::string data = std::string(sector_bytes, 1) + std::string(page_bytes - sector_bytes, 2);
  RecordDescriptor descriptor = make_write(1, 0);
  descriptor.argument = compute_crc32c(view_bytes(data));
  ASSERT_TRUE(booted.cache->frames.ensure_available(1));
  booted.log->insert(descriptor, view_bytes(data));
  booted.log->commit_through(1);
  std::array<std::byte, sector_bytes> sector;
  ASSERT_EQ(booted.log->read_sectors(0, sector).data_state, DataState::present);

  // The output is the record's own second sector, so the copy itself corrupts the record.
  const MutableBytes second_sector =
      booted.medium.open()->subspan(booted.medium.memory.find(data) + sector_bytes, sector_bytes);
  EXPECT_EQ(booted.log->read_sectors(0, second_sector).data_state, DataState::missing);
}

TEST(VolumeLog, CorruptRecordStaysSuspectUntilItIsRestoredOrSuperseded) {
  for (const Lsn replacement_lsn : {1, 2}) {
    BootedCache booted;
    booted.insert_record(make_write(1, 0));
    booted.medium.memory[booted.medium.memory.find(std::string(page_bytes, 1))] = 2;
    ASSERT_FALSE(booted.log->verify_data(*booted.log->find_record(make_write(1, 0))));
    booted.log->mark_scrubbed();
    EXPECT_EQ(booted.log->get_last_suspect_lsn(), 1);

    booted.insert_record(make_write(replacement_lsn, 0));
    booted.log->commit_through(replacement_lsn);
    booted.log->mark_scrubbed();
    EXPECT_EQ(booted.log->get_last_suspect_lsn(), 0);
  }
}

TEST(CacheFile, CannotBeSyncedAgainAfterAFailedSync) {
  BootedCache booted;
  booted.medium.retention_id = 1;
  ASSERT_TRUE(booted.cache->file.mark_unsynced().ok());
  booted.medium.sync_error = absl::InternalError("write-back failed");
  EXPECT_FALSE(booted.cache->file.sync().ok());
  EXPECT_TRUE(absl::IsDataLoss(CacheFile::open(booted.medium, *booted.medium.open()).status()));
}

TEST(CacheFile, StoresNoMetadataUnderAnotherCachesHeader) {
  BootedCache booted;
  const std::string prefix =
      CacheFile::make_prefix({.cache_id = ~1ULL, .frame_count = frame_count});
  std::ranges::copy(prefix, booted.medium.memory.begin());
  booted.insert_record(make_write(1, 0));
  EXPECT_EQ(booted.cache->file.load_volume_entry(0).record_count, 0);
  EXPECT_TRUE(absl::IsDataLoss(CacheFile::open(booted.medium, *booted.medium.open()).status()));
}

TEST(CacheFile, SurvivesARebootOnlyIfSynced) {
  BootedCache booted;
  CacheFile& file = booted.cache->file;
  booted.medium.retention_id = 1;
  ASSERT_TRUE(file.mark_unsynced().ok());
  EXPECT_FALSE(file.may_have_lost_pages());
  booted.medium.retention_id = 2;
  EXPECT_TRUE(file.may_have_lost_pages());
  ASSERT_TRUE(file.sync().ok());
  EXPECT_FALSE(file.may_have_lost_pages());
}

}  // namespace
}  // namespace dyad
