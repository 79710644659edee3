#pragma once

#include "common/io/event_loop.h"
#include "common/protocol/array_config.pb.h"
#include "enclosure/client/reservation_client.h"

namespace dyad {

// An administrative tool's blocking access to the reservation table.
class EnclosureSession {
 public:
  static StatusOr<EnclosureSession> open(const Endpoint& enclosure, const std::string& secret);

  // Each waits for one connection attempt, and fails as ReservationClient does.
  StatusOr<ReservationTable> read_table();
  Status commit_transaction(const ReservationTransaction& transaction);

 private:
  EnclosureSession() = default;
  StatusOr<ReservationTable> wait_for_reply(
      Callback<void(ReservationClient::TableCallback)> send_request);

  std::unique_ptr<EventLoop> loop_;
  std::unique_ptr<ReservationClient> client_;
};

// Returns the validated configuration in the table's system volume.
StatusOr<wire::ArrayConfig> decode_array_config(const ReservationTable& table);

}  // namespace dyad
