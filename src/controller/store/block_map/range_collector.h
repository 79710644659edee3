// Finds the ranges that a version maps, or in which two versions differ, from the map's records
// alone. A large discard costs one record, and a subtree without newer versions is not visited.
#pragma once

#include <vector>

#include "controller/store/map_format/map_records.h"
#include "controller/store/map_format/version_catalog.h"

namespace dyad {

struct RangeQuery {
  MapInterval interval;  // Within one family.
  VersionId version_id = 0;
  VersionId base_version_id = 0;  // Any other version of the family. 0 stands for an empty one.
};

struct FoundRange {
  MapInterval interval;
  // If false, version_id reads zeros, which only a query with a base version lists. It is also true
  // for lost blocks, and for those that only an ancestor of the base version has changed.
  bool may_have_data = false;
};

struct RangeStep {
  MapPosition last = 0;  // The step covers the query's interval up to here, at least one position.
  std::vector<FoundRange> ranges;  // Ascending and disjoint.
};

// Takes the records of each level, oldest level first. Once a level has used its budget, the step's
// interval ends before the next record.
class RangeCollector {
 public:
  RangeCollector(const RangeQuery& query, const VersionCatalog& catalog);

  MapInterval get_interval() const { return interval_; }
  // Returns false if no record of a version up to `max_version_id` affects the result.
  bool may_use_version(VersionId max_version_id) const {
    return max_version_id > common_version_id_ || max_version_id == all_versions;
  }

  void begin_level();
  // These three charge the budget. They return false if the position is beyond the interval.
  bool add_page(MapPosition first);
  bool add_entry(const MapEntry& entry);
  bool add_range(const MapRange& range);
  // For an entry that a later discard of its level covers.
  bool skip_entry(MapPosition position) { return charge_work_units(position, 1); }
  void end_interval(MapPosition last) { interval_.last = std::min(interval_.last, last); }

  RangeStep finish_step();

 private:
  struct Candidate {
    MapInterval interval;
    VersionId version_id = 0;  // 0 if only the base version inherits the record.
    uint32_t level_number = 0;
    uint32_t index = 0;  // Of one version's records in a level, the first counts.
    bool may_have_data = false;
  };

  bool charge_work_units(MapPosition position, size_t unit_count);
  VersionId find_uncommon_ancestor(VersionId version_id, VersionId max_version_id) const;
  void add_record(MapInterval interval, VersionId version_id, bool has_data);
  void add_candidate(MapInterval interval, VersionId version_id, bool may_have_data);

  const RangeQuery query_;
  const FamilyId family_id_;
  const VersionCatalog& catalog_;
  VersionId common_version_id_ = 0;  // The nearest common ancestor of both versions.
  MapInterval interval_;
  uint32_t level_number_ = 0;
  size_t level_unit_count_ = 0;
  std::vector<Candidate> candidates_;
};

}  // namespace dyad
