#include "controller/failover/balance_policy.h"

#include <gtest/gtest.h>

#include "support/status_assertions.h"
#include "support/store_array_config.h"

namespace dyad {
namespace {

using Indexes = std::vector<uint32_t>;

// Partition i is on shard i / 2, and the even ones begin on controller a.
class Balancing : public testing::Test {
 protected:
  Balancing() {
    config_->set_shard_count(4);
    CHECK(create_store(*config_, make_test_store_spec()).ok());
    add_test_volumes(*config_, 8);
    for (ControllerView& controller : view_.controllers) {
      controller.online = true;
      controller.report.mutable_store()->set_busiest_thread_percent(90);
    }
  }

  wire::ControllerReport& get_report(Slot slot) { return view_.controllers[to_index(slot)].report; }
  void set_loads(const std::vector<uint32_t>& permilles) {
    get_report(Slot::a).mutable_store()->mutable_partition_load_permilles()->Assign(
        permilles.begin(), permilles.end());
  }

  // Runs both controllers' policies, and returns the indexes of the partitions that they move.
  Indexes run_for(Duration duration) {
    Indexes indexes;
    for (const TimePoint end = now_ + duration; now_ < end;
         now_ += BalancePolicy::sample_interval) {
      for (const Slot slot : all_slots) {
        view_.local_slot = slot;
        if (const auto id = policies_[to_index(slot)].choose_partition(view_, now_)) {
          move_partition(*config_, *id, get_partner(slot));
          indexes.push_back(*id - first_partition_id);
        }
      }
    }
    return indexes;
  }

  std::shared_ptr<wire::ArrayConfig> config_ =
      std::make_shared<wire::ArrayConfig>(make_test_array_config());
  ArrayView view_{.config = config_, .state = RedundancyState::redundant, .balanced = true};
  std::array<BalancePolicy, 2> policies_{BalancePolicy(70), BalancePolicy(70)};
  TimePoint now_;
};

TEST_F(Balancing, HalfOfTheBusyPartitionsMoveAndThenNothing) {
  set_loads({300, 10, 300, 10, 300, 10, 300, 10});
  EXPECT_EQ(run_for(2s), Indexes());
  EXPECT_EQ(run_for(2s), (Indexes{0, 2}));
  EXPECT_EQ(run_for(10min), Indexes());
}

TEST_F(Balancing, AShortImbalanceMovesNothing) {
  for (int cycle = 0; cycle < 10; ++cycle) {
    set_loads({300, 0, 300, 0});
    EXPECT_EQ(run_for(2s), Indexes());
    set_loads({300, 300, 300, 300});
    EXPECT_EQ(run_for(1s), Indexes());
  }
}

TEST_F(Balancing, OneBusyPartitionStays) {
  set_loads({900, 10, 10, 10, 10, 10, 10, 10});
  EXPECT_EQ(run_for(1min), Indexes());
}

TEST_F(Balancing, TwoBusyPartitionsOfAShardAreSeparatedAfterTheirRest) {
  set_loads({300, 0, 300, 0});
  EXPECT_EQ(run_for(5s), Indexes{0});
  set_partition_pinned(*config_, first_partition_id + 1, true);
  set_loads({400, 400, 400, 0, 400, 0});
  EXPECT_EQ(run_for(25s), Indexes());
  EXPECT_EQ(run_for(10s), (Indexes{0, 2}));
}

TEST_F(Balancing, APinnedPartitionStaysUntilItsPinIsRemoved) {
  set_loads({300, 0, 300, 0});
  ASSERT_OK(move_volume(*config_, "vol1", Slot::a));
  ASSERT_OK(move_volume(*config_, "vol3", Slot::a));
  EXPECT_EQ(run_for(1min), Indexes());
  ASSERT_OK(unpin_volume(*config_, "vol3"));
  EXPECT_EQ(run_for(1min), Indexes{2});
}

TEST_F(Balancing, EachObstacleAlonePreventsAMove) {
  set_loads({300, 0, 300, 0});
  const std::vector<std::function<void()>> obstacles{
      [&] { config_->mutable_slots(1)->set_drained(true); },
      [&] { config_->mutable_upgrade()->set_step(wire::UpgradeState::STAGE); },
      [&] { config_->mutable_upgrade()->set_evacuated_slot(1); },
      [&] { view_.state = RedundancyState::resyncing; },
      [&] { view_.balanced = false; },
      [&] { get_report(Slot::a).mutable_store()->set_busiest_thread_percent(70); },
      [&] { get_report(Slot::a).add_host_paths()->set_host_id(1); }};
  const wire::ArrayConfig config = *config_;
  const ArrayView view = view_;
  for (size_t index = 0; index < obstacles.size(); ++index) {
    obstacles[index]();
    EXPECT_EQ(run_for(1min), Indexes()) << "index=" << index;
    *config_ = config;
    view_ = view;
  }
  EXPECT_EQ(run_for(1min), Indexes{0});
}

TEST_F(Balancing, AnySteadyLoadComesToRest) {
  FastRandom random(1);
  for (int round = 0; round < 300; ++round) {
    std::vector<uint32_t> permilles(8);
    std::ranges::generate(permilles, [&] { return random.draw_below(1 << random.draw_below(11)); });
    set_loads(permilles);
    run_for(5min);
    ASSERT_EQ(run_for(1min), Indexes()) << testing::PrintToString(permilles);
  }
}

}  // namespace
}  // namespace dyad
