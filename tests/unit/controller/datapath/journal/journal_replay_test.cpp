#include "controller/datapath/journal/journal_replay.h"

#include <gtest/gtest.h>

#include "controller/datapath/cache/cache_scan.h"
#include "support/memory_cache_medium.h"

namespace dyad {
namespace {

constexpr FrameBudget replay_budget(8 * kib);
constexpr uint64_t replay_frame_count = 32;
constexpr Lsn barrier_lsn = 2;

// The journal has a write, a barrier, and another write of the same page.
class ReplayWithBarrier : public testing::Test, private JournalReader {
 protected:
  ReplayWithBarrier() {
    CacheScan scan(cache_.file, frames_, replay_budget, 1, {});
    scan.scan_part(0);
    scan.release_free_frames(0, cache_.frames);
    record_.journal_start_lsn = 1;
    record_.begin_epoch(1, 1, 0);
  }

  // The replay gets no frame for the record at `refused_lsn`.
  JournalReplay& start_replay(Lsn commit_lsn, Lsn refused_lsn = 0) {
    commit_lsn_ = commit_lsn;
    JournalReader& reader = *this;
    return replay_.emplace(log_, reader, record_, JournalReplay::DamagePolicy::fail,
                           JournalReplay::SpacePolicy::omit, [this, refused_lsn] {
                             return log_.get_commit_lsn() + 1 != refused_lsn &&
                                    cache_.frames.ensure_available(1);
                           });
  }

  MemoryCacheMedium medium_{make_blank_cache_file(replay_frame_count)};
  FramePool frames_{replay_frame_count};
  ShardCache cache_{CacheFile::open(medium_, *medium_.open()).value(), frames_, replay_budget, 1};
  VolumeLog log_{cache_, 1, 0};
  std::vector<Lsn> requested_lsns_;

 private:
  void start_scan(Lsn /*first_lsn*/, JournalEvidence evidence) override {
    evidence_.emplace(std::move(evidence)).add_commit_mark(1, commit_lsn_);
  }
  DescriptorLookup find_descriptor(Lsn lsn) override {
    const bool is_barrier = lsn == barrier_lsn;
    RecordDescriptor descriptor{.lsn = lsn,
                                .volume_id = 1,
                                .epoch = 1,
                                .page_index = 1,
                                .kind = is_barrier ? RecordKind::barrier : RecordKind::pattern,
                                .sector_count = is_barrier ? 0 : sectors_per_page,
                                .commit_distance = lsn,
                                .argument = 2};
    descriptor.update_checksum();
    return {lsn <= barrier_lsn + 1 ? Finding::intact : Finding::absent, descriptor};
  }
  void request_data(const RecordDescriptor& descriptor) override {
    requested_lsns_.push_back(descriptor.lsn);
  }
  bool poll() override { return false; }

  RecoveryRecord record_;
  Lsn commit_lsn_ = 0;
  std::optional<JournalReplay> replay_;
};

TEST_F(ReplayWithBarrier, EndsAtABarrierThatDoesNotFitTheCache) {
  EXPECT_EQ(start_replay(3, barrier_lsn).poll(), JournalReplay::State::cache_full);
  EXPECT_NE(log_.find_record(1), nullptr);
  EXPECT_EQ(log_.get_last_lsn(), 1U);
  EXPECT_EQ(start_replay(3).poll(), JournalReplay::State::complete);
  EXPECT_EQ(log_.get_record_count(), 3U);
}

TEST_F(ReplayWithBarrier, StoresAnUncommittedBarrierBeforeALaterRecordCanLoad) {
  EXPECT_EQ(start_replay(1).poll(), JournalReplay::State::waiting);
  EXPECT_EQ(requested_lsns_, std::vector<Lsn>{3});
  EXPECT_EQ(log_.get_barriers().size(), 1U);
}

}  // namespace
}  // namespace dyad
