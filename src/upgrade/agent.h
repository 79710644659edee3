#pragma once

#include <memory>

#include "control/control_plane.h"
#include "io/reactor.h"
#include "upgrade/agent_options.h"
#include "upgrade/commands.h"
#include "upgrade/firmware_platform.h"
#include "upgrade/upgrade_status.h"

namespace dyad::upgrade {

class Driver;

// Runs one controller's part of upgrades, rollbacks and spare convergence, on the control reactor.
// Construct it before the Controller, and destroy it after the reactor has stopped.
class Agent {
 public:
  using OnDone = Callback<void(Status)>;

  Agent(Reactor& reactor, FirmwarePlatform& platform, AgentOptions options);
  ~Agent();

  // For ControllerOptions::get_firmware_report.
  wire::FirmwareReport get_firmware_report() const;
  // For ControllerOptions::on_configured. The remaining functions require it.
  void attach_control_plane(ControlPlane& control_plane);

  UpgradeStatus get_status() const;
  const FormatConverter* get_format_converter() const { return options_.format_converter; }

  // Verifies an uploaded image and stores it on this controller. Nothing moves.
  void stage_image(std::string contents, Callback<void(StatusOr<wire::FirmwareImage>)> on_done);
  // These two take the ID of an image that is staged on this controller, or fail with kNotFound.
  StatusOr<Obstacles> check_upgrade(const std::string& image_id, std::optional<Slot> slot) const;
  void start_upgrade(const std::string& image_id, const RollOptions& options, OnDone on_done);

  // `on_done` runs when the command is stored; get_status() shows when it has finished. A refusal
  // is kFailedPrecondition. Other errors are those of ControlPlane::update_config.
  void start_rollback(const RollOptions& options, OnDone on_done);
  void start_activation(OnDone on_done);
  void pause_operation(OnDone on_done);
  void resume_operation(OnDone on_done);

 private:
  StatusOr<wire::FirmwareImage> find_staged_image(const std::string& image_id) const;

  Reactor& reactor_;
  FirmwarePlatform& platform_;
  AgentOptions options_;
  ControlPlane* control_plane_ = nullptr;
  std::unique_ptr<Driver> driver_;
};

}  // namespace dyad::upgrade
