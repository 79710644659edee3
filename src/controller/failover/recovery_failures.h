#pragma once

#include <set>

#include "controller/datapath/assignment/assignment.h"
#include "controller/failover/array_state.h"

namespace dyad {

// The volumes that this boot has failed to take over, and that no takeover has recovered since.
class RecoveryFailures {
 public:
  // Adds the failures in `report`, and drops those of volumes that are deleted or were recovered.
  void update(const ArrayState& state, const ShardReport& report, TimePoint now) {
    for (const VolumeProgress& progress : report.volumes) {
      if (progress.milestone == Milestone::recovery_failed) {
        failures_[progress.volume_id] = {
            .established_epoch =
                state.volumes.at(progress.volume_id).record.get_established_epoch(),
            .time = now,
            .damaged_journal_lsn = progress.damaged_journal_lsn};
      }
    }
    std::erase_if(failures_, [&](const auto& entry) {
      const auto volume = state.volumes.find(entry.first);
      return volume == state.volumes.end() ||
             volume->second.record.get_established_epoch() != entry.second.established_epoch;
    });
  }

  // Returns the volumes that the partner should try before this controller tries again.
  std::set<VolumeId> list_deferred_volumes(TimePoint now) const {
    return list_failures_after(now - retry_delay);
  }
  // Returns the volumes for whose retry no other volume should be handed over.
  std::set<VolumeId> list_recently_failed_volumes(TimePoint now) const {
    return list_failures_after(now - handover_retry_delay);
  }

  // Returns the first damaged record that the volume's last replay found, or 0.
  Lsn get_damaged_journal_lsn(VolumeId volume_id) const {
    const auto entry = failures_.find(volume_id);
    return entry != failures_.end() ? entry->second.damaged_journal_lsn : 0;
  }

 private:
  static constexpr Duration retry_delay = 5s;
  static constexpr Duration handover_retry_delay = 1min;

  struct Failure {
    Epoch established_epoch = 0;
    TimePoint time;
    Lsn damaged_journal_lsn = 0;
  };

  std::set<VolumeId> list_failures_after(TimePoint time) const {
    std::set<VolumeId> volume_ids;
    for (const auto& [volume_id, failure] : failures_) {
      if (failure.time > time) {
        volume_ids.insert(volume_id);
      }
    }
    return volume_ids;
  }

  std::map<VolumeId, Failure> failures_;
};

}  // namespace dyad
