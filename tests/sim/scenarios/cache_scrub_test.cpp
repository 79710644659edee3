#include "sim/scenarios/cache_scenario.h"

namespace dyad::sim {
namespace {

// Longer than the interval between two passes.
constexpr Duration scrub_duration = 1500ms;
constexpr size_t first_descriptor_page_index = 5;

// The damaged controller owns volume 1 in half of the seeds, and is its partner in the others.
class CacheScrub : public testing::TestWithParam<uint64_t> {
 protected:
  CacheScrub() { scenario_.prevent_destage(); }

  // Makes a new boot on the damaged cache serve everything alone.
  Status lose_intact_cache() {
    scenario_.kill_both_controllers();
    intact_.replace_with_spare();
    array_.heal();
    return scenario_.verify_and_heal();
  }

  CacheScenario scenario_{GetParam()};
  SimulatedArray& array_ = scenario_.array;
  ControllerNode& damaged_ = GetParam() % 2 == 0 ? scenario_.a : scenario_.b;
  ControllerNode& intact_ = GetParam() % 2 == 0 ? scenario_.b : scenario_.a;
  CacheDevice& cache_ = damaged_.get_cache();
};
INSTANTIATE_TEST_SUITE_P(Seeds, CacheScrub, testing::Range<uint64_t>(1, 7));

TEST_P(CacheScrub, RepairsDataThatNoRequestReads) {
  ASSERT_OK_AND_ASSIGN(const auto marker, scenario_.write_marker());
  cache_.find_page(marker)->words.back() ^= 1;
  ASSERT_OK(array_.run_for(scrub_duration));
  EXPECT_OK(lose_intact_cache());
}

TEST_P(CacheScrub, RepairsEverythingAfterTheHeader) {
  ASSERT_OK(scenario_.write_marker());
  cache_.overwrite_file(CacheImage(cache_.copy_file().size()), /*first_page_index=*/1);
  ASSERT_OK(array_.run_for(scrub_duration));
  EXPECT_OK(lose_intact_cache());
  EXPECT_EQ(scenario_.count_messages("quarantining"), 0);
}

TEST_P(CacheScrub, RefusesOldMetadataUnderTheCurrentHeader) {
  ASSERT_OK(scenario_.write_marker());
  const CacheImage old_cache = cache_.copy_file();
  scenario_.workload.start();
  ASSERT_OK(scenario_.run_under_load(100ms));
  ASSERT_OK(scenario_.workload.stop_and_verify());

  const bool has_old_entries = GetParam() <= 2;
  cache_.overwrite_file(old_cache, has_old_entries ? 1 : first_descriptor_page_index);
  ASSERT_OK(array_.wait_for_message(has_old_entries ? "has an old entry" : "trusted: frame",
                                    scrub_duration));
  array_.heal();
  EXPECT_OK(scenario_.verify_and_heal());
}

TEST_P(CacheScrub, ErasesADeletedVolumeFromUsedAndFreeFrames) {
  std::vector<CacheScenario::Sector> markers;
  for (uint64_t index = 0; index < 64; ++index) {
    ASSERT_OK_AND_ASSIGN(markers.emplace_back(), scenario_.write_marker({1, index % 32}));
  }
  // These records reuse freed frames, and leave their first sectors as they are.
  for (uint64_t index = 0; index < 8; ++index) {
    ASSERT_OK(array_.run_io({.type = OperationType::write,
                             .volume_id = 2,
                             .offset_bytes = index * page_bytes + sector_bytes,
                             .length_bytes = sector_bytes}));
  }
  if (GetParam() <= 2) {
    damaged_.kill();  // It learns of the deletion at its boot.
  }
  ASSERT_TRUE(scenario_.workload.remove_volume(1));
  ASSERT_OK(scenario_.administrator.wait_for_result(scenario_.administrator.delete_volume(1)));
  if (GetParam() >= 5) {
    damaged_.kill();  // It has begun to erase.
  }
  damaged_.start();

  const auto is_erased = [&](const CacheScenario::Sector& marker) {
    return cache_.find_page(marker) == nullptr && intact_.get_cache().find_page(marker) == nullptr;
  };
  ASSERT_OK(array_.poll_until([&] { return std::ranges::all_of(markers, is_erased); }, 2s));
  ASSERT_OK(array_.poll_until(
      [&] { return scenario_.count_messages("no more data of deleted volumes") >= 2; }, 2s));
  array_.heal();
  EXPECT_OK(scenario_.verify_and_heal());
  EXPECT_EQ(scenario_.count_messages("is corrupt"), 0);
}

}  // namespace
}  // namespace dyad::sim
