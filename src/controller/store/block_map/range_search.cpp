// Passes the records of every level to a RangeCollector. Like a lookup, it is a synchronous search
// that begins again once the pages that it lacked are cached.
#include "controller/store/block_map/map_lookups.h"

namespace dyad {

void Memtable::collect_ranges(RangeCollector& collector) const {
  const MapPosition first = collector.get_interval().first;
  for (auto element = entries_.lower_bound({first, 0}); element != entries_.end(); ++element) {
    const std::optional<MapEntry> entry = get_live_entry(*element);
    if (!(entry ? collector.add_entry(*entry) : collector.skip_entry(element->first.first))) {
      break;
    }
  }
  const FamilyId family_id = get_family_id(first);
  auto discard = discards_.lower_bound({family_id, all_versions, first});
  while (discard != discards_.end() && discard->first.family_id == family_id) {
    const auto [unused_id, version_id, last] = discard->first;
    if (last < first) {
      discard = discards_.lower_bound({family_id, version_id, first});
    } else if (collector.add_range({{discard->second.first, last}, version_id})) {
      ++discard;
    } else {
      discard = discards_.upper_bound({family_id, version_id, max_map_position});
    }
  }
}

class MapLookups::RangeSearch {
 public:
  RangeSearch(MapContext& context, RangeCollector& collector, PageUse* use)
      : context_(context), collector_(collector), use_(use) {}

  bool lacks_page() const { return lacks_page_; }

  void visit_tree(const ChildReference& root) {
    if (root.is_null() || !root.interval.overlaps(collector_.get_interval()) ||
        !collector_.may_use_version(root.max_version_id) ||
        !collector_.add_page(root.interval.first)) {
      return;
    }
    for (ChildReference reference = root; !reference.is_null();) {
      const CachedMapPage* cached = find_loaded_page(context_, reference.pointer, use_);
      if (cached == nullptr) {
        lacks_page_ = true;
        // What an index page leads to may use the whole budget.
        collector_.end_interval(reference.height > 0 ? reference.interval.last : max_map_position);
        return;
      }
      const MapPage* page = cached->get_page(reference);
      if (page == nullptr) {
        collector_.add_range(reference.get_lost_range());
        return;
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
    for (size_t index = page.find_child(collector_.get_interval().first);
         index < page.header.entry_count; ++index) {
      visit_tree(page.get_child(index));
    }
  }

  void visit_records(const MapPage& page) {
    for (size_t index = page.find_entry(collector_.get_interval().first);
         index < page.header.entry_count && collector_.add_entry(page.get_entry(index));) {
      ++index;
    }
    for (size_t index = 0; index < page.header.range_count; ++index) {
      collector_.add_range(page.get_range(index));
    }
  }

  MapContext& context_;
  RangeCollector& collector_;
  PageUse* const use_;
  bool lacks_page_ = false;
};

// The oldest level is mostly the densest, so it shortens the interval for the others.
bool MapLookups::search_ranges(RangeCollector& collector, PageUse* use) {
  RangeSearch search(context_, collector, use);
  for (const MapRun& run : levels_.runs) {
    collector.begin_level();
    search.visit_tree(run.root);
  }
  if (search.lacks_page()) {
    return false;
  }
  for (const Memtable* memtable : {&levels_.frozen_memtable, &levels_.memtable}) {
    collector.begin_level();
    memtable->collect_ranges(collector);
  }
  return true;
}

std::optional<RangeStep> MapLookups::try_find_ranges(const RangeQuery& query) {
  RangeCollector collector(query, context_.catalog);
  return search_ranges(collector, nullptr) ? std::optional(collector.finish_step()) : std::nullopt;
}

Task<> MapLookups::load_ranges(RangeQuery query) {
  const auto attempt = [&](PageUse& use) {
    RangeCollector collector(query, context_.catalog);
    return search_ranges(collector, &use);
  };
  co_await repeat_until_cached(attempt, DriveCause::map_read);
}

}  // namespace dyad
