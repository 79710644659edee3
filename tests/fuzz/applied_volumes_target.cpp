#include "common/base/check.h"
#include "controller/store/destage/applied_volumes.h"
#include "controller/store/map_format/map_records.h"
#include "fuzz/targets.h"

namespace dyad::fuzz {
namespace {

// A tree that decodes must answer every query, and survive pruning.
void check_tree(VersionTree tree, Input& input) {
  const VersionId version_id = tree.get_chains().back().versions.last_id;
  const auto max_version_id = input.take_value<VersionId>();
  CHECK_LE(tree.find_ancestor(version_id, max_version_id), std::min(version_id, max_version_id));
  tree.remove_versions(tree.list_dead_versions({&version_id, 1}));
  CHECK(VersionTree::is_well_formed(tree.get_chains()));
  CHECK_EQ(tree.find_ancestor(version_id, first_version_id), first_version_id);
}

}  // namespace

bool fuzz_applied_volumes(Input& input) {
  VolumesSection contents{.lost_version_id = input.take_value<VersionId>()};
  for (uint32_t count = input.take_index(8); count > 0; --count) {
    const VolumeId id = 1 + input.take_index(100);
    contents.volumes[id] = {input.mutate_number(id), input.take_value<Epoch>(),
                            input.take_value<Lsn>(), input.mutate_number(id),
                            input.mutate_number(first_version_id)};
    VersionTree tree(id, id);
    for (uint32_t index = input.take_index(4); index > 0; --index) {
      tree.branch_volume(id + input.take_index(3), 1 + input.take_index(9), input.take_index(20));
    }
    for (VersionChain chain : contents.chains.contains(id) ? std::span<const VersionChain>()
                                                           : tree.get_stored_chains()) {
      chain.parent_id = input.mutate_number(chain.parent_id);
      chain.versions.last_id = input.mutate_number(chain.versions.last_id);
      contents.chains[id].push_back(chain);
    }
  }
  const std::string section = input.mutate_message(encode_volumes_section(contents));
  const StatusOr<VolumesSection> decoded = decode_volumes_section(view_bytes(section));
  CHECK(input.get_mutation_count() > 0 || (decoded.ok() && *decoded == contents));
  if (!decoded.ok()) {
    return false;
  }
  CHECK(section.empty() || encode_volumes_section(*decoded).size() == section.size());
  for (const auto& [id, volume] : decoded->volumes) {
    CHECK(id == volume.volume_id && volume.family_id <= max_family_id && volume.version_id > 0);
  }
  for (const auto& [family_id, chains] : decoded->chains) {
    check_tree(VersionTree(chains), input);
  }
  return true;
}

}  // namespace dyad::fuzz
