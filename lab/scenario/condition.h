// The states of an array that a scenario can wait for.
#pragma once

#include "lab/array/array_status.h"

namespace dyad::scenario {

// 1.8 million records of 4 KiB in a cache of 8 GB.
constexpr double full_cache_fraction = 0.9216;

enum class ConditionKind : uint8_t {
  redundant,
  resyncing,
  paired,
  solo,
  offline,
  balanced,
  serving,
  cache_full,
  cache_clean,
  no_single_copy,
  power_loss_protected,
  // These take a slot.
  owns_all,
  no_host_paths,
};

struct Condition {
  ConditionKind kind = ConditionKind::redundant;
  std::optional<Slot> slot;
};

// Parses a text such as "solo" or "owns-all b".
StatusOr<Condition> parse_condition(std::string_view text);
std::string format_condition(const Condition& condition);

struct Observation {
  const lab::ArrayStatus& status;
  // The preceding status of the same wait, or `status` again if there is none.
  const lab::ArrayStatus& previous_status;
  uint64_t cache_bytes = 0;
  uint32_t host_count = 0;
};

bool is_satisfied(const Condition& condition, const Observation& observation);

std::vector<std::string> split_words(std::string_view text);

}  // namespace dyad::scenario
