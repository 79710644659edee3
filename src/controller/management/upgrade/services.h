// The services are the enclosure and each controller's dyad-portals. As in assignment.h, the work
// that remains for one is derived from the image that it runs and the one that it has to run.
//
// Invariants:
// - A service changes its image only after both controllers, and while the array is redundant.
// - A service that cannot boot images, or whose image has no program for it, stays as it is.
#pragma once

#include <optional>

#include "common/protocol/boot_state.pb.h"
#include "common/protocol/obstacle.h"
#include "controller/control_plane/control_plane.h"
#include "controller/management/upgrade/steps.h"

namespace dyad::upgrade {

struct Service {
  std::optional<Slot> slot;  // That of dyad-portals. Empty for the enclosure.
  wire::ServiceReport report;

  bool can_boot_images() const { return !report.image_id().empty(); }
  Step get_step() const { return slot ? State::RESTART_PORTALS : State::RESTART_ENCLOSURE; }
  // Such as "the enclosure".
  std::string get_name() const;
  bool runs_image(const wire::FirmwareImage& image) const;
  bool stores_image(const wire::FirmwareImage& image) const;
};

// The report is the latest known one, also while the enclosure restarts.
Service get_enclosure(const ArrayView& view);
Service get_portals(const ArrayView& view, Slot slot);
// Returns those that can boot images, in the order of their steps.
std::vector<Service> list_services(const ArrayView& view);

// The enclosure runs the target only if both controllers do.
const wire::FirmwareImage& get_required_image(const State& state, const Service& service);
// Whether the service runs another image because the required one failed too often.
bool has_exhausted_retries(const State& state, const Service& service);
// Whether the target has failed in the service during the trial, which aborts the upgrade.
bool has_failed_trial(const State& state, const Service& service);
bool needs_restart(const State& state, const Service& service);
// Returns the step of the first service that needs a restart.
std::optional<Step> find_service_step(const ArrayView& view, const State& state);

// Whether the controllers must send the enclosure its required image.
bool needs_upload(const State& state, const Service& enclosure);
// These three append to `obstacles`. The last is for a step that restarts services.
void check_portal_addresses(const ArrayView& view, const Service& portals, Obstacles& obstacles);
void check_enclosure_staged(const ArrayView& view, const State& state, Obstacles& obstacles);
void check_services_restarted(const ArrayView& view, const State& state, Obstacles& obstacles);

// Returns the directive to send, or nothing if the service has it already or needs none.
std::optional<wire::BootDirective> find_service_directive(const ArrayView& view,
                                                          const Service& service);

// Requires a service whose boot_failure is that of `image`.
std::string describe_boot_failure(const Service& service, const wire::FirmwareImage& image);

}  // namespace dyad::upgrade
