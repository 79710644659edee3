#include "controller/failover/failure_detector.h"

#include <algorithm>
#include <utility>

#include "common/base/check.h"

namespace dyad {
namespace {

// The extra time that the partner gets to reconnect after an outage of the enclosure.
constexpr Duration reconnect_allowance = 500ms;
// A part is the cause of a delay only if it is this many times slower than the other parts.
constexpr int slowness_ratio = 4;
// While a common cause of delays is likely, time counts this many times slower.
constexpr int overload_discount = 4;
constexpr Duration overload_hold_duration = 100ms;
// The mirror link's windows apply until its queue has been short for this long.
constexpr Duration congestion_hold_duration = 2s;
// A queue that has a delay now can soon have this many times that delay.
constexpr int delay_growth_ratio = 3;

Status make_verdict(std::string_view description, Duration duration) {
  return make_error(StatusCode::kDeadlineExceeded, "{} for {:.0f} ms", description,
                    to_milliseconds(duration));
}

}  // namespace

Status FailureDetector::tick(const HealthSample& sample) {
  DEBUG_ONLY(check_invariants());
  const Duration elapsed = timeouts_.tick_interval;
  enclosure_silence_ += elapsed;
  track_thread_delays(sample);
  track_network(sample);
  track_starvation(sample);
  if (sample.has_session) {
    track_silence(sample);
    track_stalls(sample);
    return judge_session();
  }
  path_deficit_duration_ = sample.has_more_host_paths && get_live_partner_boot_id() != 0
                               ? path_deficit_duration_ + elapsed
                               : Duration();
  link_outage_duration_ = sample.are_both_serving && get_live_partner_boot_id() != 0
                              ? link_outage_duration_ + elapsed
                              : Duration();
  sessionless_duration_ += elapsed;
  if (starvation_sum_ >= timeouts_.stall_limit) {
    starved_boot_id_ = mailbox_.boot_id;
    sessionless_duration_ = {};
  } else if (sessionless_duration_ >= timeouts_.shard_timeout) {
    starved_boot_id_ = 0;
  }
  return {};
}

void FailureDetector::track_thread_delays(const HealthSample& sample) {
  const auto update_maximum = [&](Duration& maximum, Duration delay) {
    maximum = std::max(maximum * 7 / 8, std::min(delay, timeouts_.shard_timeout));
  };
  update_maximum(own_thread_delay_, sample.data_path.thread_delay);
  update_maximum(partner_thread_delay_, mailbox_.thread_delay.value_or(Duration()));
  remaining_overload_ = sample.is_machine_congested
                            ? overload_hold_duration
                            : std::max(remaining_overload_ - timeouts_.tick_interval, Duration());
}

void FailureDetector::track_network(const HealthSample& sample) {
  const Duration elapsed = timeouts_.tick_interval;
  const DataPathSample& data_path = sample.data_path;
  const uint64_t mirror_bytes = data_path.sent_bytes + data_path.received_bytes;
  mirror_load_.record_transfer(mirror_bytes, elapsed);
  enclosure_load_.record_transfer(data_path.drive_bytes, elapsed);
  total_load_.record_transfer(mirror_bytes + data_path.drive_bytes + data_path.host_bytes, elapsed);

  const Duration control_delay = sample.has_control_message ? sample.control_delay : Duration();
  const Duration sustained_delay =
      std::min(std::exchange(session_.control_delay, control_delay), control_delay);
  network_delay_ = std::max(
      network_delay_ * 127 / 128,
      mirror_load_.is_busy() ? std::min(sustained_delay, max_congestion_allowance) : Duration());
  enclosure_delay_ = std::max(enclosure_delay_ * 7 / 8, last_round_trip_);
}

// A busy port delays the partner's heartbeats and its mirror link alike.
bool FailureDetector::is_partner_congested() const {
  const bool is_control_slow = session_.control_delay >= timeouts_.tolerated_link_delay;
  return mailbox_.network.is_enclosure_link_busy ||
         ((mailbox_.network.are_links_busy || mirror_load_.is_busy()) && is_control_slow);
}

// Returns what the network's recent delays add to each limit on silence.
Duration FailureDetector::get_congestion_allowance() const {
  return std::clamp(delay_growth_ratio * (network_delay_ - timeouts_.tolerated_link_delay),
                    Duration(), max_congestion_allowance);
}

NetworkReport FailureDetector::get_network_report() const {
  return {.enclosure_delay = sustained_round_trip_,
          .is_enclosure_link_busy = enclosure_load_.is_busy(),
          .are_links_busy = total_load_.is_busy()};
}

// Without the partner's own figure, its overload cannot be told from a slow link.
bool FailureDetector::may_have_common_cause() const {
  return remaining_overload_ > Duration() || !mailbox_.thread_delay || !is_mailbox_current();
}

bool FailureDetector::is_excessive(Duration delay, Duration tolerance, Duration other_delay) const {
  return delay >= (may_have_common_cause() ? timeouts_.tolerated_congested_delay : tolerance) &&
         delay >= slowness_ratio * other_delay;
}

// A sum grows if its part is stalled for more than a third of the time.
void FailureDetector::update_stall_sum(Duration& sum, bool is_stalled) const {
  const Duration elapsed = timeouts_.tick_interval;
  const Duration increase = elapsed / (may_have_common_cause() ? overload_discount : 1);
  sum = std::clamp(sum + (is_stalled ? increase : -elapsed / 2), Duration(), timeouts_.stall_limit);
}

// A slow owner may never finish a resync, so its takeover does not wait for one.
void FailureDetector::track_starvation(const HealthSample& sample) {
  update_stall_sum(starvation_sum_,
                   sample.can_recover_partner_volumes && is_mailbox_current() &&
                       is_excessive(mailbox_.thread_delay.value_or(Duration()),
                                    timeouts_.tolerated_thread_delay, own_thread_delay_));
}

void FailureDetector::track_silence(const HealthSample& sample) {
  const Duration elapsed = timeouts_.tick_interval;
  const DataPathSample& data_path = sample.data_path;
  session_.control_silence =
      elapsed + (sample.has_control_message ? Duration() : session_.control_silence);
  session_.link_silence =
      elapsed + (data_path.received_bytes > 0 ? Duration() : session_.link_silence);
  // The answer may be waiting for this controller's own thread.
  const bool is_own_thread_late = data_path.thread_delay >= timeouts_.tolerated_link_delay;
  session_.answer_wait =
      std::min(data_path.link_delay,
               session_.answer_wait + elapsed / (is_own_thread_late ? overload_discount : 1));
}

void FailureDetector::track_stalls(const HealthSample& sample) {
  const Duration elapsed = timeouts_.tick_interval;
  const DataPathSample& data_path = sample.data_path;
  const Duration other_delay =
      own_thread_delay_ + partner_thread_delay_ +
      std::max(enclosure_delay_,
               mailbox_.network.are_links_busy ? mailbox_.network.enclosure_delay : Duration());
  update_stall_sum(
      session_.link_stall_sum,
      !mirror_load_.is_busy() &&
          is_excessive(data_path.link_delay, timeouts_.tolerated_link_delay, other_delay));
  track_mirror_queue(sample.control_delay, other_delay);
  session_.link_failure_duration +=
      session_.link_stall_sum >= timeouts_.stall_limit ? elapsed : Duration();
  update_stall_sum(session_.thread_stall_sum,
                   sample.can_replace_partner && is_mailbox_current() &&
                       is_excessive(mailbox_.thread_delay.value_or(Duration()),
                                    timeouts_.tolerated_thread_delay, own_thread_delay_));
  session_.thread_stall_sum = std::max(session_.thread_stall_sum, starvation_sum_);
  session_.is_usable = data_path.are_links_probed && !mailbox_.lacks_drive_connection &&
                       session_.thread_stall_sum == Duration() &&
                       session_.link_stall_sum < timeouts_.stall_limit / 2;
  if (session_.is_usable && session_.link_stall_sum == Duration()) {
    session_.healthy_duration += elapsed;
  }
}

// A smaller window tests the cause of a delay: it either ends it, or leaves the link slow and idle.
// Where other traffic or an overloaded machine is the cause, it would only starve the mirror link.
void FailureDetector::track_mirror_queue(Duration control_delay, Duration other_delay) {
  const Duration min_queue_delay = timeouts_.tolerated_link_delay / 4;
  const bool has_queue = control_delay >= min_queue_delay;
  const bool is_own_queue = control_delay >= slowness_ratio * other_delay;
  Duration& remaining = session_.remaining_congestion;
  if (remaining_overload_ > Duration() ||
      (has_queue && !is_own_queue && other_delay >= min_queue_delay)) {
    remaining = {};
  } else if (has_queue && is_own_queue && mirror_load_.is_busy()) {
    remaining = congestion_hold_duration;
  } else {
    remaining = std::max(remaining - timeouts_.tick_interval, Duration());
  }
}

Status FailureDetector::judge_session() const {
  // The other channels are sampled up to two ticks later than the control channel. While the
  // enclosure is silent too, the mailbox does not count: the delay may be in a shared queue.
  const Duration other_silence =
      std::min(session_.link_silence, mailbox_silence_) + 2 * timeouts_.tick_interval;
  // While bytes arrive on the links and through the mailbox, only one connection is at fault.
  const Duration control_timeout =
      is_mailbox_current() && session_.link_silence <= 2 * timeouts_.tick_interval
          ? timeouts_.shard_timeout
          : timeouts_.channel_timeout;
  if (std::min(session_.control_silence, other_silence) >= get_silence_limit() ||
      session_.control_silence >= control_timeout + get_congestion_allowance()) {
    return make_verdict("no heartbeat", session_.control_silence);
  }
  if (has_mailbox_failed()) {
    return make_error(StatusCode::kDeadlineExceeded, "the partner's heartbeat mailbox has stalled");
  }
  if (session_.answer_wait > timeouts_.shard_timeout + get_congestion_allowance()) {
    return make_verdict("a shard of the partner has not answered", session_.answer_wait);
  }
  // Without the enclosure, a slow mirror is the only way to commit.
  if (!is_enclosure_reachable()) {
    return {};
  }
  if (session_.thread_stall_sum >= timeouts_.stall_limit) {
    return make_verdict("an I/O thread of the partner has been slow", session_.thread_stall_sum);
  }
  if (session_.link_stall_sum >= timeouts_.stall_limit &&
      (!has_partner_more_history_ ||
       session_.link_failure_duration > 2 * timeouts_.tick_interval)) {
    return make_verdict("the mirror link has been slow", session_.link_stall_sum);
  }
  return {};
}

void FailureDetector::record_heartbeat_reply(const MailboxSample& mailbox, Duration elapsed,
                                             Duration round_trip) {
  const MailboxSample previous = std::exchange(mailbox_, mailbox);
  round_trip = std::min(round_trip, max_congestion_allowance);
  sustained_round_trip_ = std::min(std::exchange(last_round_trip_, round_trip), round_trip);
  enclosure_delay_ = std::max(enclosure_delay_, round_trip);
  network_delay_ = std::max(
      {network_delay_, sustained_round_trip_,
       is_partner_congested() ? std::min(mailbox.network.enclosure_delay, max_congestion_allowance)
                              : Duration()});
  background_window_.record_heartbeat(
      round_trip,
      total_load_.has_traffic() && sustained_round_trip_ >= slowness_ratio * own_thread_delay_,
      total_load_.get_bytes_per_second());
  enclosure_silence_ = {};
  // One late reply is a stall, and does not count. A slow link's replies count for their whole
  // time.
  mailbox_silence_ +=
      sustained_round_trip_ >= timeouts_.tick_interval ? sustained_round_trip_ : elapsed;
  const bool is_same_boot = mailbox.boot_id == previous.boot_id;
  starvation_sum_ = is_same_boot ? starvation_sum_ : Duration();
  has_partner_more_history_ = (has_partner_more_history_ && is_same_boot) ||
                              (mailbox.reports_slow_mirror_link && !has_had_session_);
  if (mailbox.boot_id == 0 ||
      (is_same_boot && mailbox.heartbeat_count == previous.heartbeat_count)) {
    return;
  }
  const Duration interval = std::exchange(mailbox_silence_, {});
  // While the controllers' ticks coincide, jitter shows no heartbeat and then two.
  track_mailbox_lateness(is_same_boot ? interval : Duration(),
                         mailbox.heartbeat_count > previous.heartbeat_count + 1 ? 2 : 1);
}

void FailureDetector::track_mailbox_lateness(Duration interval, int heartbeat_count) {
  const Duration timeout = timeouts_.failure_timeout;
  // A slow controller delays every step of a request, so it gets half the tolerance of a slow link.
  const bool is_controller_slow =
      partner_thread_delay_ >=
      std::max({timeouts_.tolerated_link_delay / 2, slowness_ratio * own_thread_delay_,
                mailbox_.network.enclosure_delay / 2});
  const Duration tolerated_interval =
      std::max(timeouts_.tolerated_heartbeat_interval / (is_controller_slow ? 2 : 1),
               timeouts_.tick_interval + slowness_ratio * enclosure_delay_) *
      11 / 10;
  // One stall does not make the partner slow. Congestion neither makes it slow nor clears it.
  const bool is_excused = !is_controller_slow && is_partner_congested();
  const Duration lateness = std::min(interval - heartbeat_count * tolerated_interval,
                                     is_excused ? Duration() : timeout * 2 / 7);
  mailbox_lateness_ =
      std::clamp(mailbox_lateness_ + std::max(lateness, -timeout / 8), Duration(), timeout * 5 / 4);
  // Without hysteresis, the verdict could end between closing the session and the takeover.
  is_mailbox_slow_ = mailbox_lateness_ >= (is_mailbox_slow_ ? timeout * 3 / 4 : timeout);
}

void FailureDetector::record_heartbeat_failure() {
  mailbox_silence_ = has_partner_stalled() ? mailbox_silence_ : -reconnect_allowance;
}

void FailureDetector::record_session_start() {
  session_ = {};
  has_had_session_ = true;
  path_deficit_duration_ = {};
  link_outage_duration_ = {};
  starved_boot_id_ = 0;
}

wire::FailedPart FailureDetector::record_session_end() {
  sessionless_duration_ = {};
  starved_boot_id_ = session_.thread_stall_sum >= timeouts_.stall_limit ? mailbox_.boot_id : 0;
  return find_failed_part();
}

// The partner may reach its verdict first, so half of a limit is enough to name the part.
wire::FailedPart FailureDetector::find_failed_part() const {
  const bool is_control_silent = session_.control_silence >= timeouts_.failure_timeout;
  if (has_mailbox_failed() && !is_control_silent) {
    return wire::PARTNER_ENCLOSURE_LINK;
  }
  if (!is_mailbox_current()) {
    return wire::NO_FAILED_PART;
  }
  if (is_control_silent) {
    return wire::SILENT_MIRROR_LINK;
  }
  const Duration stall_sum = std::max(session_.thread_stall_sum, session_.link_stall_sum);
  if (stall_sum < timeouts_.stall_limit / 2 && session_.answer_wait < timeouts_.shard_timeout) {
    return wire::NO_FAILED_PART;
  }
  return stall_sum > session_.link_stall_sum ? wire::PARTNER_IO_THREAD : wire::SLOW_MIRROR_LINK;
}

bool FailureDetector::is_mailbox_current() const {
  return !mailbox_.is_disconnected &&
         std::max(mailbox_silence_, enclosure_silence_) <= 2 * timeouts_.tick_interval;
}

bool FailureDetector::has_mailbox_failed() const {
  return mailbox_silence_ >= timeouts_.channel_timeout + get_congestion_allowance() ||
         is_mailbox_slow_;
}

bool FailureDetector::has_partner_stalled() const {
  return mailbox_silence_ >= get_silence_limit() || is_mailbox_slow_;
}

BootId FailureDetector::get_live_partner_boot_id() const {
  return mailbox_.is_disconnected || has_partner_stalled() ? 0 : mailbox_.boot_id;
}

std::optional<BootId> FailureDetector::get_protected_boot_id() const {
  if (mailbox_.boot_id == 0 && !has_partner_stalled()) {
    return std::nullopt;
  }
  const bool must_yield =
      path_deficit_duration_ >= timeouts_.yield_delay || mailbox_.boot_id == starved_boot_id_;
  return must_yield ? 0 : get_live_partner_boot_id();
}

void FailureDetector::check_invariants() const {
  DCHECK_GE(mailbox_silence_, -reconnect_allowance);
  DCHECK(is_mailbox_slow_ || mailbox_lateness_ < timeouts_.failure_timeout);
  DCHECK_LE(std::max(session_.link_stall_sum, session_.thread_stall_sum), timeouts_.stall_limit);
}

}  // namespace dyad
