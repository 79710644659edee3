#include <gtest/gtest.h>

#include "unit/lab/history/history_builder.h"

namespace dyad::history {
namespace {

using enum OperationType;
using enum ViolationKind;
using Kinds = std::vector<ViolationKind>;

constexpr WriteId old_id = make_write_id(0, 1);
constexpr WriteId new_id = make_write_id(0, 2);

Kinds list_kinds(const HistoryBuilder& builder) {
  Kinds kinds;
  for (const Violation& violation : builder.run_check().violations) {
    kinds.push_back(violation.kind);
  }
  return kinds;
}

Kinds check_steps(const std::vector<Step>& steps) {
  HistoryBuilder builder;
  builder.add_host(steps);
  return list_kinds(builder);
}

TEST(Checker, AcceptsEitherOrderOfConcurrentWrites) {
  for (const WriteId write_id : {old_id, new_id}) {
    EXPECT_EQ(check_steps({{write, old_id, 0, 5}, {write, new_id, 1, 6}, {read, write_id, 7, 8}}),
              Kinds{});
  }
}

TEST(Checker, NamesTheSectorsAndHostsOfALostWrite) {
  HistoryBuilder builder;
  builder.add_host({{write, old_id, 0, 1, 1, Outcome::success, 0, 16},
                    {write, new_id, 2, 3, 1, Outcome::success, 6, 4}});
  builder.add_host({{read, old_id, 4, 5, 1, Outcome::success, 0, 8}});
  const CheckResult result = builder.run_check();
  ASSERT_EQ(result.violations.size(), 1);
  EXPECT_EQ(to_string(result.violations[0]),
            "lost_write: volume=ledger first_sector=6 sector_count=2: read (host1, issued "
            "0.000004, completed 0.000005) returned write 0x4000000000000001 (host0, issued "
            "0.000000, acknowledged 0.000001) instead of the newer write 0x4000000000000002 "
            "(host0, issued 0.000002, acknowledged 0.000003)");
}

TEST(Checker, FindsAWriteLostToTheInitialContents) {
  for (const WriteId initial_id : {zero_contents, unrecorded_id}) {
    EXPECT_EQ(check_steps({{write, new_id, 0, 1}, {read, initial_id, 2, 3}}), Kinds{lost_write});
  }
}

TEST(Checker, FindsALostDeallocate) {
  EXPECT_EQ(check_steps({{write, old_id, 0, 1}, {deallocate, 0, 2, 3}, {read, old_id, 4, 5}}),
            Kinds{lost_write});
}

TEST(Checker, CountsEachStaleRead) {
  EXPECT_EQ(check_steps({{write, old_id, 0, 1},
                         {write, new_id, 2, 3},
                         {read, old_id, 4, 5},
                         {read, old_id, 6, 7},
                         {read, new_id, 8, 9}}),
            Kinds(2, stale_read));
}

TEST(Checker, FindsAnInversionDuringAWrite) {
  EXPECT_EQ(check_steps({{write, old_id, 0, 1},
                         {write, new_id, 2, 9},
                         {read, new_id, 3, 4},
                         {read, old_id, 5, 6}}),
            Kinds{read_inversion});
}

TEST(Checker, FindsAReadOfALaterWrite) {
  EXPECT_EQ(check_steps({{read, new_id, 0, 1}, {write, new_id, 2, 3}}), Kinds{future_read});
}

TEST(Checker, FindsCorruptAndMisdirectedData) {
  EXPECT_EQ(check_steps({{read, corrupt_contents, 0, 1}, {read, misdirected_contents, 2, 3}}),
            (Kinds{corrupt_data, misdirected_data}));
}

TEST(Checker, AllowsOnlyOneInitialValue) {
  EXPECT_EQ(check_steps({{read, unrecorded_id, 0, 1}, {read, unrecorded_id, 2, 3}}), Kinds{});
  EXPECT_EQ(check_steps({{read, unrecorded_id, 0, 1}, {read, zero_contents, 2, 3}}),
            Kinds{unexplained_data});
}

TEST(Checker, AllowsOneEffectPerAttempt) {
  for (const auto& [type, write_id] : {std::pair(write, old_id), {write_zeroes, zero_contents}}) {
    std::vector<Step> steps{{type, write_id, 2, 20, 2}, {write, make_write_id(0, 0), 0, 1},
                            {read, write_id, 3, 4},     {write, new_id, 5, 6},
                            {read, write_id, 7, 8},     {write, make_write_id(0, 3), 9, 10}};
    EXPECT_EQ(check_steps(steps), Kinds{});
    steps.push_back({read, write_id, 11, 12});
    EXPECT_EQ(check_steps(steps), Kinds{stale_read});
  }
}

TEST(Checker, FindsAGhostWriteAfterTheAcknowledgement) {
  EXPECT_EQ(check_steps({{write, old_id, 0, 5, 2},
                         {write, new_id, 6, 7},
                         {read, new_id, 8, 9},
                         {read, old_id, 10, 11}}),
            Kinds{lost_write});
}

TEST(Checker, FailedWriteIsAHostErrorAndMayTakeEffectLater) {
  EXPECT_EQ(check_steps({{write, new_id, 0, 1, 1, Outcome::error},
                         {read, zero_contents, 2, 3},
                         {read, new_id, 4, 5}}),
            Kinds{host_error});
}

TEST(Checker, AcceptsWritesOfAKilledHostOnlyAfterItsWatermark) {
  for (const auto& [watermark_us, expected] : {std::pair(2, Kinds{}), {9, Kinds{future_read}}}) {
    HistoryBuilder builder;
    builder.add_host({}).advance_watermark(make_time(watermark_us)).IgnoreError();
    builder.add_host({{write, make_write_id(1, 0), 0, 1}, {read, new_id, 4, 5}});
    EXPECT_EQ(list_kinds(builder), expected);
    EXPECT_EQ(builder.run_check().unfinished_histories, std::vector<std::string>{"host0"});
  }
}

TEST(Checker, KilledHostExplainsZerosOnlyIfItHasZeroingWrites) {
  for (const bool has_zeroing_writes : {false, true}) {
    HistoryBuilder builder;
    builder.add_host({}, has_zeroing_writes).advance_watermark(make_time(2)).IgnoreError();
    builder.add_host({{write, make_write_id(1, 0), 0, 1}, {read, zero_contents, 4, 5}});
    EXPECT_EQ(builder.run_check().has_passed(), has_zeroing_writes);
  }
}

TEST(Checker, ReportsTheLongestWaitFromTheScheduledTime) {
  HistoryBuilder builder;
  builder.add_host({{write, old_id, 0, 30}})
      .record_operation({.type = flush,
                         .scheduled_time = make_time(10),
                         .issue_time = make_time(49),
                         .completion_time = make_time(50)});
  EXPECT_EQ(builder.run_check().longest_wait, 40us);
}

TEST(Checker, RefusesDifferentClocksAndRepeatedHistories) {
  const MemoryHistory first("first", {.clock_id = "boot 1"});
  const MemoryHistory second("second", {.clock_id = "boot 2", .first_write_id = unrecorded_id});
  using Sources = std::array<const HistorySource*, 2>;
  EXPECT_FALSE(check_histories(Sources{&first, &second}).ok());
  EXPECT_FALSE(check_histories(Sources{&first, &first}).ok());
}

}  // namespace
}  // namespace dyad::history
