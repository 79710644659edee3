#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "frontend/association_deadline.h"
#include "frontend/catalog.h"
#include "frontend/io_request.h"
#include "wire/nvme_tcp.h"

namespace dyad::nvme {

// What the queues of one NVMe controller share across reactors.
struct Association {
  // Constant once the association is admitted.
  AssociationId id = 0;
  uint16_t cntlid = 0;
  bool is_discovery = false;
  HostId host_id = 0;
  std::string host_nqn;
  Uuid host_identifier{};
  uint32_t port_index = 0;
  size_t admin_worker_index = 0;
  LivenessProof initial_proof;

  AssociationDeadline deadline;

  // Only the admin queue writes these.
  std::atomic<Duration> keep_alive_timeout{};  // 0: none.
  std::atomic<bool> is_enabled = false;
  std::atomic<bool> can_prove_liveness = false;
  std::atomic<uint32_t> granted_io_queue_count = 0;  // 0: not negotiated.

  // Restarts the keep-alive timer, or returns false if it has expired. The steps of the setup also
  // call it, since Linux 6.1 sends its first Keep Alive only after it has connected every queue.
  bool renew_deadline(TimePoint now) { return deadline.renew(now, keep_alive_timeout); }
};

// A host that disconnects closes its I/O queues first, and then sets CC.SHN through the admin
// queue. Linux waits 60 s for that command if the admin connection closes under it. So after an
// `orderly` end the admin queue serves properties, and nothing else, for linger_timeout.
enum class EndMode : uint8_t { immediate, orderly };

// A connection that moves between reactors with its Connect command unanswered.
struct ConnectRequest {
  std::unique_ptr<Socket> socket;
  uint32_t port_index = 0;
  PduFormat format;
  ConnectCommand command;
  ConnectData data;
};

struct ConnectRefusal {
  CommandStatus status = CommandStatus::connect_invalid_parameters;
  uint32_t result = 0;
  std::string cause;
};

}  // namespace dyad::nvme
