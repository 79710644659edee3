#include "controller/datapath/home/page_metadata.h"

#include <absl/cleanup/cleanup.h>

#include "common/base/work_meter.h"

namespace dyad {
namespace {

// Host requests wait once the foreground connection has 384 commands.
constexpr size_t max_busy_sector_count = 96;
constexpr size_t slice_sector_count = 64;
constexpr size_t slice_leaf_count = 32;
constexpr size_t slice_page_count = 1024;

// Returns how many of `changes` form the next slice.
size_t count_slice_changes(std::span<const StateRun> changes) {
  size_t count = 1;
  for (size_t leaf_count = 1;
       count < std::min(changes.size(), slice_page_count) && leaf_count < slice_leaf_count;
       ++count) {
    leaf_count +=
        changes[count].pages.end / map_fanout != changes[count - 1].pages.end / map_fanout ? 1 : 0;
  }
  return count;
}

bool is_unwritten_root(const MetadataSector& sector) {
  return sector.node_id == map_root && sector.current_copies == 0 && sector.version == 0;
}

}  // namespace

SectorState MapPath::walk_to_page(MetadataIo& io, uint64_t page_index) {
  SectorState worst_state = SectorState::ready;
  status_ = DriveStatus::ok;
  for (last_id_ = map_root;; last_id_ = last_id_.get_child(last_id_.get_slot(page_index))) {
    SectorPin& node = nodes_[last_id_.level];
    const bool is_replaced = node && node->state == SectorState::ready && !node->is_indexed;
    if (!node || node->node_id != last_id_ || is_replaced) {
      node = io.load_node(last_id_);
    }
    worst_state = std::max(worst_state, node->state);
    if (node->state == SectorState::unrepaired || node->state == SectorState::failed) {
      status_ = node->status;
    }
    if (worst_state >= SectorState::loading || get_state(page_index) != PageState::mixed) {
      return worst_state;
    }
  }
}

bool MapPath::may_be_stale() const {
  return std::ranges::any_of(std::span(nodes_).subspan(last_id_.level),
                             [](const SectorPin& node) { return node->has_unreadable_copy; });
}

bool MapPath::has_pending_write() const {
  return std::ranges::any_of(std::span(nodes_).subspan(last_id_.level), [](const SectorPin& node) {
    return node->stored_version < node->version;
  });
}

StateRun MapPath::get_run(uint64_t page_index) const {
  const uint32_t end_slot = get_node().find_run_end(last_id_.get_slot(page_index));
  return {{page_index, last_id_.get_slot_pages(end_slot).first}, get_state(page_index)};
}

PageMetadata::PageMetadata(HomeContext& context, const DriveTarget& target, uint32_t checksum_seed,
                           MetadataObserver& observer)
    : context_(context),
      target_(target),
      observer_(observer),
      io_(context, target, checksum_seed, observer) {}

PageVerdict PageMetadata::verify_page(uint64_t page_index, PageState state, const SectorPin& table,
                                      MutableBytes page) const {
  charge_work(page_copy_cost);
  if (reads_as_zeros(state)) {
    std::memset(page.data(), 0, page.size());
    return {};
  }
  if (state == PageState::unverified) {
    return {.unverified_sectors = all_sectors};
  }
  if (!has_entry(state)) {
    return {.lost_sectors = all_sectors};
  }
  const PageEntry entry = table->image.table.get_entry(get_entry_address(page_index));
  const SectorMask lost_sectors = get_checksums().find_lost_sectors(page_index, page, entry);
  return {.unverified_sectors = entry.unverified_sectors & ~lost_sectors,
          .lost_sectors = lost_sectors,
          .lacks_digest = !entry.has_digest() && lost_sectors != all_sectors};
}

bool PageMetadata::can_start_slice() const {
  return context_.busy_sector_count < max_busy_sector_count;
}

Task<DriveStatus> PageMetadata::load_runs(PageRange pages, std::vector<StateRun>& runs,
                                          size_t max_run_count) {
  runs.clear();
  MapPath path;
  for (size_t count = 0; count < max_run_count && !pages.empty(); ++count) {
    co_await context_.wait_until(
        [&] { return path.walk_to_page(io_, pages.first) != SectorState::loading; });
    if (path.get_status() != DriveStatus::ok) {
      co_return path.get_status();
    }
    const StateRun run = path.get_run(pages.first);
    append_run(runs, {run.pages.intersect(pages), run.state});
    pages.first = run.pages.end;
  }
  co_return DriveStatus::ok;
}

Task<DriveStatus> PageMetadata::scrub_path(uint64_t page_index) {
  DriveStatus status = DriveStatus::ok;
  for (MapNodeId id = map_root;; id = id.get_child(id.get_slot(page_index))) {
    const SectorPin node = io_.load_node(id);
    AWAIT_OR_RETURN(io_.wait_for_loads({&node, 1}));
    if (is_unwritten_root(*node) && node->image.node.summarize_states() != PageState::mixed) {
      co_return DriveStatus::ok;
    }
    status = combine_statuses(status, co_await io_.scrub_sector(node));
    if (status == DriveStatus::ok && id.is_root()) {
      status = co_await update_map({});  // It stores the markers.
    }
    if (!node->is_indexed ||
        node->image.node.get_state(id.get_slot(page_index)) != PageState::mixed) {
      co_return status;
    }
  }
}

Task<DriveStatus> PageMetadata::scrub_entries(PageRange pages) {
  const SectorPin first = io_.load_table_sector(get_entry_address(pages.first));
  const SectorPin last = io_.load_table_sector(get_entry_address(pages.end - 1));
  AWAIT_OR_RETURN(io_.wait_for_loads({&first, 1}));
  AWAIT_OR_RETURN(io_.scrub_sector(first));
  AWAIT_OR_RETURN(io_.wait_for_loads({&last, 1}));
  if (last->key != first->key) {
    AWAIT_OR_RETURN(io_.scrub_sector(last));
  }
  co_return DriveStatus::ok;
}

Task<DriveStatus> PageMetadata::store_states(std::span<const StateRun> changes) {
  for (size_t count_since_yield = 0; !changes.empty();) {
    const size_t count = count_slice_changes(changes);
    AWAIT_OR_RETURN(update_map(changes.first(count)));
    changes = changes.subspan(count);
    count_since_yield += count;
    if (count_since_yield >= slice_page_count) {
      count_since_yield = 0;
      co_await context_.sleep_for({});
    }
  }
  co_return DriveStatus::ok;
}

// It also stores each unchanged node that it visits, unless this image of it has been stored. A
// read can return a write whose sync failed, which is not durable. And an unwritten root means
// `zero` only until the first checkpoint, so a discard must hide data that an interrupted batch has
// left.
Task<DriveStatus> PageMetadata::update_map(std::span<const StateRun> changes) {
  co_await context_.wait_until([this] { return !is_updating_map_ && can_start_slice(); });
  is_updating_map_ = true;
  const absl::Cleanup end_update = [this] {
    is_updating_map_ = false;
    context_.notify();
  };

  charge_work(record_visit_cost * std::ssize(changes));
  MapUpdate update(changes);
  std::array<std::vector<SectorPin>, map_level_count> nodes;
  for (uint32_t level = map_level_count; level-- > 0;) {
    for (MapUpdate::Visit& visit : update.get_visits(level)) {
      nodes[level].push_back(visit.split_state ? io_.create_node(visit.id, *visit.split_state)
                                               : io_.load_node(visit.id));
      visit.node = &nodes[level].back()->image.node;
    }
    AWAIT_OR_RETURN(io_.wait_for_loads(nodes[level]));
    update.plan_children(level);
  }
  // An unwritten root stands for its stored children, which an unfinished update may have changed.
  const absl::Cleanup drop_unwritten_root = [this, &root = *nodes.back().front()] {
    if (is_unwritten_root(root)) {
      context_.cache.drop_sector(root);
    }
  };
  for (uint32_t level = 0; level < map_level_count; ++level) {
    std::vector<SectorPin> changed_nodes;
    for (size_t index = 0; index < nodes[level].size(); ++index) {
      const MapUpdate::Visit& visit = update.get_visits(level)[index];
      const bool has_changed = update.apply_visit(visit);
      if (has_changed) {
        observer_.note_change({visit.changes.front().pages.first, visit.changes.back().pages.end});
      }
      if (has_changed || nodes[level][index]->stored_version == 0) {
        changed_nodes.emplace_back(context_.cache, *nodes[level][index]);
      }
    }
    AWAIT_OR_RETURN(io_.store_sectors(changed_nodes));
  }
  co_return co_await io_.get_markers().store_markers();
}

Task<DriveStatus> PageMetadata::store_entries(std::span<EntryUpdate> updates,
                                              CopySelection selection) {
  for (EntryUpdate& update : updates) {
    update.entry_address = get_entry_address(update.page_index);
  }
  co_await sort_updates(updates, &EntryUpdate::entry_address);
  while (!updates.empty()) {
    co_await context_.wait_until([this] { return can_start_slice(); });
    AWAIT_OR_RETURN(store_entry_slice(updates, selection));
  }
  co_return DriveStatus::ok;
}

// Stores a prefix of `updates`, and removes it from them.
Task<DriveStatus> PageMetadata::store_entry_slice(std::span<EntryUpdate>& updates,
                                                  CopySelection selection) {
  const auto is_in_sector = [](const EntryUpdate& update, const SectorPin& sector) {
    return update.entry_address < sector->key.address + sector_bytes;
  };
  std::vector<SectorPin> sectors;
  size_t count = 0;
  for (; count < updates.size(); ++count) {
    if (sectors.empty() || !is_in_sector(updates[count], sectors.back())) {
      if (sectors.size() == slice_sector_count) {
        break;
      }
      sectors.push_back(io_.load_table_sector(updates[count].entry_address));
    }
  }
  if (const DriveStatus status = co_await io_.wait_for_loads(sectors); status != DriveStatus::ok) {
    for (const SectorPin& sector : sectors) {
      if (sector->is_unreadable()) {
        co_await io_.clear_bad_table_sector(sector->key.address);
      }
    }
    co_return status;
  }

  charge_work(record_visit_cost * static_cast<int64_t>(count));
  for (const SectorPin& sector : sectors) {
    PageRange pages{.first = updates.front().page_index};
    for (; !updates.empty() && is_in_sector(updates.front(), sector);
         updates = updates.subspan(1)) {
      sector->image.table.get_entry(updates.front().entry_address) = updates.front().entry;
      pages.end = updates.front().page_index + 1;
    }
    observer_.note_change(pages);
  }
  co_return co_await io_.store_sectors(sectors, selection);
}

Task<DriveStatus> PageMetadata::store_checksums(std::span<EntryUpdate> updates) {
  AWAIT_OR_RETURN(store_entries(updates));
  co_await sort_updates(updates, &EntryUpdate::page_index);
  std::vector<StateRun> changes;
  for (const EntryUpdate& update : updates) {
    append_run(changes,
               {{update.page_index, update.page_index + 1},
                update.entry.lost_sectors != 0 ? PageState::damaged : PageState::checksummed});
  }
  co_return co_await store_states(changes);
}

Task<> PageMetadata::sort_updates(std::span<EntryUpdate> updates, uint64_t EntryUpdate::* key) {
  while (updates.size() > slice_page_count) {
    std::ranges::nth_element(updates, updates.begin() + slice_page_count, {}, key);
    std::ranges::sort(updates.first(slice_page_count), {}, key);
    updates = updates.subspan(slice_page_count);
    co_await context_.sleep_for({});
  }
  std::ranges::sort(updates, {}, key);
}

}  // namespace dyad
