#include "controller/datapath/conversion/switch_gate.h"

namespace dyad {
namespace {

constexpr Duration short_round_duration = 100ms;
constexpr Duration long_round_duration = SwitchGate::hold_timeout * 3 / 4;
// The share of the rate of destage at which slowed writes continue.
constexpr Lsn slowed_write_percent = 70;
constexpr Lsn min_slowed_record_count = 64;

}  // namespace

void SwitchGate::update_state(bool is_due, bool is_idle, TimePoint now) {
  if (!is_due) {
    open_gate();
    return;
  }
  if (state_ == State::open && now >= retry_time_) {
    state_ = State::catching_up;
    begin_round(now);
  }
  if (state_ == State::catching_up) {
    continue_round(now);
  }
  if (state_ == State::holding_writes && is_log_empty()) {
    state_ = State::holding_all;
  }
  if (state_ >= State::holding_writes && !(is_closed() && is_idle) &&
      now - start_time_ >= hold_timeout) {
    open_gate();
    retry_time_ = now + retry_delay;
  }
}

void SwitchGate::begin_round(TimePoint now) {
  start_time_ = now;
  round_end_lsn_ = log_.get_last_lsn();
  round_backlog_ = round_end_lsn_ - log_.get_checkpoint_lsn();
}

void SwitchGate::continue_round(TimePoint now) {
  const Lsn checkpoint_lsn = log_.get_checkpoint_lsn();
  const Lsn released_count =
      checkpoint_lsn - std::exchange(observed_checkpoint_lsn_, checkpoint_lsn);
  const bool is_slowed = write_limit_lsn_ != UINT64_MAX;
  if (is_slowed) {
    write_limit_lsn_ = std::max(write_limit_lsn_ + released_count * slowed_write_percent / 100,
                                checkpoint_lsn + min_slowed_record_count);
  }
  if (checkpoint_lsn < round_end_lsn_) {
    return;
  }
  const Duration duration = now - start_time_;
  // The first slowed round still has the whole backlog, so only its end shows the effect.
  const Lsn start_backlog = round_backlog_;
  begin_round(now);
  const bool is_shrinking = duration < std::exchange(last_round_duration_, duration) / 10 * 9 ||
                            (is_slowed && round_backlog_ < start_backlog / 10 * 9);
  if (duration > short_round_duration && is_shrinking) {
    return;
  }
  if (duration > long_round_duration && !is_slowed) {
    write_limit_lsn_ = log_.get_last_lsn() + min_slowed_record_count;
  } else {
    state_ = State::holding_writes;
  }
}

void SwitchGate::open_gate() {
  state_ = State::open;
  last_round_duration_ = Duration::max();
  write_limit_lsn_ = UINT64_MAX;
}

}  // namespace dyad
