#include "controller/control_plane/control_plane.h"

namespace dyad {

std::string_view to_string(RedundancyState state) {
  constexpr std::array names{"redundant", "resyncing", "solo", "offline"};
  return names.at(static_cast<size_t>(state));
}

ArrayMutation to_array_mutation(RecordMutation mutation) {
  return [mutation = std::move(mutation)](const ArrayView& view, wire::ArrayConfig& /*config*/,
                                          RecordEditor& records) mutable {
    return mutation(view, records);
  };
}

ArrayMutation to_array_mutation(ConfigMutation mutation) {
  return [mutation = std::move(mutation)](const ArrayView& view, wire::ArrayConfig& config,
                                          RecordEditor& /*records*/) mutable {
    return mutation(view, config);
  };
}

}  // namespace dyad
