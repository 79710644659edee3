#pragma once

#include <array>
#include <atomic>
#include <vector>

#include "common/io/reactor.h"
#include "controller/datapath/destage/destager.h"
#include "controller/datapath/journal/journal_pressure.h"

namespace dyad {

// The destage writes of all of a shard's volumes.
struct DestageWindow {
  uint64_t record_count = 0;  // In flight.
  uint64_t written_record_count = 0;
};

// How many of a controller's shards are in each state.
struct DestageTotals {
  std::atomic<int> urgent_shard_count = 0;
  std::atomic<int> single_copy_shard_count = 0;
  std::atomic<int> late_journal_shard_count = 0;
  // Element i counts the urgent shards whose JournalPressure is above i.
  std::array<std::atomic<int>, static_cast<size_t>(JournalPressure::over_three_quarters_full)>
      pressure_shard_counts{};
};

// Decides which of a shard's destagers run, and shares the drives among them in turn.
//
// Urgent records go first, on all shards, unless their volume cannot use the drives now. Other
// records wait, so that overwrites are absorbed, until the cache passes its threshold or their
// volume is idle. Among the shards with urgent records, those with the highest journal pressure go
// first.
class DestageScheduler {
 public:
  // All shards of a controller share `totals`. `poll_call` leads to a call of poll.
  DestageScheduler(Reactor& reactor, DestageTotals& totals, DeferredCall& poll_call)
      : totals_(totals),
        poll_call_(poll_call),
        continue_timer_(reactor.create_timer([&poll_call] { poll_call.schedule(); })) {}

  // Selects the destagers and starts their checkpoints. Returns whether any is dirty.
  bool tick(TimePoint now, CachePressure pressure, JournalPressure journal_pressure);
  // Submits records while the window has room.
  void poll();

  // Returns whether any shard of the controller is destaging to relieve a pool over half full.
  bool is_journal_space_urgent() const {
    return get_highest_journal_pressure() >= JournalPressure::over_half_full;
  }
  // Returns whether any shard of the controller has DestageDemand::has_single_copy_records.
  bool is_destaging_single_copies() const { return totals_.single_copy_shard_count > 0; }
  // Returns how many records the shard has written. A later checkpoint frees their frames.
  uint64_t get_written_record_count() const { return window_.written_record_count; }

  // The rest is for the destagers.
  void add_destager(Destager& destager) { destagers_.push_back(&destager); }
  void remove_destager(Destager& destager);
  // Returns whether destage may take only a small share of the drives: some shard's journal is
  // late, and space is not short.
  bool must_yield() const { return must_yield_; }
  // It lasts until the next tick.
  void deselect_destager(Destager& destager) { std::erase(selected_, &destager); }
  void end_turn() { is_turn_over_ = true; }
  // Call it when a step leaves the window, or anything else lets a destager submit again.
  void note_progress();
  DestageWindow& get_window() { return window_; }

  void check_invariants() const;

 private:
  void publish_journal_pressure(JournalPressure journal_pressure);
  JournalPressure get_highest_journal_pressure() const;
  bool may_destage_urgent_records(TimePoint now) const;
  uint64_t get_window_record_count() const;

  DestageTotals& totals_;
  DeferredCall& poll_call_;
  std::unique_ptr<Timer> continue_timer_;
  std::vector<Destager*> destagers_;
  std::vector<Destager*> selected_;
  size_t turn_ = 0;
  bool is_turn_over_ = true;
  DestageWindow window_;
  // window_.written_record_count at the start of the previous and of the present rate period.
  std::array<uint64_t, 2> period_start_counts_{};
  TimePoint period_end_time_ = TimePoint::min();
  bool is_urgent_ = false;
  bool has_single_copy_records_ = false;
  bool is_journal_late_ = false;
  JournalPressure journal_pressure_ = JournalPressure::low;  // It is low without urgent records.
  TimePoint yield_end_time_ = TimePoint::min();
  bool must_yield_ = false;
  bool may_submit_ = false;
};

}  // namespace dyad
