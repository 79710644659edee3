#include "controller/failover/cache_comparison.h"

namespace dyad {
namespace {

// A controller that boots alone must still serve within the pause limit.
constexpr Duration absent_partner_timeout = 500ms;
constexpr Duration booting_partner_timeout = 1s;

// A replay frees the cache's last records if records that are only in the journal supersede them.
// The cache file then ends below evidence that the partner posted before that takeover.
bool may_have_replayed_journal(const VolumeState& volume, Slot slot) {
  return volume.record.has_journal() && volume.reservation.holder_slot == slot;
}

Status check_required_lsns(const ArrayState& state, const Observations& self,
                           const wire::ControllerReport& partner) {
  const wire::CacheEvidence& evidence = partner.cache_evidence();
  const int entry_count = std::min(evidence.volume_ids_size(), evidence.required_lsns_size());
  for (int index = 0; index < entry_count; ++index) {
    const auto volume = state.volumes.find(evidence.volume_ids(index));
    if (volume == state.volumes.end() || !volume->second.record.lists_cache(self.cache_id) ||
        !volume->second.record.lists_cache(partner.cache_id()) ||
        may_have_replayed_journal(volume->second, self.slot)) {
      continue;
    }
    const VolumeProgress& progress = self.progress.at(volume->first);
    if (!progress.is_cache_damaged && progress.last_lsn < evidence.required_lsns(index)) {
      return make_error(
          StatusCode::kDataLoss,
          "it is an old copy: volume {} has last_lsn={}, but the partner's cache requires {}",
          volume->first, progress.last_lsn, evidence.required_lsns(index));
    }
  }
  return {};
}

}  // namespace

Status CacheComparison::compare_caches(const ArrayState& state, const Observations& self,
                                       const wire::ControllerReport& partner, bool is_partner_live,
                                       TimePoint now) {
  if (!start_time_) {
    start_time_ = now;
    record_inherited_volumes(state, self);
  }
  std::erase_if(volumes_, [&](const auto& entry) {
    const auto volume = state.volumes.find(entry.first);
    return volume == state.volumes.end() ||
           volume->second.record.session_id != entry.second.session_id;
  });
  if (!is_waiting_) {
    return {};
  }
  const bool has_all_evidence =
      partner.has_cache_evidence() &&
      std::ranges::count(partner.cache_evidence().volume_ids(), truncated_evidence_id) == 0;
  is_waiting_ = !volumes_.empty() && !has_all_evidence &&
                now < (is_partner_live ? *start_time_ + booting_partner_timeout
                                       : partner_wait_start_time_ + absent_partner_timeout);
  return check_required_lsns(state, self, partner);
}

void CacheComparison::record_inherited_volumes(const ArrayState& state, const Observations& self) {
  for (const auto& [volume_id, volume] : state.volumes) {
    if (volume.record.mode != VolumeMode::mirrored) {
      continue;
    }
    const VolumeProgress& progress = self.progress.at(volume_id);
    const bool was_owner = volume.record.cache_ids[0] == self.cache_id;
    const Lsn lsn = was_owner ? progress.commit_lsn : progress.last_lsn;
    const bool is_evidence = volume.record.lists_cache(self.cache_id) &&
                             !progress.is_cache_damaged && lsn > volume.get_checkpoint_lsn();
    volumes_[volume_id] = {.session_id = volume.record.session_id,
                           .required_lsn = is_evidence ? lsn : 0};
  }
}

std::set<VolumeId> CacheComparison::list_unverified_volumes() const {
  std::set<VolumeId> volume_ids;
  if (is_waiting_) {
    for (const auto& [volume_id, volume] : volumes_) {
      volume_ids.insert(volume_id);
    }
  }
  return volume_ids;
}

void CacheComparison::add_evidence(wire::ControllerReport& report) const {
  for (const auto& [volume_id, volume] : volumes_) {
    wire::CacheEvidence& evidence =
        *report.mutable_cache_evidence();  // Even if empty, it ends a wait.
    if (volume.required_lsn != 0) {
      evidence.add_volume_ids(volume_id);
      evidence.add_required_lsns(volume.required_lsn);
    }
  }
}

}  // namespace dyad
