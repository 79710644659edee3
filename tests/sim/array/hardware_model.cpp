#include "sim/array/hardware_model.h"

#include <algorithm>

namespace dyad::sim {
namespace {

// A partial first page, the whole pages, and a partial last page.
constexpr uint64_t max_zeroing_record_count = 3;
// The means of Network::draw_delay's spikes and of Process::draw_scheduling_delay's preemptions.
constexpr Duration mean_delay_spike = 7ms;
constexpr Duration mean_preemption = 3ms;

// A full shard reuses each frame once per checkpoint.
struct CheckpointCost {
  uint32_t storage_step_count = 0;  // Drive reads, syncs and commits that run in series.
  uint32_t round_trip_count = 0;
  uint64_t fixed_bytes = 0;  // Of drive writes, however few frames it frees.
  uint64_t bytes_per_page = page_bytes;
  uint64_t journal_bytes_per_page = 0;
  uint64_t journal_pages_per_step = 0;  // If the journal waits for further steps in series.
};

// The mirror copy, the home write, the flush and the marker.
constexpr CheckpointCost level_2_cost{
    .storage_step_count = 2, .round_trip_count = 4, .journal_bytes_per_page = page_bytes};

// It adds the read and the intent entry of a partial page, and the final entry. Each entry is a
// sector on two drives. A group of the journal pool has a descriptor sector and a commit mark.
constexpr CheckpointCost level_3_cost{.storage_step_count = 5,
                                      .round_trip_count = 7,
                                      .bytes_per_page = page_bytes + 4 * sector_bytes,
                                      .journal_bytes_per_page = 2 * page_bytes};

// The mirror copy, the read of a partial page, the stripe, a leaf, an index page, the root and the
// marker. The stripe and each page of the map end in a whole row, and a root has three copies of
// three pages. Both partitions of a shard write those for the same frames. A short group of the
// journal is three copies, and each of its segments takes a root to name it and one to free it.
// Naming two segments takes two steps: the root and its marker.
CheckpointCost get_store_cost(const StoreGeometry& geometry) {
  const uint64_t column_count = geometry.data_width + geometry.parity_count;
  const uint64_t row_bytes = column_count * page_bytes;
  const uint64_t copy_count = 1 + geometry.parity_count;
  const uint64_t root_bytes = copy_count * 3 * page_bytes;
  const uint64_t group_bytes = copy_count * (page_bytes + sector_bytes);
  const uint64_t segment_bytes = column_count * geometry.unit_bytes;
  const uint64_t row_count = geometry.get_max_stripe_row_count();
  return {.storage_step_count = 6,
          .round_trip_count = 7,
          .fixed_bytes = all_slots.size() * (3 * row_bytes + root_bytes),
          .bytes_per_page = row_count * row_bytes / (row_count * geometry.data_width - 1),
          .journal_bytes_per_page = group_bytes + 2 * root_bytes * group_bytes / segment_bytes,
          .journal_pages_per_step = segment_bytes / group_bytes};
}

CheckpointCost get_checkpoint_cost(const ArrayOptions& options, uint32_t format_level) {
  if (has_feature(format_level, Feature::store)) {
    return get_store_cost(
        options.store.geometry.value_or(StoreGeometry::choose(options.store.drive_bytes)));
  }
  return format_level >= 3 ? level_3_cost : level_2_cost;
}

Duration get_scheduling_delay(const ProcessOptions& process) {
  return process.max_scheduling_delay + mean_preemption * process.preemption_permille / 1000;
}

// Returns the time from a send until its receiver runs.
Duration get_message_delay(const ArrayOptions& options) {
  return options.network.max_delay +
         mean_delay_spike * options.network.delay_spike_permille / 1000 +
         std::max({get_scheduling_delay(options.enclosure.process),
                   get_scheduling_delay(options.controllers[0].process),
                   get_scheduling_delay(options.controllers[1].process)});
}

}  // namespace

Duration compute_service_time(const ArrayOptions& options, const ServiceConditions& conditions,
                              const HostIo& io, uint32_t byte_count) {
  const Duration message_delay = get_message_delay(options) + conditions.fault_delay;
  // A connection carries one window for each message delay.
  const auto get_transfer_time = [&](uint64_t transferred_bytes) {
    return Duration(message_delay.count() * transferred_bytes / options.network.window_bytes);
  };
  if (!io.is_write() || byte_count == 0) {
    return get_transfer_time(byte_count);
  }
  const CheckpointCost cost = get_checkpoint_cost(options, conditions.format_level);
  const uint32_t journal_step_count = conditions.is_journaled ? 1 : 0;
  const Duration checkpoint_time =
      (cost.storage_step_count + journal_step_count) * options.enclosure.max_storage_delay +
      2 * cost.round_trip_count * message_delay;

  const bool has_data = io.type == OperationType::write;
  const uint64_t page_count =
      std::min(divide_round_up(io.offset_bytes % page_bytes + byte_count, page_bytes),
               has_data ? UINT64_MAX : max_zeroing_record_count);
  const auto get_checkpoint_share = [&](uint64_t amount) {
    return amount * page_count * options.shard_count / (options.cache_bytes / page_bytes);
  };
  const uint64_t drive_bytes =
      get_checkpoint_share(cost.fixed_bytes) +
      (has_data ? page_count : 1) *
          (cost.bytes_per_page + journal_step_count * cost.journal_bytes_per_page);
  const uint64_t rate = options.enclosure.write_bytes_per_second;
  const Duration drive_time(rate > 0 ? drive_bytes * std::nano::den / rate : 0);
  const Duration step_time = options.enclosure.max_storage_delay + 2 * message_delay;
  const Duration journal_time(cost.journal_pages_per_step > 0
                                  ? journal_step_count * page_count * step_time.count() /
                                        cost.journal_pages_per_step
                                  : 0);
  return Duration(get_checkpoint_share(checkpoint_time.count())) + journal_time + drive_time +
         get_transfer_time(drive_bytes);
}

}  // namespace dyad::sim
