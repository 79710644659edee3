#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "common/nvme_wire/nvme_tcp.h"
#include "controller/frontend/common/association_deadline.h"
#include "controller/frontend/common/catalog.h"
#include "controller/frontend/common/io_request.h"
#include "controller/frontend/nvme/target_limits.h"

namespace dyad::nvme {

// An association's completed Read and Write commands, for the health log.
struct alignas(64) IoCounters {
  struct Direction {
    std::atomic<uint64_t> command_count = 0;
    std::atomic<uint64_t> byte_count = 0;

    void count_command(uint64_t length_bytes) {
      command_count.fetch_add(1, std::memory_order_relaxed);
      byte_count.fetch_add(length_bytes, std::memory_order_relaxed);
    }
  };
  Direction reads;
  Direction writes;
};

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
  bool has_traffic_based_keep_alive = false;  // CTRATT.TBKAS.

  AssociationDeadline deadline;

  // Only the admin queue writes these.
  std::atomic<Duration> keep_alive_timeout{};  // 0: none.
  std::atomic<bool> is_enabled = false;
  std::atomic<bool> can_prove_liveness = false;
  std::atomic<bool> has_answered_probe = false;
  std::atomic<uint32_t> granted_io_queue_count = 0;  // 0: not negotiated.

  // It ended on a timeout while the host could not be probed, or had answered no probe.
  std::atomic<bool> has_failed_probing = false;

  // The IoQueue objects, each of which exists until the volume layer has returned its requests.
  std::atomic<uint32_t> io_queue_count = 0;

  // Only claim_io_queue and release_io_queue write these.
  std::atomic<uint64_t> io_queue_mask = 0;
  std::atomic<TimePoint> last_io_queue_time;

  std::atomic<uint64_t> keep_alive_count = 0;  // Since the last I/O queue connected.

  IoCounters io_counters;

  static_assert(max_io_queue_count <= 64);
  static uint64_t get_queue_bit(uint16_t qid) { return uint64_t{1} << (qid - 1); }
  bool has_io_queue(uint16_t qid) const { return (io_queue_mask & get_queue_bit(qid)) != 0; }

  // Gives `qid` to a queue that has authenticated or need not, and restarts the keep-alive timer.
  // Returns false if another queue has it.
  bool claim_io_queue(uint16_t qid, TimePoint now) {
    last_io_queue_time = now;
    const uint64_t previous_mask = io_queue_mask.fetch_or(get_queue_bit(qid));
    if ((previous_mask & get_queue_bit(qid)) != 0) {
      return false;
    }
    keep_alive_count = 0;
    if (previous_mask == 0) {
      renew_deadline(now);  // It ends the longer timeout of the setup.
    } else {
      extend_deadline(now);
    }
    return true;
  }

  void release_io_queue(uint16_t qid) { io_queue_mask &= ~get_queue_bit(qid); }

  bool allows_long_hold() const {
    return keep_alive_timeout.load(std::memory_order_relaxed) > tuned_keep_alive_timeout;
  }

  // Returns whether the host cannot be probed yet, but may be about to enable events. Linux does so
  // just after it has begun to send I/O, and at most one Keep Alive precedes that on its admin
  // queue.
  bool is_event_setup_pending() const {
    const Duration timeout = keep_alive_timeout;
    return !can_prove_liveness && keep_alive_count < 2 && timeout != Duration::zero() &&
           timeout <= max_keep_alive_timeout_for_event_setup;
  }
  // The order of the two loads matters, since the host may enable events between them.
  bool accepts_challenges() const { return is_event_setup_pending() || can_prove_liveness; }

  // Restarts the keep-alive timer, or returns false if it has expired.
  bool renew_deadline(TimePoint now) { return deadline.renew(now, keep_alive_timeout); }
  // The same, but it keeps what traffic has added: the host may skip its next Keep Alive for that.
  bool extend_deadline(TimePoint now) { return deadline.extend(now, keep_alive_timeout); }

  // With TBKAS, any command keeps the association alive. Only probes then renew the deadline of its
  // writes, so this needs a host that can be probed.
  void note_traffic(TimePoint now) {
    if (has_traffic_based_keep_alive && can_prove_liveness) {
      deadline.extend_for_traffic(now, keep_alive_timeout);
    }
  }

  // Linux 6.1 sends its first Keep Alive only after it has connected every queue, and gives up a
  // path whose first connect fails. So each step of the setup restarts the timer, with at least
  // min_setup_step_timeout for as long as no write can arrive.
  void renew_deadline_for_setup(TimePoint now) {
    const Duration timeout = keep_alive_timeout;
    if (io_queue_mask == 0 && timeout != Duration::zero()) {
      deadline.renew(now, std::max(timeout, min_setup_step_timeout));
    }
  }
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
