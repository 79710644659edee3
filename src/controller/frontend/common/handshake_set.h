#pragma once

#include <map>
#include <memory>

#include "common/io/stream.h"

namespace dyad {

// One worker's connections that have not logged in. Beyond the worker's share of the target's
// `max_count`, each new one replaces the oldest.
template <typename Handshake>
class HandshakeSet {
 public:
  explicit HandshakeSet(size_t max_count) : max_count_(max_count) {}

  template <typename WorkerContext>
  Handshake& add_handshake(WorkerContext& context, std::unique_ptr<Socket> socket,
                           uint32_t port_index) {
    if (handshakes_.size() * context.options.io_reactors.size() >= max_count_) {
      handshakes_.begin()->second->fail(fmt::format(
          "oldest of max_handshake_count={} connections that have not logged in", max_count_));
      handshakes_.erase(handshakes_.begin());
    }
    const uint64_t id = next_id_++;
    auto& handshake = handshakes_[id];
    handshake = std::make_unique<Handshake>(context, std::move(socket), id, port_index);
    return *handshake;
  }

  void destroy_handshake(uint64_t id) { handshakes_.erase(id); }

 private:
  size_t max_count_;
  std::map<uint64_t, std::unique_ptr<Handshake>> handshakes_;  // Oldest first.
  uint64_t next_id_ = 0;
};

}  // namespace dyad
