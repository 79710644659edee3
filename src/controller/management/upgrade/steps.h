#pragma once

#include <array>
#include <string_view>

#include "common/base/status.h"
#include "common/protocol/upgrade.pb.h"

namespace dyad::upgrade {

using State = wire::UpgradeState;
using Step = State::Step;

struct StepInfo {
  Step step;
  std::string_view name;
};

// Every step, in order. Those from precheck to restore-paths run once for each controller.
constexpr std::array<StepInfo, 12> all_steps{{
    {State::IDLE, "idle"},
    {State::STAGE, "stage"},
    {State::LOWER_FORMAT, "lower-format"},
    {State::PRECHECK, "precheck"},
    {State::EVACUATE, "evacuate"},
    {State::RESTART, "restart"},
    {State::REJOIN, "rejoin"},
    {State::RESTORE_PATHS, "restore-paths"},
    {State::RESTART_PORTALS, "restart-portals"},
    {State::RESTART_ENCLOSURE, "restart-enclosure"},
    {State::REBALANCE, "rebalance"},
    {State::RAISE_FORMAT, "raise-format"},
}};
static_assert(all_steps.size() == State::Step_ARRAYSIZE);

// Whether UpgradeState.current_slot is valid, and evacuated.
constexpr bool has_current_slot(Step step) {
  return step >= State::EVACUATE && step <= State::RESTORE_PATHS;
}

constexpr bool restarts_service(Step step) {
  return step == State::RESTART_PORTALS || step == State::RESTART_ENCLOSURE;
}

constexpr bool changes_format_level(Step step) {
  return step == State::LOWER_FORMAT || step == State::RAISE_FORMAT;
}

// Returns "unknown" for a step that only newer firmware has.
std::string_view get_step_name(Step step);
StatusOr<Step> parse_step(std::string_view name);

}  // namespace dyad::upgrade
