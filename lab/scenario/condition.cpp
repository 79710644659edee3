#include "lab/scenario/condition.h"

#include <absl/strings/str_split.h>

#include "common/config/node_config.h"
#include "lab/array/keyword.h"

namespace dyad::scenario {
namespace {

using lab::ControllerStatus;

constexpr auto condition_names = std::to_array<std::string_view>(
    {"redundant", "resyncing", "paired", "solo", "offline", "balanced", "serving", "cache-full",
     "cache-clean", "no-single-copy", "power-loss-protected", "owns-all", "no-host-paths"});

std::string_view get_name(ConditionKind kind) { return condition_names[static_cast<size_t>(kind)]; }

bool has_counter_risen(const Observation& observation, uint64_t ControllerStatus::* counter) {
  return std::ranges::any_of(all_slots, [&](Slot slot) {
    return observation.status.controllers[to_index(slot)].*counter >
           observation.previous_status.controllers[to_index(slot)].*counter;
  });
}

bool has_all_host_paths(const Observation& observation) {
  constexpr uint32_t ports_per_controller = 2;
  return std::ranges::all_of(observation.status.controllers, [&](const auto& controller) {
    return controller.host_path_count >= ports_per_controller * observation.host_count;
  });
}

}  // namespace

StatusOr<Condition> parse_condition(std::string_view text) {
  std::vector<std::string> words = split_words(text);
  const size_t word_count = words.size();
  words.resize(2);
  Condition condition;
  ASSIGN_OR_RETURN(condition.kind,
                   lab::parse_keyword<ConditionKind>("condition", words[0], condition_names));
  const bool takes_slot = condition.kind >= ConditionKind::owns_all;
  if (word_count != (takes_slot ? 2 : 1)) {
    return make_input_error("condition '{}' takes {}", words[0],
                            takes_slot ? "one argument: a or b" : "no argument");
  }
  if (takes_slot) {
    ASSIGN_OR_RETURN(condition.slot, parse_slot(words[1]));
  }
  return condition;
}

std::string format_condition(const Condition& condition) {
  const std::string_view name = get_name(condition.kind);
  return condition.slot ? fmt::format("{} {}", name, to_string(*condition.slot))
                        : std::string(name);
}

bool is_satisfied(const Condition& condition, const Observation& observation) {
  const lab::ArrayStatus& status = observation.status;
  const auto& controller = status.controllers[to_index(condition.slot.value_or(Slot::a))];
  switch (condition.kind) {
    case ConditionKind::redundant:
    case ConditionKind::solo:
    case ConditionKind::offline:
      return status.state == get_name(condition.kind);
    case ConditionKind::resyncing:
      return status.state == get_name(condition.kind) &&
             has_counter_risen(observation, &ControllerStatus::resync_sent_bytes);
    case ConditionKind::paired:
      return status.state == get_name(ConditionKind::resyncing) ||
             status.state == get_name(ConditionKind::redundant);
    case ConditionKind::balanced:
      return status.is_balanced() && has_all_host_paths(observation);
    case ConditionKind::serving:
      return status.state != get_name(ConditionKind::offline) &&
             has_counter_risen(observation, &ControllerStatus::operation_count);
    case ConditionKind::cache_full:
      return static_cast<double>(status.dirty_bytes) >=
             full_cache_fraction * static_cast<double>(observation.cache_bytes);
    case ConditionKind::cache_clean:
      return status.state != get_name(ConditionKind::offline) && status.dirty_bytes == 0;
    case ConditionKind::no_single_copy:
      return status.state != get_name(ConditionKind::offline) && status.single_copy_bytes == 0;
    case ConditionKind::power_loss_protected:
      return status.has_power_loss_protection;
    case ConditionKind::owns_all:
      return controller.owned_volume_count == status.volume_count;
    case ConditionKind::no_host_paths:
      return controller.host_path_count == 0;
  }
}

std::vector<std::string> split_words(std::string_view text) {
  return absl::StrSplit(std::string(text), absl::ByAnyChar(" \t\r\n"), absl::SkipEmpty());
}

}  // namespace dyad::scenario
