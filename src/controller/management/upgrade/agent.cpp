#include "controller/management/upgrade/agent.h"

#include <algorithm>

#include "controller/management/upgrade/driver.h"
#include "controller/management/upgrade/image_protocol.h"

namespace dyad::upgrade {

Agent::Agent(Reactor& reactor, FirmwarePlatform& platform, AgentOptions options)
    : reactor_(reactor), platform_(platform), options_(std::move(options)) {}

Agent::~Agent() = default;

wire::FirmwareReport Agent::get_firmware_report() const {
  const wire::FirmwareImage& running = platform_.get_running_image();
  auto report = make_platform_report<wire::FirmwareReport>(platform_);
  report.set_min_format_level(running.min_format_level());
  report.set_max_format_level(running.max_format_level());
  report.set_min_mirror_protocol(running.min_mirror_protocol());
  report.set_max_mirror_protocol(running.max_mirror_protocol());
  // The manifest in the boot state lacks this field if release 1.3.0 has stored it.
  report.set_has_components(
      std::ranges::any_of(platform_.get_stored_images(), [&](const wire::FirmwareImage& image) {
        return image.id() == running.id() && image.has_components();
      }));
  report.set_supervisor_version(platform_.get_supervisor_version());
  if (driver_) {
    report.set_error(make_report_text(get_message(driver_->get_error())));
    report.set_format_ready_attempt(driver_->get_format_ready_attempt());
    report.set_load_percent(driver_->get_load_percent());
  }
  return report;
}

void Agent::attach_control_plane(ControlPlane& control_plane) {
  control_plane_ = &control_plane;
  if (!platform_.get_running_image().id().empty()) {
    driver_ = std::make_unique<Driver>(
        reactor_, platform_, control_plane, options_,
        make_image_channel_options(control_plane.get_view().local_slot, options_.secret));
  }
}

UpgradeStatus Agent::get_status() const { return get_upgrade_status(control_plane_->get_view()); }

void Agent::stage_image(std::string contents,
                        Callback<void(StatusOr<wire::FirmwareImage>)> on_done) {
  const ArrayView view = control_plane_->get_view();
  const State& state = view.config->upgrade();
  platform_.store_image(std::move(contents), {state.source().id(), state.target().id()},
                        std::move(on_done));
}

StatusOr<Obstacles> Agent::check_upgrade(const std::string& image_id,
                                         std::optional<Slot> slot) const {
  for (const wire::FirmwareImage& image : platform_.get_stored_images()) {
    if (image.id() == image_id) {
      return upgrade::check_upgrade(control_plane_->get_view(), options_.format_converter, image,
                                    slot);
    }
  }
  return make_error(StatusCode::kNotFound, "image {} is not staged on this controller", image_id);
}

}  // namespace dyad::upgrade
