// The part of the configuration that governs a volume's requests.
#pragma once

#include "common/format/features.h"
#include "common/reservations/state.h"
#include "controller/datapath/guards/revocations.h"

namespace dyad {

// 0: no limit.
struct RateLimits {
  uint64_t operations_per_second = 0;
  uint64_t bytes_per_second = 0;

  bool operator==(const RateLimits&) const = default;
};

struct VolumePolicy {
  uint32_t format_level = 1;  // Of new records.
  RateLimits limits;
  // These two apply to the shard's whole mirror link. See RecordWindows::set_backlog_share.
  uint32_t resync_window_record_count = 64;
  bool may_resync_window_grow = true;
  HostReservations reservations;
  Revocations revocations;

  bool allows_pattern_records() const {
    return has_feature(format_level, Feature::pattern_records);
  }
};

// An owner's request to replace its volume's encoded host reservations in the configuration.
struct ReservationChange {
  VolumeId volume_id = 0;
  Epoch epoch = 0;
  InitiatorId initiator;
  uint64_t access_generation = 0;
  std::string expected_state;
  std::string new_state;
  // It runs only once the outcome is known, and with `ok` only after the shard has the new policy.
  Callback<void(IoStatus)> on_done;
};

}  // namespace dyad
