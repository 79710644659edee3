// The steps of one volume's reservation. For a volume in the store, partition_planner.h decides
// which of them may happen.
#pragma once

#include "controller/failover/transition.h"

namespace dyad {

class VolumePlanner {
 public:
  // Both arguments must outlive the planner.
  VolumePlanner(const ArrayState& state, const Observations& observations);

  std::optional<Transition::Step> choose_step(const VolumeState& volume) const;
  // Returns whether the holder, which is not this boot, may be fenced.
  bool should_take_over(const VolumeState& volume) const;
  // Returns `fenced`, `released` or nothing, for a volume whose holder may be fenced.
  std::optional<Transition::Step> choose_takeover_step(const VolumeState& volume) const;
  void add_step(Transition::Step step, const VolumeState& volume, Transition& transition) const;

 private:
  const VolumeProgress& get_progress(const VolumeState& volume) const {
    return self_.progress.at(volume.config->id());
  }
  VolumeState apply_step(Transition::Step step, VolumeState volume) const;
  void change_mode(VolumeState& volume, VolumeMode mode, const VolumeProgress& progress) const;
  bool has_lost_partner(const VolumeState& volume) const;
  bool has_listed_cache(const VolumeState& volume, const VolumeProgress& progress) const;
  bool is_eligible(const VolumeState& volume, const VolumeProgress& progress) const;

  const ArrayState& state_;
  const Observations& self_;
  const VolumeMode paired_mode_;
  SessionId lost_session_id_ = 0;
};

// Returns the holder for a new reservation. Two empty logs are in sync, so in a session it can
// start where it belongs.
Holder choose_first_holder(const wire::ArrayConfig& config, Slot preferred_slot,
                           const Observations& self);

// Returns the first reservation of a volume of `config`, whose log starts above `initial_lsn`.
Reservation make_volume_reservation(const ArrayState& state, const wire::ArrayConfig& config,
                                    const wire::VolumeConfig& volume_config,
                                    const Observations& self, Holder holder, Lsn initial_lsn);

}  // namespace dyad
