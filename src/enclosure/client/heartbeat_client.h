#pragma once

#include <optional>

#include "common/io/reactor.h"
#include "enclosure/client/access.h"

namespace dyad {

namespace enclosure {
class RequestQueue;
}

struct Heartbeat {
  CacheId cache_id = 0;
  // A number that is already stored in the cache file. 0 only queries the enclosure's maximum.
  uint64_t cache_sequence = 0;
  std::string payload;  // Opaque to the enclosure, at most 4 KiB.
};

// A slot's latest heartbeat. Mailboxes are volatile: all fields are 0 after an enclosure restart.
struct Mailbox {
  BootId boot_id = 0;
  uint64_t heartbeat_count = 0;
  // The connection that carried the latest heartbeat has been closed or reset by its client.
  bool disconnected = false;
  std::string payload;
};

struct HeartbeatReply {
  uint64_t generation = 0;
  // The highest cache_sequence received for cache_id before this heartbeat, or 0. The enclosure
  // stores an ID's first sequence before it replies, and later ones with each transaction and
  // marker update. It forgets only the least recently used IDs beyond 1,024.
  uint64_t max_cache_sequence = 0;
  Mailbox partner;

  // The highest cache_sequence that the store durably has for cache_id, which it renews every 40
  // sequences. Protocol 1 omits it.
  std::optional<uint64_t> durable_cache_sequence;
  BootId enclosure_boot_id = 0;  // Of the process that has replied. Release 1.2.0 has none.
};

// Posts to the controller's own mailbox and reads its partner's, on a connection that never waits
// behind drive I/O or a transaction. Calls and callbacks behave as in ReservationClient.
class HeartbeatClient {
 public:
  HeartbeatClient(Reactor& reactor, const EnclosureAccess& access);
  ~HeartbeatClient();

  void exchange_heartbeat(const Heartbeat& heartbeat,
                          Callback<void(StatusOr<HeartbeatReply>)> on_reply);

 private:
  std::unique_ptr<enclosure::RequestQueue> queue_;
};

}  // namespace dyad
