// The channel handshake. Its format, which docs/io.md describes, must never change.
//
// Both ends send a Hello at once. The connector then sends its proof, and the acceptor answers with
// its own, or with zeros if the connector's is wrong. So a client without the secret learns nothing
// that depends on it. A Hello's contents are checked and used only after its sender's proof.
#pragma once

#include <array>

#include "common/link/channel.h"

namespace dyad {

class Handshake {
 public:
  // Writes this end's Hello to `stream`.
  Handshake(Reactor& reactor, Stream& stream, const ChannelOptions& options, bool is_connector);

  // Consumes the handshake's part of `input` and writes the replies. Returns true once it is
  // complete. After an error, sending the remaining output lets the peer report the same cause.
  StatusOr<bool> receive(Bytes& input);

  // These require a complete handshake.
  LinkIdentity get_peer() const;
  uint16_t get_version() const;
  const std::optional<std::weak_ptr<const void>>& get_secret_watch() const { return secret_watch_; }
  // Returns a value that is specific to this connection, or nullopt if frames have no checksum.
  std::optional<uint32_t> get_checksum_seed() const;

 private:
  using Proof = std::array<uint8_t, 32>;

  struct Hello {
    std::array<char, 8> magic;
    std::array<std::byte, 32> nonce;
    BootId boot_id;
    CacheId cache_id;
    SessionId session_id;
    uint32_t channel_index;
    VersionRange versions;
    LinkService service;
    uint8_t slot_index;
    std::array<uint8_t, 6> reserved;
  };
  static_assert(sizeof(Hello) == 80);

  Proof compute_proof(const std::string& key, bool is_for_connector) const;
  Status verify_proof(const Proof& peer_proof);
  Status validate_peer_hello() const;

  Stream& stream_;
  ArraySecret secret_;
  std::vector<std::string> keys_;  // The values of the secret that the peer may prove.
  bool is_connector_;
  bool watches_secret_;
  std::optional<std::weak_ptr<const void>> secret_watch_;
  Hello own_hello_;
  std::optional<Hello> peer_hello_;
};

}  // namespace dyad
