// The recovery record says where a volume's log is. It is the value of the volume's reservation, so
// it changes atomically with ownership. checkpoint_lsn is the reservation's marker.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <string>
#include <vector>

#include "common/base/ids.h"
#include "common/base/status.h"

namespace dyad {

constexpr Epoch first_epoch = 1;
constexpr uint64_t conversion_end_cursor = UINT64_MAX;

// Which sinks must hold a record, besides the owner's cache, before it is committed.
enum class VolumeMode : uint32_t {
  mirrored = 1,   // The partner's cache.
  solo = 2,       // The journal.
  journaled = 3,  // Both, because a cache has no battery. Format level 3.
};
std::string_view to_string(VolumeMode mode);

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
  // Outside `mirrored`, the journal holds every committed record that is at or above this LSN and
  // above the checkpoint. The listed caches hold the records below it. Only a repair lowers it.
  Lsn journal_start_lsn = 1;
  // Ascending, and never empty. A takeover copies every volume's record several times.
  absl::InlinedVector<EpochStart, 4> epoch_starts;
  // Format level 3: the home area's allocation map and checksum table are in use.
  bool has_home_map = false;
  // Format level 3: the journal is in the pool instead of the volume's ring. False in `mirrored`.
  bool uses_journal_pool = false;
  // Format level 4, in a conversion: its target has the pages below this index, and those of all
  // records up to the checkpoint. With 0, nothing is known of the target.
  uint64_t conversion_cursor = 0;

  bool operator==(const RecoveryRecord&) const = default;

  bool has_partner() const { return mode != VolumeMode::solo; }
  bool has_journal() const { return mode != VolumeMode::mirrored; }
  // Returns the lowest format level that can store this record.
  uint32_t get_format_level() const {
    if (conversion_cursor != 0) {
      return 4;
    }
    return mode == VolumeMode::journaled || has_home_map || uses_journal_pool ? 3 : 1;
  }
  // Returns the latest epoch whose takeover completed.
  Epoch get_established_epoch() const { return static_cast<Epoch>(epoch_starts.back().epoch); }
  bool lists_cache(CacheId cache_id) const {
    return cache_ids[0] == cache_id || cache_ids[1] == cache_id;
  }
  // Returns whether the drives alone hold every committed write (safety rule 6).
  bool is_complete_on_drives(Lsn checkpoint_lsn) const {
    return has_journal() && checkpoint_lsn + 1 >= journal_start_lsn;
  }
  // Returns whether a recovery with data loss has made another cache the only valid copy of the
  // records below journal_start_lsn. Only such a recovery lists one cache twice.
  bool excludes_cache(CacheId cache_id, Lsn checkpoint_lsn) const {
    return cache_ids[0] == cache_ids[1] && cache_ids[0] != 0 && cache_ids[0] != cache_id &&
           !is_complete_on_drives(checkpoint_lsn);
  }
  // Returns whether a later epoch began at or below `lsn`, which voids the record (safety rule 7).
  bool is_cut_off(Epoch epoch, Lsn lsn) const;
  // Returns the epoch of the log's record at `lsn`, or 0 if it precedes all of epoch_starts.
  Epoch find_epoch(Lsn lsn) const;

  // Also drops the entries that can no longer affect a record above the checkpoint.
  void begin_epoch(Epoch epoch, Lsn first_lsn, Lsn checkpoint_lsn);
};

std::string encode_recovery_record(const RecoveryRecord& record);
StatusOr<RecoveryRecord> decode_recovery_record(std::string_view encoded);

}  // namespace dyad
