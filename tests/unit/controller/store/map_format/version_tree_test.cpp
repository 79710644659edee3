#include "controller/store/map_format/version_tree.h"

#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "support/seed_count.h"

namespace dyad {
namespace {

constexpr FamilyId family_id = 7;
constexpr VolumeId first_volume_id = 3;

// Drives a tree as a partition does, beside the parent of every version that may have a record.
class TreeModel {
 public:
  VersionId take_snapshot(VolumeId volume_id) {
    VersionId& head_id = head_ids.at(volume_id);
    std::optional<VersionId> next_id = tree.find_successor(volume_id, head_id);
    next_id = next_id ? next_id : tree.extend_volume(volume_id, head_id);
    snapshots[head_id] = volume_id;
    add_version(next_id.value(), head_id);
    return std::exchange(head_id, *next_id);
  }

  void branch_volume(VolumeId volume_id, VersionId parent_id) {
    VersionId& head_id = head_ids[volume_id];
    const VersionId next_id = tree.branch_volume(volume_id, parent_id, head_id).value();
    EXPECT_GT(next_id, head_id);
    add_version(head_id = next_id, parent_id);
  }

  void delete_volume(VolumeId volume_id) {
    head_ids.erase(volume_id);
    std::erase_if(snapshots, [&](const auto& snapshot) { return snapshot.second == volume_id; });
  }

  void prune_tree() {
    std::vector<VersionId> needed_ids = list_readable_versions();
    for (const VersionChain& chain : tree.get_chains()) {
      if (head_ids.contains(chain.volume_id) &&
          chain.versions.last_id >= head_ids.at(chain.volume_id)) {
        needed_ids.push_back(chain.versions.last_id);
      }
    }
    const std::vector<VersionInterval> dead_versions = tree.list_dead_versions(needed_ids);
    for (const VersionInterval dead : dead_versions) {
      parent_ids_.erase(parent_ids_.lower_bound(dead.first_id),
                        parent_ids_.upper_bound(dead.last_id));
    }
    tree.remove_versions(dead_versions);
  }

  void check_ancestors() const {
    ASSERT_TRUE(VersionTree::is_well_formed(tree.get_chains()));
    for (const VersionId reader_id : list_readable_versions()) {
      std::set<VersionId> ancestor_ids;
      for (VersionId id = reader_id; id != 0; id = parent_ids_.at(id)) {
        ancestor_ids.insert(id);
      }
      for (const auto& [version_id, parent_id] : parent_ids_) {
        ASSERT_EQ(tree.find_ancestor(reader_id, version_id) == version_id,
                  ancestor_ids.contains(version_id))
            << "reader_id=" << reader_id << " version_id=" << version_id;
      }
    }
  }

  VersionTree tree{family_id, first_volume_id};
  std::map<VolumeId, VersionId> head_ids{{first_volume_id, first_version_id}};
  std::map<VersionId, VolumeId> snapshots;

 private:
  void add_version(VersionId version_id, VersionId parent_id) {
    EXPECT_GT(version_id, parent_id);
    EXPECT_TRUE(parent_ids_.emplace(version_id, parent_id).second);
  }

  std::vector<VersionId> list_readable_versions() const {
    std::vector<VersionId> version_ids;
    version_ids.reserve(head_ids.size() + snapshots.size());
    for (const auto& [volume_id, head_id] : head_ids) {
      version_ids.push_back(head_id);
    }
    for (const auto& [version_id, volume_id] : snapshots) {
      version_ids.push_back(version_id);
    }
    return version_ids;
  }

  std::map<VersionId, VersionId> parent_ids_{{first_version_id, 0}};
};

TEST(VersionTree, AgreesWithAListOfParentsThroughPruning) {
  for (const uint64_t seed : list_seeds(8)) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const auto choose_element = [&](const auto& map) {
      return *std::next(map.begin(), random() % map.size());
    };
    TreeModel model;
    for (VolumeId step = 10; step < 210 && !HasFailure(); ++step) {
      const VolumeId volume_id = choose_element(model.head_ids).first;
      const uint32_t draw = random() % 100;
      if (draw < 30 || model.snapshots.empty()) {
        model.take_snapshot(volume_id);
      } else if (draw < 33) {  // Enough to use up a clone's numbers.
        for (int count = 0; count < 70; ++count) {
          model.snapshots.erase(model.take_snapshot(volume_id));
        }
      } else if (draw < 60) {
        model.snapshots.erase(choose_element(model.snapshots).first);
      } else if (draw < 80) {
        const auto [version_id, source_id] = choose_element(model.snapshots);
        model.branch_volume(draw < 70 ? step : source_id, version_id);
      } else if (draw < 88 && model.head_ids.size() > 1) {
        model.delete_volume(volume_id);
      } else {
        model.prune_tree();
      }
      model.check_ancestors();
    }
  }
}

TEST(VersionTree, SnapshotsAddNoChainToAVolumeAndFewToItsClones) {
  TreeModel model;
  for (int count = 0; count < 10'000; ++count) {
    model.take_snapshot(first_volume_id);
  }
  EXPECT_TRUE(model.tree.get_stored_chains().empty());
  model.branch_volume(10, 5);
  model.branch_volume(11, 5);
  for (int count = 0; count < 100'000; ++count) {
    model.take_snapshot(10 + count % 2);
  }
  EXPECT_LE(model.tree.get_chains().size(), 21U);
}

TEST(VersionTree, EndlessRestoresAndClonesLeaveFewChains) {
  TreeModel model;
  model.branch_volume(10, model.take_snapshot(first_volume_id));
  for (VolumeId clone_id = 11; clone_id < 4000;) {
    for (const VolumeId volume_id : {first_volume_id, VolumeId{10}}) {
      const VersionId version_id = model.take_snapshot(volume_id);
      model.branch_volume(volume_id, version_id);
      model.branch_volume(clone_id, version_id);
      model.delete_volume(clone_id++);
    }
    model.snapshots.clear();
    model.prune_tree();
    ASSERT_LE(model.tree.get_chains().size(), 3U);
  }
  model.check_ancestors();
}

TEST(VersionTree, RefusesAChainOnceTheNumbersAreUsedUp) {
  VersionTree tree(family_id, first_volume_id);
  EXPECT_EQ(tree.extend_volume(first_volume_id, UINT32_MAX - 1), std::nullopt);
  EXPECT_EQ(tree.branch_volume(10, first_version_id, UINT32_MAX - 1), std::nullopt);
  EXPECT_TRUE(tree.get_stored_chains().empty());
}

}  // namespace
}  // namespace dyad
