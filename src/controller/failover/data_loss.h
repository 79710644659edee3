// The one exception to safety rule 6: with an administrator's consent, a cache that lacks
// acknowledged writes takes over a volume. It keeps whatever the journal and that cache still hold.
#pragma once

#include "controller/failover/array_state.h"

namespace dyad {

// The fence raises the epoch, so a consent applies to one takeover.
inline bool has_data_loss_consent(const VolumeState& volume, CacheId cache_id) {
  const wire::DataLossConsent& consent = volume.config->data_loss_consent();
  return consent.epoch() == volume.reservation.epoch && consent.cache_id() == cache_id;
}

// Damage is found by a takeover, so only a consent given after a failed one covers it. That consent
// applies to each further attempt until one completes.
inline bool has_journal_loss_consent(const VolumeState& volume, CacheId cache_id) {
  const wire::DataLossConsent& consent = volume.config->data_loss_consent();
  return consent.epoch() > volume.record.get_established_epoch() &&
         consent.epoch() < volume.reservation.epoch && consent.cache_id() == cache_id;
}

// Edits the recovery record to say that only `cache_id` holds the log up to `last_lsn`. No replay
// then meets the damage again, and no other cache can bring the lost records back.
inline void abandon_damaged_journal(VolumeState& volume, CacheId cache_id, Lsn last_lsn) {
  volume.record.journal_start_lsn = last_lsn + 1;
  volume.record.cache_ids = {cache_id, cache_id};
  volume.record.conversion_cursor = 0;  // The two sides may have different parts of what is lost.
}

// Edits the recovery record to say that `cache_id` holds everything that the drives lack. The mode
// becomes `solo`, so the takeover replays the journal and continues its LSNs.
inline void abandon_lost_records(VolumeState& volume, CacheId cache_id) {
  // A mirrored log's length is unknown. The new log starts above any LSN that it can have reached,
  // so that the next checkpoint releases the old records if a lost cache file reappears.
  constexpr Lsn lsn_gap = Lsn{1} << 48;
  if (volume.record.mode == VolumeMode::mirrored) {
    // The checkpoint may not have passed the gap of an earlier recovery.
    volume.record.journal_start_lsn =
        std::max(volume.get_checkpoint_lsn(), volume.record.journal_start_lsn - 1) + lsn_gap;
  }
  volume.record.mode = VolumeMode::solo;
  volume.record.cache_ids = {cache_id, cache_id};
  volume.record.conversion_cursor = 0;  // The two sides may have different parts of what is lost.
}

// Returns an upper bound of the number of records that only the listed caches hold. In `mirrored`,
// the drives give none.
inline std::optional<uint64_t> count_cache_only_records(const VolumeState& volume) {
  if (volume.record.mode == VolumeMode::mirrored) {
    return std::nullopt;
  }
  return subtract_saturating(volume.record.journal_start_lsn - 1, volume.get_checkpoint_lsn());
}

}  // namespace dyad
