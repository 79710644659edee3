#pragma once

#include <array>
#include <optional>

#include "common/nvme_wire/nvme.h"

namespace dyad::nvme {

// Not a bit of the Asynchronous Event Configuration feature: hosts cannot disable it there.
constexpr uint32_t reservation_log_notice = 1U << 30;

constexpr uint32_t get_supported_notices(bool is_discovery) {
  return is_discovery ? event_mask_discovery_change
                      : event_mask_ana_change | event_mask_namespace_change;
}

// The asynchronous events that an association owes its host. A notice is one event_mask_ bit.
//
// Invariant: after a notice is raised, the host either receives its event or reads a log that
// includes the change. Linux never polls the ANA log, so a lost event could stop its I/O for good.
class Notices {
 public:
  explicit Notices(uint32_t supported) : supported_(supported), enabled_(supported) {}

  uint32_t get_enabled() const { return enabled_; }
  void set_enabled(uint32_t notices) { enabled_ = notices & supported_; }

  void raise_notice(uint32_t notice) { pending_ |= notice; }

  // Returns the next event to send, and masks its notice until the host reads the log.
  std::optional<uint32_t> take_event() {
    constexpr std::array events{std::pair(event_mask_ana_change, event_ana_change),
                                std::pair(event_mask_namespace_change, event_namespace_change),
                                std::pair(event_mask_discovery_change, event_discovery_change),
                                std::pair(reservation_log_notice, event_reservation_log)};
    for (const auto& [notice, event] : events) {
      if ((pending_ & (enabled_ | reservation_log_notice) & ~masked_ & notice) != 0) {
        pending_ &= ~notice;
        masked_ |= notice;
        return event;
      }
    }
    return std::nullopt;
  }

  // Handles a read of the notice's log. Only a read that follows an event absorbs later changes:
  // any other may come from a tool on the host, unseen by its driver.
  void unmask_notice(uint32_t notice, bool is_log_current) {
    if (is_log_current) {
      pending_ &= ~(masked_ & notice);
    }
    masked_ &= ~notice;
  }

 private:
  uint32_t supported_;
  uint32_t enabled_;
  uint32_t pending_ = 0;
  uint32_t masked_ = 0;
};

}  // namespace dyad::nvme
