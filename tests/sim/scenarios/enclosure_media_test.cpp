// The enclosure restarts on the wrong files while both controllers run with dirty caches.
#include "sim/scenarios/scenario.h"

namespace dyad::sim {
namespace {

// The parameter is the enclosure's protocol version.
class SwappedMedia : public testing::TestWithParam<uint16_t> {
 protected:
  // Runs the enclosure on `media`, where both controllers must refuse it, and then on its own.
  void expect_refusal(EnclosureMedia media, std::string_view expected_cause) {
    enclosure_.kill();
    enclosure_.start_on_wrong_media(std::move(media));
    ASSERT_OK(scenario_.run_under_load(1200ms));
    for (ControllerNode* controller : {&scenario_.a, &scenario_.b}) {
      ASSERT_NE(controller->get_control_plane(), nullptr);
      const ArrayView view = controller->get_control_plane()->get_view();
      EXPECT_FALSE(view.enclosure_reachable);
      EXPECT_NE(view.enclosure.refusal.find(expected_cause), std::string::npos)
          << view.enclosure.refusal;
    }
    enclosure_.restore_own_media();
    enclosure_.start();
    EXPECT_OK(scenario_.verify_and_heal());
  }

  // Format level 4 needs protocol 3.
  Scenario scenario_{
      {.enclosure = {.max_protocol_version =
                         is_store_forced() ? enclosure_protocol_versions.max : GetParam()}}};
  EnclosureNode& enclosure_ = scenario_.array.get_enclosure();
};

INSTANTIATE_TEST_SUITE_P(Protocols, SwappedMedia, testing::Values(1, 2));

TEST_P(SwappedMedia, BlankDrivesAreRefused) { expect_refusal({}, "hold no array"); }

TEST_P(SwappedMedia, AnotherArraysDrivesAreRefused) {
  expect_refusal(make_foreign_media(enclosure_.get_stored_state()), "hold another array");
}

TEST_P(SwappedMedia, ACopyFromBeforeATransactionIsRefused) {
  const EnclosureMedia copy = enclosure_.get_media();
  Administrator& administrator = scenario_.administrator;
  ASSERT_OK(administrator.wait_for_result(administrator.move_volume(1, Slot::b)));
  ASSERT_OK(scenario_.array.wait_until_settled());
  expect_refusal(copy, "old copy: generation=");
}

TEST(OldMedia, BootThatFirstSawThemAcceptsTheRightOnes) {
  Scenario scenario({.format_level = 3});
  SimulatedArray& array = scenario.array;
  EnclosureNode& enclosure = array.get_enclosure();
  const EnclosureMedia copy = enclosure.get_media();
  ASSERT_OK(scenario.administrator.wait_for_result(scenario.administrator.move_volume(1, Slot::b)));
  ASSERT_OK(array.wait_until_settled());
  ASSERT_OK(scenario.workload.stop_and_verify());
  scenario.a.kill();
  scenario.b.kill();
  enclosure.kill();
  enclosure.start_on_wrong_media(copy);
  scenario.b.start();
  // b has read the configuration, but has not compared the store with its cache file.
  ASSERT_OK(array.wait_until([&] { return scenario.b.get_control_plane() != nullptr; }));
  enclosure.restore_own_media();
  enclosure.start();
  EXPECT_OK(scenario.verify_and_heal());
}

// Otherwise the partner would take over on the copy, and serve the data that the owner destaged.
TEST_P(SwappedMedia, ACopyFromBeforeACheckpointIsRefusedAlsoByThePartner) {
  SimulatedArray& array = scenario_.array;
  ASSERT_OK(scenario_.workload.stop_and_verify());
  ASSERT_OK(array.run_for(2s));
  const EnclosureMedia copy = enclosure_.get_media();
  const Lsn checkpoint_lsn = array.get_reservation(1).marker;
  ASSERT_OK(array.write_block({.volume_id = 1}));
  ASSERT_OK(array.wait_until([&] { return array.get_reservation(1).marker > checkpoint_lsn; }));
  ASSERT_OK(array.run_for(50ms));
  expect_refusal(copy, array.get_options().enclosure.max_protocol_version == 1
                           ? "old copy: volume 1 has checkpoint_lsn="
                           : "old copy: commit_count=");
}

}  // namespace
}  // namespace dyad::sim
