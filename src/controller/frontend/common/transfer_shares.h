#pragma once

#include <array>

#include "common/base/bytes.h"
#include "controller/frontend/common/memory_budget.h"

namespace dyad {

// The memory that one command needs for its transfer.
struct TransferCharge {
  uint32_t byte_count = 0;
  bool is_limited = false;         // Its volume's limit can delay it.
  uint8_t reserve_level_mask = 0;  // See MemoryAccount::try_charge_reserve.
};

// Keeps large commands, and those of a throttled volume, from delaying the others on their
// connection. The small and the large commands of each volume have a share. While a share is not
// used up, its next command takes the account's reserve, and passes the commands that wait.
class TransferShares {
 public:
  // Counts a new command. Returns true if it has been charged to `account`, and need not wait.
  // `unit_id` is an NSID or a LUN. Congruent ones have the same shares.
  [[nodiscard]] bool add_command(MemoryAccount& account, uint32_t unit_id, TransferCharge& charge) {
    uint32_t& used_bytes = get_used_bytes(unit_id, charge.byte_count);
    const bool has_share = used_bytes < share_bytes;
    used_bytes += charge.byte_count;
    return has_share &&
           account.try_charge_reserve(charge.byte_count, charge.byte_count < large_charge_bytes,
                                      &charge.reserve_level_mask);
  }
  // Call it before the charge is released.
  void remove_command(MemoryAccount& account, uint32_t unit_id, const TransferCharge& charge) {
    get_used_bytes(unit_id, charge.byte_count) -= charge.byte_count;
    account.end_reserve_use(charge.byte_count, charge.reserve_level_mask);
  }

 private:
  static constexpr uint32_t share_bytes = 512 * kib;
  static constexpr size_t large_charge_bytes = 64 * kib;
  static constexpr size_t unit_count = 128;

  uint32_t& get_used_bytes(uint32_t unit_id, size_t charge_bytes) {
    return used_bytes_[charge_bytes < large_charge_bytes ? 0 : 1][unit_id % unit_count];
  }

  std::array<std::array<uint32_t, unit_count>, 2> used_bytes_{};
};

}  // namespace dyad
