// The target's limits. docs/hosts.md lists them for users.
#pragma once

#include "common/base/limits.h"
#include "common/base/time.h"

namespace dyad::nvme {

constexpr uint32_t max_queue_depth = 256;
constexpr uint32_t max_io_queue_count = 64;  // Per association.
constexpr uint32_t max_capsule_data_bytes = 16 * kib;
constexpr uint32_t max_admin_transfer_bytes = 256 * kib;  // Seven times the largest log.

constexpr int max_queue_count = 8192;
constexpr int max_queue_count_per_host = 2048;
// Beyond this many connections without a Connect command, each new one replaces the oldest.
constexpr size_t max_handshake_count = 2048;
// The same for the queues that name a host with a secret and have not authenticated, which a
// discovery association never does. Beyond the total, the host with the most loses its oldest.
constexpr size_t max_unauthenticated_queue_count = max_queue_count / 2;
constexpr size_t max_unauthenticated_queue_count_per_host = max_queue_count_per_host / 2;

constexpr Duration handshake_timeout = 10s;
constexpr Duration min_setup_step_timeout = 5s;
// The keep-alive timeout of a discovery association that asks for none.
constexpr Duration discovery_timeout = 120s;
// An I/O command that waits this long for memory or for a liveness proof is returned to the host
// for a retry, before the 250 ms I/O timeout of the host settings resets the association.
constexpr Duration command_wait_timeout = 150ms;
// The keep-alive timeout of the host settings. A host with a longer one is taken to have Linux's
// I/O timeout of 30 s, and may not retry without limit. Its commands wait longer.
constexpr Duration tuned_keep_alive_timeout = 1s;
constexpr Duration long_command_wait_timeout = 20s;
// Up to this keep-alive timeout, two Keep Alive commands arrive within long_command_wait_timeout.
constexpr Duration max_keep_alive_timeout_for_event_setup = long_command_wait_timeout / 2;
// An association ends if an admin command waits this long for the confirmation of the catalog.
constexpr Duration admin_confirmation_timeout = 5s;
// A connection is closed if it owes data or has unread output, and moves none for this long.
constexpr Duration transfer_timeout = 10s;
// How long a connection stays open to deliver a C2HTermReq, or to serve an orderly shutdown.
constexpr Duration linger_timeout = 1s;

// What a command is charged beyond its buffer.
constexpr uint32_t request_overhead_bytes = 512;

}  // namespace dyad::nvme
