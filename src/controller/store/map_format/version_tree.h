// One family's tree of versions, as chains of consecutive numbers. Each volume has numbers of its
// own in reserve, so a snapshot adds nothing to the tree. A clone or a restore adds a chain.
//
//   volume 7:  1 - 2 - 3 - 4        5 - 6 - ...      restored from 2
//                   \_______________/
//   volume 9:            3 - 268435457 - ...         cloned from 3
//
// Invariants:
// - The chains ascend and are disjoint, the first begins with first_version_id, and every other
//   has a parent below it.
// - A volume uses the numbers of its chains in ascending order, and may skip some.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "common/base/ids.h"
#include "controller/store/format/map_entry.h"

namespace dyad {

// Both ends are included.
struct VersionInterval {
  VersionId first_id = 0;
  VersionId last_id = 0;

  bool contains(VersionId version_id) const {
    return first_id <= version_id && version_id <= last_id;
  }
  bool operator==(const VersionInterval&) const = default;
};

// Each of its versions but the first is the child of the preceding number.
struct VersionChain {
  FamilyId family_id = 0;
  VolumeId volume_id = 0;  // It may have been deleted.
  VersionInterval versions;
  VersionId parent_id = 0;

  bool operator==(const VersionChain&) const = default;
};
static_assert(sizeof(VersionChain) == 20 && WireStruct<VersionChain>);

class VersionTree {
 public:
  // The first volume has the numbers up to this one without a stored chain.
  static constexpr VersionId last_initial_version_id = 1U << 28;

  VersionTree(FamilyId family_id, VolumeId first_volume_id)
      : chains_{{family_id, first_volume_id, initial_versions}} {}
  // `chains` must pass is_well_formed.
  explicit VersionTree(std::vector<VersionChain> chains) : chains_(std::move(chains)) {}
  static bool is_well_formed(std::span<const VersionChain> chains);

  std::span<const VersionChain> get_chains() const { return chains_; }
  // It is empty while the tree has only the first volume's initial numbers.
  std::span<const VersionChain> get_stored_chains() const;

  // See VersionCatalog. A version of no chain is a child of first_version_id.
  VersionId find_ancestor(VersionId version_id, VersionId max_version_id) const;
  // Returns the volume's lowest number above `version_id`.
  std::optional<VersionId> find_successor(VolumeId volume_id, VersionId version_id) const;

  // These two add at most one chain, and return a version of the volume above `used_id`, or
  // nullopt if the family has no numbers left.
  // Continues the volume's last chain.
  std::optional<VersionId> extend_volume(VolumeId volume_id, VersionId used_id);
  // For a clone or a restore. The result is a child of `parent_id`, and the ancestor of all of the
  // volume's later numbers.
  std::optional<VersionId> branch_volume(VolumeId volume_id, VersionId parent_id,
                                         VersionId used_id);

  // Returns the ends of chains from which none of `needed_ids` descends.
  std::vector<VersionInterval> list_dead_versions(std::span<const VersionId> needed_ids) const;
  // Frees their numbers, and joins the chains that they have separated. The map must have no
  // record of them, since they may become ancestors of other versions.
  void remove_versions(std::span<const VersionInterval> dead_versions);

 private:
  static constexpr VersionInterval initial_versions{first_version_id, last_initial_version_id};

  // The result is a child of `parent_id`, above all other versions.
  std::optional<VersionId> add_chain(VolumeId volume_id, VersionId parent_id, VersionId used_id);
  std::optional<size_t> find_chain(VersionId version_id) const;

  std::vector<VersionChain> chains_;
};

}  // namespace dyad
