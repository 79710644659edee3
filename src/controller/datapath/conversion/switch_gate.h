// Empties a volume's log for its switch to the other layout, with a short pause for its hosts.
//
// Destage first becomes urgent, and is timed in rounds: each ends when the checkpoint reaches what
// was the end of the log at its start. Writes are held once a round is short, or can get no
// shorter. If long rounds do not shrink by themselves, writes are first slowed to less than the
// rate of destage.
#pragma once

#include "common/base/time.h"
#include "controller/datapath/cache/volume_log.h"

namespace dyad {

class SwitchGate {
 public:
  // An attempt that has held writes for this long ends, and the next follows after retry_delay.
  static constexpr Duration hold_timeout = 500ms;
  static constexpr Duration retry_delay = 2s;

  explicit SwitchGate(const VolumeLog& log) : log_(log) {}

  // `is_idle` is whether no request is in progress. Once is_closed, it stays so until `is_due` ends
  // or a call finds that a request or a record has appeared.
  void update_state(bool is_due, bool is_idle, TimePoint now);

  bool is_draining() const { return state_ != State::open; }
  bool holds_writes() const {
    return state_ >= State::holding_writes || log_.get_last_lsn() >= write_limit_lsn_;
  }
  bool holds_reads() const { return state_ == State::holding_all; }
  bool is_closed() const { return holds_reads() && is_log_empty(); }

 private:
  enum class State : uint8_t { open, catching_up, holding_writes, holding_all };

  bool is_log_empty() const { return log_.get_checkpoint_lsn() == log_.get_last_lsn(); }
  void begin_round(TimePoint now);
  void continue_round(TimePoint now);
  void open_gate();

  const VolumeLog& log_;
  State state_ = State::open;
  TimePoint start_time_;  // Of the round, or of the hold.
  TimePoint retry_time_ = TimePoint::min();
  Lsn round_backlog_ = 0;  // The LSNs above the checkpoint when the round began.
  Lsn round_end_lsn_ = 0;
  Duration last_round_duration_ = Duration::max();
  Lsn write_limit_lsn_ = UINT64_MAX;
  Lsn observed_checkpoint_lsn_ = 0;
};

}  // namespace dyad
