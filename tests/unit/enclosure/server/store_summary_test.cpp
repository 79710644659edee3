#include "common/protocol/store_summary.h"

#include "support/status_assertions.h"

namespace dyad {
namespace {

StorePosition make_position(uint64_t commit_count, uint64_t run_id) {
  return {.generation = 5, .base_generation = 2, .commit_count = commit_count, .run_id = run_id};
}

TEST(StoreSummary, ReachesOnlyTheCommitsOfItsOwnRuns) {
  const StoreSummary present{.position = make_position(30, 0xb), .runs = {{0xa, 10}, {0xb, 20}}};
  EXPECT_OK(check_position_reached(make_position(19, 0xa), present));
  EXPECT_OK(check_position_reached(make_position(30, 0xb), present));
  EXPECT_OK(check_position_reached(make_position(9, 0xc), present));  // It precedes the list.
  EXPECT_ERROR(check_position_reached(make_position(31, 0xb), present), "commit_count=30");
  EXPECT_ERROR(check_position_reached(make_position(20, 0xa), present),
               "descends from an old copy");
}

TEST(StoreSummary, LosesItsCountsOnlyThroughALaterTransaction) {
  const StorePosition known = make_position(30, 0xa);
  EXPECT_ERROR(check_position_reached(known, {.position = {.generation = 5}}), "commit_count=0");
  EXPECT_OK(check_position_reached(known, {.position = {.generation = 6}}));
  EXPECT_OK(check_position_reached(known, {.position = {7, 7, 1, 0xb}, .runs = {{0xb, 1}}}));
  EXPECT_ERROR(check_position_reached(known, {.position = {7, 2, 1, 0xb}, .runs = {{0xb, 1}}}),
               "commit_count=1");
}

TEST(StoreSummary, DistinguishesTwoFormattingsOfOneArray) {
  const StoreSummary known{.enclosure_id = 1, .array_uuid = "uuid"};
  EXPECT_ERROR(check_same_store(known, {.enclosure_id = 2, .array_uuid = "uuid"}), "enclosure_id=");
  EXPECT_OK(check_same_store(known, {.array_uuid = "uuid"}));  // Protocol 1 has no ID.
}

}  // namespace
}  // namespace dyad
