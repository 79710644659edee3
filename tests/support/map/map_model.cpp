#include "support/map/map_model.h"

namespace dyad {

VersionId TestCatalog::add_version(FamilyId family_id, VersionId parent_id) {
  Family& family = families_[family_id];
  family.parent_ids.push_back(parent_id);
  return family.readable_ids.emplace_back(family.parent_ids.size() - 1);
}

std::vector<VersionId> TestCatalog::list_writable_versions(FamilyId family_id) const {
  const Family& family = families_.at(family_id);
  std::vector<VersionId> version_ids = family.readable_ids;
  std::erase_if(version_ids,
                [&](VersionId id) { return std::ranges::count(family.parent_ids, id); });
  return version_ids;
}

VersionId TestCatalog::find_ancestor(FamilyId family_id, VersionId version_id,
                                     VersionId max_version_id) const {
  while (version_id > max_version_id) {
    version_id = get_parent(family_id, version_id);
  }
  return version_id;
}

void MapModel::set_block(const MapKey& key, const std::optional<MapValue>& value) {
  blocks_[key] = value;
  possibly_lost_keys_.erase(key);
}

void MapModel::drop_family(FamilyId family_id) {
  std::erase_if(blocks_, [&](const auto& block) { return block.first.family_id == family_id; });
}

void MapModel::permit_loss(const MapKey& key) {
  possibly_lost_keys_.insert(key);
  // The base keeps no record of a later version's discard that hid nothing.
  for (auto block = blocks_.lower_bound(key);
       block != blocks_.end() && get_position(block->first) == get_position(key); ++block) {
    if (!block->second) {
      possibly_lost_keys_.insert(block->first);
    }
  }
}

MapModel::Expectation MapModel::get_expectation(MapKey key, const TestCatalog& catalog) const {
  Expectation expectation;
  for (; key.version_id != 0; key.version_id = catalog.get_parent(key.family_id, key.version_id)) {
    expectation.may_be_lost |= possibly_lost_keys_.contains(key);
    if (const auto block = blocks_.find(key); block != blocks_.end()) {
      expectation.value = block->second;
      break;
    }
  }
  return expectation;
}

size_t MapModel::count_readable_blocks(const TestCatalog& catalog) const {
  std::set<uint64_t> checksums;
  for (const auto& [key, value] : blocks_) {
    for (const VersionId version_id : catalog.get_readable_versions(key.family_id)) {
      const Expectation expectation =
          get_expectation({key.block_index, key.family_id, version_id}, catalog);
      if (expectation.value) {
        checksums.insert(expectation.value->pointer.checksum);
      }
    }
  }
  return checksums.size();
}

}  // namespace dyad
