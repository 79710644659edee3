#include "controller/management/api/conversion.h"

#include <absl/strings/ascii.h>

#include <nlohmann/json.hpp>

#include "common/format/features.h"
#include "controller/management/api/health.h"
#include "controller/management/telemetry/documents.h"
#include "controller/management/upgrade/store_obstacles.h"

namespace dyad::api {
namespace {

std::string make_sentence(std::string text) {
  text.front() = absl::ascii_toupper(text.front());
  return text + ".";
}

}  // namespace

Json describe_conversion(const ArrayView& view) {
  const ConversionDirection direction = get_conversion_direction(*view.config);
  if (direction == ConversionDirection::none || !has_unfinished_conversion(*view.config)) {
    return nullptr;
  }
  wire::ResyncProgress first = get_live_report(view, Slot::a).conversion().progress();
  uint32_t volume_count = 0;
  for (const wire::VolumeConfig& volume : view.config->volumes()) {
    if (needs_conversion(volume, direction)) {
      ++volume_count;
      first.set_remaining_bytes(first.remaining_bytes() +
                                upgrade::estimate_uncopied_bytes(view, volume));
    }
  }
  Json document = telemetry::describe_copy_progress(
      first, get_live_report(view, Slot::b).conversion().progress());
  document["format_level"] =
      get_feature_level(Feature::store) - (direction == ConversionDirection::to_home ? 1 : 0);
  document["remaining_volumes"] = volume_count;
  return document;
}

void add_conversion_warnings(const ArrayView& view, upgrade::Obstacles& warnings) {
  constexpr ConversionDirection direction = ConversionDirection::to_store;
  if (get_conversion_direction(*view.config) != direction ||
      !has_unfinished_conversion(*view.config) ||
      std::ranges::any_of(view.config->volumes(), is_converting)) {
    return;
  }
  upgrade::Obstacles obstacles = upgrade::check_conversion_drives(view);
  obstacles = obstacles.empty() ? upgrade::check_conversion_space(view, direction) : obstacles;
  if (!obstacles.empty()) {
    warnings.push_back({"conversion_blocked",
                        fmt::format("The conversion waits: {}.", obstacles.front().cause),
                        make_sentence(obstacles.front().remedy)});
  }
}

}  // namespace dyad::api
