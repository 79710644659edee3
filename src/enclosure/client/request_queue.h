#pragma once

#include <deque>
#include <vector>

#include "common/protocol/enclosure.pb.h"
#include "common/protocol/enclosure_protocol.h"
#include "enclosure/client/client_connection.h"

namespace dyad::enclosure {

// Sends control requests on one connection, and matches the replies to them in order.
class RequestQueue final : private ClientConnectionHandler {
 public:
  using ReplyCallback = Callback<void(StatusOr<wire::EnclosureReply>)>;

  RequestQueue(Reactor& reactor, const EnclosureAccess& access, ConnectionKind kind);

  // A request is sent at most once.
  void send_request(const wire::EnclosureRequest& request, ReplyCallback on_reply);
  // Call it inside the callback of a successful reply.
  BootId get_enclosure_boot_id() const { return connection_.get_enclosure_boot_id(); }
  void reconnect(BootId new_boot_id) { connection_.reconnect(new_boot_id); }

 private:
  void on_ready() override;
  Status on_reply(uint16_t type, Bytes body) override;
  void on_failure(const Status& cause) override;
  bool is_awaiting_reply() const override { return !callbacks_.empty(); }

  void send_queued_requests();
  void check_invariants() const;

  Reactor& reactor_;
  std::vector<std::string> unsent_requests_;
  std::deque<ReplyCallback> callbacks_;
  ClientConnection connection_;
};

}  // namespace dyad::enclosure
