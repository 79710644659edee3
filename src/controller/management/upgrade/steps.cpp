#include "controller/management/upgrade/steps.h"

#include <algorithm>

namespace dyad::upgrade {

std::string_view get_step_name(Step step) {
  const auto* info = std::ranges::find(all_steps, step, &StepInfo::step);
  return info == all_steps.end() ? "unknown" : info->name;
}

StatusOr<Step> parse_step(std::string_view name) {
  std::string known_names;
  for (const StepInfo& info : all_steps) {
    if (info.name == name) {
      return info.step;
    }
    known_names += fmt::format("{}{}", known_names.empty() ? "" : ", ", info.name);
  }
  return make_input_error("unknown upgrade step \"{}\": expected one of {}", name, known_names);
}

}  // namespace dyad::upgrade
