// The barrier against commands whose host lost its access after they arrived (safety rule 14).
//
// A command carries the generation of the reservation table that its front end had applied when its
// header arrived. A revocation at a later generation stops it, however long it has waited.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "common/base/check.h"
#include "common/reservations/state.h"
#include "controller/frontend/common/io_request.h"

namespace dyad {

// The revocations of one volume. Each call's `generation` is at least that of the previous call.
class Revocations {
 public:
  static constexpr size_t max_entry_count = 32;

  void revoke_all(uint64_t generation) {
    entries_.clear();
    all_hosts_generation_ = last_generation_ = generation;
  }

  // Without `port_id`, it applies to every nexus of the host. Beyond max_entry_count, the oldest
  // revocation is widened to all hosts, which costs a command of that age one retry.
  void revoke_host(HostId host_id, std::optional<uint64_t> port_id, uint64_t generation) {
    if (entries_.size() == max_entry_count) {
      all_hosts_generation_ = entries_.front().generation;
      entries_.erase(entries_.begin());
    }
    entries_.push_back({.host_id = host_id, .port_id = port_id, .generation = generation});
    last_generation_ = generation;
  }

  uint64_t get_last_generation() const { return last_generation_; }

  bool is_revoked(const InitiatorId& initiator, uint64_t access_generation) const {
    const auto applies = [&](const Entry& entry) {
      return access_generation < entry.generation && entry.host_id == initiator.host_id &&
             entry.port_id.value_or(initiator.port_id) == initiator.port_id;
    };
    return access_generation < last_generation_ &&
           (access_generation < all_hosts_generation_ || std::ranges::any_of(entries_, applies));
  }
  bool is_revoked(const IoRequest& request) const {
    return is_revoked({request.host_id, request.initiator_port_id}, request.access_generation);
  }

  // Returns the status of a write that has become durable. If it was revoked after its start, the
  // revocation may have been acknowledged already, and no success may follow that.
  IoStatus get_write_status(const IoRequest& request) const {
    return is_revoked(request) ? IoStatus::busy : IoStatus::ok;
  }

  void check_invariants() const {
    DCHECK_LE(entries_.size(), max_entry_count);
    DCHECK_LE(all_hosts_generation_, last_generation_);
  }

 private:
  struct Entry {
    HostId host_id = 0;
    std::optional<uint64_t> port_id;
    uint64_t generation = 0;
  };

  uint64_t last_generation_ = 0;
  uint64_t all_hosts_generation_ = 0;
  std::vector<Entry> entries_;  // Oldest first.
};

}  // namespace dyad
