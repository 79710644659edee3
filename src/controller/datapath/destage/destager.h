#pragma once

#include "common/base/time.h"
#include "controller/datapath/backing_store/destage_health.h"

namespace dyad {

// A volume that no host has written for this long is destaged however empty the cache is.
constexpr Duration destage_idle_delay = 1s;
// See DestageGoal::is_partner_attached.
constexpr Duration partner_repair_timeout = 2s;

enum class CachePressure : uint8_t { low, above_threshold, nearly_full };

// What the DestageScheduler selects by.
struct DestageDemand {
  bool is_dirty = false;   // Records exist above the checkpoint.
  bool is_urgent = false;  // Committed records up to a DestageGoal::urgent_lsn are not yet written.
  bool has_single_copy_records = false;  // Of volumes that can destage. Only the store sets it.
  bool is_retrying = false;              // A drive has failed an attempt since the last checkpoint.
  DestageHealth health;
  bool is_journal_late = false;  // Hosts' writes are queued for the drives that it would use.
  TimePoint last_write_time;     // Of a host.
  TimePoint retry_time = TimePoint::min();  // Until then it is neither selected nor checkpointed.
};

enum class DestageStep : uint8_t {
  incomplete,      // It submitted less than a full step, or nothing.
  ends_turn,       // It submitted a full step, and the next destager may follow.
  continues_turn,  // It submitted a full step of a batch that needs more.
};

// Moves the committed records of one or more volumes to their BackingStores (safety rule 3). It
// adds itself to its shard's DestageScheduler, and counts its records in that scheduler's
// DestageWindow.
class Destager {
 public:
  virtual ~Destager() = default;

  // It runs first in each tick.
  virtual void track_time(TimePoint now) = 0;
  virtual DestageDemand get_demand() const = 0;
  // It runs in each tick while the destager is dirty, selected or not. It closes a batch that is
  // old enough for `pressure`, and continues the checkpoint.
  virtual void start_checkpoint(TimePoint now, CachePressure pressure) = 0;
  // Submits one step, which is short because host requests wait for it.
  virtual DestageStep submit_records() = 0;

  virtual void check_invariants() const = 0;
};

}  // namespace dyad
