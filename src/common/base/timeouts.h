// The timeouts that depend on each other, on Linux's TCP or on the recommended host settings.
#pragma once

#include <algorithm>

#include "common/base/time.h"

namespace dyad {

// Linux resends a lone segment after this long at the earliest, and then doubles the delay.
constexpr Duration tcp_retransmission_timeout = 200ms;

// Between two reports of a controller to its partner, and to its supervisor's watchdog.
constexpr Duration controller_report_interval = 90ms;
constexpr Duration max_heartbeat_interval = 25ms;
// Reports are sent at ticks.
constexpr Duration max_report_age = controller_report_interval + max_heartbeat_interval;
constexpr Duration default_hang_timeout = 10 * controller_report_interval;

constexpr Duration default_failure_timeout = 125ms;

// The most that a congested network adds to each limit on silence. It leaves a takeover half of
// the 2 s pause limit.
constexpr Duration max_congestion_allowance = 625ms;

// Everything that follows from the setting `failure_timeout`. Initialize only the first member.
struct FailureTimeouts {
  // The longest silence of all of the partner's channels together.
  Duration failure_timeout = default_failure_timeout;

  Duration tick_interval = std::min(failure_timeout / 5, max_heartbeat_interval);
  // The longest silence of the session's control channel, or of the mailbox, alone.
  Duration channel_timeout =
      failure_timeout + std::max(failure_timeout, tcp_retransmission_timeout);
  // The longest wait for one answer of a shard, whatever the load.
  Duration shard_timeout = std::max(6 * failure_timeout, 2 * channel_timeout);

  // A mirror link is stalled while its round trip exceeds this. At about 18 ms, its window no
  // longer carries the reference load's busiest shard.
  Duration tolerated_link_delay = std::max(failure_timeout, default_failure_timeout) / 8;
  // An I/O thread is stalled while posted work waits for longer than this. A write waits twice.
  Duration tolerated_thread_delay = 3 * tolerated_link_delay / 2;
  // It replaces both tolerances while a common cause of delays is likely.
  Duration tolerated_congested_delay = 8 * tolerated_link_delay;
  // The partner's enclosure link is slow while its heartbeats are further apart than this.
  Duration tolerated_heartbeat_interval =
      2 * std::max(failure_timeout, default_failure_timeout) / 5;
  // Stalls that add up to this are a failure.
  Duration stall_limit = channel_timeout + tick_interval;

  // Without a mirror session, an owner that has had fewer host paths than its partner for this
  // long yields to it.
  Duration yield_delay = std::max<Duration>(300ms, 2 * failure_timeout);
};

static_assert(FailureTimeouts().channel_timeout >
                  tcp_retransmission_timeout + 2 * max_heartbeat_interval,
              "one lost packet must not end the mirror session");
static_assert(FailureTimeouts().shard_timeout < default_hang_timeout,
              "the partner must notice a hung shard without the supervisor's help");

}  // namespace dyad
