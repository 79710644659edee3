#include "common/format/recovery_record.h"

#include <algorithm>

#include "common/base/bytes.h"
#include "common/format/lsn_limit.h"

namespace dyad {
namespace {

constexpr uint32_t record_version = 1;

// EpochStart entries follow it.
struct StoredHeader {
  uint32_t version;
  VolumeMode mode;
  std::array<CacheId, 2> cache_ids;  // In `mirrored`, the owner's is first.
  SessionId session_id;
  Lsn journal_start_lsn;
};

}  // namespace

bool RecoveryRecord::is_cut_off(Epoch epoch, Lsn lsn) const {
  return std::ranges::any_of(epoch_starts, [&](const EpochStart& start) {
    return start.epoch > epoch && start.first_lsn <= lsn;
  });
}

void RecoveryRecord::begin_epoch(Epoch epoch, Lsn first_lsn, Lsn checkpoint_lsn) {
  std::erase_if(epoch_starts,
                [&](const EpochStart& start) { return start.first_lsn >= first_lsn; });
  epoch_starts.push_back({.epoch = epoch, .first_lsn = first_lsn});
  while (epoch_starts.size() > 1 && epoch_starts[1].first_lsn <= checkpoint_lsn + 1) {
    epoch_starts.erase(epoch_starts.begin());
  }
}

std::string encode_recovery_record(const RecoveryRecord& record) {
  const StoredHeader header{.version = record_version,
                            .mode = record.mode,
                            .cache_ids = record.cache_ids,
                            .session_id = record.session_id,
                            .journal_start_lsn = record.journal_start_lsn};
  std::string encoded(view_text(view_struct(header)));
  return encoded.append(view_text(std::as_bytes(std::span(record.epoch_starts))));
}

StatusOr<RecoveryRecord> decode_recovery_record(std::string_view encoded) {
  Bytes input = view_bytes(encoded);
  const auto header = take_struct<StoredHeader>(input);
  if (!header || input.empty() || input.size() % sizeof(EpochStart) != 0) {
    return make_input_error("recovery record has an invalid size of {} bytes", encoded.size());
  }
  if (header->version != record_version || header->journal_start_lsn == 0 ||
      header->journal_start_lsn > lsn_limit ||
      (header->mode != VolumeMode::mirrored && header->mode != VolumeMode::solo)) {
    return make_input_error("unsupported recovery record: version={} mode={} journal_start_lsn={}",
                            header->version, static_cast<uint32_t>(header->mode),
                            header->journal_start_lsn);
  }
  RecoveryRecord record{.mode = header->mode,
                        .cache_ids = header->cache_ids,
                        .session_id = header->session_id,
                        .journal_start_lsn = header->journal_start_lsn};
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
