#include "controller/datapath/destage/destage_scheduler.h"

#include <algorithm>

#include "common/base/check.h"

namespace dyad {
namespace {

// It is below a full step, and lets the short steps of a small cache overlap.
constexpr uint64_t min_window_record_count = 8;
constexpr uint64_t max_window_record_count = 128;
constexpr Duration rate_period = 100ms;
// Hosts can keep a pool over half full indefinitely, so it goes first for only a part of each
// period.
constexpr Duration precedence_period = 2s;
constexpr Duration precedence_duration = 1700ms;
// Most of a backlog is in the hosts' queues, so it shows only at times. In each gap, destage would
// fill its windows again.
constexpr Duration min_yield_duration = 250ms;

bool is_precedence_time(TimePoint now) {
  return now.time_since_epoch() % precedence_period < precedence_duration;
}

void publish_state(bool& state, bool new_state, std::atomic<int>& shard_count) {
  if (std::exchange(state, new_state) != new_state) {
    shard_count += new_state ? 1 : -1;
  }
}

}  // namespace

bool DestageScheduler::tick(TimePoint now, CachePressure pressure,
                            JournalPressure journal_pressure) {
  if (now >= period_end_time_) {
    period_start_counts_ = {period_start_counts_[1], window_.written_record_count};
    period_end_time_ = now + rate_period;
  }
  bool is_urgent = false;
  bool has_single_copy_records = false;
  bool is_journal_late = false;
  for (Destager* destager : destagers_) {
    DEBUG_ONLY(destager->check_invariants());
    destager->track_time(now);
    const DestageDemand demand = destager->get_demand();
    is_urgent |= demand.is_urgent && demand.health.can_use_drives();
    has_single_copy_records |= demand.has_single_copy_records && demand.health.can_use_drives();
    is_journal_late |= demand.is_journal_late;
  }
  publish_state(has_single_copy_records_, has_single_copy_records, totals_.single_copy_shard_count);
  publish_state(is_journal_late_, is_journal_late, totals_.late_journal_shard_count);
  publish_state(is_urgent_, is_urgent, totals_.urgent_shard_count);
  publish_journal_pressure(is_urgent ? journal_pressure : JournalPressure::low);
  const bool has_turn = may_destage_urgent_records(now);
  const bool is_nearly_full = pressure == CachePressure::nearly_full;
  const bool has_spare_bandwidth =
      totals_.urgent_shard_count == 0 || (!is_urgent && is_nearly_full);
  if (totals_.late_journal_shard_count > 0) {
    yield_end_time_ = now + min_yield_duration;
  }
  must_yield_ = now < yield_end_time_ && !is_nearly_full &&
                journal_pressure < JournalPressure::over_half_full;

  bool is_dirty = false;
  selected_.clear();
  for (Destager* destager : destagers_) {
    DestageDemand demand = destager->get_demand();
    is_dirty |= demand.is_dirty;
    if (!demand.is_dirty || now < demand.retry_time) {
      continue;
    }
    destager->start_checkpoint(now, pressure);
    demand = destager->get_demand();  // A restart makes written records urgent again.
    const bool is_due = pressure != CachePressure::low || demand.is_retrying ||
                        now - demand.last_write_time >= destage_idle_delay;
    if ((demand.is_urgent && has_turn) || (is_due && has_spare_bandwidth)) {
      selected_.push_back(destager);
    }
  }
  may_submit_ = true;
  DEBUG_ONLY(check_invariants());
  return is_dirty;
}

void DestageScheduler::publish_journal_pressure(JournalPressure journal_pressure) {
  DCHECK(journal_pressure < JournalPressure::exhausted);
  const auto new_level = static_cast<size_t>(journal_pressure);
  const auto old_level = static_cast<size_t>(std::exchange(journal_pressure_, journal_pressure));
  for (size_t level = std::min(old_level, new_level); level < std::max(old_level, new_level);
       ++level) {
    totals_.pressure_shard_counts[level] += new_level > old_level ? 1 : -1;
  }
}

JournalPressure DestageScheduler::get_highest_journal_pressure() const {
  return static_cast<JournalPressure>(std::ranges::count_if(
      totals_.pressure_shard_counts, [](const std::atomic<int>& count) { return count > 0; }));
}

bool DestageScheduler::may_destage_urgent_records(TimePoint now) const {
  return journal_pressure_ >= get_highest_journal_pressure() ||
         (is_journal_space_urgent() && !is_precedence_time(now));
}

// Slow drives need seconds for full windows, which would void the precedence of a shard whose pool
// is filling. So the others then keep in flight only what they have recently written, or one step.
uint64_t DestageScheduler::get_window_record_count() const {
  const uint64_t recent_count = window_.written_record_count - period_start_counts_[0];
  return is_journal_space_urgent() && journal_pressure_ < JournalPressure::over_three_quarters_full
             ? std::clamp<uint64_t>(recent_count, min_window_record_count, max_window_record_count)
             : max_window_record_count;
}

void DestageScheduler::poll() {
  if (!std::exchange(may_submit_, false)) {
    return;
  }
  for (size_t count = 0;
       count < selected_.size() && window_.record_count < get_window_record_count(); ++count) {
    turn_ = (turn_ + (is_turn_over_ ? 1 : 0)) % selected_.size();
    const DestageStep step = selected_[turn_]->submit_records();
    may_submit_ = step != DestageStep::incomplete;
    is_turn_over_ = step != DestageStep::continues_turn;
    if (may_submit_) {
      // A later poll continues, so that host requests are served in between.
      if (window_.record_count == 0) {
        continue_timer_->start({});  // The step has no write whose completion would cause one.
      }
      return;
    }
  }
}

void DestageScheduler::check_invariants() const {
  DCHECK(is_urgent_ || journal_pressure_ == JournalPressure::low);
  DCHECK_GE(totals_.urgent_shard_count.load(), is_urgent_ ? 1 : 0);
  DCHECK(get_highest_journal_pressure() >= journal_pressure_);
  DCHECK_LE(selected_.size(), destagers_.size());
}

void DestageScheduler::remove_destager(Destager& destager) {
  deselect_destager(destager);
  std::erase(destagers_, &destager);
  may_submit_ = true;
}

void DestageScheduler::note_progress() {
  may_submit_ = true;
  poll_call_.schedule();
}

}  // namespace dyad
