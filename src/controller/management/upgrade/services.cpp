#include "controller/management/upgrade/services.h"

#include <algorithm>

#include "common/boot/package_image.h"
#include "common/firmware/service_agent.h"
#include "controller/control_plane/drive_health.h"
#include "controller/management/upgrade/assignment.h"
#include "controller/management/upgrade/gates.h"

namespace dyad::upgrade {
namespace {

bool runs_package_program(const Service& service) {
  return service.report.image_id() == supervisor::package_image_id;
}

bool lacks_service_image(const State& state, const Service& service) {
  const wire::FirmwareImage& image = get_required_image(state, service);
  return has_assignment(state) && service.can_boot_images() && image.has_components() &&
         !service.runs_image(image);
}

// Returns what forbids a restart of `service` in a redundant array.
Obstacles find_service_obstacles(const ArrayView& view, const State& state,
                                 const Service& service) {
  Obstacles obstacles;
  if (!view.balanced) {
    obstacles.push_back(
        {"handover_pending", "volumes are returning to their preferred owners", no_remedy});
  }
  if (service.slot) {
    check_portal_addresses(view, service, obstacles);
  } else {
    check_enclosure_staged(view, state, obstacles);
    // The enclosure awaits the commands of a drive that is in use before it stops.
    std::ranges::copy_if(find_drive_faults(view, find_unused_drives(view)),
                         std::back_inserter(obstacles),
                         [](const Obstacle& fault) { return fault.code == "drive_unresponsive"; });
  }
  return obstacles;
}

bool is_restart_due(const ArrayView& view, const State& state, const Service& service) {
  // After a failed trial, the driver's next transition begins the rollback.
  if (state.step() != service.get_step() || state.paused() || !needs_restart(state, service) ||
      has_failed_trial(state, service)) {
    return false;
  }
  Obstacles obstacles = find_service_obstacles(view, state, service);
  check_redundancy(view, obstacles);
  return obstacles.empty();
}

}  // namespace

std::string Service::get_name() const {
  return slot ? fmt::format("dyad-portals of controller {}", to_string(*slot)) : "the enclosure";
}

bool Service::runs_image(const wire::FirmwareImage& image) const {
  return runs_package_program(*this) ? supervisor::is_same_release(report.version(), image)
                                     : report.image_id() == image.id();
}

bool Service::stores_image(const wire::FirmwareImage& image) const {
  return std::ranges::count(report.stored_image_ids(), image.id()) > 0;
}

Service get_enclosure(const ArrayView& view) {
  Service enclosure;
  if (!enclosure.report.ParseFromString(view.enclosure.firmware_report)) {
    enclosure.report.Clear();
  }
  return enclosure;
}

Service get_portals(const ArrayView& view, Slot slot) {
  return {slot, get_controller(view, slot).report.portals().service()};
}

std::vector<Service> list_services(const ArrayView& view) {
  std::vector services{get_portals(view, Slot::a), get_portals(view, Slot::b), get_enclosure(view)};
  std::erase_if(services, [&](const Service& service) {
    return !service.can_boot_images() ||
           (service.slot && !get_controller(view, *service.slot).online);
  });
  return services;
}

const wire::FirmwareImage& get_required_image(const State& state, const Service& service) {
  if (!service.slot && is_assignment_mixed(state)) {
    return state.source();
  }
  return get_assigned_image(state, service.slot.value_or(Slot::a));
}

bool has_exhausted_retries(const State& state, const Service& service) {
  return lacks_service_image(state, service) &&
         count_boot_failures(state, service.report.boot_failure(),
                             get_required_image(state, service)) >= max_boot_failure_count;
}

bool has_failed_trial(const State& state, const Service& service) {
  return state.on_trial() && state.has_source() &&
         count_boot_failures(state, service.report.boot_failure(), state.target()) > 0;
}

bool needs_restart(const State& state, const Service& service) {
  return lacks_service_image(state, service) && !has_exhausted_retries(state, service);
}

std::optional<Step> find_service_step(const ArrayView& view, const State& state) {
  for (const Service& service : list_services(view)) {
    if (needs_restart(state, service)) {
      return service.get_step();
    }
  }
  return std::nullopt;
}

bool needs_upload(const State& state, const Service& enclosure) {
  return needs_restart(state, enclosure) &&
         !enclosure.stores_image(get_required_image(state, enclosure));
}

void check_enclosure_staged(const ArrayView& view, const State& state, Obstacles& obstacles) {
  if (const Service enclosure = get_enclosure(view); needs_upload(state, enclosure)) {
    obstacles.push_back(describe_pending_work(
        "image_not_staged",
        "the enclosure has not stored firmware " + get_required_image(state, enclosure).version(),
        enclosure.report.error()));
  }
}

void check_portal_addresses(const ArrayView& view, const Service& portals, Obstacles& obstacles) {
  // A restart would release the adopted addresses, or end the filter for them on their own machine.
  for (const Slot slot : all_slots) {
    if (!get_controller(view, slot).report.portals().adopted_addresses().empty()) {
      obstacles.push_back(
          {"portal_address_moved",
           fmt::format("{} cannot restart while controller {} serves an address of its partner",
                       portals.get_name(), to_string(slot)),
           "unless the partner has just rejoined, restore its link to the hosts"});
    }
  }
}

void check_services_restarted(const ArrayView& view, const State& state, Obstacles& obstacles) {
  for (const Service& service : list_services(view)) {
    if (service.get_step() != state.step() || !needs_restart(state, service)) {
      continue;
    }
    Obstacles causes = find_service_obstacles(view, state, service);
    if (causes.empty()) {
      causes.push_back(describe_pending_work(
          "restart_pending", service.get_name() + " has not restarted", service.report.error()));
    }
    std::ranges::move(causes, std::back_inserter(obstacles));
  }
}

std::optional<wire::BootDirective> find_service_directive(const ArrayView& view,
                                                          const Service& service) {
  const State& state = view.config->upgrade();
  const bool runs_target = service.report.image_id() == state.target().id();
  wire::BootDirective directive = make_base_directive(view);
  directive.set_confirmed(!(state.on_trial() && runs_target) && !needs_restart(state, service));
  if (is_restart_due(view, state, service)) {
    *directive.mutable_next_image() = get_required_image(state, service);
    directive.set_is_rollback(runs_target);
  } else if (!service.can_boot_images() || runs_package_program(service)) {
    return std::nullopt;
  }
  if (directive.SerializeAsString() == service.report.directive().SerializeAsString()) {
    return std::nullopt;
  }
  bind_directive(service.report, directive);
  return directive;
}

std::string describe_boot_failure(const Service& service, const wire::FirmwareImage& image) {
  return fmt::format("firmware {} in {} {}", image.version(), service.get_name(),
                     service.report.boot_failure().reason());
}

}  // namespace dyad::upgrade
