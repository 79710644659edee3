// Limits the memory that host commands hold on one reactor: per connection, per host and in total.
//
// A charge is admitted while every level is below its limit, whatever its size, so small commands
// cannot starve a large one and a level exceeds its limit by at most one such charge. Connections
// that wait for a level are served in arrival order, one charge at a time.
#pragma once

#include <array>
#include <list>
#include <map>

#include "common/base/ids.h"
#include "common/io/reactor.h"

namespace dyad {

struct MemoryLimits {
  size_t connection_bytes = 0;
  size_t host_bytes = 0;
  size_t total_bytes = 0;
  // A connection that holds nothing may always make one charge of up to this size.
  size_t guaranteed_bytes = 0;
  // A host may always hold this much, whatever other hosts hold.
  size_t host_reserve_bytes = 0;
};

// Returns one reactor's share of a controller's budget. With more than 8 reactors, a share stays
// the same and the total grows.
MemoryLimits divide_budget(size_t budget_bytes, size_t reactor_count, size_t guaranteed_bytes);

class MemoryAccount;

class MemoryBudget {
 public:
  explicit MemoryBudget(const MemoryLimits& limits)
      : limits_(limits), total_{.limit_bytes = limits.total_bytes} {}

  size_t get_used_bytes() const { return total_.used_bytes; }

 private:
  friend class MemoryAccount;

  struct Level {
    size_t limit_bytes = 0;
    size_t used_bytes = 0;
    // The part of used_bytes that was charged while the level was exhausted. It does not count
    // against limit_bytes, or a series of such charges would starve the waiters.
    size_t reserve_used_bytes = 0;
    std::list<MemoryAccount*> waiters;

    size_t get_reserve_bytes() const;
    bool is_exhausted() const;
  };
  struct Host {
    Level level;
    size_t account_count = 0;
  };

  MemoryLimits limits_;
  Level total_;
  std::map<HostId, Host> hosts_;
};

// One connection's share of a budget. Unless the whole budget is being destroyed, cancel its wait
// and release its charges before destroying it.
class MemoryAccount {
 public:
  MemoryAccount(MemoryBudget& budget, HostId host_id, DeferredCall& on_granted);
  MemoryAccount(const MemoryAccount&) = delete;
  MemoryAccount& operator=(const MemoryAccount&) = delete;
  ~MemoryAccount();

  // Returns false if the charge must wait. `on_granted` is then scheduled once the memory is
  // reserved, and the next call succeeds if its `byte_count` is the same.
  [[nodiscard]] bool try_charge(size_t byte_count);
  // Charges at once or not at all, ahead of the charges that wait. Each level has a reserve beyond
  // its limit for this, but the total's needs `may_exceed_total`.
  // With `level_mask`, the charge delays no waiter, and end_reserve_use must precede its release.
  [[nodiscard]] bool try_charge_reserve(size_t byte_count, bool may_exceed_total,
                                        uint8_t* level_mask = nullptr);
  bool can_charge_reserve(bool may_exceed_total) const;
  void end_reserve_use(size_t byte_count, uint8_t level_mask);
  void release(size_t byte_count);

  bool is_waiting() const { return awaited_level_ != nullptr; }
  // Returns whether any connection waits because the whole budget is used up.
  bool is_budget_contended() const { return !budget_.total_.waiters.empty(); }
  // Withdraws the charge that try_charge last refused, whether or not it has been granted since.
  void cancel_wait();

 private:
  using Level = MemoryBudget::Level;

  Level* find_exhausted_level(size_t byte_count) const;
  bool charge_or_wait(size_t byte_count);
  void stop_waiting();
  void retry_charge();
  void check_invariants() const;

  MemoryBudget& budget_;
  HostId host_id_;
  DeferredCall& on_granted_;
  Level connection_;
  std::array<Level*, 3> levels_{};

  size_t pending_bytes_ = 0;  // The charge that waits, or that was granted and is not yet taken.
  Level* awaited_level_ = nullptr;
  std::list<MemoryAccount*>::iterator wait_position_;
};

}  // namespace dyad
