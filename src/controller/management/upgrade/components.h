// The programs that make up an array, and their versions.
#pragma once

#include <string>
#include <vector>

#include "controller/control_plane/control_plane.h"

namespace dyad::upgrade {

constexpr const char* enclosure_node_name = "enclosure";

struct Component {
  std::string node;  // "a", "b" or enclosure_node_name.
  std::string program;
  std::string version;  // The latest known one, or "unknown".
  // It predates release 2.0.0 or is not set up for images, so upgrades leave it out.
  bool needs_package = false;
};

// Omits a dyad-portals that does not run or is not used.
std::vector<Component> list_components(const ArrayView& view);

// Returns the nodes that have a component with needs_package. If there is none, every machine has
// a package of release 2.0.0 or later, and so a `dyad` command that knows format level 4.
std::vector<std::string> list_outdated_nodes(const ArrayView& view);

}  // namespace dyad::upgrade
