#include "common/config/conversion_edits.h"

#include <algorithm>

#include "common/base/check.h"
#include "common/base/units.h"
#include "common/config/feature_use.h"
#include "common/config/stored_config.h"
#include "common/format/features.h"
#include "common/protocol/enclosure.pb.h"

namespace dyad {
namespace {

// The enclosure still has the drives' sizes and incarnations from before a rollback.
void adopt_drive_use(const wire::DriveUse& use, wire::StoreConfig& store) {
  for (int index = 0; index + 1 < use.drive_sizes_size(); ++index) {
    store.add_former_drive_bytes(use.drive_sizes(index));
  }
  for (int index = 0; index < std::min(use.drives_size(), store.drives_size()); ++index) {
    store.mutable_drives(index)->set_incarnation(use.drives(index).incarnation());
  }
}

Status check_extents_below(const wire::ArrayConfig& config, uint64_t drive_bytes) {
  const std::vector<Extent> extents = list_allocated_extents(config);
  if (extents.empty() || extents.back().offset_bytes + extents.back().length_bytes <= drive_bytes) {
    return {};
  }
  return make_error(StatusCode::kResourceExhausted,
                    "extents occupy the end of the drives, behind {}, which the enclosure needs "
                    "for the copies of its store",
                    format_size(drive_bytes));
}

void drop_extents(wire::VolumeConfig& volume) {
  volume.set_layout(wire::VolumeConfig::STORE);
  volume.clear_extents();
  volume.clear_metadata_extents();
  volume.clear_predates_map();
}

void drop_family(wire::ArrayConfig& config, wire::VolumeConfig& volume) {
  volume.set_layout(wire::VolumeConfig::HOME);
  volume.clear_family_id();
  volume.clear_version_id();
  volume.clear_was_converted();
  volume.clear_lock_expiry_time_us();
  volume.clear_origin_version_id();
  volume.clear_restore_count();
  volume.clear_last_restore();
  volume.clear_clone_source();
  remove_unused_families(config);
}

wire::VolumeConfig& get_converting_volume(wire::ArrayConfig& config, VolumeId volume_id) {
  const auto volume =
      std::ranges::find(*config.mutable_volumes(), volume_id, &wire::VolumeConfig::id);
  CHECK(volume != config.mutable_volumes()->end() && is_converting(*volume));
  return *volume;
}

}  // namespace

ConversionDirection get_conversion_direction(const wire::ArrayConfig& config) {
  if (!config.has_store()) {
    return ConversionDirection::none;
  }
  if (!has_feature(get_usable_format_level(config), Feature::store)) {
    return ConversionDirection::to_home;
  }
  return config.upgrade().step() == wire::UpgradeState::LOWER_FORMAT
             ? ConversionDirection::none
             : ConversionDirection::to_store;
}

ConversionDirection get_copy_direction(const wire::VolumeConfig& volume) {
  if (!is_converting(volume)) {
    return ConversionDirection::none;
  }
  return is_served_from_store(volume) ? ConversionDirection::to_home
                                      : ConversionDirection::to_store;
}

bool needs_conversion(const wire::VolumeConfig& volume, ConversionDirection direction) {
  return is_served_from_store(volume) == (direction == ConversionDirection::to_home);
}

bool needs_pool_release(const wire::ArrayConfig& config) {
  return get_conversion_direction(config) == ConversionDirection::to_store &&
         config.has_journal_pool() && std::ranges::all_of(config.volumes(), is_in_store);
}

bool has_unfinished_conversion(const wire::ArrayConfig& config) {
  const ConversionDirection direction = get_conversion_direction(config);
  return needs_pool_release(config) || config.store().reclaimed_region_count() > 0 ||
         (direction != ConversionDirection::none &&
          std::ranges::any_of(config.volumes(), [&](const wire::VolumeConfig& volume) {
            return needs_conversion(volume, direction);
          }));
}

Status activate_store(wire::ArrayConfig& config, StoreSpec spec) {
  wire::DriveUse use;
  if (!use.ParseFromString(config.drive_use())) {
    return make_input_error("the configuration's drive_use is corrupt");
  }
  if (!use.drive_sizes().empty()) {
    spec.drive_bytes = *use.drive_sizes().rbegin();
  }
  spec.allows_overcommitment |= config.accepts_overcommitment();
  RETURN_IF_ERROR(check_extents_below(config, spec.drive_bytes));
  RETURN_IF_ERROR(create_store(config, spec));
  adopt_drive_use(use, *config.mutable_store());
  config.clear_drive_use();
  config.clear_accepts_overcommitment();
  return {};
}

void remove_store(wire::ArrayConfig& config) {
  CHECK(config.store().families().empty());
  // Only the DriveUse tells the enclosure where drives that have grown continue.
  if (!config.store().former_drive_bytes().empty()) {
    wire::DriveUse use;
    CHECK(use.ParseFromString(encode_drive_use(config)));
    use.set_is_all_data_redundant(false);
    config.set_drive_use(use.SerializeAsString());
  }
  config.set_accepts_overcommitment(config.store().overcommit());
  config.clear_store();
}

// An earlier conversion of the volume may have left blocks of its family, so the ID is a new one.
Status begin_conversion_to_store(wire::ArrayConfig& config, int index, PartitionId partition_id,
                                 RandomSource fill_random) {
  if (config.last_volume_id() >= max_new_volume_id) {
    return make_error(StatusCode::kResourceExhausted, "the array has used every volume ID");
  }
  config.set_last_volume_id(config.last_volume_id() + 1);
  wire::VolumeConfig& volume = *config.mutable_volumes(index);
  create_family(config, volume, config.last_volume_id(), partition_id, fill_random);
  volume.set_layout(wire::VolumeConfig::TO_STORE);
  volume.set_was_converted(true);
  return {};
}

// A journal never moves from a ring to the pool, so the pool comes first.
Status begin_conversion_to_home(wire::ArrayConfig& config, int index) {
  const uint64_t drive_bytes = config.store().drive_bytes();
  wire::ArrayConfig result = config;
  if (!result.has_journal_pool()) {
    const auto pool = allocate_journal_pool(result, drive_bytes);
    if (!pool) {
      return make_error(StatusCode::kResourceExhausted,
                        "the drives have no room for the journal pool");
    }
    *result.mutable_journal_pool() = *pool;
  }
  wire::VolumeConfig volume = result.volumes(index);
  RETURN_IF_ERROR(allocate_extents(result, drive_bytes, volume));
  volume.set_layout(wire::VolumeConfig::TO_HOME);
  volume.set_predates_map(true);  // A blank map then hides no block.
  *result.mutable_volumes(index) = std::move(volume);
  config = std::move(result);
  return {};
}

void finish_conversion(wire::ArrayConfig& config, VolumeId volume_id) {
  wire::VolumeConfig& volume = get_converting_volume(config, volume_id);
  is_served_from_store(volume) ? drop_family(config, volume) : drop_extents(volume);
}

void cancel_conversion(wire::ArrayConfig& config, VolumeId volume_id) {
  wire::VolumeConfig& volume = get_converting_volume(config, volume_id);
  is_served_from_store(volume) ? drop_extents(volume) : drop_family(config, volume);
}

}  // namespace dyad
