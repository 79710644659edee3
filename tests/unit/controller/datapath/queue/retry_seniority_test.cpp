#include "controller/datapath/queue/retry_seniority.h"

#include <gtest/gtest.h>

#include <array>

namespace dyad {
namespace {

class RetrySeniorityTest : public testing::Test {
 protected:
  // Writes with the same `data_index` have the same data.
  IoRequest make_write(Duration arrival_offset, size_t data_index, VolumeId volume_id = 1) {
    sectors_[data_index][0] = static_cast<std::byte>(data_index);
    IoRequest request;
    request.operation = IoOperation::write;
    request.volume_id = volume_id;
    request.length_bytes = large_request_bytes;
    request.data = sectors_[data_index].data();
    request.progress.arrival_time = request.progress.first_arrival_time = TimePoint(arrival_offset);
    request.progress.class_index = static_cast<uint8_t>(RequestClass::large_write);
    return request;
  }

  Duration find_first_arrival_offset(IoRequest request) {
    seniority_.restore_age(request);
    return request.progress.first_arrival_time.time_since_epoch();
  }

  RetrySeniority seniority_;
  std::array<std::array<std::byte, sector_bytes>, 3> sectors_{};
};

TEST_F(RetrySeniorityTest, RetryWithOtherDataKeepsItsTurnAndTheNextWriteDoesNot) {
  seniority_.remember_request(make_write(10ms, 0));
  EXPECT_EQ(find_first_arrival_offset(make_write(170ms, 1)), 10ms);
  EXPECT_EQ(find_first_arrival_offset(make_write(180ms, 2)), 180ms);
}

TEST_F(RetrySeniorityTest, ConcurrentWritesOfOneRangeKeepTheirOwnTurns) {
  seniority_.remember_request(make_write(10ms, 0));
  seniority_.remember_request(make_write(20ms, 1));
  EXPECT_EQ(find_first_arrival_offset(make_write(170ms, 1)), 20ms);
  EXPECT_EQ(find_first_arrival_offset(make_write(180ms, 0)), 10ms);
}

TEST_F(RetrySeniorityTest, OverlappingAttemptsKeepTheEarliestTurn) {
  seniority_.remember_request(make_write(10ms, 0));
  seniority_.remember_request(make_write(100ms, 0));
  EXPECT_EQ(find_first_arrival_offset(make_write(260ms, 0)), 10ms);
}

TEST_F(RetrySeniorityTest, ForwardedAttemptKeepsItsTurnForARetryAtTheOwner) {
  IoRequest forwarded = make_write(400ms, 0);
  forwarded.prior_wait = 390ms;
  forwarded.progress.first_arrival_time = TimePoint(10ms);
  seniority_.remember_request(forwarded);
  EXPECT_EQ(find_first_arrival_offset(make_write(560ms, 0)), 10ms);
}

TEST_F(RetrySeniorityTest, ChallengedWriteHoldsLaterOnesUntilItReturnsOrTimesOut) {
  const IoRequest challenged = make_write(10ms, 0);
  const IoRequest other = make_write(20ms, 1, 2);
  const TimePoint now(1s);
  seniority_.reserve_turn(challenged, now);
  EXPECT_EQ(seniority_.claim_turn(make_write(20ms, 1), now), write_classes);
  EXPECT_EQ(seniority_.claim_turn(other, now), make_class_mask(RequestClass::large_write));
  EXPECT_EQ(seniority_.claim_turn(challenged, now), 0);
  EXPECT_EQ(seniority_.claim_turn(other, now), 0);

  seniority_.reserve_turn(challenged, now);
  EXPECT_EQ(seniority_.claim_turn(other, now + 20ms), 0);
}

}  // namespace
}  // namespace dyad
