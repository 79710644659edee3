#include "controller/failover/heartbeat_monitor.h"

#include "common/base/check.h"
#include "common/base/log.h"

namespace dyad {
namespace {

constexpr Duration probe_interval = 1ms;
constexpr Duration tolerated_heartbeat_interval = max_heartbeat_interval * 11 / 10;
// The extra time that the partner gets to reconnect after an outage of the enclosure.
constexpr Duration reconnect_allowance = 500ms;

}  // namespace

HeartbeatMonitor::HeartbeatMonitor(Reactor& reactor, const EnclosureAccess& access,
                                   Duration failure_timeout, Callback<Heartbeat()> make_heartbeat,
                                   Callback<void()> on_change,
                                   Callback<void(const HeartbeatReply&)> on_reply)
    : client_(reactor, access),
      failure_timeout_(failure_timeout),
      make_heartbeat_(std::move(make_heartbeat)),
      on_change_(std::move(on_change)),
      on_reply_(std::move(on_reply)),
      probe_timer_(reactor.create_timer([this] { exchange_heartbeat(); })) {}

void HeartbeatMonitor::tick(Duration elapsed) {
  DEBUG_ONLY(check_invariants());
  const bool was_reachable = is_enclosure_reachable();
  enclosure_silence_ += elapsed;
  if (!is_exchanging_) {
    uncounted_silence_ = elapsed;
    exchange_heartbeat();
  }
  if (was_reachable && !is_enclosure_reachable()) {
    log_warning("the enclosure is unreachable");
    on_change_();
  }
}

void HeartbeatMonitor::probe_mailbox(uint32_t repeat_count) {
  pending_probe_count_ = std::max(pending_probe_count_, repeat_count + 1);
  exchange_heartbeat();
}

bool HeartbeatMonitor::has_partner_stalled() const {
  return partner_silence_ >= failure_timeout_ || is_partner_slow_;
}

bool HeartbeatMonitor::has_connected_partner_stalled() const {
  return partner_silence_ >= 2 * failure_timeout_ || is_partner_slow_;
}

BootId HeartbeatMonitor::get_live_partner_boot_id() const {
  return mailbox_.disconnected || has_partner_stalled() ? 0 : mailbox_.boot_id;
}

void HeartbeatMonitor::exchange_heartbeat() {
  if (!std::exchange(is_exchanging_, true)) {
    pending_probe_count_ -= pending_probe_count_ > 0 ? 1 : 0;
    client_.exchange_heartbeat(make_heartbeat_(), [this](StatusOr<HeartbeatReply> reply) {
      receive_reply(std::move(reply));
    });
  }
}

void HeartbeatMonitor::receive_reply(StatusOr<HeartbeatReply> reply) {
  is_exchanging_ = false;
  has_reconnected_ |= std::exchange(has_failed_, !reply.ok());
  if (!reply.ok()) {
    partner_silence_ = has_partner_stalled() ? partner_silence_ : -reconnect_allowance;
    return;
  }
  const auto summarize = [this] {
    return std::tuple(is_enclosure_reachable(), generation_, get_live_partner_boot_id(),
                      has_partner_stalled());
  };
  const auto previous_summary = summarize();
  if (!is_enclosure_reachable()) {
    log_info("the enclosure is reachable");
  }
  enclosure_silence_ = {};
  generation_ = reply->generation;
  on_reply_(*reply);

  const Mailbox& mailbox = reply->partner;
  partner_silence_ += std::exchange(uncounted_silence_, {});
  if (mailbox.boot_id != 0 && (mailbox.boot_id != mailbox_.boot_id ||
                               mailbox.heartbeat_count != mailbox_.heartbeat_count)) {
    // One stall or reboot does not make the partner slow.
    const Duration interval =
        std::min(std::exchange(partner_silence_, {}),
                 mailbox.boot_id == mailbox_.boot_id ? failure_timeout_ / 2 : Duration());
    // While the controllers' ticks coincide, jitter shows no heartbeat and then two.
    const int heartbeat_count = mailbox.heartbeat_count > mailbox_.heartbeat_count + 1 ? 2 : 1;
    partner_lateness_ =
        std::clamp(partner_lateness_ + interval - heartbeat_count * tolerated_heartbeat_interval,
                   Duration(), failure_timeout_ * 5 / 4);
    // Without hysteresis, the verdict could end between closing the session and the takeover.
    is_partner_slow_ =
        partner_lateness_ >= (is_partner_slow_ ? failure_timeout_ * 3 / 4 : failure_timeout_);
    if (!partner_report_.ParseFromString(mailbox.payload)) {
      partner_report_.Clear();
    }
  }
  mailbox_ = std::move(reply->partner);

  if (pending_probe_count_ > 0) {
    probe_timer_->start(probe_interval);
  }
  if (summarize() != previous_summary) {
    on_change_();
  }
}

void HeartbeatMonitor::check_invariants() const {
  DCHECK_GE(partner_silence_, -reconnect_allowance);
  DCHECK_LE(uncounted_silence_, max_heartbeat_interval);
  DCHECK(is_partner_slow_ || partner_lateness_ < failure_timeout_);
}

}  // namespace dyad
