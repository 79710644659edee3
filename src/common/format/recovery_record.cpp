#include "common/format/recovery_record.h"

#include <algorithm>

#include "common/base/bytes.h"
#include "common/format/lsn_limit.h"

namespace dyad {
namespace {

// Version 2 adds the mode `journaled` and the flags. A record that needs neither has version 1, so
// firmware for the lower format levels can read it. Version 3 adds conversion_cursor.
constexpr uint16_t cursor_version = 3;

uint16_t get_stored_version(const RecoveryRecord& record) {
  if (record.conversion_cursor != 0) {
    return cursor_version;
  }
  return record.get_format_level() >= 3 ? 2 : 1;
}

constexpr uint16_t home_map_flag = 1;
constexpr uint16_t journal_pool_flag = 2;

uint16_t get_stored_flags(const RecoveryRecord& record) {
  return (record.has_home_map ? home_map_flag : 0) |
         (record.uses_journal_pool ? journal_pool_flag : 0);
}

// The cursor follows it in cursor_version, and then the EpochStart entries.
struct StoredHeader {
  uint16_t version;
  uint16_t flags;
  VolumeMode mode;
  std::array<CacheId, 2> cache_ids;  // In `mirrored`, the owner's is first.
  SessionId session_id;
  Lsn journal_start_lsn;
};

}  // namespace

std::string_view to_string(VolumeMode mode) {
  constexpr std::array names{"mirrored", "solo", "journaled"};
  return names.at(static_cast<size_t>(mode) - 1);
}

bool RecoveryRecord::is_cut_off(Epoch epoch, Lsn lsn) const {
  return std::ranges::any_of(epoch_starts, [&](const EpochStart& start) {
    return start.epoch > epoch && start.first_lsn <= lsn;
  });
}

Epoch RecoveryRecord::find_epoch(Lsn lsn) const {
  const auto next = std::ranges::upper_bound(epoch_starts, lsn, {}, &EpochStart::first_lsn);
  return next == epoch_starts.begin() ? 0 : static_cast<Epoch>(std::prev(next)->epoch);
}

void RecoveryRecord::begin_epoch(Epoch epoch, Lsn first_lsn, Lsn checkpoint_lsn) {
  while (!epoch_starts.empty() && epoch_starts.back().first_lsn >= first_lsn) {
    epoch_starts.pop_back();
  }
  epoch_starts.push_back({.epoch = epoch, .first_lsn = first_lsn});
  while (epoch_starts.size() > 1 && epoch_starts[1].first_lsn <= checkpoint_lsn + 1) {
    epoch_starts.erase(epoch_starts.begin());
  }
}

std::string encode_recovery_record(const RecoveryRecord& record) {
  const StoredHeader header{.version = get_stored_version(record),
                            .flags = get_stored_flags(record),
                            .mode = record.mode,
                            .cache_ids = record.cache_ids,
                            .session_id = record.session_id,
                            .journal_start_lsn = record.journal_start_lsn};
  std::string encoded(view_text(view_struct(header)));
  if (header.version == cursor_version) {
    encoded.append(view_text(view_struct(record.conversion_cursor)));
  }
  return encoded.append(view_text(std::as_bytes(std::span(record.epoch_starts))));
}

StatusOr<RecoveryRecord> decode_recovery_record(std::string_view encoded) {
  Bytes input = view_bytes(encoded);
  const auto header = take_struct<StoredHeader>(input);
  const std::optional<uint64_t> cursor =
      header && header->version == cursor_version ? take_struct<uint64_t>(input) : 0;
  if (!header || !cursor || input.empty() || input.size() % sizeof(EpochStart) != 0) {
    return make_input_error("recovery record has an invalid size of {} bytes", encoded.size());
  }
  RecoveryRecord record{.mode = header->mode,
                        .cache_ids = header->cache_ids,
                        .session_id = header->session_id,
                        .journal_start_lsn = header->journal_start_lsn,
                        .has_home_map = (header->flags & home_map_flag) != 0,
                        .uses_journal_pool = (header->flags & journal_pool_flag) != 0,
                        .conversion_cursor = *cursor};
  if (header->version != get_stored_version(record) || header->flags != get_stored_flags(record) ||
      header->mode < VolumeMode::mirrored || header->mode > VolumeMode::journaled ||
      header->journal_start_lsn == 0 || header->journal_start_lsn > lsn_limit) {
    return make_input_error(
        "unsupported recovery record: version={} flags={} mode={} journal_start_lsn={}",
        header->version, header->flags, static_cast<uint32_t>(header->mode),
        header->journal_start_lsn);
  }
  for (EpochStart previous; const auto start = take_struct<EpochStart>(input); previous = *start) {
    if (start->epoch <= previous.epoch || start->epoch > UINT32_MAX ||
        start->first_lsn <= previous.first_lsn || start->first_lsn > lsn_limit) {
      return make_input_error("recovery record has epoch={} first_lsn={} out of order or range",
                              start->epoch, start->first_lsn);
    }
    record.epoch_starts.push_back(*start);
  }
  return record;
}

}  // namespace dyad
