#pragma once

#include <optional>
#include <string_view>

#include "controller/frontend/common/host_view.h"
#include "controller/frontend/nvme/association.h"
#include "controller/frontend/nvme/notices.h"
#include "controller/frontend/nvme/reply.h"
#include "controller/frontend/nvme/reservation_log.h"

namespace dyad::nvme {

// An association's log pages. Raises a notice when a catalog change alters one of them.
class LogPages {
 public:
  LogPages(HostView view, Notices& notices, bool is_discovery, std::string_view firmware_version,
           const InitiatorId& initiator);

  const HostView& get_view() const { return view_; }
  void update_view(HostView view);
  ReservationLog& get_reservation_log() { return reservation_log_; }

  Reply execute_get_log_page(const Command& command, const IoCounters& counters,
                             MutableBytes buffer);

 private:
  struct LogRead;

  // The state from which a host is reading the ANA log in consecutive parts.
  struct AnaSnapshot {
    HostView view;
    uint64_t change_count = 0;
    uint64_t next_offset_bytes = 0;
  };

  Reply read_ana_log(const LogRead& read);
  Reply read_changed_namespaces(const LogRead& read);
  Reply read_discovery_log(const LogRead& read);
  Reply read_reservation_log(const LogRead& read);

  HostView view_;
  Notices& notices_;
  bool is_discovery_;
  std::string_view firmware_version_;

  uint64_t ana_change_count_ = 0;
  uint64_t reported_ana_change_count_ = 0;  // In the last log header that the host read.
  std::optional<AnaSnapshot> ana_snapshot_;
  NsidSet changed_nsids_;
  uint64_t discovery_generation_ = 1;
  ReservationLog reservation_log_;
};

}  // namespace dyad::nvme
