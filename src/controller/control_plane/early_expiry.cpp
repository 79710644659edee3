#include "controller/control_plane/early_expiry.h"

#include "common/base/units.h"
#include "common/config/retention_edits.h"
#include "common/config/snapshot_rules.h"
#include "controller/control_plane/pool_space.h"

namespace dyad {
namespace {

constexpr size_t max_early_expiry_count = 64;  // In one transaction.
// How long the expected bytes count: the second applies with under 2% free.
constexpr Duration merge_timeout = 10min;
constexpr Duration urgent_merge_timeout = 10s;

uint64_t get_expected_bytes(const ArrayView& view, const PoolSpace& pool) {
  const wire::EarlyExpiries& expiries = view.config->store().early_expiries();
  const bool is_urgent = pool.merged_bytes > pool.usable_bytes / 100 * 98;
  if (1us * subtract_saturating(view.retention_time_us, expiries.last_time_us()) >=
      (is_urgent ? urgent_merge_timeout : merge_timeout)) {
    return 0;
  }
  return subtract_saturating(expiries.expected_bytes(),
                             subtract_saturating(expiries.merged_bytes(), pool.merged_bytes));
}

// Returns the pool as it will be once the merges have caught up.
PoolSpace predict_pool_space(const ArrayView& view) {
  PoolSpace pool = measure_pool_space(view);
  pool.merged_bytes = subtract_saturating(pool.merged_bytes, get_expected_bytes(view, pool));
  return pool;
}

// The expectation must not outlive its cause, or it would delay the next round.
bool has_expectation_ended(const ArrayView& view) {
  const PoolSpace pool = measure_pool_space(view);
  const bool has_all_figures = std::ranges::all_of(
      view.volumes, [](const auto& entry) { return entry.second.owner.has_value(); });
  return view.config->store().early_expiries().expected_bytes() > 0 && has_all_figures &&
         !pool.is_nearly_full();
}

// Returns nullopt if it has not been measured. With clones, it is only an estimate.
std::optional<uint64_t> estimate_freed_bytes(const ArrayView& view, wire::ArrayConfig& config,
                                             const EarlyExpiry& expiry) {
  if (const wire::VolumeConfig* volume = find_stored_volume(config, expiry.volume_id)) {
    const VolumeUsage* usage = view.space->find_volume(volume->id());
    const FamilyUsage* family = view.space->find_family(volume->family_id());
    if (usage == nullptr || family == nullptr) {
      return std::nullopt;
    }
    return family->volumes.size() == 1 ? family->stored_bytes : usage->referenced_bytes;
  }
  const wire::Snapshot snapshot =
      load_snapshot(*view.records, expiry.snapshot_id).value_or(wire::Snapshot());
  std::optional<uint64_t> freed_bytes;
  for (const wire::SnapshotMember& member : snapshot.members()) {
    const wire::VolumeConfig* volume = find_stored_volume(config, member.volume_id());
    if (const VersionUsage* usage =
            volume != nullptr ? view.space->find_version(volume->family_id(), member.version_id())
                              : nullptr) {
      freed_bytes = freed_bytes.value_or(0) + usage->used_bytes;
    }
  }
  return freed_bytes;
}

}  // namespace

Status check_space_for_snapshot(const ArrayView& view) {
  if (const PoolSpace pool = measure_pool_space(view); pool.is_nearly_full()) {
    return make_error(StatusCode::kResourceExhausted,
                      "under 5% of the pool's {} is free, so it takes no new snapshot",
                      format_size(pool.usable_bytes));
  }
  return {};
}

bool is_early_expiry_due(const ArrayView& view) {
  return has_expectation_ended(view) ||
         (predict_pool_space(view).is_nearly_full() && !view.space->get_families().empty() &&
          !list_early_expiries(*view.config, *view.records, 1).empty());
}

Status apply_early_expiry(const ArrayView& view, wire::ArrayConfig& config, RecordEditor& records) {
  if (!is_early_expiry_due(view)) {
    return make_error(StatusCode::kAborted, "no early expiry is due");
  }
  const PoolSpace pool = measure_pool_space(view);
  const uint64_t excess_bytes =
      subtract_saturating(pool.merged_bytes, pool.usable_bytes / 100 * 94);
  uint64_t expected_bytes = 0;
  if (pool.is_nearly_full()) {
    expected_bytes = get_expected_bytes(view, pool);
    for (const EarlyExpiry& expiry :
         list_early_expiries(config, *view.records, max_early_expiry_count)) {
      const std::optional<uint64_t> freed_bytes = estimate_freed_bytes(view, config, expiry);
      expire_early(config, records, expiry);
      expected_bytes += freed_bytes.value_or(0);
      if (!freed_bytes || expected_bytes >= excess_bytes) {
        break;
      }
    }
  }
  wire::EarlyExpiries& expiries = *config.mutable_store()->mutable_early_expiries();
  expiries.set_expected_bytes(expected_bytes);
  expiries.set_merged_bytes(pool.merged_bytes);
  return {};
}

}  // namespace dyad
