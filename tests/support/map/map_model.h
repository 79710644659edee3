// What a block map must answer, kept in the plainest way.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "controller/store/block_map/map_types.h"
#include "controller/store/map_format/map_records.h"
#include "controller/store/map_format/version_catalog.h"

namespace dyad {

class TestCatalog final : public VersionCatalog {
 public:
  // A `parent_id` of 0 makes the family's first version.
  VersionId add_version(FamilyId family_id, VersionId parent_id);
  void delete_version(FamilyId family_id, VersionId version_id) {
    std::erase(families_.at(family_id).readable_ids, version_id);
  }
  VersionId get_parent(FamilyId family_id, VersionId version_id) const {
    return families_.at(family_id).parent_ids.at(version_id);
  }
  // Returns the readable versions that have never had a child.
  std::vector<VersionId> list_writable_versions(FamilyId family_id) const;

  VersionId find_ancestor(FamilyId family_id, VersionId version_id,
                          VersionId max_version_id) const override;
  std::span<const VersionId> get_readable_versions(FamilyId family_id) const override {
    return families_.at(family_id).readable_ids;
  }

 private:
  struct Family {
    std::vector<VersionId> parent_ids{0};  // By version.
    std::vector<VersionId> readable_ids;
  };
  std::map<FamilyId, Family> families_;
};

// A block is identified by its checksum, which a move keeps.
class MapModel {
 public:
  struct Expectation {
    std::optional<MapValue> value;  // Unset if it is unmapped. Ignore its address.
    bool may_be_lost = false;
  };

  // An unset `value` is a discard.
  void set_block(const MapKey& key, const std::optional<MapValue>& value);
  void drop_family(FamilyId family_id);
  void permit_loss(const MapKey& key);

  Expectation get_expectation(MapKey key, const TestCatalog& catalog) const;
  // Returns the number of blocks that some readable version maps.
  size_t count_readable_blocks(const TestCatalog& catalog) const;

 private:
  std::map<MapKey, std::optional<MapValue>> blocks_;
  std::set<MapKey> possibly_lost_keys_;
};

}  // namespace dyad
