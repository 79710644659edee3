#include "controller/datapath/guards/repeated_write_guard.h"

#include <gtest/gtest.h>

#include <random>

#include "common/base/limits.h"

namespace dyad {
namespace {

class RepeatedWrites : public testing::Test {
 protected:
  static constexpr AssociationId first_path = 10;
  static constexpr AssociationId second_path = 11;

  // Fills a page with `value`. Returns false, and records nothing, if the write is suspect.
  bool try_write(AssociationId association_id, uint8_t value, uint64_t page_index = 0,
                 HostId host_id = 1) {
    std::vector data(page_bytes, std::byte{value});
    IoRequest request;
    request.operation = IoOperation::write;
    request.volume_id = 1;
    request.offset_bytes = page_index * page_bytes;
    request.length_bytes = page_bytes;
    request.data = data.data();
    request.host_id = host_id;
    request.association_id = association_id;
    if (guard_.is_suspect(request, proof_time_)) {
      return false;
    }
    now_ += 1ms;
    guard_.record_write(request, proof_time_, now_);
    return true;
  }

  RepeatedWriteGuard guard_;
  TimePoint now_{1h};
  TimePoint proof_time_ = now_;
};

TEST_F(RepeatedWrites, OverwrittenRetryMakesAWriteSuspectUntilItsNextProof) {
  ASSERT_TRUE(try_write(first_path, 1));
  ASSERT_TRUE(try_write(first_path, 2));
  EXPECT_FALSE(try_write(second_path, 1));
  proof_time_ = now_;
  EXPECT_TRUE(try_write(second_path, 1));
}

TEST_F(RepeatedWrites, HarmlessDelayedWriteDoesNotReleaseTheNextOne) {
  ASSERT_TRUE(try_write(first_path, 1, /*page_index=*/7));
  ASSERT_TRUE(try_write(first_path, 1));
  ASSERT_TRUE(try_write(first_path, 2));
  EXPECT_TRUE(try_write(second_path, 1, /*page_index=*/7));
  EXPECT_FALSE(try_write(second_path, 1));
}

TEST_F(RepeatedWrites, AnotherHostsWriteIsNoRetry) {
  ASSERT_TRUE(try_write(first_path, 1, /*page_index=*/0, /*host_id=*/2));
  ASSERT_TRUE(try_write(first_path, 2));
  EXPECT_TRUE(try_write(second_path, 1));
}

TEST_F(RepeatedWrites, HostMayAlternateItsPathsOnOneBlockWithFewPatterns) {
  std::mt19937 random(1);
  for (size_t index = 0; index < 2 * RepeatedWriteGuard::history_capacity; ++index) {
    ASSERT_TRUE(try_write(first_path + index % 2, static_cast<uint8_t>(random() % 3))) << index;
  }
}

TEST_F(RepeatedWrites, HistoryCoversItsCapacity) {
  ASSERT_TRUE(try_write(first_path, 3));
  ASSERT_TRUE(try_write(first_path, 1));
  for (size_t count = 1; count < RepeatedWriteGuard::history_capacity; ++count) {
    ASSERT_TRUE(try_write(first_path, 2));
  }
  EXPECT_FALSE(try_write(second_path, 1));
  EXPECT_TRUE(try_write(second_path, 3));
}

}  // namespace
}  // namespace dyad
