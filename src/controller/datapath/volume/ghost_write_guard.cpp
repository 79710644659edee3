#include "controller/datapath/volume/ghost_write_guard.h"

#include "common/base/limits.h"

#include "common/base/check.h"

namespace dyad {
namespace {

// How long after a change of association or a suspect write a host's writes are recorded
// individually.
constexpr Duration history_duration = 1s;

}  // namespace

GhostVerdict GhostWriteGuard::check_write(const IoRequest& request, TimePoint proof_time,
                                          TimePoint ownership_time) const {
  if (std::max(ownership_time, reset_time_) >= proof_time) {
    return GhostVerdict::suspect;
  }
  const auto entry = hosts_.find(request.host_id);
  if (entry == hosts_.end()) {
    return GhostVerdict::safe;
  }
  const HostWrites& host = entry->second;
  const bool is_same_association = host.last_association_id == request.association_id;
  if ((is_same_association ? host.last_other_write_time : host.last_write_time) < proof_time) {
    return GhostVerdict::safe;
  }
  return host.last_unrecorded_write_time >= proof_time ? GhostVerdict::suspect
                                                       : search_history(host, request, proof_time);
}

GhostVerdict GhostWriteGuard::search_history(const HostWrites& host, const IoRequest& request,
                                             TimePoint proof_time) {
  size_t age = 1;
  for (; age <= history_capacity; ++age) {
    const Write& write = (*host.history)[(host.recorded_count - age) % history_capacity];
    if (write.time < proof_time) {
      break;
    }
    if (write.association_id != request.association_id && write.volume_id == request.volume_id &&
        write.start_offset < request.offset_bytes + request.length_bytes &&
        request.offset_bytes < write.end_offset) {
      return GhostVerdict::suspect;
    }
  }
  return age > history_capacity / 4 ? GhostVerdict::safe_but_proof_is_old : GhostVerdict::safe;
}

void GhostWriteGuard::record_suspect(const IoRequest& request, TimePoint now) {
  if (const auto entry = hosts_.find(request.host_id); entry != hosts_.end()) {
    entry->second.last_suspect_time = now;
  }
}

void GhostWriteGuard::record_write(const IoRequest& request, TimePoint now) {
  // Removed hosts leave their entries behind. Forgetting all costs each association one proof.
  if (hosts_.size() > size_t{2} * max_host_count) {
    hosts_.clear();
    reset_time_ = now;
  }
  HostWrites& host = hosts_[request.host_id];
  DEBUG_ONLY(check_invariants());
  if (std::exchange(host.last_association_id, request.association_id) != request.association_id) {
    host.last_other_write_time = host.last_write_time;
  }
  host.last_write_time = now;
  if (std::max(host.last_other_write_time, host.last_suspect_time) < now - history_duration) {
    host.last_unrecorded_write_time = now;
    return;
  }
  if (host.history == nullptr) {
    host.history = std::make_unique<std::array<Write, history_capacity>>();
  }
  Write& write = (*host.history)[host.recorded_count++ % history_capacity];
  host.last_unrecorded_write_time = std::max(host.last_unrecorded_write_time, write.time);
  write = {.time = now,
           .association_id = request.association_id,
           .volume_id = request.volume_id,
           .start_offset = request.offset_bytes,
           .end_offset = request.offset_bytes + request.length_bytes};
}

void GhostWriteGuard::check_invariants() const {
  DCHECK_LE(hosts_.size(), size_t{2} * max_host_count + 1);
}

}  // namespace dyad
