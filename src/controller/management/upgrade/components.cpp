#include "controller/management/upgrade/components.h"

#include "common/boot/environment.h"
#include "common/firmware/firmware_platform.h"
#include "controller/management/upgrade/assignment.h"
#include "controller/management/upgrade/services.h"

namespace dyad::upgrade {
namespace {

constexpr const char* unknown_version = "unknown";
// The only release that has dyad-portals or enclosure protocol 2, and no ServiceReport.
constexpr const char* unreported_service_version = "1.3.0";

std::string format_version(const std::string& version) {
  return version.empty() ? unknown_version : version;
}

void add_controller_components(const ArrayView& view, Slot slot,
                               std::vector<Component>& components) {
  const std::string node(to_string(slot));
  const wire::FirmwareReport& firmware = get_firmware(view, slot);
  components.push_back({node, controller_program_name, format_version(firmware.version())});
  // A controller that runs without a supervisor reports its version, but no image.
  if (firmware.version().empty() || !firmware.image_id().empty()) {
    components.push_back({node, supervisor_program_name,
                          format_version(firmware.supervisor_version()),
                          firmware.supervisor_version() == unreported_supervisor_version});
  }
  const wire::PortalReport& portals = get_controller(view, slot).report.portals();
  if (portals.has_service()) {
    const Service service = get_portals(view, slot);
    const std::string& version = service.report.version();
    components.push_back({node, portals_program_name,
                          version.empty() ? unreported_service_version : version,
                          !service.can_boot_images()});
  } else if (portals.state() == wire::PortalReport::READY) {
    components.push_back({node, portals_program_name, unknown_version});
  }
}

Component describe_enclosure(const ArrayView& view) {
  const Service service = get_enclosure(view);
  const uint16_t protocol = view.enclosure.protocol_version;
  std::string version = service.report.version();
  if (version.empty() && protocol != 0) {
    version = protocol == 1 ? "1.2.0 or older" : unreported_service_version;
  }
  return {enclosure_node_name, enclosure_program_name, format_version(version),
          protocol != 0 && !service.can_boot_images()};
}

}  // namespace

std::vector<Component> list_components(const ArrayView& view) {
  std::vector<Component> components;
  for (const Slot slot : all_slots) {
    add_controller_components(view, slot, components);
  }
  components.push_back(describe_enclosure(view));
  return components;
}

std::vector<std::string> list_outdated_nodes(const ArrayView& view) {
  std::vector<std::string> nodes;
  for (const Component& component : list_components(view)) {
    if (component.needs_package && (nodes.empty() || nodes.back() != component.node)) {
      nodes.push_back(component.node);
    }
  }
  return nodes;
}

}  // namespace dyad::upgrade
