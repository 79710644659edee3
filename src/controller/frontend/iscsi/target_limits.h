// The target's limits. docs/iscsi.md lists them for users.
#pragma once

#include "common/base/limits.h"
#include "common/base/time.h"

namespace dyad::iscsi {

constexpr uint32_t max_queue_depth = 256;
// The command window limits neither immediate commands nor resets. Each is refused if the session
// would have more tasks than this, which bounds the work of an abort.
constexpr size_t max_task_count_for_immediate_command = size_t{2} * max_queue_depth;
constexpr size_t max_task_count = size_t{4} * max_queue_depth;
constexpr uint32_t max_segment_bytes = 64 * kib;      // MaxRecvDataSegmentLength.
constexpr uint32_t max_first_burst_bytes = 16 * kib;  // FirstBurstLength.
constexpr uint32_t max_login_segment_bytes = 8 * kib;
constexpr size_t max_login_bytes = 64 * kib;  // Of all requests of one login.
constexpr size_t max_deferred_response_count = 256;

constexpr size_t max_session_count = 2048;
constexpr size_t max_session_count_per_host = 256;
// Beyond this many connections that have not logged in, each new one replaces the oldest.
constexpr size_t max_handshake_count = 1024;

constexpr Duration login_timeout = 15s;
// A refusal that the catalog's confirmation does not follow in this time becomes a retryable one.
constexpr Duration login_confirmation_timeout = 1s;
// A session that is idle or has unsent output gets a NOP-In this often.
constexpr Duration ping_interval = 5s;
// With Catalog::needs_current_paths: that interval, and the time without input after which a
// session with an unanswered NOP-In counts as silent. A host with Dyad's settings has given it up
// by then.
constexpr Duration prompt_ping_interval = 250ms;
constexpr Duration prompt_silence_timeout = 1500ms;
// How long a NOP-In waits for the data of outstanding R2Ts.
constexpr Duration max_ping_deferral = 2s;
// A session is closed if it leaves a NOP-In or an R2T unanswered for this long.
constexpr Duration response_timeout = 30s;
// While commands wait for the controller's buffers, a session that holds some is closed once it has
// moved no data in this many checks. Counting checks excludes the controller's own stalls.
constexpr Duration stall_check_interval = 250ms;
constexpr uint32_t max_stalled_check_count = 5;
// How long a connection stays open to deliver its last PDU.
constexpr Duration linger_timeout = 1s;

// What a task is charged beyond its buffers.
constexpr uint32_t task_overhead_bytes = 640;

// A session that should move to another reactor stops reading for at most this long.
constexpr Duration max_move_pause = 10ms;

}  // namespace dyad::iscsi
