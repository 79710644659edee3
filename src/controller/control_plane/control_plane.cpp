#include "controller/control_plane/control_plane.h"

namespace dyad {

std::string_view to_string(RedundancyState state) {
  constexpr std::array names{"redundant", "resyncing", "solo", "offline"};
  return names.at(static_cast<size_t>(state));
}

}  // namespace dyad
