// Compares the checker with an exhaustive search, and with a simulated correct array.
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "common/base/fast_random.h"
#include "unit/lab/history/history_builder.h"

namespace dyad::history {
namespace {

// Tries every order of the reads and of the writes' effects on one sector.
class BruteForceChecker {
 public:
  explicit BruteForceChecker(std::vector<Step> steps)
      : steps_(std::move(steps)), effect_counts_(steps_.size()) {}

  // `contents` is nullopt until the initial contents are read or overwritten.
  bool find_order(int64_t time_us = 0, std::optional<WriteId> contents = std::nullopt) {
    if (!visited_states_.emplace(time_us, contents, effect_counts_).second) {
      return false;
    }
    bool is_complete = true;
    for (size_t index = 0; index < steps_.size(); ++index) {
      if (steps_[index].outcome == Outcome::success && effect_counts_[index] == 0) {
        is_complete = false;
        if (steps_[index].completion_us < time_us) {
          return false;
        }
      }
    }
    for (size_t index = 0; index < steps_.size() && !is_complete; ++index) {
      if (can_take_effect(index, time_us, contents)) {
        ++effect_counts_[index];
        is_complete = find_order(std::max(time_us, steps_[index].issue_us), steps_[index].write_id);
        --effect_counts_[index];
      }
    }
    return is_complete;
  }

 private:
  bool can_take_effect(size_t index, int64_t time_us, std::optional<WriteId> contents) const {
    const Step& step = steps_[index];
    if (step.outcome == Outcome::success && step.completion_us < time_us) {
      return false;
    }
    const WriteId initial_id = step.write_id == zero_contents ? zero_contents : unrecorded_id;
    return step.type == OperationType::read
               ? effect_counts_[index] == 0 && contents.value_or(initial_id) == step.write_id
               : effect_counts_[index] < step.attempt_count;
  }

  std::vector<Step> steps_;
  std::vector<uint32_t> effect_counts_;
  std::set<std::tuple<int64_t, std::optional<WriteId>, std::vector<uint32_t>>> visited_states_;
};

bool is_linearizable(const std::vector<Step>& steps, uint64_t sector_count) {
  for (uint64_t sector = 0; sector < sector_count; ++sector) {
    std::vector<Step> sector_steps = steps;
    std::erase_if(sector_steps, [&](const Step& step) {
      return sector - step.first_sector >= step.sector_count;
    });
    if (!BruteForceChecker(sector_steps).find_order()) {
      return false;
    }
  }
  return true;
}

struct HistoryShape {
  size_t step_count;
  uint64_t sector_count;
  uint64_t duration_us;
  uint64_t max_latency_us;
};

Step draw_step(FastRandom& random, const HistoryShape& shape, size_t sequence) {
  constexpr std::array types{OperationType::read,  OperationType::read,  OperationType::read,
                             OperationType::write, OperationType::write, OperationType::deallocate};
  Step step{.type = types[random.draw_below(types.size())],
            .issue_us = static_cast<int64_t>(random.draw_below(shape.duration_us)),
            .first_sector = random.draw_below(shape.sector_count)};
  const uint64_t max_latency_us = random.draw_below(3) == 0 ? shape.max_latency_us : 3;
  step.completion_us = step.issue_us + static_cast<int64_t>(random.draw_below(max_latency_us));
  if (step.type != OperationType::read) {
    step.write_id = step.type == OperationType::write ? make_write_id(0, sequence) : zero_contents;
    step.sector_count =
        1 + random.draw_below(std::min<uint64_t>(shape.sector_count - step.first_sector, 16));
    step.attempt_count = random.draw_below(4) == 0 ? 2 + random.draw_below(2) : 1;
    step.outcome = random.draw_below(shape.step_count) == 0 ? Outcome::abandoned : Outcome::success;
  }
  return step;
}

// Returns a history of a correct array, in which each attempt takes effect at a random instant.
std::vector<Step> simulate_history(FastRandom& random, const HistoryShape& shape) {
  std::vector<Step> steps;
  std::multimap<int64_t, size_t> effects;
  while (steps.size() < shape.step_count) {
    const Step step = draw_step(random, shape, steps.size());
    for (uint32_t attempt = 0; attempt < step.attempt_count; ++attempt) {
      effects.emplace(step.issue_us + random.draw_below(step.completion_us - step.issue_us + 1),
                      steps.size());
    }
    steps.push_back(step);
  }
  std::vector<WriteId> sectors(shape.sector_count, random.draw_below(2) * unrecorded_id);
  for (const auto& [time_us, index] : effects) {
    Step& step = steps[index];
    step.write_id = step.type == OperationType::read ? sectors[step.first_sector] : step.write_id;
    std::fill_n(&sectors[step.first_sector], step.sector_count, step.write_id);
  }
  return steps;
}

void replace_read_results(FastRandom& random, std::vector<Step>& steps, size_t draw_count) {
  for (size_t draw = 0; draw < draw_count; ++draw) {
    if (Step& step = steps[random.draw_below(steps.size())]; step.type == OperationType::read) {
      step.write_id = steps[random.draw_below(steps.size())].write_id;
    }
  }
}

CheckResult check_ignoring_host_errors(const std::vector<Step>& steps,
                                       const CheckOptions& options = {}) {
  HistoryBuilder builder;
  builder.add_host(steps);
  CheckResult result = builder.run_check(options);
  result.violation_counts[static_cast<size_t>(ViolationKind::host_error)] = 0;
  return result;
}

TEST(RandomHistory, VerdictEqualsThatOfExhaustiveSearch) {
  constexpr uint64_t seed_count = 40'000;
  uint64_t valid_count = 0;
  std::vector<uint64_t> falsely_accepted_seeds;
  std::vector<uint64_t> falsely_rejected_seeds;
  for (uint64_t seed = 0; seed < seed_count; ++seed) {
    FastRandom random(mix_bits(seed));
    const HistoryShape shape{4 + seed % 11, 1 + seed % 2, 30, 40};
    std::vector<Step> steps = simulate_history(random, shape);
    replace_read_results(random, steps, 3);
    const bool is_valid = is_linearizable(steps, shape.sector_count);
    valid_count += is_valid ? 1 : 0;
    if (check_ignoring_host_errors(steps).has_passed() != is_valid) {
      (is_valid ? falsely_rejected_seeds : falsely_accepted_seeds).push_back(seed);
    }
  }
  EXPECT_EQ(falsely_accepted_seeds.size(), 0) << "first seed=" << falsely_accepted_seeds[0];
  EXPECT_EQ(falsely_rejected_seeds.size(), 0) << "first seed=" << falsely_rejected_seeds[0];
  RecordProperty("valid_count", std::to_string(valid_count));
  EXPECT_GT(valid_count, seed_count / 4);
  EXPECT_LT(valid_count, seed_count * 3 / 4);
}

TEST(RandomHistory, AcceptsACorrectArrayUnderHighConcurrency) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    FastRandom random(seed);
    const auto steps = simulate_history(random, {5000, 2, 5000, 10 + seed * 100});
    EXPECT_TRUE(check_ignoring_host_errors(steps).has_passed()) << "seed=" << seed;
  }
}

TEST(RandomHistory, ResultIsIndependentOfThreadCountAndMemoryLimit) {
  FastRandom random(1);
  std::vector<Step> steps = simulate_history(random, {50'000, 20'000, 1'000'000, 100});
  replace_read_results(random, steps, 200);
  const CheckResult expected = check_ignoring_host_errors(steps);
  const CheckResult actual =
      check_ignoring_host_errors(steps, {.thread_count = 4, .memory_limit_bytes = 500 * kib});

  ASSERT_EQ(expected.violations.size(), 10);
  EXPECT_EQ(actual.violation_counts, expected.violation_counts);
  EXPECT_TRUE(std::ranges::equal(actual.violations, expected.violations, {},
                                 &Violation::description, &Violation::description));
}

}  // namespace
}  // namespace dyad::history
