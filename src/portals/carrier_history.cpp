#include "portals/carrier_history.h"

#include <utility>

namespace dyad::portals {

void CarrierHistory::record_interface(const Interface& interface, TimePoint now) {
  Entry& entry =
      entries_by_index_.try_emplace(interface.index, Entry{.has_carrier = interface.has_carrier})
          .first->second;
  if (std::exchange(entry.has_carrier, interface.has_carrier) != interface.has_carrier) {
    entry.stable_time = now + carrier_debounce_delay;
  }
}

bool CarrierHistory::permits_lease(int interface_index, bool is_leased, TimePoint now) const {
  const auto found = entries_by_index_.find(interface_index);
  return found != entries_by_index_.end() &&
         (now < found->second.stable_time ? is_leased : found->second.has_carrier);
}

}  // namespace dyad::portals
