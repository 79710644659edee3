#include "controller/store/map_format/version_counters.h"

#include <ranges>

#include "common/base/work_meter.h"
#include "controller/store/map_format/map_slice.h"

namespace dyad {
namespace {

// Its counters have the blocks that no readable version inherits.
constexpr VersionId unreadable_version_id = 0;
constexpr size_t no_node_index = SIZE_MAX;

struct VersionNode {
  VersionId version_id = 0;
  int64_t block_count = 0;
  int64_t hiding_count = 0;
  bool is_readable = false;
  bool is_volume = false;
  size_t parent_index = no_node_index;  // Of its nearest ancestor among the nodes.
  // These two include its descendants.
  uint32_t reader_count = 0;
  bool has_volume = false;
  // The child with the same readers, which takes the counts.
  size_t heir_index = no_node_index;
  int64_t referenced_count = 0;
  // The fewest blocks that a child hides, of all children and of those with `has_volume`.
  std::optional<int64_t> min_hidden_count;
  std::optional<int64_t> min_volume_hidden_count;
};

uint64_t count_block_bytes(int64_t block_count) {
  return std::clamp<int64_t>(block_count, 0, INT64_MAX / page_bytes) * uint64_t{page_bytes};
}

void lower_to(std::optional<int64_t>& minimum, int64_t value) {
  minimum = std::min(minimum.value_or(value), value);
}

// The versions of one family that are readable or have counters, as a tree.
class CountedVersions {
 public:
  CountedVersions(FamilyId family_id, const VolumeHeads& volumes, const CounterValues& values,
                  const VersionCatalog& catalog)
      : family_id_(family_id), catalog_(catalog) {
    add_nodes(volumes, values);
    for (size_t index = nodes_.size(); index-- > 0;) {
      link_node(index);
    }
    charge_work(record_visit_cost * nodes_.size());
  }

  void compact_counts(CounterChanges& changes) {
    for (size_t index = 0; index < nodes_.size(); ++index) {
      VersionNode& node = nodes_[index];
      if (node.parent_index != no_node_index && !nodes_[node.parent_index].is_readable &&
          nodes_[node.parent_index].reader_count == node.reader_count) {
        nodes_[node.parent_index].heir_index = index;
      }
    }
    for (VersionNode& node : nodes_ | std::views::drop(1)) {
      if (node.reader_count == 0) {
        add_change(changes, node, CounterKind::hiding, -std::exchange(node.hiding_count, 0));
        move_counts(node, nodes_.front(), changes);
      } else if (node.heir_index != no_node_index) {
        move_counts(node, nodes_[node.heir_index], changes);
        nodes_[node.heir_index].parent_index = node.parent_index;
        node.reader_count = 0;
      }
    }
  }

  // The counts must be compact.
  FamilyUsage compute_usage(const VolumeHeads& volumes) {
    for (VersionNode& node : nodes_) {
      inherit_blocks(node);
    }
    FamilyUsage usage{.family_id = family_id_};
    for (const VersionNode& node : nodes_) {
      usage.stored_bytes += count_block_bytes(node.block_count);
      if (node.reader_count > 0 && !node.is_volume) {
        usage.snapshot_bytes +=
            count_block_bytes(node.min_volume_hidden_count.value_or(node.block_count));
      }
      if (node.is_readable) {
        const int64_t used_count =
            std::min(node.min_hidden_count.value_or(node.block_count), node.referenced_count);
        usage.versions.push_back({node.version_id, count_block_bytes(node.referenced_count),
                                  node.is_volume ? 0 : count_block_bytes(used_count)});
      }
    }
    for (const auto& [volume_id, version_id] : volumes) {
      usage.volumes.push_back(
          {volume_id, count_block_bytes(nodes_[find_node(version_id)].referenced_count)});
    }
    return usage;
  }

 private:
  void add_nodes(const VolumeHeads& volumes, const CounterValues& values) {
    absl::btree_map<VersionId, VersionNode> nodes{{unreadable_version_id, {}}};
    const MapInterval interval = MapInterval::of_family(family_id_);
    for (const auto& [position, value] : std::ranges::subrange(values.lower_bound(interval.first),
                                                               values.upper_bound(interval.last))) {
      VersionNode& node = nodes[(position - interval.first) / counter_kind_count];
      const auto kind = static_cast<CounterKind>(position % counter_kind_count);
      // No sum of clamped values overflows, whatever is stored.
      constexpr int64_t max_count = family_block_count << 8;
      (kind == CounterKind::blocks ? node.block_count : node.hiding_count) =
          std::clamp(value, -max_count, max_count);
    }
    for (const VersionId version_id : catalog_.get_readable_versions(family_id_)) {
      nodes[version_id];
    }
    for (const VersionId version_id : std::views::values(volumes)) {
      nodes[version_id].is_volume = true;
    }
    nodes_.reserve(nodes.size());
    for (auto& [version_id, node] : nodes) {
      node.version_id = version_id;
      node.is_readable =
          version_id != unreadable_version_id && !catalog_.is_deleted(family_id_, version_id);
      nodes_.push_back(node);
    }
  }

  // Returns the index of the highest node that does not exceed `version_id`.
  size_t find_node(VersionId version_id) const {
    return std::ranges::upper_bound(nodes_, version_id, {}, &VersionNode::version_id) -
           nodes_.begin() - 1;
  }

  // Its descendants must be linked.
  void link_node(size_t index) {
    VersionNode& node = nodes_[index];
    node.reader_count += node.is_readable ? 1 : 0;
    node.has_volume |= node.is_volume;
    if (node.reader_count == 0) {
      return;
    }
    for (size_t candidate_index = index - 1; candidate_index > 0;) {
      VersionNode& candidate = nodes_[candidate_index];
      const VersionId ancestor_id =
          catalog_.find_ancestor(family_id_, node.version_id, candidate.version_id);
      if (ancestor_id == candidate.version_id) {
        node.parent_index = candidate_index;
        candidate.reader_count += node.reader_count;
        candidate.has_volume |= node.has_volume;
        return;
      }
      candidate_index = find_node(ancestor_id);
    }
  }

  void add_change(CounterChanges& changes, const VersionNode& node, CounterKind kind,
                  int64_t amount) const {
    if (amount != 0) {
      changes[get_counter_position(family_id_, node.version_id, kind)] += amount;
    }
  }

  void move_counts(VersionNode& source, VersionNode& target, CounterChanges& changes) const {
    for (const auto& [kind, count] : {std::pair(CounterKind::blocks, &VersionNode::block_count),
                                      std::pair(CounterKind::hiding, &VersionNode::hiding_count)}) {
      const int64_t amount = std::exchange(source.*count, 0);
      target.*count += amount;
      add_change(changes, source, kind, -amount);
      add_change(changes, target, kind, amount);
    }
  }

  // Its ancestors must have had their turn.
  void inherit_blocks(VersionNode& node) {
    node.referenced_count = node.block_count - node.hiding_count;
    if (node.reader_count > 0 && node.parent_index != no_node_index) {
      VersionNode& parent = nodes_[node.parent_index];
      node.referenced_count += parent.referenced_count;
      lower_to(parent.min_hidden_count, node.hiding_count);
      if (node.has_volume) {
        lower_to(parent.min_volume_hidden_count, node.hiding_count);
      }
    }
  }

  const FamilyId family_id_;
  const VersionCatalog& catalog_;
  std::vector<VersionNode> nodes_;  // Ascending. The first is that of unreadable_version_id.
};

}  // namespace

void add_to_counter(CounterValues& values, MapPosition position, int64_t amount) {
  const auto counter = values.try_emplace(position).first;
  counter->second = add_wrapping(counter->second, amount);
  if (counter->second == 0) {
    values.erase(counter);
  }
}

void count_versions(std::span<const MapEntry> entries, int64_t sign, const VersionCatalog& catalog,
                    CounterChanges& changes) {
  MapPosition cached_position = 0;
  int64_t* cached_change = nullptr;  // Most entries have the version of the one before them.
  const auto add_entry = [&](const MapEntry& entry, CounterKind kind) {
    const MapPosition position =
        get_counter_position(get_family_id(entry.position), entry.version_id, kind);
    if (std::exchange(cached_position, position) != position || cached_change == nullptr) {
      cached_change = &changes[position];
    }
    *cached_change += sign;
  };
  for (size_t index = 0, row_index = 0; index < entries.size(); ++index) {
    const MapEntry& entry = entries[index];
    if (!entry.is_tombstone()) {
      add_entry(entry, CounterKind::blocks);
    }
    if (entries[row_index].position != entry.position) {
      row_index = index;
    } else if (has_inherited_block(entries.subspan(row_index, index - row_index), entry.version_id,
                                   catalog)) {
      add_entry(entry, CounterKind::hiding);
    }
  }
}

FamilyUsage measure_family(FamilyId family_id, const VolumeHeads& volumes,
                           const CounterValues& values, const VersionCatalog& catalog,
                           CounterChanges& changes) {
  CountedVersions versions(family_id, volumes, values, catalog);
  versions.compact_counts(changes);
  return versions.compute_usage(volumes);
}

}  // namespace dyad
