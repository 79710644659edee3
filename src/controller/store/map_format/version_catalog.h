#pragma once

#include <algorithm>
#include <span>

#include "controller/store/format/map_entry.h"

namespace dyad {

// The families' trees of versions, as the block map sees them. This base class describes families
// whose versions form a chain, and of which none is deleted.
//
// The map relies on four rules:
// - A version is in the catalog before the map gets its first write or discard.
// - A version gets no write or discard after a descendant's first, except when a suffix of the log
//   is destaged again.
// - A deletion shows here only once it is published, and a deleted version gets no new child.
// - The ancestors of a version do not change while the map has one of its entries.
class VersionCatalog {
 public:
  virtual ~VersionCatalog() = default;

  // Returns the highest of `version_id` and its ancestors, deleted ones included, that does not
  // exceed `max_version_id`. Returns 0 if there is none.
  virtual VersionId find_ancestor(FamilyId /*family_id*/, VersionId version_id,
                                  VersionId max_version_id) const {
    return std::min(version_id, max_version_id);
  }
  // Returns versions that are not deleted, ascending. Every other such version descends from one of
  // them, with no deleted version in between. It may be empty if none is deleted.
  virtual std::span<const VersionId> get_readable_versions(FamilyId /*family_id*/) const {
    return {};
  }
  virtual bool has_deleted_versions(FamilyId family_id) const {
    return !get_readable_versions(family_id).empty();
  }
  virtual bool is_deleted(FamilyId family_id, VersionId version_id) const {
    return has_deleted_versions(family_id) &&
           !std::ranges::binary_search(get_readable_versions(family_id), version_id);
  }

  // Returns whether `version_id` is `ancestor_id` or descends from it.
  bool inherits_from(FamilyId family_id, VersionId version_id, VersionId ancestor_id) const {
    return version_id == ancestor_id ||
           (ancestor_id < version_id &&
            find_ancestor(family_id, version_id, ancestor_id) == ancestor_id);
  }
  // Returns whether the version is deleted, and so are all its descendants.
  bool is_dead(FamilyId family_id, VersionId version_id) const {
    return is_deleted(family_id, version_id) &&
           std::ranges::none_of(get_readable_versions(family_id), [&](VersionId reader_id) {
             return inherits_from(family_id, reader_id, version_id);
           });
  }
};

}  // namespace dyad
