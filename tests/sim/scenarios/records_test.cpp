// Keyed records at format level 4: both controllers' copies, and what a takeover stores.
#include "common/config/record_fields.h"
#include "enclosure/server/record_base.h"
#include "sim/scenarios/scenario.h"

namespace dyad::sim {
namespace {

constexpr RecordTable scenario_record_table{100};

class KeyedRecords : public testing::Test {
 protected:
  ControlPlane& get_control_plane(Slot slot) {
    return *array_.get_controller(slot).get_control_plane();
  }

  // Each record's key is the number of records that the table had before.
  void start_appending(Slot slot, uint32_t change_count) {
    for (uint32_t index = 0; index < change_count; ++index) {
      ++pending_count_;
      get_control_plane(slot).update_records(
          [](const ArrayView& view, RecordEditor& records) {
            const std::string key =
                encode_record_key({view.records->count_records(scenario_record_table)});
            records.put_record(scenario_record_table, key, std::string(500, 'v'));
            return Status();
          },
          [this](const Status& status) {
            EXPECT_OK(status);
            --pending_count_;
          });
    }
  }
  Status wait_for_changes() {
    return array_.wait_until([&] { return pending_count_ == 0; }, 10s);
  }

  void verify_record_count(size_t expected_count) {
    const RecordSet& stored = array_.get_enclosure().get_stored_state().table.records;
    EXPECT_EQ(stored.count_records(scenario_record_table), expected_count);
    for (const Slot slot : all_slots) {
      EXPECT_TRUE(get_control_plane(slot).get_view().records->has_same_table(
          stored, scenario_record_table));
    }
  }

  Scenario scenario_{{.format_level = 4}};
  SimulatedArray& array_ = scenario_.array;
  uint32_t pending_count_ = 0;
};

TEST_F(KeyedRecords, RacingChangesOfBothControllersEachSeeAllEarlierOnes) {
  start_appending(Slot::a, 20);
  start_appending(Slot::b, 20);
  ASSERT_OK(wait_for_changes());
  verify_record_count(40);
  EXPECT_OK(scenario_.verify_and_heal());
}

TEST_F(KeyedRecords, AStreamOfChangesDoesNotStarveThePartnersHandover) {
  const VolumeId volume_id = array_.get_owner(1) == Slot::a ? 1 : 2;
  ASSERT_EQ(array_.get_owner(volume_id), Slot::a);
  array_.impair_link(Link::enclosure_a, {.delay = 3ms}, {.delay = 3ms});
  const uint64_t generation = get_control_plane(Slot::b).get_view().generation;
  scenario_.administrator.move_volume(volume_id, Slot::b);
  ASSERT_OK(array_.wait_until(
      [&] { return get_control_plane(Slot::b).get_view().generation > generation; }));
  start_appending(Slot::b, 600);
  ASSERT_OK(array_.wait_until([&] { return array_.get_owner(volume_id) == Slot::b; }));
  EXPECT_LT(array_.get_enclosure().get_stored_state().table.generation, generation + 100);
  ASSERT_OK(wait_for_changes());
  EXPECT_OK(scenario_.verify_and_heal());
}

TEST_F(KeyedRecords, SurviveTheLossOfTheStoreAndOfBothControllers) {
  start_appending(Slot::a, 25);
  ASSERT_OK(wait_for_changes());
  EnclosureNode& enclosure = array_.get_enclosure();
  ASSERT_GT(enclosure::get_record_base(enclosure.get_stored_state().table.records).length_bytes(),
            0);
  enclosure.kill();
  enclosure.get_media().is_store_lost = true;
  enclosure.get_media().state.table.records = {};
  for (const Slot slot : all_slots) {
    array_.get_controller(slot).kill();
  }
  array_.heal();
  ASSERT_OK(scenario_.verify_and_heal());
  verify_record_count(25);
}

TEST_F(KeyedRecords, ATakeoverIsCountedWithoutAChangeOfTheConfiguration) {
  ASSERT_OK(scenario_.workload.stop_and_verify());
  ASSERT_OK(array_.run_for(2s));
  const auto config = get_control_plane(Slot::a).get_view().config;
  array_.get_controller(Slot::b).kill();
  ASSERT_OK(array_.wait_until([&] {
    const ArrayView view = get_control_plane(Slot::a).get_view();
    return get_takeover_count(*view.config, *view.records) == 1;
  }));
  EXPECT_EQ(get_control_plane(Slot::a).get_view().config, config);
}

}  // namespace
}  // namespace dyad::sim
