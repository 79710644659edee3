// The pool with segments of several chunks, which the simulator's small caches never have.
#include "controller/datapath/journal_pool/journal_pool.h"

#include <gtest/gtest.h>

#include "common/base/checksum.h"
#include "common/base/volume_scope.h"
#include "controller/datapath/cache/cache_scan.h"
#include "controller/datapath/journal/commit_mark.h"
#include "controller/datapath/journal/journal_replay.h"
#include "controller/datapath/journal_pool/pool_reader.h"
#include "controller/datapath/journal_pool/pool_sink.h"
#include "fuzz/shard_fixture.h"

namespace dyad {
namespace {

class JournalPoolTest : public testing::Test {
 protected:
  static constexpr JournalPoolLayout layout{
      .segment_bytes = 2 * mib, .segments_per_shard = 4, .shard_count = 1};
  static constexpr SegmentLocation first_segment{layout, Slot::a, 0, 0};
  static constexpr uint64_t stored_nonce = 77;

  JournalPoolTest() {
    CacheScan scan(cache_.file, frame_pool_, budget_, 1, {});
    scan.scan_part(0);
    scan.release_free_frames(0, cache_.frames);
    // The slots use different drives, so one reservation can stand for both halves.
    const Extent extent{mib, layout.get_extent_bytes()};
    assignment_.halves.fill(
        {.volume_id = get_pool_half_id(Slot::a), .epoch = 1, .layout = {.extents = {extent}}});
    fixture_.enclosure.store_reservation(
        get_pool_half_id(Slot::a),
        {.epoch = 1, .holder_boot_id = fuzz::shard_boot_id, .extents = {extent}});
  }

  void boot_pool() {
    reader_.reset();
    sink_.reset();
    pool_.emplace(
        reactor_, foreground_, background_, assignment_, 0,
        [this](const LsnRange& range) { return range.last_lsn > checkpoint_lsn_; },
        write_wait_time_);
    sink_.emplace(*pool_, log_, first_epoch, 1, [] {});
  }

  bool run_until(const std::function<bool()>& predicate) {
    for (int step = 0; step < 500 && !predicate(); ++step) {
      sink_->poll();
      pool_->poll();
      if (writes_indexes_ && ++step_count_ % 20 == 0) {
        pool_->tick();
      }
      fixture_.environment.run_for(fuzz::round_trip_duration);
    }
    return predicate();
  }

  void wait_for_indexes() {
    writes_indexes_ = true;
    const uint32_t end_step_count = step_count_ + 100;
    ASSERT_TRUE(run_until([&] { return step_count_ == end_step_count; }));
  }

  static fuzz::Record make_record(Lsn lsn, Lsn commit_lsn) {
    std::string data = std::to_string(lsn);
    data.resize(page_bytes);
    RecordDescriptor descriptor{.lsn = lsn,
                                .volume_id = 1,
                                .epoch = first_epoch,
                                .kind = RecordKind::data,
                                .sector_count = sectors_per_page,
                                .commit_distance = lsn - commit_lsn,
                                .argument = compute_crc32c(view_bytes(data))};
    descriptor.update_checksum();
    return {descriptor, data};
  }

  // Returns false if the pool does not make all records durable.
  bool journal_through(Lsn last_lsn) {
    while (log_.get_commit_lsn() < last_lsn) {
      while (log_.get_last_lsn() < std::min(last_lsn, log_.get_commit_lsn() + 20)) {
        CHECK(cache_.frames.ensure_available(1));
        const fuzz::Record record = make_record(log_.get_last_lsn() + 1, log_.get_commit_lsn());
        log_.append(record.descriptor, view_bytes(record.data));
      }
      if (!run_until([&] { return sink_->get_durable_lsn() == log_.get_last_lsn(); })) {
        return false;
      }
      log_.commit_through(log_.get_last_lsn());
    }
    return true;
  }

  void scan_pool() {
    is_scan_complete_ = false;
    reader_.emplace(*pool_, foreground_, log_, [this] { is_scan_complete_ = true; });
    reader_->start_scan(1, JournalEvidence(fixture_.assignment.record, 0));
    ASSERT_TRUE(run_until([&] { return is_scan_complete_; }));
  }

  JournalReplay::State run_replay(JournalReplay& replay) {
    using enum JournalReplay::State;
    JournalReplay::State state = waiting;
    for (int step = 0; step < 500 && (state == waiting || state == runnable); ++step) {
      pool_->poll();
      fixture_.environment.run_for(fuzz::round_trip_duration);
      state = replay.poll();
    }
    return state;
  }

  // Returns `intact` only if the record's descriptor and data are.
  Finding read_record(Lsn lsn) {
    const auto lookup = reader_->find_descriptor(lsn);
    Finding result = lookup.finding;
    if (result == Finding::intact) {
      reader_->on_data = [&](const RecordDescriptor&, Finding finding, Bytes) { result = finding; };
      reader_->request_data(lookup.descriptor);
      EXPECT_TRUE(run_until([&] { return !reader_->poll(); }));
    }
    return result;
  }

  void fill_sector(uint64_t address, char value) {
    store_at_address(address, view_bytes(std::string(sector_bytes, value)));
  }

  void store_bytes(uint32_t offset, Bytes bytes) {
    store_at_address(first_segment.get_segment_address(offset), bytes);
  }

  void store_at_address(uint64_t address, Bytes bytes) {
    ASSERT_TRUE(fixture_.enclosure
                    .write(assignment_.halves[0].layout.map_prefix(address, bytes.size()), bytes)
                    .ok());
  }

  void store_group(uint32_t offset, Lsn lsn, uint64_t nonce = stored_nonce) {
    SegmentHeader header{.half_epoch = 1, .sequence = 1, .nonce = stored_nonce};
    update_checksum(header);
    store_bytes(0, view_struct(header));
    const fuzz::Record record = make_record(lsn, lsn - 1);
    GroupHeader group{.record_count = 1, .descriptors = {record.descriptor}};
    update_checksum(group, nonce, offset);
    store_bytes(offset, view_bytes(fuzz::encode_message(group, record.data)));
  }

  fuzz::ShardFixture fixture_{VolumeMode::solo};
  Reactor& reactor_ = fixture_.environment.get_reactor();
  std::unique_ptr<DeferredCall> on_activity_ = reactor_.create_deferred_call([] {});
  const EnclosureAccess access_ = fixture_.enclosure.get_access(fuzz::shard_boot_id);
  DriveQueue foreground_{reactor_, access_, 0, DrivePriority::foreground, *on_activity_};
  DriveQueue background_{reactor_, access_, 0, DrivePriority::background, *on_activity_};
  const FrameBudget budget_{fuzz::volume_bytes};
  FramePool frame_pool_{fuzz::cache_frame_count};
  ShardCache cache_{CacheFile::open(*fixture_.medium, fixture_.medium->open().value()).value(),
                    frame_pool_, budget_, 1};
  VolumeLog log_{cache_, 1, 0};
  PoolAssignment assignment_{.layout = layout};
  std::atomic<TimePoint> write_wait_time_ = TimePoint::min();
  std::optional<JournalPool> pool_;
  std::optional<PoolSink> sink_;
  std::optional<PoolReader> reader_;
  Lsn checkpoint_lsn_ = 0;
  bool writes_indexes_ = true;
  bool is_scan_complete_ = false;
  uint32_t step_count_ = 0;
};

// The indexes of all segments have 512 blocks in total.
TEST_F(JournalPoolTest, SmallCommitsShareIndexBlocksWhenSegmentsAreScarce) {
  boot_pool();
  for (Lsn lsn = 1; lsn <= 700; ++lsn) {
    ASSERT_TRUE(journal_through(lsn)) << "lsn=" << lsn;
    sink_->write_commit_mark();
    fixture_.environment.run_for(2 * fuzz::round_trip_duration);
  }
  EXPECT_TRUE(run_until([&] { return sink_->get_marked_lsn() == 700; }));
}

TEST_F(JournalPoolTest, ScanFindsEveryRecordOfSealedAndUnsealedSegments) {
  boot_pool();
  ASSERT_TRUE(journal_through(700));
  writes_indexes_ = false;
  ASSERT_TRUE(journal_through(1200));
  boot_pool();
  scan_pool();
  for (Lsn lsn = 1; lsn <= 1200; ++lsn) {
    ASSERT_EQ(read_record(lsn), Finding::intact) << lsn;
  }
  EXPECT_EQ(read_record(1201), Finding::absent);
}

class StaleRecordDataTest : public JournalPoolTest, public testing::WithParamInterface<bool> {
 protected:
  // Every version has the same CRC32C.
  static std::string make_page_with_crc(char version) {
    std::string page(page_bytes - sizeof(uint32_t), version);
    const uint32_t crc = compute_crc32c(view_bytes(page));
    return page.append(view_text(view_struct(crc)));
  }

  void store_in_each_segment(uint32_t offset, const std::string& contents) {
    for (uint32_t index = 0; index < layout.segments_per_shard; ++index) {
      store_at_address(SegmentLocation(layout, Slot::a, 0, index).get_segment_address(offset),
                       view_bytes(contents));
    }
  }
};
INSTANTIATE_TEST_SUITE_P(, StaleRecordDataTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "Indexed" : "Unindexed"; });

TEST_P(StaleRecordDataTest, IsNotIntactAlthoughItsCrc32cMatches) {
  writes_indexes_ = false;
  boot_pool();
  const std::string page = make_page_with_crc('b');
  RecordDescriptor descriptor = make_record(1, 0).descriptor;
  descriptor.argument = compute_crc32c(view_bytes(page));
  descriptor.update_checksum();
  ASSERT_TRUE(cache_.frames.ensure_available(1));
  log_.append(descriptor, view_bytes(page));
  ASSERT_TRUE(run_until([&] { return sink_->get_durable_lsn() == 1; }));
  if (GetParam()) {
    wait_for_indexes();
    store_in_each_segment(sector_bytes, std::string(sector_bytes, 0));  // The group's header.
  }
  boot_pool();
  scan_pool();
  ASSERT_EQ(read_record(1), Finding::intact);

  const std::string stale_page = make_page_with_crc('a');
  ASSERT_TRUE(descriptor.matches_data(view_bytes(stale_page)));
  store_in_each_segment(2 * sector_bytes, stale_page);
  EXPECT_EQ(read_record(1), Finding::absent);
}

TEST_F(JournalPoolTest, NextBootReusesUnindexedSegmentsOnlyAfterACheckpoint) {
  writes_indexes_ = false;
  boot_pool();
  ASSERT_TRUE(journal_through(10));
  writes_indexes_ = true;
  boot_pool();
  ASSERT_FALSE(journal_through(1800));
  EXPECT_TRUE(sink_->has_been_rejected());
  EXPECT_GT(pool_->get_allocator().get_urgent_lsn(1), 10);
  scan_pool();
  EXPECT_EQ(read_record(10), Finding::intact);

  checkpoint_lsn_ = 10;
  ASSERT_TRUE(journal_through(1800));
  EXPECT_FALSE(sink_->has_space(1801, /*is_checkpoint_stalled=*/true));
  scan_pool();
  EXPECT_EQ(read_record(10), Finding::absent);
  EXPECT_EQ(read_record(11), Finding::intact);
  EXPECT_EQ(read_record(1800), Finding::intact);
}

TEST_F(JournalPoolTest, ScanFindsEvidenceMoreThanOneWindowAfterTheLastGroup) {
  store_group(sector_bytes, 1);
  store_group(7 * mib / 4, 400);
  boot_pool();
  scan_pool();
  EXPECT_TRUE(reader_->get_evidence().is_damaged(2, read_record(2)));
  EXPECT_FALSE(reader_->get_evidence().is_damaged(401, read_record(401)));
}

TEST_F(JournalPoolTest, VoidRecordsAreNeitherReplayedNorEvidence) {
  boot_pool();
  ASSERT_TRUE(journal_through(10));
  wait_for_indexes();
  fixture_.assignment.record.begin_epoch(first_epoch + 1, 8, 0);
  scan_pool();
  EXPECT_EQ(read_record(7), Finding::intact);
  EXPECT_EQ(read_record(8), Finding::absent);
  EXPECT_EQ(reader_->get_evidence().get_commit_lsn(), 7);
}

TEST_F(JournalPoolTest, NewOwnerMarksRecordsThatWereNeverIndexed) {
  writes_indexes_ = false;
  boot_pool();
  ASSERT_TRUE(journal_through(10));
  boot_pool();
  wait_for_indexes();
  scan_pool();
  EXPECT_FALSE(reader_->get_evidence().is_committed(10));

  sink_->write_commit_mark();
  wait_for_indexes();
  scan_pool();
  EXPECT_TRUE(reader_->get_evidence().is_committed(10));
}

TEST_F(JournalPoolTest, BlankHeadersBeforeContentsAreDamageUnlessAGroupIsIntact) {
  store_group(sector_bytes, 1);
  fill_sector(first_segment.get_segment_address(0), 0);
  fill_sector(first_segment.get_index_address(sector_bytes), 'x');
  boot_pool();
  scan_pool();
  EXPECT_EQ(read_record(1), Finding::intact);
  fill_sector(first_segment.get_segment_address(sector_bytes), 0);
  scan_pool();
  EXPECT_EQ(read_record(1), Finding::corrupt);
}

TEST_F(JournalPoolTest, UnreadableSegmentMayFillAGapInTheCache) {
  fill_sector(first_segment.get_segment_address(0), 'x');
  fill_sector(first_segment.get_segment_address(sector_bytes), 'x');
  fill_sector(first_segment.get_index_address(0), 'x');
  boot_pool();
  scan_pool();
  const fuzz::Record record = make_record(5, 0);
  log_.begin_backfill();
  ASSERT_TRUE(cache_.frames.ensure_available(1));
  log_.insert(record.descriptor, view_bytes(record.data));
  EXPECT_EQ(read_record(1), Finding::corrupt);
}

TEST_F(JournalPoolTest, DamagedIndexBlockHidesNeitherItsGroupsNorLaterBlocks) {
  store_group(sector_bytes, 1);
  fill_sector(first_segment.get_index_address(sector_bytes), 'x');
  IndexBlock block{.entry_count = 1,
                   .is_seal = 1,
                   .data_offsets = {3 * sector_bytes + page_bytes},
                   .descriptors = {make_record(2, 1).descriptor}};
  constexpr uint32_t block_offset = 2 * sector_bytes;
  update_checksum(block, stored_nonce, block_offset);
  store_at_address(first_segment.get_index_address(block_offset), view_struct(block));
  boot_pool();
  scan_pool();
  EXPECT_EQ(read_record(1), Finding::intact);
  EXPECT_TRUE(reader_->get_evidence().is_committed(2));
}

TEST_F(JournalPoolTest, RecordsSurviveTheLossOfBothSegmentHeaders) {
  boot_pool();
  ASSERT_TRUE(journal_through(700));
  wait_for_indexes();
  for (const char value : {'\0', 'x'}) {
    for (uint32_t index = 0; index < layout.segments_per_shard; ++index) {
      const SegmentLocation location(layout, Slot::a, 0, index);
      fill_sector(location.get_segment_address(0), value);
      fill_sector(location.get_index_address(0), value);
    }
    scan_pool();
    for (Lsn lsn = 1; lsn <= 700; ++lsn) {
      ASSERT_EQ(read_record(lsn), Finding::intact) << lsn;
    }
  }
}

TEST_F(JournalPoolTest, RecordsSurviveZeroedFirstPagesOfEverySegmentAndIndex) {
  boot_pool();
  ASSERT_TRUE(journal_through(700));
  wait_for_indexes();
  const std::string zeros(2 * page_bytes, 0);
  for (uint32_t index = 0; index < layout.segments_per_shard; ++index) {
    const SegmentLocation location(layout, Slot::a, 0, index);
    store_at_address(location.get_segment_address(0), view_bytes(zeros));
    store_at_address(location.get_index_address(0), view_bytes(zeros));
  }
  boot_pool();
  scan_pool();
  EXPECT_EQ(read_record(400), Finding::intact);
  EXPECT_EQ(read_record(700), Finding::intact);
  EXPECT_TRUE(reader_->get_evidence().is_committed(700));
}

TEST_F(JournalPoolTest, SegmentWithAStaleFreeHeaderIsKeptForItsLiveRecord) {
  store_group(sector_bytes, 1);
  SegmentHeader header{.half_epoch = 1};
  update_checksum(header);
  store_bytes(0, view_struct(header));
  boot_pool();
  scan_pool();
  EXPECT_EQ(read_record(1), Finding::intact);
  // The other three segments hold 1,500 records.
  EXPECT_FALSE(journal_through(1800));
}

TEST_F(JournalPoolTest, BlankFirstPagesOfAUsedSegmentAndItsIndexAreDamage) {
  store_group(sector_bytes, 1);
  store_group(2 * sector_bytes + page_bytes, 2);
  store_bytes(0, view_bytes(std::string(page_bytes, 0)));
  boot_pool();
  scan_pool();
  EXPECT_EQ(read_record(1), Finding::corrupt);
}

TEST_F(JournalPoolTest, TornErasureOfAnIndexIsNoDamage) {
  fill_sector(first_segment.get_index_address(sector_bytes), 'x');
  boot_pool();
  scan_pool();
  EXPECT_EQ(read_record(1), Finding::absent);
}

TEST_F(JournalPoolTest, CommitMarkIsFoundAfterAnIndexGapOfAnyLength) {
  store_group(sector_bytes, 1);
  IndexBlock block{.entry_count = 1, .descriptors = {make_commit_mark(1, first_epoch, 3, 2)}};
  constexpr uint32_t block_offset = layout.get_index_bytes() - sector_bytes;
  update_checksum(block, stored_nonce, block_offset);
  store_at_address(first_segment.get_index_address(block_offset), view_struct(block));
  boot_pool();
  scan_pool();
  EXPECT_TRUE(reader_->get_evidence().is_committed(2));
}

TEST_F(JournalPoolTest, CachedRecordAboveAGapShowsThatTheGapWasCommitted) {
  boot_pool();
  scan_pool();
  sink_.reset();
  const fuzz::Record record = make_record(5, 4);
  log_.begin_backfill();
  ASSERT_TRUE(cache_.frames.ensure_available(1));
  log_.insert(record.descriptor, view_bytes(record.data));

  JournalReplay replay(log_, *reader_, fixture_.assignment.record,
                       JournalReplay::DamagePolicy::fail, JournalReplay::SpacePolicy::omit,
                       [] { return false; });
  EXPECT_EQ(run_replay(replay), JournalReplay::State::damaged);
  EXPECT_EQ(replay.get_damaged_lsn(), 1);
  EXPECT_EQ(log_.get_last_lsn(), 5);
}

TEST_F(JournalPoolTest, RepeatedIndexWriteListsTheSameEntries) {
  Segment segment{.location = first_segment, .state = Segment::State::active};
  std::vector<size_t> entry_counts;
  ++assignment_.halves[0].epoch;  // The enclosure rejects each write.
  IndexWriter writer(foreground_, assignment_, {&segment, 1},
                     [&](Segment&, std::span<IndexEntry> entries, DriveStatus status) {
                       EXPECT_NE(status, DriveStatus::ok);
                       // The later entries wait for this index too.
                       EXPECT_EQ(entries.size(), segment.unindexed_entries.size());
                       entry_counts.push_back(segment.appends.submitted_entry_count);
                     });
  for (Lsn lsn = 1; lsn < 100 && entry_counts.size() < 2; ++lsn) {
    segment.unindexed_entries.push_back({.descriptor = make_record(lsn, 0).descriptor});
    writer.write_indexes(/*repeats_failed_writes=*/true);
    fixture_.environment.run_for(fuzz::round_trip_duration);
  }
  ASSERT_EQ(entry_counts.size(), 2);
  EXPECT_EQ(entry_counts[1], entry_counts[0]);
}

TEST_F(JournalPoolTest, DataInTheFormOfAGroupIsNotReplayed) {
  store_group(sector_bytes, 1);
  store_group(2 * sector_bytes + page_bytes, 2, /*nonce=*/stored_nonce + 1);
  boot_pool();
  scan_pool();
  EXPECT_EQ(read_record(1), Finding::intact);
  EXPECT_EQ(read_record(2), Finding::absent);
}

TEST_F(JournalPoolTest, AttributesAScanAndItsReadsToTheirVolume) {
  boot_pool();
  ASSERT_TRUE(journal_through(1));
  std::vector<VolumeId> volume_ids;
  const auto record_volume = [&] { volume_ids.push_back(thread_activity.volume_id); };
  reader_.emplace(*pool_, foreground_, log_, record_volume);
  reader_->start_scan(1, JournalEvidence(fixture_.assignment.record, 0));
  ASSERT_TRUE(run_until([&] { return !volume_ids.empty(); }));
  reader_->on_data = [&](const RecordDescriptor&, Finding, Bytes) { record_volume(); };
  reader_->request_data(reader_->find_descriptor(1).descriptor);
  ASSERT_TRUE(run_until([&] { return !reader_->poll(); }));
  EXPECT_EQ(volume_ids, (std::vector<VolumeId>{1, 1}));
}

}  // namespace
}  // namespace dyad
