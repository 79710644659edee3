#pragma once

#include "common/protocol/enclosure.pb.h"
#include "enclosure/server/firmware_service.h"
#include "enclosure/server/reservation_service.h"

namespace dyad::enclosure {

// What the control reactor's connections share.
struct ControlCore {
  Reactor& reactor;
  StateCommitter& committer;
  DriveService& drive_service;
  ReservationService& reservation_service;
  Drives& drives;
  FirmwareService* firmware = nullptr;
  std::array<wire::EnclosureReply::Mailbox, all_slots.size()> mailboxes;
  std::array<TimePoint, all_slots.size()> heartbeat_times{};  // Of the mailboxes.
  ConnectionSet connections;
};

// Serves a reservation or heartbeat connection, one request at a time.
class ControlConnection final : public Connection {
 public:
  ControlConnection(ControlCore& core, AcceptedChannel channel)
      : Connection(core.connections, std::move(channel)), core_(core) {}

 private:
  Status handle_message(uint16_t type, Bytes body) override;
  void handle_close(bool is_closed_by_client) override;
  bool has_pending_replies() const override { return has_request_; }
  bool is_saturated() const override { return has_request_; }

  void handle_transaction(wire::EnclosureRequest::Transaction& message, uint64_t known_generation);
  void request_table(std::optional<ReservationTransaction> transaction, uint64_t known_generation);
  void request_records(wire::EnclosureRequest::RecordQuery query);
  wire::EnclosureReply make_position_reply() const;
  void handle_heartbeat(const wire::EnclosureRequest::Heartbeat& heartbeat);
  uint64_t get_durable_sequence(CacheId cache_id) const;
  void send_heartbeat_reply(CacheId cache_id, uint64_t max_cache_sequence);
  void send_error(const Status& error);
  void send_reply(const wire::EnclosureReply& reply);

  ControlCore& core_;
  bool has_request_ = false;
  bool has_posted_heartbeat_ = false;
  uint64_t requested_sequence_ = 0;  // The last cache sequence for which it has requested a commit.
  std::shared_ptr<const wire::DriveInventory> sent_inventory_;
};

}  // namespace dyad::enclosure
