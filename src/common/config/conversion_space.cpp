#include "common/config/conversion_space.h"

#include <algorithm>

#include "common/format/journal_pool_layout.h"
#include "common/format/metadata_layout.h"

namespace dyad {
namespace {

// compute_required_drive_bytes, without its cost for each volume.
class StoreDemand {
 public:
  explicit StoreDemand(const wire::ArrayConfig& config)
      : fixed_bytes_(compute_required_drive_bytes(config, 0)),
        ratio_(static_cast<double>(compute_required_drive_bytes(config, tib) - fixed_bytes_) /
               tib) {}

  uint64_t get_added_bytes(uint64_t data_bytes) const {
    return static_cast<uint64_t>(ratio_ * static_cast<double>(data_bytes));
  }
  uint64_t get_total_bytes(uint64_t data_bytes) const {
    return fixed_bytes_ + get_added_bytes(data_bytes);
  }

 private:
  const uint64_t fixed_bytes_;
  const double ratio_;
};

// What the two layouts take of each drive, as volumes are copied and switched.
class SpaceLedger {
 public:
  SpaceLedger(const wire::ArrayConfig& config, const DataUsage& usage,
              ConversionDirection direction)
      : demand_(config), usage_(usage), direction_(direction), store_bytes_(usage.store_bytes) {
    home_bytes_ = direction == ConversionDirection::to_home
                      ? compute_pool_drive_bytes(config)
                      : get_extent_bytes(config.journal_pool().extents());
    for (const wire::VolumeConfig& volume : config.volumes()) {
      home_bytes_ += get_extent_bytes(volume);
      stored_size_bytes_ += is_served_from_store(volume) ? volume.size_bytes() : 0;
    }
  }

  void copy_volume(const wire::VolumeConfig& volume) {
    if (direction_ == ConversionDirection::to_store) {
      store_bytes_ += usage_.get_uncopied_bytes(volume);
    } else if (is_in_store(volume)) {
      home_bytes_ += compute_home_drive_bytes(volume);
    }
    peak_bytes_ = std::max(peak_bytes_, home_bytes_ + demand_.get_total_bytes(store_bytes_));
  }

  // A volume in the store is taken to be as full as the average.
  void switch_volume(const wire::VolumeConfig& volume) {
    if (direction_ == ConversionDirection::to_store) {
      home_bytes_ -= get_extent_bytes(volume);
      return;
    }
    store_bytes_ =
        static_cast<uint64_t>(static_cast<unsigned __int128>(store_bytes_) *
                              (stored_size_bytes_ - volume.size_bytes()) / stored_size_bytes_);
    stored_size_bytes_ -= volume.size_bytes();
  }

  uint64_t get_peak_bytes() const { return peak_bytes_; }

 private:
  const StoreDemand demand_;
  const DataUsage& usage_;
  const ConversionDirection direction_;
  uint64_t store_bytes_;
  uint64_t stored_size_bytes_ = 0;  // Of the volumes that are served from the store.
  uint64_t home_bytes_ = 0;
  uint64_t peak_bytes_ = 0;
};

}  // namespace

uint64_t DataUsage::get_uncopied_bytes(const wire::VolumeConfig& volume) const {
  const auto entry = uncopied_bytes.find(volume.id());
  return entry != uncopied_bytes.end() ? entry->second : volume.size_bytes();
}

uint64_t compute_home_drive_bytes(const wire::VolumeConfig& volume) {
  return is_in_store(volume)
             ? get_required_extent_bytes(volume.size_bytes(), volume.journal_record_capacity()) +
                   get_redundant_metadata_bytes(volume.size_bytes())
             : get_extent_bytes(volume);
}

uint64_t compute_pool_drive_bytes(const wire::ArrayConfig& config) {
  return all_slots.size() *
         JournalPoolLayout::choose(config.cache_bytes(), config.shard_count()).get_extent_bytes();
}

// In the store, a block takes at most three times its size, with five devices.
bool is_conversion_space_scarce(const wire::ArrayConfig& config, uint64_t drive_bytes) {
  constexpr uint64_t max_growth_factor = 4;
  uint64_t extent_bytes = 0;
  for (const wire::VolumeConfig& volume : config.volumes()) {
    extent_bytes += get_extent_bytes(volume);
  }
  return extent_bytes > 0 && (config.has_store() || max_growth_factor * extent_bytes > drive_bytes);
}

// Into the store, the volumes that free more than they take go first, the emptiest ahead. The
// others, and all in a rollback, go while the most is free: the largest first.
std::vector<int> list_conversion_order(const wire::ArrayConfig& config, const DataUsage& usage,
                                       ConversionDirection direction) {
  const StoreDemand demand(config);
  std::vector<std::tuple<bool, uint64_t, int>> ranks;
  for (int index = 0; index < config.volumes_size(); ++index) {
    const wire::VolumeConfig& volume = config.volumes(index);
    if (!needs_conversion(volume, direction) || is_converting(volume)) {
      continue;
    }
    const uint64_t home_bytes = compute_home_drive_bytes(volume);
    const uint64_t added_bytes = demand.get_added_bytes(usage.get_uncopied_bytes(volume));
    const bool frees_space =
        direction == ConversionDirection::to_store && added_bytes <= home_bytes;
    ranks.emplace_back(!frees_space, frees_space ? added_bytes : UINT64_MAX - home_bytes, index);
  }
  std::ranges::sort(ranks);
  std::vector<int> indexes;
  indexes.reserve(ranks.size());
  for (const auto& rank : ranks) {
    indexes.push_back(std::get<int>(rank));
  }
  return indexes;
}

uint64_t compute_missing_bytes(const wire::ArrayConfig& config, const DataUsage& usage,
                               ConversionDirection direction) {
  SpaceLedger ledger(config, usage, direction);
  for (const auto step : {&SpaceLedger::copy_volume, &SpaceLedger::switch_volume}) {
    for (const wire::VolumeConfig& volume : config.volumes()) {
      if (get_copy_direction(volume) == direction) {
        (ledger.*step)(volume);
      }
    }
  }
  for (const int index : list_conversion_order(config, usage, direction)) {
    ledger.copy_volume(config.volumes(index));
    ledger.switch_volume(config.volumes(index));
  }
  return subtract_saturating(ledger.get_peak_bytes(), config.store().drive_bytes()) * drive_count;
}

}  // namespace dyad
