#include "controller/frontend/common/memory_budget.h"

#include <algorithm>
#include <utility>

#include "common/base/limits.h"

#include "common/base/check.h"
#include "common/base/limits.h"

namespace dyad {

MemoryLimits divide_budget(size_t budget_bytes, size_t reactor_count, size_t guaranteed_bytes) {
  constexpr size_t max_share_count = 8;
  const size_t total_bytes = budget_bytes / std::min(reactor_count, max_share_count);
  return {.connection_bytes = total_bytes / 8,
          .host_bytes = total_bytes / 4,
          .total_bytes = total_bytes,
          .guaranteed_bytes = guaranteed_bytes,
          .host_reserve_bytes = total_bytes / max_host_count};
}

// An ordinary charge can leave a level max_transfer_bytes above its limit.
size_t MemoryBudget::Level::get_reserve_bytes() const {
  return max_transfer_bytes + limit_bytes / 4;
}

bool MemoryBudget::Level::is_exhausted() const {
  return used_bytes >= limit_bytes + std::min(reserve_used_bytes, get_reserve_bytes());
}

MemoryAccount::MemoryAccount(MemoryBudget& budget, HostId host_id, DeferredCall& on_granted)
    : budget_(budget),
      host_id_(host_id),
      on_granted_(on_granted),
      connection_{.limit_bytes = budget.limits_.connection_bytes} {
  MemoryBudget::Host& host = budget.hosts_[host_id];
  host.level.limit_bytes = budget.limits_.host_bytes;
  ++host.account_count;
  levels_ = {&connection_, &host.level, &budget.total_};
}

MemoryAccount::~MemoryAccount() {
  stop_waiting();
  if (--budget_.hosts_[host_id_].account_count == 0) {
    budget_.hosts_.erase(host_id_);
  }
}

bool MemoryAccount::try_charge(size_t byte_count) {
  if (pending_bytes_ == 0 || pending_bytes_ != byte_count) {
    cancel_wait();
    return charge_or_wait(byte_count);
  }
  if (is_waiting()) {
    return false;
  }
  pending_bytes_ = 0;
  return true;
}

bool MemoryAccount::can_charge_reserve(bool may_exceed_total) const {
  const bool has_reserve = std::ranges::all_of(levels_, [](const Level* level) {
    return level->used_bytes < level->limit_bytes + level->get_reserve_bytes();
  });
  return has_reserve && (may_exceed_total || !budget_.total_.is_exhausted());
}

bool MemoryAccount::try_charge_reserve(size_t byte_count, bool may_exceed_total,
                                       uint8_t* level_mask) {
  if (!can_charge_reserve(may_exceed_total)) {
    return false;
  }
  for (size_t index = 0; index < levels_.size(); ++index) {
    Level& level = *levels_[index];
    if (level_mask != nullptr && level.is_exhausted()) {
      *level_mask |= static_cast<uint8_t>(1U << index);
      level.reserve_used_bytes += byte_count;
    }
    level.used_bytes += byte_count;
  }
  return true;
}

void MemoryAccount::end_reserve_use(size_t byte_count, uint8_t level_mask) {
  for (size_t index = 0; index < levels_.size(); ++index) {
    levels_[index]->reserve_used_bytes -= (level_mask >> index & 1) != 0 ? byte_count : 0;
  }
}

void MemoryAccount::release(size_t byte_count) {
  for (Level* level : levels_) {
    level->used_bytes -= byte_count;
  }
  // Outermost first, so that this connection queues behind those that already wait there.
  for (Level* level : {levels_[2], levels_[1], levels_[0]}) {
    while (!level->waiters.empty() && !level->is_exhausted()) {
      level->waiters.front()->retry_charge();
    }
  }
  if (is_waiting() && find_exhausted_level(pending_bytes_) == nullptr) {
    retry_charge();
  }
  DEBUG_ONLY(check_invariants());
}

void MemoryAccount::check_invariants() const {
  DCHECK_LE(connection_.used_bytes, levels_[1]->used_bytes);
  DCHECK_LE(levels_[1]->used_bytes, budget_.total_.used_bytes);
  DCHECK(!is_waiting() || *wait_position_ == this);
}

void MemoryAccount::cancel_wait() {
  const size_t byte_count = std::exchange(pending_bytes_, 0);
  if (is_waiting()) {
    stop_waiting();
  } else if (byte_count != 0) {
    release(byte_count);
  }
}

MemoryBudget::Level* MemoryAccount::find_exhausted_level(size_t byte_count) const {
  const MemoryLimits& limits = budget_.limits_;
  const Level& host = *levels_[1];
  if ((connection_.used_bytes == 0 && byte_count <= limits.guaranteed_bytes) ||
      host.used_bytes + byte_count <= limits.host_reserve_bytes) {
    return nullptr;
  }
  for (Level* level : levels_) {
    if (level->is_exhausted()) {
      return level;
    }
  }
  return nullptr;
}

bool MemoryAccount::charge_or_wait(size_t byte_count) {
  awaited_level_ = find_exhausted_level(byte_count);
  if (is_waiting()) {
    pending_bytes_ = byte_count;
    wait_position_ = awaited_level_->waiters.insert(awaited_level_->waiters.end(), this);
    return false;
  }
  for (Level* level : levels_) {
    level->used_bytes += byte_count;
  }
  return true;
}

void MemoryAccount::stop_waiting() {
  if (is_waiting()) {
    std::exchange(awaited_level_, nullptr)->waiters.erase(wait_position_);
  }
}

void MemoryAccount::retry_charge() {
  stop_waiting();
  if (charge_or_wait(pending_bytes_)) {
    on_granted_.schedule();
  }
}

}  // namespace dyad
