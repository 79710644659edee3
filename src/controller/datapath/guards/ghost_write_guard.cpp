#include "controller/datapath/guards/ghost_write_guard.h"

#include "common/base/limits.h"

#include "common/base/check.h"
#include "controller/datapath/queue/request_list.h"

namespace dyad {
namespace {

// How long after a change of association or a suspect write a host's writes are recorded
// individually.
constexpr Duration history_duration = 1s;
// It exceeds the time for which a front end holds a write for a proof.
constexpr Duration suspect_retention = 6s;
// An exclusion ends with its suspect, or after this long if the host has abandoned it. Some hosts
// poll for events once per second.
constexpr Duration min_exclusion_duration = 50ms;
constexpr Duration max_exclusion_duration = 1250ms;
// For each host. Conditional requests have as many again. A further suspect gets an entry at one of
// its later challenges.
constexpr size_t max_suspect_count = 256;

}  // namespace

GhostWriteGuard::Write GhostWriteGuard::Write::from_request(const IoRequest& request,
                                                            TimePoint time) {
  return {.time = time,
          .association_id = request.association_id,
          .volume_id = request.volume_id,
          .start_offset = request.offset_bytes,
          .end_offset = request.offset_bytes + request.length_bytes};
}

bool GhostWriteGuard::Write::matches_request(const IoRequest& request) const {
  return association_id == request.association_id && volume_id == request.volume_id &&
         start_offset == request.offset_bytes && end_offset == start_offset + request.length_bytes;
}

bool GhostWriteGuard::Write::conflicts_with(const IoRequest& request) const {
  return association_id != request.association_id && volume_id == request.volume_id &&
         start_offset < request.offset_bytes + request.length_bytes &&
         request.offset_bytes < end_offset;
}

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
  if (host.last_unrecorded_write_time < proof_time) {
    return search_history(host, request, proof_time);
  }
  const Suspect* suspect = find_answered_suspect(host, request, proof_time);
  return suspect != nullptr && suspect->last_conflict_time < proof_time
             ? GhostVerdict::safe_but_proof_is_old
             : GhostVerdict::suspect;
}

const GhostWriteGuard::Suspect* GhostWriteGuard::find_answered_suspect(const HostWrites& host,
                                                                       const IoRequest& request,
                                                                       TimePoint proof_time) {
  const auto suspect = std::ranges::find_if(host.suspects, [&](const Suspect& candidate) {
    // A write with started slices was safe when its range began to be watched.
    return candidate.write.matches_request(request) &&
           (candidate.write.time <= proof_time || has_started_slices(request));
  });
  return suspect != host.suspects.end() ? &*suspect : nullptr;
}

void GhostWriteGuard::protect_next_proof(const IoRequest& request, TimePoint proof_time,
                                         TimePoint now) {
  for (Suspect& suspect : get_host(request.host_id, now).suspects) {
    if (!suspect.write.matches_request(request) || proof_time < suspect.round_trip_start_time) {
      continue;
    }
    const Duration round_trip_duration = now - std::exchange(suspect.round_trip_start_time, now);
    if (suspect.last_conflict_time >= proof_time) {
      suspect.exclusion_end_time =
          now + std::clamp(2 * round_trip_duration, min_exclusion_duration, max_exclusion_duration);
    }
  }
}

bool GhostWriteGuard::is_excluded(const IoRequest& request, TimePoint now) const {
  const auto entry = hosts_.find(request.host_id);
  return entry != hosts_.end() &&
         std::ranges::any_of(entry->second.suspects, [&](const Suspect& suspect) {
           return now < suspect.exclusion_end_time && suspect.write.conflicts_with(request);
         });
}

void GhostWriteGuard::forget_suspect(const IoRequest& request) {
  if (const auto entry = hosts_.find(request.host_id); entry != hosts_.end()) {
    std::erase_if(entry->second.suspects,
                  [&](const Suspect& suspect) { return suspect.write.matches_request(request); });
  }
}

GhostVerdict GhostWriteGuard::search_history(const HostWrites& host, const IoRequest& request,
                                             TimePoint proof_time) {
  size_t age = 1;
  for (; age <= history_capacity; ++age) {
    const Write& write = (*host.history)[(host.recorded_count - age) % history_capacity];
    if (write.time < proof_time) {
      break;
    }
    if (write.conflicts_with(request)) {
      return GhostVerdict::suspect;
    }
  }
  return age > history_capacity / 4 ? GhostVerdict::safe_but_proof_is_old : GhostVerdict::safe;
}

GhostWriteGuard::HostWrites& GhostWriteGuard::get_host(HostId host_id, TimePoint now) {
  // Removed hosts leave their entries behind. Forgetting all costs each association one proof.
  if (hosts_.size() > size_t{2} * max_host_count) {
    hosts_.clear();
    reset_time_ = now;
  }
  DEBUG_ONLY(check_invariants());
  return hosts_[host_id];
}

void GhostWriteGuard::record_suspect(const IoRequest& request, TimePoint now) {
  HostWrites& host = get_host(request.host_id, now);
  host.last_suspect_time = now;
  const auto suspect = std::ranges::find_if(host.suspects, [&](const Suspect& candidate) {
    return candidate.write.matches_request(request);
  });
  if (suspect != host.suspects.end()) {
    suspect->expiry_time = now + suspect_retention;
  } else if (host.suspects.size() < max_suspect_count * (is_conditional(request) ? 2 : 1)) {
    host.suspects.push_back(
        {.write = Write::from_request(request, now), .expiry_time = now + suspect_retention});
  }
}

void GhostWriteGuard::record_write(const IoRequest& request, TimePoint now) {
  HostWrites& host = get_host(request.host_id, now);
  std::erase_if(host.suspects, [&](const Suspect& suspect) { return now >= suspect.expiry_time; });
  for (Suspect& suspect : host.suspects) {
    if (suspect.write.conflicts_with(request)) {
      suspect.last_conflict_time = now;
    }
  }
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
  write = Write::from_request(request, now);
}

void GhostWriteGuard::check_invariants() const {
  DCHECK_LE(hosts_.size(), size_t{2} * max_host_count + 1);
}

}  // namespace dyad
