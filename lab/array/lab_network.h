// The network of a lab with --network-namespaces. The hosts' namespace has one bridge per segment.
// Each node has its own namespace, with one veth interface per segment, named like the segment.
// No packet can leave these namespaces.
#pragma once

#include <vector>

#include "lab/array/array_layout.h"

namespace dyad::lab {

// The value is the third byte of the segment's IPv4 subnet.
enum class Segment : uint8_t { management, hosts, mirror, enclosure };

// The veth pair that connects a node to a segment's bridge.
struct Cable {
  Node node = Node::a;
  Segment segment = Segment::hosts;

  std::string get_interface_name() const;  // In the node's namespace.
  std::string get_port_name() const;       // In the hosts' namespace.
};

std::vector<Cable> list_cables();
// `link_name` is a target of the fault `cut`, such as "mirror" or "hosts-a".
std::vector<Cable> list_link_cables(std::string_view link_name);

Endpoint get_namespace_endpoint(Slot slot, Service service, bool has_ipv6_portals);

// For a lab without namespaces, the paths are empty and the other functions do nothing.
class LabNetwork {
 public:
  explicit LabNetwork(const ArrayLayout& layout) : layout_(layout) {}

  std::string get_host_namespace_path() const { return get_namespace_path("hosts"); }
  std::string get_node_namespace_path(Node node) const {
    return get_namespace_path(to_string(node));
  }

  // Does nothing if they exist.
  Status create_namespaces() const;
  Status remove_namespaces() const;

  // Drops the link's packets. Its interfaces keep their carrier.
  Status cut_link(std::string_view link_name) const;
  Status heal_links() const;

  // Disables the node's interfaces, and removes their addresses.
  Status power_off_node(Node node) const;
  // Configures the interfaces as an operating system does at boot, unless they are enabled.
  Status power_on_node(Node node) const;

 private:
  std::string get_namespace_path(std::string_view name) const;
  std::vector<std::string> list_namespace_paths() const;
  Status connect_nodes() const;

  const ArrayLayout& layout_;
};

}  // namespace dyad::lab
