// An acknowledged record has its commit mark, so damage to it never looks torn.
#include "sim/scenarios/slow_destage_scenario.h"

namespace dyad::sim {
namespace {

class JournalTail : public testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(, JournalTail, testing::Values(factory_version, level_3_version),
                         [](const auto& test) { return test.index == 0 ? "Ring" : "Pool"; });

TEST_P(JournalTail, DamagedRecordKeepsItsLsnIfItsOwnerDiesAtTheAcknowledgement) {
  SlowDestageScenario scenario(
      SlowDestageScenario::make_options(GetParam(), /*has_batteries=*/true));
  SimulatedArray& array = scenario.array;
  scenario.b.kill();
  ASSERT_OK(array.wait_for_message("recovered="));
  ASSERT_OK_AND_ASSIGN(const history::WriteId contents, array.write_block({}));
  scenario.a.cut_power();
  array.get_enclosure().cut_power();
  for (const JournalSector& sector : list_journal_sectors(array)) {
    if (sector.kind == JournalSector::data) {
      damage_sector(array, sector, SectorDamage::bit_flip);
    }
  }

  array.get_enclosure().start();
  scenario.b.start();
  ASSERT_OK(array.run_for(1s));
  EXPECT_EQ(get_recovery_record(array, 1).epoch_starts.back().first_lsn, 2);
  scenario.a.start();
  ASSERT_OK(array.wait_until_settled());
  scenario.expect_contents({}, contents);
}

}  // namespace
}  // namespace dyad::sim
