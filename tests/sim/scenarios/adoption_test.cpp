// A sixth of the array under 150,000 writes/s, with the default policy of adoption.
#include <list>

#include "sim/scenarios/random_load.h"
#include "sim/scenarios/scenario.h"

namespace dyad::sim {
namespace {

struct AdoptionCase {
  bool has_batteries = true;  // Controller b then runs solo.
  uint32_t write_bytes = page_bytes;
  uint64_t volume_bytes = 256 * mib;
  bool allows_adoption = true;
};

class AdoptionScenario : public IdleScenario {
 public:
  static constexpr size_t host_count = 8;

  explicit AdoptionScenario(const AdoptionCase& test_case)
      : IdleScenario(make_adoption_options(test_case)), test_case_(test_case) {
    if (test_case.has_batteries) {
      a.kill();
      EXPECT_OK(array.wait_until([this] { return are_all_volumes_on(Slot::b); }));
    }
    EXPECT_OK(array.run_for(300ms));
  }

  void start_loads(uint32_t read_percent, uint64_t written_bytes_per_second) {
    for (size_t index = 0; index < host_count; ++index) {
      loads_.emplace_back(
          array, index,
          LoadSpec{.volume_ids = {1, 2},
                   .length_bytes = test_case_.write_bytes,
                   .read_percent = read_percent,
                   .written_bytes_per_second = written_bytes_per_second / host_count,
                   .max_depth = 128});
    }
  }

  // Returns the longest wait.
  Duration stop_loads() {
    Duration longest_wait{};
    for (RandomLoad& load : loads_) {
      longest_wait = std::max(longest_wait, load.find_longest_wait({}));
      load.stop();
    }
    return longest_wait;
  }

  uint64_t count_adopted_pages() {
    uint64_t page_count = 0;
    for (const Slot slot : all_slots) {
      page_count += get_store_report(slot).adopted_page_count();
    }
    return page_count;
  }

 private:
  static ArrayOptions make_adoption_options(const AdoptionCase& test_case) {
    ArrayOptions options{
        .enclosure = {.write_bytes_per_second = 200'000'000},
        .volumes = std::vector<VolumeOptions>(2, {.size_bytes = test_case.volume_bytes,
                                                  .block_bytes = page_bytes,
                                                  .unused_bytes = test_case.volume_bytes - mib}),
        .hosts = std::vector<host::InitiatorOptions>(host_count),
        .cache_bytes = 32 * mib,
        .shard_count = 1,
        .transfer_limit_bytes = 128 * kib,
        .format_level = store_format_level,
        .store = {.drive_bytes = 2 * gib}};
    for (ControllerNodeOptions& controller : options.controllers) {
      controller.battery_backed = test_case.has_batteries;
      if (!test_case.allows_adoption) {
        controller.tuning.journal.min_adopted_cold_share = 2;
      }
    }
    return options;
  }

  wire::StoreReport get_store_report(Slot slot) {
    const auto* control_plane = array.get_controller(slot).get_control_plane();
    return control_plane != nullptr
               ? control_plane->get_view().controllers[to_index(slot)].report.store()
               : wire::StoreReport();
  }

  const AdoptionCase test_case_;
  std::list<RandomLoad> loads_;
};

constexpr uint64_t adoption_bytes_per_second = 25'000 * page_bytes;

class Adoption : public testing::TestWithParam<bool> {};

TEST_P(Adoption, CarriesUniformWritesAndLosesNoneInAPowerLoss) {
  AdoptionScenario scenario({.has_batteries = GetParam()});
  scenario.start_loads(0, adoption_bytes_per_second);
  ASSERT_OK(scenario.array.run_for(2s));
  EXPECT_LT(scenario.stop_loads(), 100ms);
  EXPECT_GT(scenario.count_adopted_pages(), 30'000U);

  scenario.a.cut_power();
  scenario.b.cut_power();
  scenario.array.get_enclosure().cut_power();
  scenario.array.heal();
  ASSERT_OK(scenario.array.wait_until_settled());
  scenario.start_loads(100, 0);
  ASSERT_OK(scenario.array.run_for(100ms));
  scenario.stop_loads();
  EXPECT_OK(scenario.workload.stop_and_verify());
}

INSTANTIATE_TEST_SUITE_P(Batteries, Adoption, testing::Bool());

}  // namespace
}  // namespace dyad::sim
