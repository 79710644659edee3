// An authenticated, version-negotiated connection that carries typed messages. The mirror,
// enclosure and image links all use it. The handshake's format never changes between versions.
//
// Except in enclosure protocol 1, each frame has a CRC32C. A mismatch closes
// the channel with kDataLoss, and the frame is not delivered.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/base/array_secret.h"
#include "common/base/ids.h"
#include "common/format/versions.h"
#include "common/io/lifetime.h"
#include "common/io/reactor.h"

namespace dyad {

enum class LinkService : uint8_t { enclosure = 1, mirror = 2, image = 3 };

// What one end tells the other about itself. The proof of the secret covers it.
struct LinkIdentity {
  Slot slot = Slot::a;
  // Distinguishes one controller's connections to a service. The service defines the values.
  uint32_t channel_index = 0;
  BootId boot_id = 0;
  CacheId cache_id = 0;
  SessionId session_id = 0;
};

struct ChannelOptions {
  LinkService service = LinkService::enclosure;
  ArraySecret secret;
  VersionRange versions;
  LinkIdentity identity;
  uint32_t max_body_bytes = 0;
  Duration handshake_timeout = 1s;
  // Closes the channel once the value that its peer proved is removed from `secret`.
  bool closes_after_rotation = false;
};

// Receives a channel's events from the reactor's loop. Any of them may destroy the channel.
class ChannelHandler {
 public:
  virtual ~ChannelHandler() = default;
  // The peer has proved that it holds the secret, and the ends share a version.
  virtual void on_open() {}
  // Bytes have arrived, perhaps only a part of a message. This one must not destroy the channel.
  virtual void on_input(size_t /*byte_count*/) {}
  // `body` is valid only during the call, and is not aligned. An error closes the channel.
  virtual Status on_message(uint16_t type, Bytes body) = 0;
  // The last event. Messages sent afterwards are dropped.
  virtual void on_close(const Status& cause) = 0;
  virtual void on_drain() {}
};

// An open channel on its way to another reactor.
struct DetachedChannel {
  std::unique_ptr<Socket> socket;
  LinkIdentity peer;
  uint16_t version = 0;
  uint32_t max_body_bytes = 0;
  std::optional<uint32_t> checksum_seed;
  std::optional<std::weak_ptr<const void>> secret_watch;  // See ArraySecret::watch_value.
};

class Handshake;

class Channel final : private StreamHandler {
 public:
  static std::unique_ptr<Channel> connect(Reactor& reactor, const Endpoint& endpoint,
                                          const ChannelOptions& options, ChannelHandler& handler);
  static std::unique_ptr<Channel> accept(Reactor& reactor, std::unique_ptr<Socket> socket,
                                         const ChannelOptions& options, ChannelHandler& handler);
  // The result is open at once: on_open is not called.
  static std::unique_ptr<Channel> adopt(Reactor& reactor, DetachedChannel channel,
                                        ChannelHandler& handler);
  ~Channel() override;

  // The remaining functions require an open channel.
  const LinkIdentity& get_peer() const;
  uint16_t get_version() const;

  // Queues a message whose body is `header` followed by `payload`.
  void send_message(uint16_t type, Bytes header, Bytes payload = {});
  // As send_message, for a payload of 1 to 8 sectors whose CRC32C is known. If `payload_checksum`
  // is wrong, the peer closes the channel.
  void send_sectors(uint16_t type, Bytes header, Bytes payload, uint32_t payload_checksum);
  // During on_message, returns the CRC32C of `payload`, which is the last 1 to 8 sectors of the
  // body. It follows from the frame's verified checksum, without a second pass over the payload.
  uint32_t derive_payload_checksum(Bytes payload) const;

  size_t get_unsent_bytes() const;
  void set_input_paused(bool paused);
  // See Stream::detach. It may be called from on_open; no further message is delivered here.
  void detach(Callback<void(DetachedChannel)> on_detached);

 private:
  // `refusing`: the handshake has failed, and the output that tells the peer why is still unsent.
  enum class State : uint8_t { handshaking, refusing, open, detached, closed };

  // The checksum, if the protocol has one, and then the body follow it.
  struct FrameHeader {
    uint32_t body_bytes;
    uint16_t type;
    uint16_t reserved;
  };
  struct ReceivedFrame {
    FrameHeader header{};
    uint32_t checksum = 0;
    Bytes body;
  };

  explicit Channel(ChannelHandler& handler);

  size_t on_receive(Bytes input) override;
  void on_close(const Status& cause) override;
  void on_drain() override;

  void send_frame(uint16_t type, Bytes header, Bytes payload,
                  std::optional<uint32_t> payload_checksum);
  // Covers the frame up to the end of `body_prefix`. Returns 0 if the protocol has no checksums.
  uint32_t compute_checksum(const FrameHeader& frame, Bytes body_prefix) const;
  void start_handshake(Reactor& reactor, const ChannelOptions& options, bool is_connector);
  void watch_secret(Reactor& reactor, std::optional<std::weak_ptr<const void>> secret_watch);
  // The remaining functions call the handler, so they may destroy the channel.
  void receive_handshake(Bytes& input);
  // Returns true if it has delivered a message and removed it from `input`.
  bool receive_message(Bytes& input);
  // Returns true if it has closed the channel.
  bool close_if_secret_expired();
  void close(const Status& cause);
  void check_invariants() const;

  ChannelHandler& handler_;
  std::unique_ptr<Stream> stream_;  // Null once closed.
  State state_ = State::handshaking;
  bool is_paused_ = false;
  uint16_t version_ = 0;
  uint32_t max_body_bytes_ = 0;
  size_t unconsumed_bytes_ = 0;            // The stream offers them again.
  std::optional<uint32_t> checksum_seed_;  // Empty if the protocol has no checksums.
  ReceivedFrame received_frame_;           // Valid during on_message.
  Lifetime lifetime_;
  LinkIdentity peer_;

  std::optional<std::weak_ptr<const void>> secret_watch_;
  std::unique_ptr<Timer> secret_timer_;  // Closes a channel that receives nothing.

  std::unique_ptr<Handshake> handshake_;
  std::unique_ptr<Timer> handshake_timer_;
  Status handshake_error_;
};

}  // namespace dyad
