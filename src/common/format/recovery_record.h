// The recovery record says where a volume's log is. It is the value of the volume's reservation, so
// it changes atomically with ownership. checkpoint_lsn is the reservation's marker.
#pragma once

#include <array>
#include <string>
#include <vector>

#include "common/base/ids.h"
#include "common/base/status.h"

namespace dyad {

constexpr Epoch first_epoch = 1;

enum class VolumeMode : uint32_t { mirrored = 1, solo = 2 };

struct EpochStart {
  uint64_t epoch = 0;
  Lsn first_lsn = 0;

  bool operator==(const EpochStart&) const = default;
};

struct RecoveryRecord {
  VolumeMode mode = VolumeMode::solo;
  // The caches that were in sync at the last cutover, and the mirror session that joined them.
  std::array<CacheId, 2> cache_ids{};
  SessionId session_id = 0;
  // In solo, the journal holds every committed record that is at or above this LSN and above the
  // checkpoint. The listed caches hold the records below it.
  Lsn journal_start_lsn = 1;
  std::vector<EpochStart> epoch_starts;  // Ascending, and never empty.

  bool operator==(const RecoveryRecord&) const = default;

  // Returns the latest epoch whose takeover completed.
  Epoch get_established_epoch() const { return static_cast<Epoch>(epoch_starts.back().epoch); }
  bool lists_cache(CacheId cache_id) const {
    return cache_ids[0] == cache_id || cache_ids[1] == cache_id;
  }
  // Returns whether the drives alone hold every committed write (safety rule 6).
  bool is_complete_on_drives(Lsn checkpoint_lsn) const {
    return mode == VolumeMode::solo && checkpoint_lsn + 1 >= journal_start_lsn;
  }
  // Returns whether a later epoch began at or below `lsn`, which voids the record (safety rule 7).
  bool is_cut_off(Epoch epoch, Lsn lsn) const;

  // Also drops the entries that can no longer affect a record above the checkpoint.
  void begin_epoch(Epoch epoch, Lsn first_lsn, Lsn checkpoint_lsn);
};

std::string encode_recovery_record(const RecoveryRecord& record);
StatusOr<RecoveryRecord> decode_recovery_record(std::string_view encoded);

}  // namespace dyad
