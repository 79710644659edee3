#pragma once

#include <memory>

#include "common/firmware/firmware_platform.h"
#include "common/io/reactor.h"
#include "controller/control_plane/control_plane.h"
#include "controller/management/upgrade/agent_options.h"
#include "controller/management/upgrade/commands.h"
#include "controller/management/upgrade/upgrade_status.h"

namespace dyad::upgrade {

class Driver;

// Runs one controller's part of upgrades, rollbacks and spare convergence, on the control reactor.
// The operator's commands (commands.h) reach it only as changes of the configuration.
// Construct it before the Controller, and destroy it after the reactor has stopped.
class Agent {
 public:
  Agent(Reactor& reactor, FirmwarePlatform& platform, AgentOptions options);
  ~Agent();

  // For ControllerOptions::get_firmware_report.
  wire::FirmwareReport get_firmware_report() const;
  // For ControllerOptions::on_configured. The remaining functions require it.
  void attach_control_plane(ControlPlane& control_plane);

  UpgradeStatus get_status() const;
  const FormatConverter* get_format_converter() const { return options_.format_converter; }
  const ArraySecret& get_secret() const { return options_.secret; }

  // Verifies an uploaded image and stores it on this controller. Nothing moves.
  void stage_image(std::string contents, Callback<void(StatusOr<wire::FirmwareImage>)> on_done);
  // Fails with kNotFound unless `image_id` is staged on this controller.
  StatusOr<Obstacles> check_upgrade(const std::string& image_id, std::optional<Slot> slot) const;

 private:
  Reactor& reactor_;
  FirmwarePlatform& platform_;
  AgentOptions options_;
  ControlPlane* control_plane_ = nullptr;
  std::unique_ptr<Driver> driver_;
};

}  // namespace dyad::upgrade
