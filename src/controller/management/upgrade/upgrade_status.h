#pragma once

#include <optional>

#include "common/protocol/obstacle.h"
#include "controller/control_plane/control_plane.h"
#include "controller/management/upgrade/steps.h"

namespace dyad::upgrade {

enum class Phase : uint8_t {
  upgrading,
  rolling_back,
  converging,  // A spare moves to the array's firmware.
  activating,
  none,   // The array has never been upgraded.
  mixed,  // A command for one controller has left two versions running.
  complete,
  rolled_back,
  failed,  // A component has used up its retries to boot the firmware assigned to it.
};
std::string_view to_string(Phase phase);

// A command has finished when in_progress is false. It succeeded if `failure` is empty then, and
// each controller that it named runs the expected image.
struct UpgradeStatus {
  Phase phase = Phase::none;
  bool in_progress = false;  // Also while paused.
  bool paused = false;
  Step step = State::IDLE;
  std::optional<Slot> current_slot;
  Obstacles obstacles;  // What the step waits for.
  std::string failure;

  wire::FirmwareImage source;  // The ID is empty before the first upgrade.
  wire::FirmwareImage target;
  std::array<wire::FirmwareImage, 2> running_images;
  std::array<std::string, 2> assigned_image_ids;
  std::string revision;
  std::string note;
  bool on_trial = false;
  uint32_t format_level = 0;
};

UpgradeStatus get_upgrade_status(const ArrayView& view);

}  // namespace dyad::upgrade
