#include "controller/store/block_map/map_lookups.h"

#include <absl/cleanup/cleanup.h>

#include <bitset>
#include <ranges>

#include "common/base/check.h"
#include "controller/store/map_format/leaf_filter.h"

namespace dyad {
namespace {

// More blocks than this would nearly always pass a leaf's filter.
constexpr uint64_t max_filtered_block_count = 32;
// The collector's keys are checked in windows of this size, whose missing pages are read together.
constexpr size_t move_window_size = 256;
constexpr size_t max_load_page_count = 64;
constexpr size_t lookup_record_weight = 64;  // A lookup costs as much as this many merged records.
// For each lookup that may wait. It bounds the loads that cancelled lookups leave behind.
constexpr size_t lookup_load_count = 8;
// Each of a thousand clones can hide a deleted version's block. After this many it is moved as if
// it were read, and a merge drops it later.
constexpr size_t max_reader_search_count = 8;

bool passes_filter(Bytes filter, MapInterval interval) {
  if (filter.empty() || interval.get_length() > max_filtered_block_count) {
    return true;
  }
  for (MapPosition position = interval.first; position <= interval.last; ++position) {
    if (may_contain(filter, position)) {
      return true;
    }
  }
  return false;
}

bool is_source(const BlockLookup& result, const SummaryEntry& source) {
  return result.state == BlockState::mapped && result.version_id == source.key.version_id &&
         result.value.pointer.address == source.address;
}

}  // namespace

const CachedMapPage* MapLookups::find_loaded_page(MapContext& context, const BlockPointer& pointer,
                                                  PageUse* use) {
  const MapPageHandle* page = context.cache.find_page(context.get_page_key(pointer));
  if (use != nullptr && page != nullptr) {
    use->cached_pages.push_back(*page);
  } else if (use != nullptr) {
    use->absent_pages.push_back(pointer);
  }
  if (page == nullptr || (*page)->state == CachedMapPage::State::loading) {
    return nullptr;
  }
  (*page)->record_use();
  return page->get();
}

// One pass over the runs' cached pages.
class MapLookups::Search {
 public:
  Search(MapContext& context, BlockResolver& resolver, PageUse* use)
      : context_(context), resolver_(resolver), interval_(resolver.get_interval()), use_(use) {}

  bool lacks_page() const { return lacks_page_; }
  bool has_ended() const {
    return resolver_.is_complete() || (lacks_page_ && use_ == nullptr) || awaits_likely_entry_;
  }

  void visit_tree(const ChildReference& root, bool has_passed_filter = false) {
    for (ChildReference reference = root; !reference.is_null();) {
      const CachedMapPage* cached = find_loaded_page(context_, reference.pointer, use_);
      if (cached == nullptr) {
        lacks_page_ = true;
        // Older runs' pages would probably be read in vain.
        awaits_likely_entry_ = has_passed_filter && interval_.get_length() == 1 &&
                               reference.max_version_id == resolver_.get_version_id();
        return;
      }
      const MapPage* page = cached->get_page(reference);
      if (page == nullptr) {
        return resolver_.add(reference.get_lost_range());
      }
      if (reference.height > 0) {
        return visit_children(*page);
      }
      visit_records(*page);
      reference = page->get_continuation();
    }
  }

 private:
  void visit_children(const MapPage& page) {
    for (size_t index = page.find_child(interval_.first); index < page.header.entry_count;
         ++index) {
      const ChildReference child = page.get_child(index);
      if (child.interval.first > interval_.last) {
        return;
      }
      if (passes_filter(page.get_filter(child), interval_.intersect(child.interval))) {
        visit_tree(child, child.filter_block_count > 0);
      }
      if (child.interval.last >= interval_.last) {
        return;
      }
    }
  }

  void visit_records(const MapPage& page) {
    const size_t entry_count = page.header.entry_count;
    for (size_t first = page.find_entry(interval_.first), end = 0;
         first < entry_count && page.get_entry_position(first) <= interval_.last; first = end) {
      // A block can have an entry for each snapshot. The last that is inherited decides.
      const MapPosition position = page.get_entry_position(first);
      end = first + 1 < entry_count && page.get_entry_position(first + 1) == position
                ? page.find_entry(position + 1)
                : first + 1;
      for (size_t index = end; index > first && !resolver_.add(page.get_entry(index - 1));) {
        const VersionId ancestor_id = resolver_.find_ancestor(page.get_entry(--index).version_id);
        const auto indexes = std::views::iota(first, index);
        const auto is_candidate = [&](size_t other) {
          return page.get_entry(other).version_id <= ancestor_id;
        };
        index = first + (std::ranges::partition_point(indexes, is_candidate) - indexes.begin());
      }
    }
    for (size_t index = 0; index < page.header.range_count && !resolver_.is_complete(); ++index) {
      resolver_.add(page.get_range(index));
    }
  }

  MapContext& context_;
  BlockResolver& resolver_;
  const MapInterval interval_;
  PageUse* const use_;  // Null on the fast path.
  bool lacks_page_ = false;
  bool awaits_likely_entry_ = false;
};

bool MapLookups::search_levels(const MapKey& first_key, std::span<BlockLookup> results,
                               PageUse* use, size_t oldest_run_index) {
  if (results.empty()) {
    return true;
  }
  BlockResolver resolver(first_key, results, context_.catalog);
  for (const Memtable* memtable : {&levels_.memtable, &levels_.frozen_memtable}) {
    if (!resolver.is_complete() && !memtable->empty()) {
      memtable->resolve_blocks(resolver);
    }
  }
  Search search(context_, resolver, use);
  for (size_t index = levels_.runs.size(); index > oldest_run_index && !search.has_ended();) {
    const ChildReference& root = levels_.runs[--index].root;
    if (root.interval.overlaps(resolver.get_interval())) {
      search.visit_tree(root);
    }
  }
  return !search.lacks_page();
}

bool MapLookups::try_lookup(const MapKey& first_key, std::span<BlockLookup> results) {
  DCHECK(is_valid_key(first_key, results.size()));
  return search_levels(first_key, results, nullptr);
}

Task<> MapLookups::lookup(MapKey first_key, std::span<BlockLookup> results, DriveCause cause) {
  if (!try_lookup(first_key, results)) {
    const auto attempt = [&](PageUse& use) { return search_levels(first_key, results, &use); };
    co_await repeat_until_cached(attempt, cause);
  }
}

Task<> MapLookups::repeat_until_cached(absl::FunctionRef<bool(PageUse&)> attempt,
                                       DriveCause cause) {
  Condition& condition = context_.context.condition;
  const size_t max_waiting_count = context_.settings.max_waiting_lookup_count;
  co_await condition.wait_until([&] {
    return waiting_count_ < max_waiting_count &&
           loads_.get_running_count() < max_waiting_count * lookup_load_count;
  });
  ++waiting_count_;
  const absl::Cleanup end_wait = [&] {
    if (waiting_count_-- == max_waiting_count) {
      condition.notify();
    }
  };
  for (PageUse use; !attempt(use = {});) {
    start_loads(use, cause);
    size_t loaded_count = 0;
    co_await condition.wait_until([&] {
      while (loaded_count < use.cached_pages.size() &&
             use.cached_pages[loaded_count]->state != CachedMapPage::State::loading) {
        ++loaded_count;
      }
      return loaded_count == use.cached_pages.size();
    });
  }
}

// Adjacent leaves mostly have adjacent addresses, and so share a command.
void MapLookups::start_loads(PageUse& use, DriveCause cause) {
  std::ranges::sort(use.absent_pages, {}, &BlockPointer::address);
  std::vector<MapPageHandle> pages;
  for (const BlockPointer& pointer : use.absent_pages) {
    const MapPageKey key = context_.get_page_key(pointer);
    if (context_.cache.find_page(key) != nullptr) {
      continue;
    }
    if (!pages.empty() && (pages.size() == max_load_page_count ||
                           pages.back()->key.pointer.address.get_successor() != pointer.address)) {
      loads_.spawn(load_pages(std::exchange(pages, {}), cause));
    }
    use.cached_pages.push_back(pages.emplace_back(std::make_shared<CachedMapPage>(key)));
    context_.cache.insert_page(pages.back());
  }
  if (!pages.empty()) {
    loads_.spawn(load_pages(std::move(pages), cause));
  }
}

Task<> MapLookups::load_pages(std::vector<MapPageHandle> pages, DriveCause cause) {
  // The published state refers to the pages at this instant, so the pin keeps them readable (S7).
  const SegmentPin pin(context_.pool);
  const auto buffer = std::make_unique_for_overwrite<std::byte[]>(pages.size() * page_bytes);
  std::vector<PageRead> reads;
  reads.reserve(pages.size());
  for (const MapPageHandle& page : pages) {
    reads.push_back({page->key.pointer, {&buffer[reads.size() * page_bytes], page_bytes}});
  }
  co_await context_.reader.read_pages(reads, cause);
  for (size_t index = 0; index < pages.size(); ++index) {
    std::ranges::copy(reads[index].destination, pages[index]->page.get_bytes().begin());
    context_.validate_page(*pages[index], reads[index].is_lost);
  }
}

Task<> MapLookups::check_liveness(std::span<BlockMove> moves) {
  return check_moves(moves, std::bind_front(&MapLookups::try_check_liveness, this),
                     DriveCause::collection);
}

Task<> MapLookups::insert_moves(std::span<BlockMove> moves) {
  return check_moves(moves, std::bind_front(&MapLookups::try_insert_move, this),
                     DriveCause::collection);
}

Task<> MapLookups::check_absence(std::span<BlockMove> moves, size_t oldest_run_index) {
  const auto check = [this, oldest_run_index](BlockMove& move, PageUse& use) {
    BlockLookup result;
    const bool is_cached = search_levels(move.source.key, {&result, 1}, &use, oldest_run_index);
    move.is_live = result.version_id != move.source.key.version_id;
    return is_cached;
  };
  return check_moves(moves, check, DriveCause::map);
}

Task<> MapLookups::check_moves(std::span<BlockMove> moves, MoveCheck check, DriveCause cause) {
  while (!moves.empty()) {
    const std::span<BlockMove> window = moves.first(std::min(moves.size(), move_window_size));
    moves = moves.subspan(window.size());
    std::bitset<move_window_size> checked_moves;
    const auto attempt = [&](PageUse& use) {
      for (size_t index = 0; index < window.size(); ++index) {
        checked_moves[index] = checked_moves[index] || check(window[index], use);
      }
      return checked_moves.count() == window.size();
    };
    co_await repeat_until_cached(attempt, cause);
    co_await context_.charge_records(window.size() * lookup_record_weight);
  }
}

bool MapLookups::try_check_liveness(BlockMove& move, PageUse& use) {
  MapKey key = move.source.key;
  BlockLookup result;
  if (is_valid_key(key, 1) && !search_levels(key, {&result, 1}, &use)) {
    return false;
  }
  bool is_live = is_source(result, move.source);
  move.value = result.value;
  if (is_live && context_.catalog.is_deleted(key.family_id, key.version_id)) {
    is_live = false;
    const VersionCatalog& catalog = context_.catalog;
    VersionId hiding_id = 0;  // Its record hides the source from all its descendants.
    size_t search_count = 0;
    for (const VersionId reader_id : catalog.get_readable_versions(key.family_id)) {
      if (!is_live && catalog.inherits_from(key.family_id, reader_id, move.source.key.version_id) &&
          (hiding_id == 0 || !catalog.inherits_from(key.family_id, reader_id, hiding_id))) {
        key.version_id = reader_id;
        if (!search_levels(key, {&result, 1}, &use)) {
          return false;
        }
        is_live = is_source(result, move.source) || ++search_count == max_reader_search_count;
        hiding_id = result.version_id > move.source.key.version_id ? result.version_id : 0;
      }
    }
  }
  move.is_live = is_live;
  move.memtable_number = levels_.memtable_number;
  return true;
}

bool MapLookups::try_check_unchanged(BlockMove& move, PageUse& use) {
  const auto oldest_changed_run = std::ranges::find_if(
      levels_.runs, [&](const MapRun& run) { return run.memtable_number >= move.memtable_number; });
  const auto run_index = static_cast<size_t>(oldest_changed_run - levels_.runs.begin());
  BlockLookup result;
  if (!search_levels(move.source.key, {&result, 1}, &use, run_index)) {
    return false;
  }
  // Only the base drops tombstones, so in other levels no record means no change.
  if (result.version_id == move.source.key.version_id || run_index == 0) {
    move.is_live = is_source(result, move.source);
  }
  return true;
}

bool MapLookups::try_insert_move(BlockMove& move, PageUse& use) {
  if (!move.is_live) {
    return true;
  }
  const MapKey& key = move.source.key;
  // A merge may be dropping a deleted version's entry, if its last reader has gone since.
  if (context_.catalog.is_deleted(key.family_id, key.version_id)
          ? !try_check_liveness(move, use)
          : !try_check_unchanged(move, use)) {
    return false;
  }
  if (move.is_live) {
    MapValue value = move.value;
    value.pointer = move.destination;
    levels_.memtable.insert(MapEntry::from_value(get_position(key), key.version_id, value));
  }
  return true;
}

}  // namespace dyad
