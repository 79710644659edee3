#include "controller/store/block_map/range_collector.h"

#include <queue>

#include "common/base/work_meter.h"

namespace dyad {
namespace {

// A unit is the visit of one record. So a level gets 32 pages, or about 1,000 separate ranges.
constexpr size_t max_level_unit_count = 16384;
constexpr size_t page_unit_count = 512;
constexpr size_t candidate_unit_count = 12;
constexpr Duration range_unit_cost = 10ns;

}  // namespace

RangeCollector::RangeCollector(const RangeQuery& query, const VersionCatalog& catalog)
    : query_(query),
      family_id_(get_family_id(query.interval.first)),
      catalog_(catalog),
      common_version_id_(query.base_version_id),
      interval_(query.interval) {
  for (VersionId other_id = query.version_id;
       common_version_id_ != 0 && common_version_id_ != other_id;) {
    other_id = std::exchange(common_version_id_,
                             catalog.find_ancestor(family_id_, other_id, common_version_id_));
  }
}

void RangeCollector::begin_level() {
  ++level_number_;
  level_unit_count_ = 0;
}

bool RangeCollector::charge_work_units(MapPosition position, size_t unit_count) {
  if (level_unit_count_ > max_level_unit_count && position > interval_.first) {
    end_interval(position - 1);
  }
  level_unit_count_ += unit_count;
  charge_work(range_unit_cost);
  return position <= interval_.last;
}

bool RangeCollector::add_page(MapPosition first) {
  return charge_work_units(first, page_unit_count);
}

bool RangeCollector::add_entry(const MapEntry& entry) {
  if (!charge_work_units(entry.position, 1)) {
    return false;
  }
  add_record({entry.position, entry.position}, entry.version_id, !entry.is_tombstone());
  return true;
}

bool RangeCollector::add_range(const MapRange& range) {
  if (range.kind == RangeKind::sweep || range.interval.last < interval_.first) {
    return true;
  }
  if (!charge_work_units(range.interval.first, 1)) {
    return false;
  }
  const MapInterval interval = range.interval.intersect(interval_);
  if (range.kind == RangeKind::discard) {
    add_record(interval, range.version_id == all_versions ? query_.version_id : range.version_id,
               /*has_data=*/false);
  } else if (const VersionId id = find_uncommon_ancestor(query_.version_id, range.version_id);
             id != 0 || find_uncommon_ancestor(query_.base_version_id, range.version_id) != 0) {
    add_candidate(interval, id, /*may_have_data=*/true);
  }
  return true;
}

// Returns 0 if there is none.
VersionId RangeCollector::find_uncommon_ancestor(VersionId version_id,
                                                 VersionId max_version_id) const {
  if (std::min(version_id, max_version_id) <= common_version_id_) {
    return 0;
  }
  const VersionId ancestor_id = catalog_.find_ancestor(family_id_, version_id, max_version_id);
  return ancestor_id > common_version_id_ ? ancestor_id : 0;
}

void RangeCollector::add_record(MapInterval interval, VersionId version_id, bool has_data) {
  if (find_uncommon_ancestor(query_.version_id, version_id) == version_id) {
    add_candidate(interval, version_id, has_data);
  } else if (find_uncommon_ancestor(query_.base_version_id, version_id) == version_id) {
    add_candidate(interval, 0, /*may_have_data=*/true);
  }
}

void RangeCollector::add_candidate(MapInterval interval, VersionId version_id, bool may_have_data) {
  if (Candidate* last = candidates_.empty() ? nullptr : &candidates_.back();
      last != nullptr && last->interval.last + 1 == interval.first &&
      last->version_id == version_id && last->level_number == level_number_ &&
      last->may_have_data == may_have_data) {
    last->interval.last = interval.last;
    return;
  }
  level_unit_count_ += candidate_unit_count;
  charge_work(range_unit_cost * candidate_unit_count);
  candidates_.push_back({interval, version_id, level_number_,
                         static_cast<uint32_t>(candidates_.size()), may_have_data});
}

// For each position, the candidate of the nearest ancestor in the newest level decides (rule S8).
RangeStep RangeCollector::finish_step() {
  std::ranges::sort(candidates_, {}, [](const Candidate& entry) { return entry.interval.first; });
  const auto is_overridden_by = [](const Candidate* first, const Candidate* second) {
    return std::tie(first->version_id, first->level_number, second->index) <
           std::tie(second->version_id, second->level_number, first->index);
  };
  std::priority_queue<const Candidate*, std::vector<const Candidate*>, decltype(is_overridden_by)>
      active;
  RangeStep step{.last = interval_.last};
  auto next = candidates_.begin();
  for (MapPosition position = interval_.first; position <= interval_.last;) {
    for (; next != candidates_.end() && next->interval.first <= position; ++next) {
      active.push(&*next);
    }
    while (!active.empty() && active.top()->interval.last < position) {
      active.pop();
    }
    const MapPosition last =
        std::min({interval_.last, next != candidates_.end() ? next->interval.first - 1 : UINT64_MAX,
                  active.empty() ? UINT64_MAX : active.top()->interval.last});
    if (!active.empty() && (active.top()->may_have_data || query_.base_version_id != 0)) {
      step.ranges.push_back({{position, last}, active.top()->may_have_data});
    }
    position = last + 1;
  }
  return step;
}

}  // namespace dyad
