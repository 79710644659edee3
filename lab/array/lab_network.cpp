#include "lab/array/lab_network.h"

#include <unistd.h>

#include "admin/install/subprocess.h"
#include "common/base/file_tree.h"
#include "common/base/network_namespace.h"

namespace dyad::lab {
namespace {

constexpr std::string_view namespace_directory = "/run/netns/";
constexpr std::array machine_nodes{Node::a, Node::b, Node::enclosure};
constexpr std::array all_segments{Segment::management, Segment::hosts, Segment::mirror,
                                  Segment::enclosure};
constexpr size_t host_address_number = 100;

std::string_view get_segment_name(Segment segment) {
  return std::array{"management", "hosts", "mirror", "enclosure"}[static_cast<size_t>(segment)];
}

size_t get_address_number(Node node) { return 10 * (static_cast<size_t>(node) + 1); }

// Both ranges are reserved for benchmarks (RFC 2544 and RFC 5180).
std::string format_address(Segment segment, size_t number, bool is_ipv6) {
  return is_ipv6 ? fmt::format("2001:2:0:{}::{}", static_cast<int>(segment), number)
                 : fmt::format("198.18.{}.{}", static_cast<int>(segment), number);
}

std::string format_address_command(Segment segment, size_t number, const ArrayOptions& options) {
  const bool is_ipv6 = options.has_ipv6_portals && segment == Segment::hosts;
  return fmt::format("address replace {}/{} dev {}\n", format_address(segment, number, is_ipv6),
                     is_ipv6 ? "64 nodad" : "24", get_segment_name(segment));
}

Status run_ip_commands(const std::string& namespace_path, const std::string& commands) {
  if (namespace_path.empty()) {
    return {};
  }
  return run_in_network_namespace(
      namespace_path, [&] { return install::run_program({"ip", "-batch", "-"}, commands); });
}

}  // namespace

std::string Cable::get_interface_name() const { return std::string(get_segment_name(segment)); }

std::string Cable::get_port_name() const {
  return fmt::format("{}-{}", get_segment_name(segment), to_string(node).front());
}

std::vector<Cable> list_cables() {
  std::vector<Cable> cables{{Node::enclosure, Segment::enclosure}};
  for (const Slot slot : all_slots) {
    for (const Segment segment : all_segments) {
      cables.push_back({to_node(slot), segment});
    }
  }
  return cables;
}

std::vector<Cable> list_link_cables(std::string_view link_name) {
  std::vector<Cable> cables = list_cables();
  std::erase_if(cables, [&](const Cable& cable) {
    return cable.get_port_name() != link_name && cable.get_interface_name() != link_name;
  });
  return cables;
}

Endpoint get_namespace_endpoint(Slot slot, Service service, bool has_ipv6_portals) {
  struct Placement {
    Segment segment;
    size_t address_index;
    uint16_t port;
  };
  // In the order of Service.
  constexpr std::array<Placement, PortBlock::service_count> placements{
      {{Segment::hosts, 0, 4420},
       {Segment::hosts, 1, 4420},
       {Segment::hosts, 0, 3260},
       {Segment::hosts, 1, 3260},
       {Segment::mirror, 0, 7001},
       {Segment::mirror, 0, 7002},
       {Segment::management, 0, 8443},
       {Segment::enclosure, 0, 7000}}};
  const auto [segment, address_index, port] = placements[static_cast<size_t>(service)];
  const Node node = service == Service::enclosure ? Node::enclosure : to_node(slot);
  return {format_address(segment, get_address_number(node) + address_index,
                         has_ipv6_portals && segment == Segment::hosts),
          port};
}

std::string LabNetwork::get_namespace_path(std::string_view name) const {
  return layout_.options.has_network_namespaces
             ? fmt::format("{}dyad-{}-{}", namespace_directory, layout_.ports.first_port, name)
             : "";
}

std::vector<std::string> LabNetwork::list_namespace_paths() const {
  std::vector<std::string> paths{get_host_namespace_path()};
  for (const Node node : machine_nodes) {
    paths.push_back(get_node_namespace_path(node));
  }
  std::erase(paths, "");
  return paths;
}

Status LabNetwork::create_namespaces() const {
  if (std::ranges::all_of(list_namespace_paths(), path_exists)) {
    return {};
  }
  if (::geteuid() != 0) {
    return make_error(StatusCode::kPermissionDenied, "--network-namespaces needs root");
  }
  RETURN_IF_ERROR(remove_namespaces());
  Status status = connect_nodes();
  if (!status.ok()) {
    remove_namespaces().IgnoreError();
  }
  return status;
}

Status LabNetwork::connect_nodes() const {
  for (const std::string& path : list_namespace_paths()) {
    RETURN_IF_ERROR(
        install::run_program({"ip", "netns", "add", path.substr(namespace_directory.size())}));
  }
  std::string commands = "link set dev lo up\n";
  for (const Segment segment : all_segments) {
    // Without a MAC address of its own, a bridge would change it whenever a port leaves.
    commands +=
        fmt::format("link add name {} address 02:00:00:00:00:0{} up type bridge mcast_snooping 0\n",
                    get_segment_name(segment), static_cast<int>(segment));
  }
  for (const Segment segment : {Segment::management, Segment::hosts}) {
    commands += format_address_command(segment, host_address_number, layout_.options);
  }
  for (const Cable& cable : list_cables()) {
    commands += fmt::format("link add name {0} up master {1} type veth peer name {1} netns {2}\n",
                            cable.get_port_name(), cable.get_interface_name(),
                            get_node_namespace_path(cable.node));
  }
  return run_ip_commands(get_host_namespace_path(), commands);
}

Status LabNetwork::remove_namespaces() const {
  for (const std::string& path : list_namespace_paths()) {
    if (path_exists(path)) {
      RETURN_IF_ERROR(
          install::run_program({"ip", "netns", "delete", path.substr(namespace_directory.size())}));
    }
  }
  return {};
}

Status LabNetwork::cut_link(std::string_view link_name) const {
  std::string commands;
  for (const Cable& cable : list_link_cables(link_name)) {
    commands += fmt::format("link set dev {} nomaster\n", cable.get_port_name());
  }
  return run_ip_commands(get_host_namespace_path(), commands);
}

Status LabNetwork::heal_links() const {
  std::string commands;
  for (const Cable& cable : list_cables()) {
    commands += fmt::format("link set dev {} master {}\n", cable.get_port_name(),
                            cable.get_interface_name());
  }
  return run_ip_commands(get_host_namespace_path(), commands);
}

Status LabNetwork::power_off_node(Node node) const {
  std::string commands;
  for (const Cable& cable : list_cables()) {
    if (cable.node == node) {
      commands +=
          fmt::format("link set dev {0} down\naddress flush dev {0}\n", cable.get_interface_name());
    }
  }
  return run_ip_commands(get_node_namespace_path(node), commands + "link set dev lo down\n");
}

Status LabNetwork::power_on_node(Node node) const {
  const std::string path = get_node_namespace_path(node);
  if (path.empty()) {
    return {};
  }
  RETURN_IF_ERROR(create_namespaces());
  std::string commands = "link set dev lo up\n";
  for (const Cable& cable : list_cables()) {
    if (cable.node != node) {
      continue;
    }
    commands += fmt::format("link set dev {} up\n", cable.get_interface_name());
    for (size_t index = 0; index < (cable.segment == Segment::hosts ? 2U : 1U); ++index) {
      commands +=
          format_address_command(cable.segment, get_address_number(node) + index, layout_.options);
    }
  }
  return run_in_network_namespace(path, [&]() -> Status {
    ASSIGN_OR_RETURN(const std::string enabled_links,
                     install::read_program_output({"ip", "link", "show", "up"}));
    return enabled_links.empty() ? run_ip_commands(path, commands) : Status();
  });
}

}  // namespace dyad::lab
