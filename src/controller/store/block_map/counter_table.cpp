#include "controller/store/block_map/counter_table.h"

#include "controller/store/block_map/run_merger.h"

namespace dyad {
namespace {

// Every root repeats the changes, so they take at most 8 KiB.
constexpr size_t max_root_change_count = 512;

MapEntry encode_counter(MapPosition position, int64_t value) {
  return {.position = position,
          .pointer = {.checksum = static_cast<uint64_t>(value)},
          .version_id = first_version_id,
          .attributes = {.is_tombstone = static_cast<uint8_t>(value == 0)}};
}

int64_t get_counter(const auto& counters, MapPosition position) {
  const auto counter = counters.find(position);
  return counter != counters.end() ? counter->second : 0;
}

}  // namespace

CounterTable::Update::Update(CounterTable& table, CounterChanges changes)
    : table_(table), changes_(std::move(changes)), turn_(table.update_mutex_) {
  absl::erase_if(changes_, [](const auto& change) { return change.second == 0; });
}

Task<> CounterTable::Update::prepare() {
  co_await turn_.wait();
  stored_ = table_.stored_;
  for (const auto& [position, amount] : changes_) {
    add_to_counter(stored_.changes, position, amount);
  }
  if (stored_.changes.size() <= table_.get_max_change_count()) {
    co_return;
  }
  co_await table_.load_values();
  MapContext& context = table_.context_;
  MapSlice records;
  for (const auto& [position, amount] : std::exchange(stored_.changes, {})) {
    records.entries.push_back(encode_counter(
        position,
        add_wrapping(get_counter(table_.values_, position), get_counter(changes_, position))));
  }
  co_await context.charge_records(counter_record_weight * records.entries.size());
  Frontier frontier = TreeEdit::open_tree(stored_.root);
  RunMerger merger(context, table_.lookups_, edit_.emplace(context, DriveCause::map));
  co_await merger.insert_base_records(records, frontier);
  const std::vector<ChildReference> roots = co_await edit_->write_trees({&frontier, 1});
  stored_.root = roots.front();
}

void CounterTable::Update::apply() {
  table_.stored_ = std::move(stored_);
  for (const auto& [position, amount] : changes_) {
    add_to_counter(table_.values_, position, amount);
  }
  if (edit_) {
    edit_->apply();
  }
}

void CounterTable::open(StoredCounters stored) {
  stored_ = std::move(stored);
  values_ = stored_.changes;
  first_unloaded_position_ = stored_.root.is_null() ? max_map_position + 1 : 0;
}

// The counters of a lost page count as 0.
Task<> CounterTable::load_values() {
  TaskMutex::Turn turn(load_mutex_);
  co_await turn.wait();
  while (first_unloaded_position_ <= max_map_position) {
    const MapScanStep step = co_await scan(first_unloaded_position_);
    for (const MapEntry& entry : step.entries) {
      add_to_counter(values_, entry.position, static_cast<int64_t>(entry.pointer.checksum));
      first_unloaded_position_ = entry.position + 1;
      co_await context_.charge_records(counter_record_weight);
    }
    first_unloaded_position_ = step.interval.last + 1;
  }
}

size_t CounterTable::get_max_change_count() const {
  const size_t free_bytes =
      context_.root.get_max_section_bytes(RootSection::block_map) - max_map_state_bytes;
  return std::min(max_root_change_count, free_bytes / sizeof(StoredCounterChange));
}

}  // namespace dyad
