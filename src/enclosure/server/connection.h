// What all of the enclosure's connections share: replacement, flow control and keep-alives.
#pragma once

#include <vector>

#include "common/link/channel.h"

namespace dyad::enclosure {

class ConnectionSet;

struct AcceptedChannel {
  DetachedChannel channel;
  std::string ready_body;  // Of the ready message.
};

// An authenticated connection. The object outlives its channel until its operations have ended.
class Connection : private ChannelHandler {
 public:
  Connection(ConnectionSet& set, AcceptedChannel accepted);

  const LinkIdentity& get_client() const { return client_; }
  uint16_t get_protocol_version() const { return protocol_version_; }
  bool is_open() const { return channel_ != nullptr; }

  virtual void on_write_rate_change() {}

 protected:
  // An error closes the connection.
  virtual Status handle_message(uint16_t type, Bytes body) = 0;
  virtual void handle_close(bool is_closed_by_client) = 0;
  virtual bool has_pending_replies() const = 0;
  // While it returns true, input is paused. Call update_flow_control when it may have changed.
  virtual bool is_saturated() const = 0;
  // The replacement does not wait for this many operations, which later commands cannot pass.
  virtual size_t count_ordered_operations() const { return 0; }

  // These two do nothing if the connection is closed. See Channel for the difference.
  void send_message(uint16_t type, Bytes header = {}, Bytes payload = {});
  void update_flow_control();

  // These enclose asynchronous work that refers to this object or can still take effect.
  void begin_operation() { ++operation_count_; }
  void end_operation();
  // Lets the replacement of this closed connection become ready although operations remain.
  void release_replacement();

 private:
  friend class ConnectionSet;

  Status on_message(uint16_t type, Bytes body) final;
  void on_close(const Status& cause) final;
  void on_drain() final { update_flow_control(); }

  void close_channel(bool is_closed_by_client);
  void send_keep_alive();
  void check_invariants() const;

  ConnectionSet& set_;
  LinkIdentity client_;
  uint16_t protocol_version_;
  std::string ready_body_;
  std::unique_ptr<Channel> channel_;
  std::unique_ptr<Timer> keep_alive_timer_;
  bool is_ready_ = false;
  bool is_input_paused_ = false;
  bool delays_replacement_ = true;
  size_t operation_count_ = 0;
};

// The connections of one reactor. A new connection closes the one that it replaces, which is on
// the same reactor, and becomes ready only when that one has no operation left, or releases it.
class ConnectionSet {
 public:
  // One more closes the oldest. Controller connections are bounded by replacement.
  static constexpr size_t max_administrative_count = 64;

  explicit ConnectionSet(Reactor& reactor) : reactor_(reactor) {}

  void add_connection(std::unique_ptr<Connection> connection);
  void notify_write_rate_change();

 private:
  friend class Connection;

  void update_connections();

  Reactor& reactor_;
  std::vector<std::unique_ptr<Connection>> connections_;  // Oldest first.
  std::unique_ptr<DeferredCall> update_call_;
};

}  // namespace dyad::enclosure
