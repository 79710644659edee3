#include "controller/management/upgrade/agent.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "controller/management/upgrade/driver.h"
#include "controller/management/upgrade/image_protocol.h"

namespace dyad::upgrade {
namespace {

// A report has to fit the heartbeat mailbox, and its strings have to be valid UTF-8.
std::string make_report_text(std::string_view message) {
  constexpr size_t max_text_bytes = 240;
  std::string text(message.substr(0, max_text_bytes));
  std::ranges::replace_if(
      text, [](char character) { return !absl::ascii_isprint(character); }, '?');
  return text;
}

}  // namespace

Agent::Agent(Reactor& reactor, FirmwarePlatform& platform, AgentOptions options)
    : reactor_(reactor), platform_(platform), options_(std::move(options)) {}

Agent::~Agent() = default;

wire::FirmwareReport Agent::get_firmware_report() const {
  const wire::FirmwareImage& running = platform_.get_running_image();
  wire::FirmwareReport report;
  report.set_version(running.version());
  report.set_image_id(running.id());
  report.set_min_format_level(running.min_format_level());
  report.set_max_format_level(running.max_format_level());
  report.set_min_mirror_protocol(running.min_mirror_protocol());
  report.set_max_mirror_protocol(running.max_mirror_protocol());
  for (const wire::FirmwareImage& image : platform_.get_stored_images()) {
    report.add_stored_image_ids(image.id());
  }
  if (const wire::BootFailure& failure = platform_.get_boot_failure();
      failure.failure_count() > 0) {
    *report.mutable_boot_failure() = failure;
    report.mutable_boot_failure()->set_reason(make_report_text(failure.reason()));
  }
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
