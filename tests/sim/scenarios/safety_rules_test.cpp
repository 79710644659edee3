// Sequences that random faults reach too rarely. Each is the only defense of a safety rule's clause
// (journal/mutations.md).
#include "sim/scenarios/scenario.h"

namespace dyad::sim {
namespace {

constexpr uint64_t block_count = 32;

// One volume, owned by a, whose blocks all stay dirty, and whose solo writes all use the journal.
ArrayOptions make_options(uint64_t seed) {
  const ControllerNodeOptions controller{
      .tuning = {.solo_write_through = false, .destage_threshold_percent = 90}};
  return {.seed = seed,
          .controllers = {controller, controller},
          .volumes = {{.size_bytes = block_count * page_bytes}},
          .cache_bytes = mib,
          .journal_record_capacity = 1024};
}

Status write_all_blocks(Scenario& scenario) {
  RETURN_IF_ERROR(scenario.workload.stop_and_verify());
  for (uint64_t block_index = 0; block_index < block_count; ++block_index) {
    RETURN_IF_ERROR(scenario.array.write_block({.block_index = block_index}).status());
  }
  return {};
}

class SafetyRule : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, SafetyRule, testing::Range<uint64_t>(1, 41));

TEST_P(SafetyRule, CacheThatLostPagesDoesNotServeAlone) {
  ArrayOptions options = make_options(GetParam());
  options.controllers[0].battery_backed = false;
  Scenario scenario(options);
  ASSERT_OK(write_all_blocks(scenario));
  scenario.b.kill();
  scenario.a.cut_power();
  scenario.a.start();
  ASSERT_OK(scenario.array.run_for(300ms));
  scenario.b.start();
  EXPECT_OK(scenario.verify_and_heal());
}

TEST_P(SafetyRule, CorruptCacheThatBootsFirstLosesNothing) {
  Scenario scenario(make_options(GetParam()));
  ASSERT_OK(write_all_blocks(scenario));
  scenario.b.kill();
  scenario.a.corrupt_cache(8);
  scenario.a.start();
  ASSERT_OK(scenario.array.run_for(300ms));
  scenario.b.start();
  EXPECT_OK(scenario.verify_and_heal());
}

TEST_P(SafetyRule, OwnerThatReplayedTheJournalServesAloneRightAfterCutover) {
  ArrayOptions options = make_options(GetParam());
  options.enclosure = {.max_storage_delay = 60ms, .cached_read_percent = 0};
  Scenario scenario(options);
  scenario.a.kill();
  ASSERT_OK(write_all_blocks(scenario));
  scenario.b.kill();
  scenario.a.start();
  ASSERT_OK(scenario.array.wait_for_message("fenced="));
  scenario.b.start();
  ASSERT_OK(scenario.array.wait_for_message("mirrored established"));
  scenario.b.kill();
  scenario.a.crash();
  EXPECT_OK(scenario.verify_and_heal());
}

TEST_P(SafetyRule, JournalRecordsBeyondATornOneStayCutOff) {
  Scenario scenario(make_options(GetParam()));
  SimulatedArray& array = scenario.array;
  scenario.b.kill();
  ASSERT_OK(write_all_blocks(scenario));
  array.get_enclosure().get_storage_faults().extra_sync_delay = 100ms;
  for (int index = 0; index < 48; ++index) {
    array.get_hosts().front().submit_io(
        {.type = OperationType::write, .length_bytes = sector_bytes}, [](history::WriteId) {});
  }
  ASSERT_OK(array.run_for(20ms));
  array.get_enclosure().cut_power();
  array.get_enclosure().get_storage_faults() = {};
  array.get_enclosure().start();

  // The host's retries would overwrite those records, so only the other host reaches the array.
  Machine& retrying_host = array.get_hosts().front().get_machine();
  array.get_network().cut_link(retrying_host, scenario.a.get_machine());
  std::optional<history::WriteId> expected;
  for (int round = 0; round < 18; ++round) {
    scenario.a.kill();
    scenario.a.start();
    const auto actual = array.run_io({.type = OperationType::read}, 1);
    ASSERT_OK(actual);
    ASSERT_EQ(*actual, expected.value_or(*actual));
    const auto written = array.run_io({.type = OperationType::write}, 1);
    ASSERT_OK(written);
    expected = *written;
  }
}

}  // namespace
}  // namespace dyad::sim
