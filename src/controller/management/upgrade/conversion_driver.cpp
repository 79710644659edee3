#include "controller/management/upgrade/conversion_driver.h"

#include <set>

#include "common/format/volume_shard.h"
#include "controller/control_plane/drive_health.h"
#include "controller/management/upgrade/store_obstacles.h"

namespace dyad::upgrade {
namespace {

// A grant fails while the enclosure zeroes its extents, and delays other transactions meanwhile.
constexpr Duration failed_commit_delay = 1s;
constexpr Duration min_cancellation_delay = 500ms;
constexpr Duration max_cancellation_delay = 30s;

bool is_array_at_rest(const ArrayView& view) {
  const wire::UpgradeState::Step step = view.config->upgrade().step();
  return view.state == RedundancyState::redundant && view.balanced &&
         (step == wire::UpgradeState::IDLE || step == wire::UpgradeState::LOWER_FORMAT) &&
         find_unavailable_drives(view).none() && check_conversion_drives(view).empty() &&
         !view.enclosure.space.is_exhausted;
}

class ConversionPlanner {
 public:
  ConversionPlanner(const ArrayView& view, wire::ArrayConfig& config, RandomSource fill_random)
      : view_(view),
        config_(config),
        fill_random_(fill_random),
        direction_(get_conversion_direction(config)),
        usage_(measure_data_usage(view)) {
    for (const wire::VolumeConfig& volume : config.volumes()) {
      if (is_converting(volume)) {
        busy_ids_.insert(get_partition_id(config, volume));
      }
    }
  }

  bool begin_conversions() {
    const uint32_t stored_count = config_.store().reclaimed_region_count();
    bool has_changed = false;
    // Each partition tries one volume, so the cost does not grow with the square of their number.
    for (const int index : list_conversion_order(config_, usage_, direction_)) {
      const wire::VolumeConfig& volume = config_.volumes(index);
      const wire::PartitionConfig& partition = choose_partition(volume);
      if (reclaimed_count_ == 0 && busy_ids_.insert(partition.id()).second) {
        has_changed |= direction_ == ConversionDirection::to_store
                           ? try_begin_to_store(index, partition)
                           : try_begin_to_home(index);
      }
    }
    config_.mutable_store()->set_reclaimed_region_count(reclaimed_count_);
    return has_changed || reclaimed_count_ != stored_count;
  }

 private:
  // A volume stays on its shard, and on its controller if a partition there allows that.
  const wire::PartitionConfig& choose_partition(const wire::VolumeConfig& volume) const {
    const wire::StoreConfig& store = config_.store();
    if (has_family(volume)) {
      return *find_partition(store, get_partition_id(config_, volume));
    }
    return *std::ranges::min_element(
        store.partitions(), {}, [&](const wire::PartitionConfig& partition) {
          return std::tuple(get_volume_shard_index(partition.id(), config_.shard_count()) !=
                                get_volume_shard_index(volume.id(), config_.shard_count()),
                            partition.preferred_slot() != volume.preferred_slot(),
                            busy_ids_.contains(partition.id()));
        });
  }

  bool try_begin_to_store(int index, const wire::PartitionConfig& partition) {
    wire::VolumeConfig& volume = *config_.mutable_volumes(index);
    if (volume.preferred_slot() != partition.preferred_slot()) {
      volume.set_preferred_slot(partition.preferred_slot());  // A handover comes first.
      return true;
    }
    wire::ArrayConfig result = config_;
    return view_.volumes.at(volume.id()).has_home_map &&
           begin_conversion_to_store(result, index, partition.id(), fill_random_).ok() &&
           try_adopt_config(result);
  }

  bool try_begin_to_home(int index) {
    wire::ArrayConfig result = config_;
    if (begin_conversion_to_home(result, index).ok()) {
      return try_adopt_config(result);
    }
    if (compute_missing_bytes(config_, usage_, direction_) == 0) {
      reclaimed_count_ = count_regions_to_reclaim(config_.volumes(index));
    }
    return false;
  }

  // If that many are free, they are too fragmented, and the partitions return all that they can.
  uint32_t count_regions_to_reclaim(const wire::VolumeConfig& volume) const {
    const uint64_t pool_bytes = config_.has_journal_pool() ? 0 : compute_pool_drive_bytes(config_);
    const uint64_t region_count =
        divide_round_up(compute_home_drive_bytes(volume) + pool_bytes,
                        get_store_geometry(config_.store()).get_region_bytes());
    const bool is_fragmented = list_free_regions(config_).size() >= region_count;
    return is_fragmented ? max_region_count : static_cast<uint32_t>(region_count);
  }

  bool try_adopt_config(wire::ArrayConfig& result) {
    if (compute_missing_bytes(result, usage_, direction_) > 0) {
      return false;
    }
    // References to the partitions and the volumes end here.
    config_ = std::move(result);
    return true;
  }

  const ArrayView& view_;
  wire::ArrayConfig& config_;
  RandomSource fill_random_;
  const ConversionDirection direction_;
  const DataUsage usage_;
  std::set<PartitionId> busy_ids_;
  uint32_t reclaimed_count_ = 0;
};

}  // namespace

bool advance_conversion(const ArrayView& view, wire::ArrayConfig& config,
                        RandomSource fill_random) {
  const ConversionDirection direction = get_conversion_direction(config);
  if (direction != ConversionDirection::to_home && config.store().reclaimed_region_count() > 0) {
    config.mutable_store()->clear_reclaimed_region_count();
    return true;
  }
  if (needs_pool_release(config)) {
    config.clear_journal_pool();
    return true;
  }
  const auto is_reversed = [&](const wire::VolumeConfig& volume) {
    return is_converting(volume) && get_copy_direction(volume) != direction;
  };
  return direction != ConversionDirection::none && is_array_at_rest(view) &&
         std::ranges::none_of(config.volumes(), is_reversed) &&
         ConversionPlanner(view, config, fill_random).begin_conversions();
}

ConversionDriver::ConversionDriver(Reactor& reactor, ControlPlane& control_plane)
    : reactor_(reactor), control_plane_(control_plane), retry_time_(reactor.get_time()) {}

bool ConversionDriver::apply_view(const ArrayView& view) {
  track_cancellations(*view.config);
  if (!has_unfinished_conversion(*view.config)) {
    return false;
  }
  // Two drivers would only make each other's transactions fail.
  const bool is_leader = view.local_slot == Slot::a || !view.controllers[to_index(Slot::a)].online;
  if (!is_leader || is_committing_ || reactor_.get_time() < retry_time_) {
    return true;
  }
  const auto advance = [this](const ArrayView& current_view, wire::ArrayConfig& config) {
    const auto fill_random = [this](MutableBytes output) { reactor_.fill_random(output); };
    return advance_conversion(current_view, config, fill_random)
               ? Status()
               : make_error(StatusCode::kAlreadyExists, "no step of the conversion is due");
  };
  if (wire::ArrayConfig config = *view.config; advance(view, config).ok()) {
    is_committing_ = true;
    control_plane_.update_config(advance, [this](const Status& status) {
      is_committing_ = false;
      if (!status.ok() && !absl::IsAlreadyExists(status)) {
        retry_time_ = reactor_.get_time() + failed_commit_delay;
      }
    });
  }
  return true;
}

// Each cancellation delays the next beginning for longer, until a volume is switched.
void ConversionDriver::track_cancellations(const wire::ArrayConfig& config) {
  const auto previous_layouts = std::exchange(converting_layouts_, {});
  for (const wire::VolumeConfig& volume : config.volumes()) {
    if (is_converting(volume)) {
      converting_layouts_[volume.id()] = volume.layout();
    } else if (const auto previous = previous_layouts.find(volume.id());
               previous != previous_layouts.end()) {
      const bool is_switched =
          is_in_store(volume) == (previous->second == wire::VolumeConfig::TO_STORE);
      cancellation_delay_ =
          is_switched
              ? Duration()
              : std::clamp(2 * cancellation_delay_, min_cancellation_delay, max_cancellation_delay);
      retry_time_ = std::max(retry_time_, reactor_.get_time() + cancellation_delay_);
    }
  }
}

}  // namespace dyad::upgrade
