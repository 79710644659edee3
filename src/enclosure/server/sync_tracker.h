#pragma once

#include <array>

#include "enclosure/server/storage.h"

namespace dyad::enclosure {

// Tracks which drives one connection has changed, and syncs them in rounds for its flushes. One
// round is in flight, and all flushes that arrive meanwhile share the next one.
//
// A failure is permanent: every later flush would cover the writes that may be lost.
class SyncTracker {
 public:
  using RoundCallback = Callback<void(std::span<const uint16_t> flush_ids, bool has_failed)>;

  SyncTracker(Reactor& reactor, Drives& drives, RoundCallback on_round);

  // Call it after a change has finished. `failure_count` is the drive's from before it began.
  void mark_dirty(uint32_t drive_index, uint64_t failure_count);

  // Passes `command_id` to `on_round` once all changes marked so far have been synced.
  void add_flush(uint16_t command_id);

 private:
  struct Round {
    // For each dirty drive, its sync failure count before its oldest unsynced change.
    std::array<std::optional<uint64_t>, drive_count> failure_counts;
    std::vector<uint16_t> flush_ids;
  };

  void start_round();
  void finish_round();
  void check_invariants() const;

  Reactor& reactor_;
  Drives& drives_;
  RoundCallback on_round_;
  Round current_round_;
  Round next_round_;
  uint32_t pending_sync_count_ = 0;
  bool has_failed_ = false;
  std::unique_ptr<DeferredCall> start_call_;
};

}  // namespace dyad::enclosure
