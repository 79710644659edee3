#pragma once

#include "common/link/channel.h"
#include "common/protocol/store_summary.h"
#include "enclosure/client/access.h"

namespace dyad::enclosure {

// Receives a ClientConnection's events from the reactor's loop. Any of them may destroy it.
class ClientConnectionHandler {
 public:
  virtual ~ClientConnectionHandler() = default;
  virtual void on_ready() = 0;
  // An error ends the connection.
  virtual Status on_reply(uint16_t type, Bytes body) = 0;
  // A connection has ended, or an attempt to connect has failed.
  virtual void on_failure(const Status& cause) = 0;
  virtual bool is_awaiting_reply() const = 0;
};

// Keeps one connection to the enclosure: it reconnects after a failure or a reply timeout.
class ClientConnection {
 public:
  ClientConnection(Reactor& reactor, const EnclosureAccess& access, uint32_t channel_index,
                   uint32_t max_body_bytes, ClientConnectionHandler& handler);
  ~ClientConnection();

  bool is_ready() const { return ready_; }

  // Abandons the connection for a new one.
  void fail_connection(const Status& cause);

  // Replaces a connection or a handshake that may be with an earlier enclosure process. It keeps a
  // connection with `new_boot_id`, which is 0 unless the enclosure is known to have restarted.
  void reconnect(BootId new_boot_id);

  // These four require is_ready().
  BootId get_enclosure_boot_id() const;
  uint16_t get_protocol_version() const;
  void send_control_request(Bytes body);
  void send_drive_command(Bytes header, Bytes data = {});

  // Returns null if the client has no witness.
  EnclosureWitness* get_witness() const { return witness_.get(); }

  // Returns a pointer that expires with this object, for a loop over callbacks that may destroy it.
  std::weak_ptr<void> watch_lifetime() const { return lifetime_; }

 private:
  struct Attempt;

  void connect();
  Status handle_message(uint16_t type, Bytes body);
  void request_table_summary();
  Status verify_enclosure(StatusOr<StoreSummary> summary);
  void mark_ready_if_confirmed();
  void mark_ready();
  void expect_reply();
  void start_reply_timer();
  void check_reply_timeout();
  void check_invariants() const;

  Reactor& reactor_;
  ClientConnectionHandler& handler_;
  Endpoint endpoint_;
  ChannelOptions options_;
  std::shared_ptr<EnclosureWitness> witness_;
  std::unique_ptr<Attempt> attempt_;
  // A connection that timed out stays open until it is replaced. Closing it would set
  // Mailbox::disconnected, and a paused enclosure would then cause a takeover when it resumes.
  std::unique_ptr<Attempt> timed_out_attempt_;
  bool ready_ = false;
  // Intervals are counted, not measured, so that a pause of this process is not a timeout.
  int silent_interval_count_ = 0;
  Duration reconnect_delay_{};
  std::unique_ptr<Timer> reconnect_timer_;
  std::unique_ptr<Timer> reply_timer_;
  std::shared_ptr<void> lifetime_ = std::make_shared<bool>();
};

}  // namespace dyad::enclosure
