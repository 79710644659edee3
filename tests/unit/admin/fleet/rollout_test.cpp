// Runs rollouts on model arrays, in simulated time.
#include "admin/fleet/rollout.h"

#include <gtest/gtest-spi.h>

#include <algorithm>
#include <map>
#include <random>

#include "support/status_assertions.h"

namespace dyad::fleet {
namespace {

constexpr Time initial_time(1000h);

struct ModelArray {
  void advance_time(Time now) {
    if (snapshot.in_progress && snapshot.is_redundant && now >= finish_time) {
      snapshot.in_progress = false;
      snapshot.phase = "";
      snapshot.running_ids = snapshot.assigned_ids;
    }
  }

  void assign_image(const std::string& image_id, Time now) {
    snapshot.source_id = "old";
    snapshot.target_id = "new";
    snapshot.assigned_ids = {image_id, image_id};
    snapshot.phase = image_id == "new" ? "upgrading" : "rolling-back";
    snapshot.in_progress = true;
    snapshot.failure = "";
    snapshot.revision += "+";
    finish_time = now + operation_duration;
  }

  Reply execute_request(const Request& request, Time now) {
    if (!is_reachable) {
      return {absl::UnavailableError("no answer"), {}, {}, absl::UnavailableError("no answer")};
    }
    check_count += request.kind == RequestKind::check ? 1 : 0;
    if (request.kind == RequestKind::query || request.kind == RequestKind::check) {
      return {.obstacles = obstacles, .snapshot = snapshot};
    }
    if (request.revision != snapshot.revision) {
      return {.change_status = absl::FailedPreconditionError("revision"), .snapshot = snapshot};
    }
    snapshot.record = request.record;
    snapshot.revision += "+";
    if (request.kind == RequestKind::start) {
      ++start_count;
      assign_image(request.record.operation == Operation::upgrade ? "new" : "old", now);
    }
    return {.snapshot = snapshot};
  }

  bool is_upgraded() const { return snapshot.running_ids[0] == "new"; }

  Snapshot snapshot{.is_redundant = true,
                    .health = {.host_path_count = 8, .latency_p99_ms = 1},
                    .target_id = "old",
                    .assigned_ids = {"old", "old"},
                    .running_ids = {"old", "old"}};
  upgrade::Obstacles obstacles;
  bool is_reachable = true;
  Duration operation_duration = 15s;
  Time finish_time;
  int check_count = 0;
  int start_count = 0;
};

class RolloutTest : public ::testing::Test {
 protected:
  RolloutTest() { create_fleet(10); }

  void create_fleet(size_t array_count) {
    arrays_.assign(array_count, {});
    inventory_.clear();
    for (size_t index = 0; index < array_count; ++index) {
      inventory_.push_back(
          {.name = "array" + std::to_string(index), .failure_domain = std::to_string(index / 10)});
    }
  }

  // Each request reaches its array after all rollouts have made their decisions.
  void run_tick(const std::vector<Rollout*>& rollouts) {
    now_ += 1s;
    std::vector<std::vector<std::pair<size_t, Request>>> requests(rollouts.size());
    for (size_t index = 0; index < rollouts.size(); ++index) {
      requests[index] = rollouts[index]->take_requests(now_, SIZE_MAX);
    }
    for (size_t index = 0; index < rollouts.size(); ++index) {
      for (const auto& [array_index, request] : requests[index]) {
        rollouts[index]->handle_reply(array_index,
                                      arrays_[array_index].execute_request(request, now_), now_);
      }
    }
    std::map<size_t, size_t> domain_counts;
    size_t running_count = 0;
    for (size_t index = 0; index < arrays_.size(); ++index) {
      arrays_[index].advance_time(now_);
      if (arrays_[index].snapshot.in_progress) {
        max_running_count_ = std::max(max_running_count_, ++running_count);
        max_domain_count_ = std::max(max_domain_count_, ++domain_counts[index / 10]);
      }
    }
  }

  void run_until(Rollout& rollout, const std::function<bool()>& predicate) {
    const Time deadline = now_ + 12h;
    while (!predicate()) {
      ASSERT_TRUE(!rollout.has_ended() && now_ < deadline);
      run_tick({&rollout});
    }
  }

  void run_to_end(Rollout& rollout) {
    run_until(rollout, [&] { return rollout.has_ended(); });
  }

  void run_for(Rollout& rollout, Duration duration) {
    run_until(rollout, [&, end_time = now_ + duration] { return now_ >= end_time; });
  }

  void run_until_upgraded(Rollout& rollout, size_t array_index) {
    run_until(rollout, [&] { return arrays_[array_index].is_upgraded(); });
  }

  size_t count_started_once() const {
    return std::ranges::count(arrays_, 1, &ModelArray::start_count);
  }

  std::vector<int> list_wave_sizes() const {
    std::vector<int> sizes;
    for (const ModelArray& array : arrays_) {
      const size_t wave = array.snapshot.record.value().wave;
      sizes.resize(std::max(sizes.size(), wave));
      ++sizes.at(wave - 1);
    }
    return sizes;
  }

  Inventory inventory_;
  std::vector<ModelArray> arrays_;
  RolloutOptions options_{.image_id = "new"};
  Time now_ = initial_time;
  size_t max_running_count_ = 0;
  size_t max_domain_count_ = 0;
};

TEST_F(RolloutTest, DefaultsUpgrade200ArraysInGrowingWavesWithinTwoHoursAndTheLimits) {
  create_fleet(200);
  Rollout plan(inventory_, {.scope = Scope::plan, .image_id = "new"});
  run_to_end(plan);
  EXPECT_EQ(arrays_[0].start_count, 0);
  for (ModelArray& array : arrays_) {
    EXPECT_EQ(std::exchange(array.check_count, 0), 1);
  }

  Rollout rollout(inventory_, options_);
  run_until(rollout, [&] { return count_started_once() > 0; });
  EXPECT_EQ(std::ranges::count(arrays_, 0, &ModelArray::check_count), 0);
  run_to_end(rollout);
  EXPECT_EQ(rollout.count_arrays(ArrayState::done), 200);
  EXPECT_EQ(list_wave_sizes(), (std::vector{1, 4, 16, 50, 50, 50, 29}));
  EXPECT_EQ(max_running_count_, options_.concurrency);
  EXPECT_EQ(max_domain_count_, options_.domain_concurrency);
  EXPECT_TRUE(now_ - initial_time > 7 * options_.soak_duration && now_ - initial_time < 2h);
  EXPECT_LT(std::chrono::abs(now_ - initial_time - plan.estimate_remaining_duration()) / 1s, 120);
}

TEST_F(RolloutTest, RerunAfterKillAtAnyTimeKeepsWavesAndSoak) {
  options_.soak_duration = 20s;
  for (Duration kill_delay{}; kill_delay < 150s; kill_delay += 1s) {
    create_fleet(10);
    const Time start_time = now_;
    Rollout killed(inventory_, options_);
    run_for(killed, kill_delay);
    Rollout rerun(inventory_, options_);
    run_to_end(rerun);
    ASSERT_EQ(rerun.count_arrays(ArrayState::done), 10);
    ASSERT_EQ(count_started_once(), 10);
    ASSERT_EQ(list_wave_sizes(), (std::vector{1, 4, 5}));
    ASSERT_GE((now_ - start_time) / 1s, 3 * 20 + 6 * 15);
  }
  EXPECT_EQ(max_domain_count_, options_.domain_concurrency);
}

TEST_F(RolloutTest, ConcurrentCommandsStartEachArrayOnceWithinTheDomainLimit) {
  options_.soak_duration = 20s;
  for (Duration delay{}; delay < 100s; delay += 1s) {
    create_fleet(30);
    Rollout first(inventory_, options_);
    Rollout second(inventory_, options_);
    run_for(first, delay);
    for (int count = 0; count < 1000 && !(first.has_ended() && second.has_ended()); ++count) {
      run_tick(count % 2 == 0 ? std::vector{&first, &second} : std::vector{&second, &first});
    }
    ASSERT_EQ(first.count_arrays(ArrayState::done) + second.count_arrays(ArrayState::done), 60);
    ASSERT_EQ(count_started_once(), 30);
    ASSERT_EQ(list_wave_sizes(), (std::vector{1, 4, 16, 9}));
  }
  EXPECT_EQ(max_domain_count_, options_.domain_concurrency);
}

TEST_F(RolloutTest, ConcurrentCommandsWithOutdatedViewsKeepTheTotalLimit) {
  options_.soak_duration = 0s;
  options_.concurrency = 4;
  for (uint32_t seed = 1; seed <= 10; ++seed) {
    std::mt19937 generator(seed);
    create_fleet(40);
    for (ModelArray& array : arrays_) {
      array.operation_duration = 1s * static_cast<int64_t>(1 + generator() % 30);
    }
    Rollout first(inventory_, options_);
    Rollout second(inventory_, options_);
    for (int count = 0; count < 5000 && !(first.has_ended() && second.has_ended()); ++count) {
      run_tick({generator() % 2 == 0 ? &first : &second});
    }
    ASSERT_EQ(count_started_once(), 40);
  }
  EXPECT_EQ(max_running_count_, options_.concurrency);
}

TEST_F(RolloutTest, KnownIssueCommandsThatDisagreeOnAnObstacleExceedTheTotalLimit) {
  options_.soak_duration = 0s;
  options_.concurrency = 1;
  arrays_[1].obstacles = {{"last_host_path", "cause", "remedy"}};
  Rollout first(inventory_, options_);
  run_until(first, [&] { return first.count_arrays(ArrayState::done) == 1; });
  arrays_[1].obstacles.clear();
  Rollout second(inventory_, options_);
  run_until(second, [&] { return second.count_arrays(ArrayState::checking) == 0; });
  run_until(first, [&] { return arrays_[2].start_count > 0; });
  run_for(second, 3s);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(max_running_count_, 1), "max_running_count_");
}

TEST_F(RolloutTest, ArraysThatTimeOutOrStopAnsweringKeepTheirShareOfTheLimits) {
  for (const bool is_reachable : {true, false}) {
    create_fleet(20);
    options_.domain_concurrency = 1;
    arrays_[1].operation_duration = 100h;
    Rollout rollout(inventory_, options_);
    run_until(rollout, [&] { return arrays_[1].start_count > 0; });
    arrays_[1].is_reachable = is_reachable;
    run_to_end(rollout);
    EXPECT_EQ(max_domain_count_, 1);
    EXPECT_EQ(rollout.count_arrays(ArrayState::pending), 8);
    EXPECT_EQ(rollout.count_arrays(ArrayState::done), 11);
  }
}

TEST_F(RolloutTest, EachKindOfRegressionRollsBackItsWaveOnly) {
  const std::map<std::string, Health> regressions{
      {"paused", {.host_path_count = 8, .longest_pause_ms = 1001}},
      {"latency", {.host_path_count = 8, .latency_p99_ms = 3.5}},
      {"paths", {.host_path_count = 6, .missing_path_count = 2}},
      {"takeovers", {.takeover_count = 6, .host_path_count = 8}}};
  for (const auto& [cause, health] : regressions) {
    create_fleet(10);
    Rollout rollout(inventory_, options_);
    run_until_upgraded(rollout, 4);
    arrays_[2].snapshot.health = health;
    run_to_end(rollout);
    EXPECT_NE(rollout.get_halt_cause().find(cause), std::string::npos) << cause;
    EXPECT_EQ(rollout.list_arrays_to_roll_back(), (std::vector<size_t>{1, 2, 3, 4}));
    EXPECT_EQ(count_started_once(), 5);
  }
}

TEST_F(RolloutTest, HaltsIfTheCanaryLosesAllItsHosts) {
  Rollout rollout(inventory_, options_);
  run_until_upgraded(rollout, 0);
  arrays_[0].snapshot.health = {};
  run_to_end(rollout);
  EXPECT_TRUE(rollout.get_halt_cause().starts_with("array0: hosts have had 0 paths"));
  EXPECT_EQ(count_started_once(), 1);
}

TEST_F(RolloutTest, StartsNoArrayIfTwoEntriesLeadToOne) {
  arrays_[3].snapshot.nqn = arrays_[7].snapshot.nqn = "nqn.one";
  Rollout rollout(inventory_, options_);
  run_to_end(rollout);
  EXPECT_TRUE(rollout.get_halt_cause().starts_with("the profiles of array3 and array7"));
  EXPECT_EQ(count_started_once(), 0);
}

TEST_F(RolloutTest, NoArrayReplacesADesignatedCanaryThatIsBlocked) {
  inventory_[5].is_canary = true;
  arrays_[5].obstacles = {{"last_host_path", "cause", "remedy"}};
  Rollout stopped(inventory_, options_);
  run_to_end(stopped);
  EXPECT_EQ(count_started_once(), 0);

  Rollout waiting(inventory_, options_);
  run_for(waiting, 3s);
  arrays_[5].obstacles.clear();
  run_to_end(waiting);
  EXPECT_EQ(arrays_[5].snapshot.record.value().wave, 1);
  EXPECT_EQ(list_wave_sizes(), (std::vector{1, 4, 5}));
}

TEST_F(RolloutTest, InstallsAnOlderImageOnlyIfThatIsAllowed) {
  options_.image_version = "1.9.0";
  arrays_[2].snapshot.running_version = "1.10.0";
  Rollout rollout(inventory_, options_);
  run_to_end(rollout);
  EXPECT_EQ(arrays_[2].start_count, 0);
  EXPECT_EQ(rollout.get_tasks()[2].describe_state(),
            "firmware 1.9.0 is older than the running 1.10.0 (use --allow-downgrade)");
  options_.allows_downgrade = true;
  Rollout downgrade(inventory_, options_);
  run_to_end(downgrade);
  EXPECT_EQ(count_started_once(), 10);
}

TEST_F(RolloutTest, PlanDoesNotScheduleAnArrayWhoseCheckFindsAnObstacle) {
  arrays_[2].obstacles = {{"destage_stalled", "cause", "remedy"}};
  Rollout plan(inventory_, {.scope = Scope::plan, .image_id = "new"});
  run_to_end(plan);
  EXPECT_EQ(plan.get_tasks()[2].get_state(), ArrayState::blocked);
  EXPECT_EQ(arrays_[2].start_count, 0);
}

TEST_F(RolloutTest, ObstacleOfTheActivationIsReportedButDoesNotBlockTheUpgrade) {
  arrays_[2].snapshot.later_obstacles = {{"drive_space_low", "cause", "remedy"}};
  Rollout rollout(inventory_, options_);
  run_to_end(rollout);
  EXPECT_EQ(rollout.count_arrays(ArrayState::done), 10);
  EXPECT_EQ(rollout.get_tasks()[1].describe_later_obstacles(), "");
  EXPECT_EQ(rollout.get_tasks()[2].describe_later_obstacles(), "cause (remedy)");
}

TEST_F(RolloutTest, ArrayThatWasAlreadySlowIsNoRegression) {
  arrays_[0].snapshot.health = {.latency_p99_ms = 900, .longest_pause_ms = 1500};
  Rollout rollout(inventory_, options_);
  run_until_upgraded(rollout, 0);
  arrays_[0].snapshot.health = {.latency_p99_ms = 1000, .longest_pause_ms = 1700};
  run_to_end(rollout);
  EXPECT_EQ(rollout.count_arrays(ArrayState::done), 10);
}

TEST_F(RolloutTest, CanaryDoesNotPassWhileAFaultExcusesItsPauses) {
  options_.soak_duration = 0s;
  for (const bool does_pause_recur : {false, true}) {
    create_fleet(10);
    Rollout rollout(inventory_, options_);
    run_until(rollout, [&] { return arrays_[0].start_count > 0; });
    run_for(rollout, 10s);
    arrays_[0].snapshot.health.takeover_count = 1;
    arrays_[0].snapshot.health.longest_pause_ms = 1800;
    run_for(rollout, 10s);
    EXPECT_EQ(count_started_once(), 1);
    arrays_[0].snapshot.health.longest_pause_ms = does_pause_recur ? 1700 : 5;
    run_to_end(rollout);
    EXPECT_EQ(rollout.count_arrays(ArrayState::done), does_pause_recur ? 0 : 10);
  }
}

TEST_F(RolloutTest, CanaryDoesNotPassWhileThePauseOfItsBaselineHidesANewOne) {
  options_.soak_duration = 0s;
  options_.max_pause = 100ms;
  arrays_[0].operation_duration = 3s;
  arrays_[0].snapshot.health.longest_pause_ms = 300;
  Rollout rollout(inventory_, options_);
  run_until_upgraded(rollout, 0);
  run_for(rollout, 5s);
  arrays_[0].snapshot.health.longest_pause_ms = 200;
  run_to_end(rollout);
  EXPECT_TRUE(rollout.get_halt_cause().starts_with("array0: host I/O paused for 200.0 ms"));
  EXPECT_EQ(count_started_once(), 1);
}

TEST_F(RolloutTest, OnlyAnApiOutageOfASecondExcusesAPause) {
  for (const Duration outage_duration : {500ms, 1000ms}) {
    ArrayTask task(inventory_[0], options_, 1s);
    ModelArray array;
    const auto execute_request = [&](RequestKind kind) {
      task.handle_reply(array.execute_request(task.start_request(kind, now_), now_), now_);
    };
    execute_request(RequestKind::check);
    task.admit_to_wave(1, now_);
    execute_request(RequestKind::start);
    array.is_reachable = false;
    execute_request(RequestKind::query);
    now_ += outage_duration;
    array.is_reachable = true;
    array.snapshot.health.longest_pause_ms = 1800;
    execute_request(RequestKind::query);
    EXPECT_EQ(task.get_state(), outage_duration < 1s ? ArrayState::regressed : ArrayState::running);
  }
}

TEST_F(RolloutTest, CrashInEarlierWaveAlsoRollsBackWaveInProgress) {
  Rollout rollout(inventory_, options_);
  run_until_upgraded(rollout, 9);
  arrays_[0].assign_image("old", now_);
  arrays_[0].snapshot.failure = "crashed";
  run_to_end(rollout);
  EXPECT_EQ(rollout.list_arrays_to_roll_back(), (std::vector<size_t>{0, 5, 6, 7, 8, 9}));
}

TEST_F(RolloutTest, RerunContinuesInterruptedHaltUnlessItRetries) {
  Rollout killed(inventory_, options_);
  run_until_upgraded(killed, 4);
  Rollout rollback({inventory_[0], inventory_[1]},
                   {.operation = Operation::rollback, .image_id = "new", .regression = "slow"});
  arrays_[0].is_reachable = false;
  run_to_end(rollback);
  arrays_[0].is_reachable = true;

  Rollout rerun(inventory_, options_);
  run_to_end(rerun);
  EXPECT_EQ(rerun.get_halt_cause(), "array1: slow");
  EXPECT_EQ(rerun.list_arrays_to_roll_back(), (std::vector<size_t>{1, 2, 3, 4}));

  options_.ignores_earlier_regression = true;
  Rollout retry(inventory_, options_);
  run_to_end(retry);
  EXPECT_EQ(retry.count_arrays(ArrayState::done), 10);
}

TEST_F(RolloutTest, MachineFailureAndHostShutdownOnlyDelayTheNextWave) {
  Rollout rollout(inventory_, options_);
  run_until_upgraded(rollout, 0);
  arrays_[0].snapshot.is_redundant = false;
  arrays_[0].snapshot.health = {.takeover_count = 1, .longest_pause_ms = 1800};
  run_for(rollout, 10s);
  arrays_[0].snapshot.health = {.takeover_count = 1, .host_path_count = 4};
  run_for(rollout, 14min);
  EXPECT_EQ(count_started_once(), 1);
  arrays_[0].snapshot.is_redundant = true;
  run_to_end(rollout);
  EXPECT_EQ(rollout.count_arrays(ArrayState::done), 10);
}

TEST_F(RolloutTest, UnreachableBlockedOrIdleArrayIsNotTheCanaryAndBlocksNoOther) {
  arrays_[0].is_reachable = false;
  arrays_[1].obstacles = {{"last_host_path", "cause", "remedy"}};
  arrays_[2].snapshot.health = {};
  Rollout rollout(inventory_, options_);
  run_to_end(rollout);
  EXPECT_EQ(rollout.get_tasks()[0].get_state(), ArrayState::unreachable);
  EXPECT_EQ(rollout.get_tasks()[1].describe_state(), "cause (remedy)");
  EXPECT_EQ(arrays_[3].snapshot.record.value().wave, 1);
  EXPECT_EQ(rollout.count_arrays(ArrayState::done), 8);
}

TEST_F(RolloutTest, ChecksAgainBeforeStartAndStartsWhenObstacleIsGone) {
  Rollout rollout(inventory_, options_);
  run_until_upgraded(rollout, 0);
  arrays_[1].obstacles = {{"load_too_high", "cause", "remedy"}};
  run_until_upgraded(rollout, 9);
  EXPECT_EQ(arrays_[1].start_count, 0);
  arrays_[1].obstacles.clear();
  run_to_end(rollout);
  EXPECT_EQ(rollout.count_arrays(ArrayState::done), 10);
}

TEST_F(RolloutTest, StartsNoOtherArrayIfOneOfTwoCanariesFailsItsSoak) {
  for (const bool is_reachable : {false, true}) {
    create_fleet(10);
    inventory_[0].is_canary = inventory_[1].is_canary = true;
    Rollout rollout(inventory_, options_);
    run_until_upgraded(rollout, 1);
    arrays_[1].is_reachable = is_reachable;
    arrays_[1].snapshot.is_redundant = false;
    run_to_end(rollout);
    EXPECT_EQ(rollout.find_unready_canary(), &rollout.get_tasks()[1]);
    EXPECT_EQ(count_started_once(), 2);
  }
}

TEST_F(RolloutTest, StartsNoArrayInALaterWaveWhileACanaryIsUnreachable) {
  inventory_[0].is_canary = true;
  Rollout rollout(inventory_, options_);
  run_until(rollout, [&] { return count_started_once() == 5; });
  arrays_[0].is_reachable = false;
  run_to_end(rollout);
  Rollout rerun(inventory_, options_);
  run_to_end(rerun);
  EXPECT_EQ(count_started_once(), 5);
}

TEST_F(RolloutTest, ContinuesAfterAShortOutageOfACanaryThatHasPassed) {
  inventory_[0].is_canary = true;
  Rollout rollout(inventory_, options_);
  run_until(rollout, [&] { return rollout.get_tasks()[4].get_remaining_soak() < 10s; });
  arrays_[0].is_reachable = false;
  run_for(rollout, 40s);
  EXPECT_EQ(count_started_once(), 5);
  arrays_[0].is_reachable = true;
  run_to_end(rollout);
  EXPECT_EQ(rollout.count_arrays(ArrayState::done), 10);
}

TEST_F(RolloutTest, HaltsIfCanaryStopsAnswering) {
  Rollout rollout(inventory_, options_);
  run_until_upgraded(rollout, 0);
  arrays_[0].is_reachable = false;
  run_to_end(rollout);
  EXPECT_EQ(rollout.get_halt_cause(), "only 0 of 1 arrays passed wave 1");
  EXPECT_EQ(count_started_once(), 1);
}

TEST_F(RolloutTest, HaltsWithoutRollbackIfAnotherCommandReversesAnArray) {
  Rollout rollout(inventory_, options_);
  run_until_upgraded(rollout, 4);
  arrays_[4].assign_image("old", now_);
  run_to_end(rollout);
  EXPECT_EQ(rollout.get_halt_cause(), "array4: another command reversed the upgrade");
  EXPECT_TRUE(rollout.list_arrays_to_roll_back().empty());
  EXPECT_EQ(count_started_once(), 5);
}

TEST_F(RolloutTest, StartsNoArrayAfterDeadlineAndFinishesTheOthers) {
  options_.deadline = now_ + 15min;
  Rollout rollout(inventory_, options_);
  run_to_end(rollout);
  EXPECT_EQ(rollout.count_arrays(ArrayState::done), 5);
  EXPECT_EQ(rollout.count_arrays(ArrayState::pending), 5);
}

TEST_F(RolloutTest, RollbackReversesOnlyTheLatestUpgradeAndOnlyIfItIsRecent) {
  arrays_[9].snapshot.source_id = "older";
  Rollout rollout(inventory_, options_);
  run_until_upgraded(rollout, 4);
  const std::vector snapshots{arrays_[9].snapshot, arrays_[0].snapshot};
  RolloutOptions options{.operation = Operation::rollback};
  EXPECT_ERROR(select_rollback_image(snapshots, "", now_ + 100h, options), "4 days old");
  ASSERT_OK(select_rollback_image(snapshots, "", now_, options));
  Rollout rollback(inventory_, options);
  run_to_end(rollback);
  EXPECT_EQ(rollback.count_arrays(ArrayState::done), 5);
  EXPECT_EQ(arrays_[9].start_count, 0);
  EXPECT_TRUE(std::ranges::none_of(arrays_, &ModelArray::is_upgraded));
}

}  // namespace
}  // namespace dyad::fleet
