// What a partition knows of its volumes and their versions: RootSection::volumes, and the snapshots
// that the assignment retains.
//
// A version is **open** from the applied version of a volume on: destage may still write to it. Any
// other version is deleted, unless it is retained, or kept for an attempt that may yet publish it.
//
// Invariants:
// - A deleted version never becomes readable again.
// - A barrier names only a version that a committed root has, so every holder knows its parent.
// - A root that has an effect of a deletion has the applied versions from which that followed.
#pragma once

#include <absl/container/btree_map.h>

#include "controller/store/destage/applied_volumes.h"
#include "controller/store/map_format/version_catalog.h"
#include "controller/store/runtime/root_committer.h"
#include "controller/store/runtime/store_context.h"

namespace dyad {

class PartitionCatalog final : public VersionCatalog {
 public:
  // The number of deleted versions, for some families.
  using DeletionCounts = std::map<FamilyId, uint32_t>;
  using DeadVersions = std::map<FamilyId, std::vector<VersionInterval>>;

  PartitionCatalog(StoreContext& context, RootCommitter& root) : context_(context), root_(root) {}

  // Decodes the root's section. Call it before a root of this epoch is committed.
  Status open();
  // Applies the assignment's clones, restores and deletions. It may run before open.
  void follow_assignment();

  VersionId find_ancestor(FamilyId family_id, VersionId version_id,
                          VersionId max_version_id) const override;
  std::span<const VersionId> get_readable_versions(FamilyId family_id) const override;
  bool has_deleted_versions(FamilyId family_id) const override;
  bool is_deleted(FamilyId family_id, VersionId version_id) const override;
  bool is_open_version(FamilyId family_id, VersionId version_id) const;

  const AppliedVolumes& get_volumes() const { return volumes_; }
  // Returns null if the assignment lacks the volume.
  const VolumeVersions* find_assigned_volume(VolumeId volume_id) const;
  // Returns whether the root has no room yet for the volume's clone or restore.
  bool awaits_branch(VolumeId volume_id) const;
  // Returns the version that has the volume's blocks below its log.
  VersionId get_applied_version(VolumeId volume_id) const;
  // Publishes the volume unless the root has it. Returns null if it must wait for room.
  const AppliedVolume* try_add_volume(VolumeId volume_id, FamilyId family_id);
  // Returns whether a barrier of the volume may name `version_id`.
  bool is_reserved_version(const AppliedVolume& volume, VersionId version_id) const;

  // Returns the highest of the volume's open versions that is retained, or 0.
  VersionId find_last_retained_version(VolumeId volume_id) const;
  // Returns whether the volume's frozen version is published, or may yet be.
  bool may_be_snapshot(VolumeId volume_id, VersionId version_id) const;
  // Returns a version for a barrier, above `used_id`, or nullopt until a root has it.
  StatusOr<std::optional<VersionId>> reserve_version(VolumeId volume_id, VersionId used_id);
  // `version_id` is open. It stays readable until the attempt is settled, or one of the next calls.
  void keep_version(VolumeId volume_id, AttemptId attempt_id, VersionId version_id);
  void drop_kept_version(VolumeId volume_id, VersionId version_id);
  void end_volume_epoch(VolumeId volume_id);
  // A lost page of the map hides the older writes of all versions that exist. So barriers then
  // name higher ones, which inherit a block that was written again.
  void note_loss(VersionId max_used_id);

  // Returns the families with deletions for which the published map has had no sweep.
  DeletionCounts list_unswept_families() const;
  // Call it in the callback in which the map has published these changes.
  void publish_checkpoint(std::span<const AppliedVolume> flushed_volumes,
                          std::span<const FamilyId> dropped_ids, const DeletionCounts& sweeps);
  // It runs when list_unswept_families or get_applied_version may have changed.
  Callback<void()> on_change = [] {};

  // It is empty unless the trees take enough of the root that they should be pruned.
  const DeadVersions& get_dead_versions() const { return dead_versions_; }
  // See VersionTree::remove_versions.
  void remove_versions(const DeadVersions& dead_versions);

 private:
  struct Family {
    VersionTree tree;
    std::vector<VersionId> readable_ids;
    std::vector<VersionInterval> open_versions;
    uint32_t deleted_count = 0;
  };
  struct KeptVersion {
    VolumeId volume_id = 0;
    AttemptId attempt_id = 0;
    VersionId version_id = 0;
    bool has_epoch_ended = false;
  };

  void add_initial_trees();
  const Family* find_family(FamilyId family_id) const;
  size_t count_chains() const;
  bool has_room(size_t added_volume_count, size_t added_chain_count) const;
  bool has_barrier_room(const VolumeVersions& volume, VersionId used_id) const;
  void try_branch_volume(const VolumeVersions& volume);
  void remove_deleted_volumes();
  void commit_chains(VolumeId volume_id);
  Task<> run_commits();
  void publish_section();
  // Derives everything else from the trees, the volumes and the assignment.
  void update_versions();
  void find_open_versions(Family& family);
  void count_deleted_versions(FamilyId family_id, Family& family) const;
  void find_dead_versions();

  StoreContext& context_;
  RootCommitter& root_;
  bool is_open_ = false;
  AppliedVolumes volumes_;
  absl::btree_map<FamilyId, Family> families_;
  VersionId lost_version_id_ = 0;
  std::optional<std::vector<FamilyVersion>> retained_versions_;  // The last that were known.
  std::vector<KeptVersion> kept_versions_;
  std::map<VolumeId, VersionId> last_retained_ids_;
  DeadVersions dead_versions_;
  std::vector<VolumeId> uncommitted_volume_ids_;  // No committed root has their chains.
  TaskGroup tasks_{context_.condition};
};

}  // namespace dyad
