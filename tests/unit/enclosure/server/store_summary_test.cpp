#include "common/protocol/store_summary.h"

#include "enclosure/client/enclosure_witness.h"
#include "support/status_assertions.h"

namespace dyad {
namespace {

StorePosition make_position(uint64_t commit_count, uint64_t run_id) {
  return {.generation = 5, .base_generation = 2, .commit_count = commit_count, .run_id = run_id};
}

TEST(StoreSummary, ReachesOnlyTheCommitsOfItsOwnRuns) {
  const StoreSummary present{
      .enclosure_id = 1, .position = make_position(30, 0xb), .runs = {{0xa, 10}, {0xb, 20}}};
  EXPECT_OK(check_position_reached(make_position(19, 0xa), present));
  EXPECT_OK(check_position_reached(make_position(30, 0xb), present));
  EXPECT_OK(check_position_reached(make_position(9, 0xc), present));  // It precedes the list.
  EXPECT_ERROR(check_position_reached(make_position(31, 0xb), present), "commit_count=30");
  EXPECT_ERROR(check_position_reached(make_position(20, 0xa), present),
               "descends from an old copy");
}

TEST(StoreSummary, LosesItsRunsOnlyThroughALaterTransaction) {
  const StorePosition known = make_position(30, 0xa);
  EXPECT_ERROR(check_position_reached(known, {.position = {.generation = 5}}), "file version=1");
  EXPECT_OK(check_position_reached(known, {.position = {.generation = 6}}));
  EXPECT_OK(check_position_reached(known, {.position = {7, 7, 1, 0xb}, .runs = {{0xb, 1}}}));
  EXPECT_ERROR(check_position_reached(
                   known, {.enclosure_id = 1, .position = {7, 2, 1, 0xb}, .runs = {{0xb, 1}}}),
               "commit_count=1");
}

TEST(EnclosureWitness, KeepsRefusingAnOldStoreThatHasCaughtUp) {
  EnclosureWitness witness;
  const auto verify_generation = [&](uint64_t generation, BootId enclosure_boot_id) {
    return witness.verify_enclosure(witness.get_known_summary(),
                                    {.array_uuid = "uuid", .position = {.generation = generation}},
                                    2, enclosure_boot_id);
  };
  EXPECT_OK(verify_generation(5, 1));
  EXPECT_ERROR(verify_generation(4, 2), "old copy");
  EXPECT_ERROR(verify_generation(9, 2), "old copy");
  EXPECT_OK(verify_generation(5, 3));
}

TEST(StoreSummary, DistinguishesTwoFormattingsOfOneArray) {
  const StoreSummary known{.enclosure_id = 1, .array_uuid = "uuid"};
  EXPECT_ERROR(check_same_store(known, {.enclosure_id = 2, .array_uuid = "uuid"}), "enclosure_id=");
  EXPECT_OK(check_same_store(known, {.array_uuid = "uuid"}));  // Protocol 1 has no ID.
}

}  // namespace
}  // namespace dyad
