#include "controller/failover/balance_policy.h"

#include <algorithm>
#include <set>

#include "common/config/drive_edits.h"
#include "common/format/volume_shard.h"
#include "controller/control_plane/partition_loads.h"

namespace dyad {
namespace {

// Two loads on one shard compete if the smaller is at least this share of the larger.
constexpr double min_competing_share = 0.25;
// The controllers are uneven if their loads differ by this share of the higher one.
constexpr double min_relative_slot_gap = 0.3;
// A move must close this range of shares of that gap, which it changes by twice its load.
constexpr double min_slot_gap_share = 0.05;
constexpr double max_slot_gap_share = 0.7;

// The loads of one controller's partitions.
struct SlotLoads {
  std::vector<double> by_shard;
  double total = 0;
};

bool do_compete(double first_load, double second_load) {
  const auto [smaller, larger] = std::minmax(first_load, second_load);
  return smaller > 0 && smaller >= min_competing_share * larger;
}

// A host that cannot follow the volumes would have its requests forwarded, which costs more.
bool can_hosts_follow(const wire::ControllerReport& own, const wire::ControllerReport& partner) {
  std::set<HostId> host_ids;
  for (const wire::HostPath& path : partner.host_paths()) {
    if (!path.is_unconfirmed() && !path.lacks_multipath()) {
      host_ids.insert(path.host_id());
    }
  }
  return std::ranges::all_of(own.host_paths(), [&](const wire::HostPath& path) {
    return host_ids.contains(path.host_id());
  });
}

// Returns how good the move of `load` on `shard_index` is, or nullopt if it would not help. The
// first element is true if it divides the busiest shard. The second is higher for a more even
// result.
std::optional<std::pair<bool, double>> rate_move(const SlotLoads& own, const SlotLoads& partner,
                                                 uint32_t shard_index, double load) {
  const double peak_load =
      std::max(std::ranges::max(own.by_shard), std::ranges::max(partner.by_shard));
  const double own_load = own.by_shard[shard_index];
  const double partner_load = partner.by_shard[shard_index];
  const double gap = own.total - partner.total;
  const bool divides_peak =
      own_load == peak_load && do_compete(load, own_load - load) && partner_load + load < own_load;
  const bool closes_gap = gap > min_relative_slot_gap * own.total &&
                          load >= min_slot_gap_share * gap && load <= max_slot_gap_share * gap &&
                          (partner_load + load < peak_load || !do_compete(load, partner_load));
  return divides_peak || closes_gap
             ? std::optional(std::pair(divides_peak, -std::abs(gap - 2 * load)))
             : std::nullopt;
}

}  // namespace

std::optional<PartitionId> BalancePolicy::choose_partition(const ArrayView& view, TimePoint now) {
  record_preferred_slots(view.config->store(), now);
  const std::optional<PartitionId> partition_id = find_due_move(view, now);
  due_sample_count_ = partition_id ? due_sample_count_ + 1 : 0;
  return due_sample_count_ >= required_sample_count ? partition_id : std::nullopt;
}

bool BalancePolicy::may_move(const ArrayView& view, PartitionId partition_id) {
  const wire::ArrayConfig& config = *view.config;
  const wire::PartitionConfig* partition = find_partition(config.store(), partition_id);
  return partition != nullptr && !partition->is_pinned() &&
         partition->preferred_slot() == to_index(view.local_slot) && !is_degraded(*partition) &&
         view.state == RedundancyState::redundant && view.balanced &&
         std::ranges::none_of(config.slots(), &wire::SlotConfig::drained) &&
         config.upgrade().step() == wire::UpgradeState::IDLE &&
         !config.upgrade().has_evacuated_slot();
}

void BalancePolicy::record_preferred_slots(const wire::StoreConfig& store, TimePoint now) {
  for (const wire::PartitionConfig& partition : store.partitions()) {
    const uint32_t slot = partition.preferred_slot();
    PartitionHistory& history =
        histories_.try_emplace(partition.id(), PartitionHistory{slot}).first->second;
    if (history.preferred_slot != slot) {
      history = {slot, now + rest_duration};
    }
  }
}

std::optional<PartitionId> BalancePolicy::find_due_move(const ArrayView& view,
                                                        TimePoint now) const {
  const size_t own_index = to_index(view.local_slot);
  const size_t partner_index = to_index(get_partner(view.local_slot));
  const wire::ControllerReport& report = view.controllers[own_index].report;
  if (report.store().busiest_thread_percent() <= threshold_percent_ ||
      !can_hosts_follow(report, view.controllers[partner_index].report)) {
    return std::nullopt;
  }
  const uint32_t shard_count = view.config->shard_count();
  const PartitionLoads loads = measure_partition_loads(view);
  std::array<SlotLoads, 2> slots;
  slots.fill({std::vector<double>(shard_count)});
  for (const wire::PartitionConfig& partition : view.config->store().partitions()) {
    SlotLoads& slot = slots.at(partition.preferred_slot());
    const double load = loads.at(partition.id()).load_percent;
    slot.by_shard[get_volume_shard_index(partition.id(), shard_count)] += load;
    slot.total += load;
  }
  std::optional<PartitionId> best_id;
  std::optional<std::pair<bool, double>> best_rating;
  for (const auto& [partition_id, load] : loads) {
    if (now >= histories_.at(partition_id).rest_end_time && may_move(view, partition_id)) {
      const auto rating =
          rate_move(slots[own_index], slots[partner_index],
                    get_volume_shard_index(partition_id, shard_count), load.load_percent);
      if (rating > best_rating) {
        best_rating = rating;
        best_id = partition_id;
      }
    }
  }
  return best_id;
}

}  // namespace dyad
