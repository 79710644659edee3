#pragma once

#include <algorithm>

#include "common/base/bytes.h"
#include "common/base/check.h"
#include "controller/frontend/common/memory_budget.h"

namespace dyad {

// One connection's accounts in two budgets. A command keeps its memory while a volume's limit
// delays it, so such commands have a budget of their own, and no other command waits for them.
class SplitMemoryAccount {
 public:
  SplitMemoryAccount(MemoryBudget& unlimited_budget, MemoryBudget& limited_budget, HostId host_id,
                     DeferredCall& on_granted)
      : unlimited_{.account = MemoryAccount(unlimited_budget, host_id, on_granted)},
        limited_{.account = MemoryAccount(limited_budget, host_id, on_granted)} {}

  MemoryAccount& get_account(bool is_limited) { return get_part(is_limited).account; }
  bool is_waiting() const {
    return unlimited_.account.is_waiting() || limited_.account.is_waiting();
  }
  bool is_budget_contended() const {
    return unlimited_.account.is_budget_contended() || limited_.account.is_budget_contended();
  }
  void cancel_wait() {
    unlimited_.account.cancel_wait();
    limited_.account.cancel_wait();
  }

  bool can_move_to_limited() const {
    return limited_.account.can_charge_reserve(/*may_exceed_total=*/false);
  }
  // Moves the charge of a command that has turned out to be delayed. It needs can_move_to_limited.
  void move_to_limited(size_t byte_count, uint8_t reserve_level_mask = 0) {
    CHECK(limited_.account.try_charge_reserve(byte_count, /*may_exceed_total=*/false));
    unlimited_.account.end_reserve_use(byte_count, reserve_level_mask);
    unlimited_.account.release(byte_count);
  }

  // Makes a command's charge cover the copy of its data in the connection's output.
  void move_charge_to_output(bool is_limited, size_t byte_count) {
    get_part(is_limited).output_bytes += byte_count;
  }
  size_t get_output_bytes() const { return unlimited_.output_bytes + limited_.output_bytes; }
  // Releases the output's charge beyond `unsent_bytes`. Returns false if there is none.
  bool release_sent_output(size_t unsent_bytes) {
    size_t sent_bytes = subtract_saturating(get_output_bytes(), unsent_bytes);
    if (sent_bytes == 0) {
      return false;
    }
    // The larger part is first, so that continuous output of one never retains the other's charge.
    const bool is_limited_larger = limited_.output_bytes > unlimited_.output_bytes;
    for (Part* part : {&get_part(is_limited_larger), &get_part(!is_limited_larger)}) {
      const size_t byte_count = std::min(sent_bytes, part->output_bytes);
      sent_bytes -= byte_count;
      part->output_bytes -= byte_count;
      part->account.release(byte_count);
    }
    return true;
  }

 private:
  struct Part {
    MemoryAccount account;
    size_t output_bytes = 0;
  };

  Part& get_part(bool is_limited) { return is_limited ? limited_ : unlimited_; }

  Part unlimited_;
  Part limited_;
};

}  // namespace dyad
