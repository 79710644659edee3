// A replay and the repair of a damaged record get the cache and journal space that they need.
#include "sim/scenarios/request_loop.h"
#include "sim/scenarios/slow_destage_scenario.h"

namespace dyad::sim {
namespace {

// The parameter is shard_count.
class ReplaySpace : public testing::TestWithParam<uint32_t> {};
INSTANTIATE_TEST_SUITE_P(Shards, ReplaySpace, testing::Values(1, 2));

TEST_P(ReplaySpace, ReplayEndsWhileAnotherVolumeKeepsTheCacheFull) {
  ArrayOptions options =
      SlowDestageScenario::make_options(/*format_level=*/2, /*has_batteries=*/true);
  options.journal_record_capacity = 16384;
  options.shard_count = GetParam();
  options.enclosure.write_bytes_per_second = mib;
  for (ControllerNodeOptions& controller : options.controllers) {
    controller.tuning.destage_threshold_percent = 90;
  }
  SlowDestageScenario scenario(options);
  SimulatedArray& array = scenario.array;
  scenario.b.kill();
  ASSERT_OK(array.wait_for_message("recovered="));
  // A long journal lets the replay of volume 2 end first.
  for (int count = 0; count < 4200; ++count) {
    ASSERT_OK(array.run_io({OperationType::write, 1, 0, sector_bytes}));
  }
  // The replay needs frames for the discarded records too.
  ASSERT_OK_AND_ASSIGN(const history::WriteId contents, scenario.write_blocks(350));
  ASSERT_OK(array.run_io({OperationType::deallocate, 1, 0, 300 * page_bytes}));
  for (uint64_t block_index = 0; block_index < 250; ++block_index) {
    ASSERT_OK(array.write_block({2, block_index}));
    if (block_index % 100 == 0) {
      ASSERT_OK(array.write_block({}));  // An idle volume would be destaged.
    }
  }
  scenario.a.replace_with_spare();
  ASSERT_LT(array.get_reservation(1).marker, 4200);

  RequestLoop writes(array, 1, {OperationType::write, 2}, 16);
  scenario.a.start();
  ASSERT_OK(array.wait_for_message("recovered=1"));
  const std::vector<Duration> waits = writes.measure_waits(4s);
  scenario.expect_contents({.block_index = 349}, contents);
  EXPECT_EQ(array.get_simulation().count_messages("recovery failed"), 0);
  EXPECT_GT(waits.size(), 100);
}

// Blocks 0 and 1 have records that no cache has, and whose data is damaged in the journal.
class UnreadableRecord : public testing::TestWithParam<uint32_t> {
 protected:
  static ArrayOptions make_options() {
    ArrayOptions options = SlowDestageScenario::make_options(GetParam(), /*has_batteries=*/false);
    options.enclosure.write_bytes_per_second = 0;
    return options;
  }

  void SetUp() override {
    scenario_.b.cut_power();
    ASSERT_OK(scenario_.wait_for_mode(VolumeMode::solo));
    ASSERT_OK(scenario_.write_blocks(3));
    scenario_.a.cut_power();
    for (const JournalSector& sector : list_journal_sectors(array_)) {
      if (sector.lsn <= 2 && sector.kind == JournalSector::data) {
        damage_sector(array_, sector, SectorDamage::bit_flip);
      }
    }
  }

  SlowDestageScenario scenario_{make_options()};
  SimulatedArray& array_ = scenario_.array;
};
INSTANTIATE_TEST_SUITE_P(, UnreadableRecord, testing::Values(2, 3),
                         [](const auto& test) { return test.index == 0 ? "Ring" : "Pool"; });

TEST_P(UnreadableRecord, OverwriteGetsJournalSpace) {
  scenario_.a.start();
  Status status;
  while (status.ok()) {
    status = array_.run_io({OperationType::write, 1, 8 * page_bytes, 4 * page_bytes}, 1).status();
  }
  ASSERT_TRUE(absl::IsDeadlineExceeded(status)) << status;

  ASSERT_OK(array_.write_block({.block_index = 1}));
  ASSERT_OK(array_.run_io({OperationType::deallocate}));
  ASSERT_OK(array_.wait_until([&] { return array_.get_hosts()[1].is_idle(); }));
  scenario_.expect_contents({}, history::zero_contents);
}

using UnreadablePoolRecord = UnreadableRecord;
INSTANTIATE_TEST_SUITE_P(, UnreadablePoolRecord, testing::Values(3));

TEST_P(UnreadablePoolRecord, IsLostOnceThePartnerLacksItToo) {
  array_.heal();
  ASSERT_OK(array_.wait_until_settled());
  const auto count_lost_blocks = [&] {
    const ArrayView view = get_view(scenario_.a);
    return view.controllers[0].report.lost_block_count();
  };
  EXPECT_OK(array_.poll_until([&] { return count_lost_blocks() == 2; }, 5s));
  EXPECT_EQ(array_.get_reservation(1).marker, 3);
}

}  // namespace
}  // namespace dyad::sim
