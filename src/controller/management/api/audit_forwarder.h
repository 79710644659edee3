// Sends the audit log to the syslog server of the configuration, from a thread of its own.
//
// Invariant: AuditForwarding.forwarded_sequence advances only over entries that the server has
// read. So after an outage or a failover an entry can arrive twice, but none is skipped.
#pragma once

#include <mutex>
#include <thread>

#include "controller/management/api/audit_reader.h"

namespace dyad::api {

class AuditForwarder {
 public:
  explicit AuditForwarder(Services& services);
  // Call ControlBridge::stop first.
  ~AuditForwarder();

  // Returns the error of this controller's latest attempt, or OK.
  Status get_last_error() const;

 private:
  void forward_until_stopped();
  StatusOr<ArrayView> get_view() const;
  bool is_own_turn(const ArrayView& view);
  // Sends one page, and returns the sequence through which the server then has the log.
  StatusOr<uint64_t> send_entries(const ArrayView& view, const wire::AuditForwarding& server);
  Status forward_entries(const ArrayView& view);
  void record_outcome(const wire::AuditForwarding& server, const Status& outcome);

  Services& services_;
  const FileDescriptor stop_event_;
  mutable std::mutex error_mutex_;
  Status last_error_;
  std::optional<wire::AuditForwarding> known_server_;  // As of the previous poll.
  std::optional<TimePoint> stall_start_time_;
  std::jthread thread_;
};

}  // namespace dyad::api
