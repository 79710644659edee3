#include "controller/datapath/guards/ghost_write_guard.h"

#include <gtest/gtest.h>

#include <random>

#include "common/base/limits.h"

namespace dyad {
namespace {

constexpr TimePoint start_time(1h);

IoRequest make_write(HostId host_id, AssociationId association_id, uint64_t page_index) {
  IoRequest request;
  request.operation = IoOperation::write;
  request.volume_id = 1;
  request.offset_bytes = page_index * page_bytes;
  request.length_bytes = page_bytes;
  request.host_id = host_id;
  request.association_id = association_id;
  return request;
}

TEST(GhostWriteGuard, IgnoresOtherHostsAndTheSameAssociation) {
  GhostWriteGuard guard;
  guard.record_write(make_write(1, 10, 0), start_time + 1ms);
  guard.record_write(make_write(2, 20, 0), start_time + 2ms);
  EXPECT_EQ(guard.check_write(make_write(1, 10, 0), start_time, GhostWriteGuard::never),
            GhostVerdict::safe);
}

TEST(GhostWriteGuard, NeedsAProofAfterAChangeOfOwner) {
  const GhostWriteGuard guard;
  EXPECT_EQ(guard.check_write(make_write(1, 10, 0), start_time, start_time + 1ms),
            GhostVerdict::suspect);
  EXPECT_EQ(guard.check_write(make_write(1, 10, 0), start_time + 2ms, start_time + 1ms),
            GhostVerdict::safe);
}

TEST(GhostWriteGuard, OneProofSufficesWhileAnotherAssociationWritesOtherBlocks) {
  GhostWriteGuard guard;
  const IoRequest retry = make_write(1, 11, 0);
  guard.record_write(make_write(1, 10, 1), start_time + 1ms);
  ASSERT_EQ(guard.check_write(retry, start_time, GhostWriteGuard::never), GhostVerdict::suspect);
  const TimePoint proof_time = start_time + 2ms;
  guard.record_suspect(retry, proof_time);

  guard.record_write(make_write(1, 10, 2), start_time + 3ms);
  EXPECT_EQ(guard.check_write(retry, proof_time, GhostWriteGuard::never), GhostVerdict::safe);
  guard.record_write(make_write(1, 10, 0), start_time + 4ms);
  EXPECT_EQ(guard.check_write(retry, proof_time, GhostWriteGuard::never), GhostVerdict::suspect);
}

TEST(GhostWriteGuard, OnlyAnOverlapVoidsAProofThatOutlastsTheHistory) {
  GhostWriteGuard guard;
  const IoRequest disjoint_write = make_write(1, 11, 5000);
  const IoRequest overlapped_write = make_write(1, 11, 3);
  const TimePoint proof_time = start_time + 2ms;
  guard.record_write(make_write(1, 10, 1), start_time + 1ms);
  guard.record_suspect(disjoint_write, proof_time);
  guard.record_suspect(overlapped_write, proof_time);
  for (int page_index = 0; page_index < 2000; ++page_index) {
    guard.record_write(make_write(1, 10, page_index), proof_time + page_index * 1ms);
  }
  EXPECT_NE(guard.check_write(disjoint_write, proof_time, GhostWriteGuard::never),
            GhostVerdict::suspect);
  EXPECT_EQ(guard.check_write(disjoint_write, start_time, GhostWriteGuard::never),
            GhostVerdict::suspect);
  EXPECT_EQ(guard.check_write(overlapped_write, proof_time, GhostWriteGuard::never),
            GhostVerdict::suspect);
}

TEST(GhostWriteGuard, OnlyAnOverlapStopsAWriteWhoseSlicesOutlastTheHistory) {
  GhostWriteGuard guard;
  IoRequest sliced_write = make_write(1, 11, 5000);
  sliced_write.progress.issued_bytes = sector_bytes;
  guard.record_suspect(sliced_write, start_time + 1ms);
  for (int page_index = 0; page_index < 2000; ++page_index) {
    guard.record_write(make_write(1, 10, page_index), start_time + 2ms);
  }
  EXPECT_NE(guard.check_write(sliced_write, start_time, GhostWriteGuard::never),
            GhostVerdict::suspect);
  guard.record_write(make_write(1, 10, 5000), start_time + 3ms);
  EXPECT_EQ(guard.check_write(sliced_write, start_time, GhostWriteGuard::never),
            GhostVerdict::suspect);
}

TEST(GhostWriteGuard, SuspectsEveryOverlapAndFewOtherWritesOfARoundRobinHost) {
  constexpr int write_count = 100'000;
  std::mt19937 random(1);
  GhostWriteGuard guard;
  std::array proof_times{start_time, start_time};
  std::array<std::vector<TimePoint>, 2> write_times;
  write_times.fill(std::vector<TimePoint>(4096));
  int overlap_count = 0;
  int suspect_count = 0;
  for (int index = 1; index <= write_count; ++index) {
    const TimePoint now = start_time + index * 10us;
    const size_t path = random() % 2;
    const uint64_t page_index = random() % 4096;
    const IoRequest request = make_write(1, 10 + path, page_index);
    const GhostVerdict verdict =
        guard.check_write(request, proof_times[path], GhostWriteGuard::never);
    if (write_times[1 - path][page_index] >= proof_times[path]) {
      ++overlap_count;
      ASSERT_EQ(verdict, GhostVerdict::suspect);
    }
    suspect_count += verdict == GhostVerdict::suspect ? 1 : 0;
    proof_times[path] = verdict == GhostVerdict::safe ? proof_times[path] : now;
    guard.record_write(request, now);
    write_times[path][page_index] = now;
  }
  EXPECT_GT(overlap_count, 0);
  EXPECT_LE(suspect_count, overlap_count + 2);
}

TEST(GhostWriteGuard, SuspectsAWriteWhoseRetryHasLeftTheHistory) {
  GhostWriteGuard guard;
  guard.record_write(make_write(1, 10, 5000), start_time - 1ms);
  for (int page_index = 0; page_index < 1000; ++page_index) {
    guard.record_write(make_write(1, 11, page_index), start_time + page_index * 1us);
  }
  EXPECT_EQ(guard.check_write(make_write(1, 10, 0), start_time, GhostWriteGuard::never),
            GhostVerdict::suspect);
}

}  // namespace
}  // namespace dyad
