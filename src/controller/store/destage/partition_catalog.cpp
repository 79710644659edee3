#include "controller/store/destage/partition_catalog.h"

#include <set>

#include "common/base/check.h"

namespace dyad {
namespace {

// The first change of a tree also stores its initial chain.
constexpr size_t max_added_chain_count = 2;
// Chains may take this fraction of the section before dead ones are removed, which costs a merge.
constexpr size_t pruning_divisor = 8;

}  // namespace

Status PartitionCatalog::open() {
  ASSIGN_OR_RETURN(VolumesSection section,
                   decode_volumes_section(view_bytes(root_.get_section(RootSection::volumes))));
  volumes_ = std::move(section.volumes);
  lost_version_id_ = std::max(lost_version_id_, section.lost_version_id);
  for (auto& [family_id, chains] : section.chains) {
    families_.insert({family_id, {VersionTree(std::move(chains))}});
  }
  is_open_ = true;
  tasks_.spawn(run_commits());
  follow_assignment();
  return {};
}

void PartitionCatalog::follow_assignment() {
  if (is_open_) {
    if (context_.assignment.versions.retained_versions) {
      retained_versions_ = context_.assignment.versions.retained_versions;
    }
    update_versions();
  }
}

// A clone or a restore stores the tree. So without one, only the first volume can have an entry.
void PartitionCatalog::add_initial_trees() {
  const auto add_tree = [this](FamilyId family_id, VolumeId first_volume_id) {
    if (!families_.contains(family_id)) {
      families_.insert({family_id, {VersionTree(family_id, first_volume_id)}});
    }
  };
  const std::vector<VolumeVersions>& assigned_volumes = context_.assignment.versions.volumes;
  for (const VolumeVersions& volume : assigned_volumes) {
    if (volume.origin_version_id == 0) {
      add_tree(volume.family_id, volume.volume_id);
    }
  }
  for (const auto& [volume_id, volume] : volumes_) {
    add_tree(volume.family_id, volume_id);
  }
  for (const VolumeVersions& volume : assigned_volumes) {
    add_tree(volume.family_id, 0);
  }
}

const PartitionCatalog::Family* PartitionCatalog::find_family(FamilyId family_id) const {
  const auto family = families_.find(family_id);
  return family != families_.end() ? &family->second : nullptr;
}

VersionId PartitionCatalog::find_ancestor(FamilyId family_id, VersionId version_id,
                                          VersionId max_version_id) const {
  const Family* family = find_family(family_id);
  return family != nullptr ? family->tree.find_ancestor(version_id, max_version_id)
                           : std::min(version_id, max_version_id);
}

std::span<const VersionId> PartitionCatalog::get_readable_versions(FamilyId family_id) const {
  const Family* family = find_family(family_id);
  return family != nullptr ? family->readable_ids : std::span<const VersionId>();
}

bool PartitionCatalog::has_deleted_versions(FamilyId family_id) const {
  const Family* family = find_family(family_id);
  return family != nullptr && family->deleted_count > 0;
}

bool PartitionCatalog::is_deleted(FamilyId family_id, VersionId version_id) const {
  return VersionCatalog::is_deleted(family_id, version_id) &&
         !is_open_version(family_id, version_id);
}

bool PartitionCatalog::is_open_version(FamilyId family_id, VersionId version_id) const {
  const Family* family = find_family(family_id);
  if (family == nullptr) {
    return false;
  }
  const auto versions =
      std::ranges::lower_bound(family->open_versions, version_id, {}, &VersionInterval::last_id);
  return versions != family->open_versions.end() && versions->contains(version_id);
}

const VolumeVersions* PartitionCatalog::find_assigned_volume(VolumeId volume_id) const {
  return context_.assignment.versions.find_volume(volume_id);
}

bool PartitionCatalog::awaits_branch(VolumeId volume_id) const {
  const VolumeVersions* assigned = find_assigned_volume(volume_id);
  const auto applied = volumes_.find(volume_id);
  return assigned != nullptr && assigned->origin_version_id != 0 &&
         (applied == volumes_.end() || applied->second.restore_count != assigned->restore_count);
}

VersionId PartitionCatalog::get_applied_version(VolumeId volume_id) const {
  if (awaits_branch(volume_id)) {
    return find_assigned_volume(volume_id)->origin_version_id;
  }
  const auto applied = volumes_.find(volume_id);
  return applied != volumes_.end() ? applied->second.version_id : first_version_id;
}

size_t PartitionCatalog::count_chains() const {
  size_t chain_count = 0;
  for (const auto& [family_id, family] : families_) {
    chain_count += family.tree.get_stored_chains().size();
  }
  return chain_count;
}

bool PartitionCatalog::has_room(size_t added_volume_count, size_t added_chain_count) const {
  return get_volumes_section_bytes(volumes_.size() + added_volume_count,
                                   count_chains() + added_chain_count) <=
         root_.get_max_section_bytes(RootSection::volumes);
}

// A restore passes this check with one barrier before it stops its volumes, and cannot end without
// another. The spare chains are for a restore of every volume, and for clones.
bool PartitionCatalog::has_barrier_room(const VolumeVersions& volume, VersionId used_id) const {
  if (volume.is_restoring) {
    return families_.at(volume.family_id).tree.find_successor(volume.volume_id, used_id) ||
           has_room(0, max_added_chain_count);
  }
  const size_t spare_chain_count = std::max(
      root_.get_max_section_bytes(RootSection::volumes) / pruning_divisor / sizeof(VersionChain),
      context_.assignment.versions.volumes.size());
  return has_room(1, max_added_chain_count + spare_chain_count);
}

const AppliedVolume* PartitionCatalog::try_add_volume(VolumeId volume_id, FamilyId family_id) {
  if (awaits_branch(volume_id)) {
    return nullptr;
  }
  if (!volumes_.contains(volume_id)) {
    if (!has_room(1, 0)) {
      return nullptr;
    }
    volumes_[volume_id] = {
        .volume_id = volume_id, .family_id = family_id, .version_id = first_version_id};
    publish_section();
  }
  return &volumes_.at(volume_id);
}

void PartitionCatalog::try_branch_volume(const VolumeVersions& volume) {
  const auto applied = volumes_.find(volume.volume_id);
  const bool is_clone = applied == volumes_.end();
  if (!has_room(is_clone ? 1 : 0, max_added_chain_count)) {
    return;
  }
  VersionTree& tree = families_.at(volume.family_id).tree;
  const std::optional<VersionId> version_id =
      tree.branch_volume(volume.volume_id, volume.origin_version_id,
                         std::max(is_clone ? 0 : applied->second.version_id, lost_version_id_));
  if (version_id) {
    AppliedVolume& entry = volumes_[volume.volume_id];
    entry.volume_id = volume.volume_id;
    entry.family_id = volume.family_id;
    entry.version_id = *version_id;
    entry.restore_count = volume.restore_count;
    commit_chains(volume.volume_id);
  }
}

bool PartitionCatalog::is_reserved_version(const AppliedVolume& volume,
                                           VersionId version_id) const {
  const Family* family = find_family(volume.family_id);
  return family != nullptr && version_id > 0 &&
         family->tree.find_successor(volume.volume_id, version_id - 1) == version_id;
}

VersionId PartitionCatalog::find_last_retained_version(VolumeId volume_id) const {
  const auto retained = last_retained_ids_.find(volume_id);
  return retained != last_retained_ids_.end() ? retained->second : 0;
}

bool PartitionCatalog::may_be_snapshot(VolumeId volume_id, VersionId version_id) const {
  const VolumeVersions* volume = find_assigned_volume(volume_id);
  return volume == nullptr || !context_.assignment.versions.retained_versions ||
         std::ranges::binary_search(retained_versions_.value(),
                                    FamilyVersion{volume->family_id, version_id}) ||
         std::ranges::any_of(kept_versions_, [&](const KeptVersion& kept) {
           return kept.volume_id == volume_id && kept.version_id == version_id;
         });
}

StatusOr<std::optional<VersionId>> PartitionCatalog::reserve_version(VolumeId volume_id,
                                                                     VersionId used_id) {
  const VolumeVersions* volume = find_assigned_volume(volume_id);
  used_id = std::max(used_id, lost_version_id_);
  if (volume == nullptr || !has_barrier_room(*volume, used_id) ||
      try_add_volume(volume_id, volume->family_id) == nullptr) {
    return absl::ResourceExhaustedError(
        fmt::format("partition {} has too many clones and restores: delete clones, or snapshots "
                    "from before a restore",
                    context_.assignment.id));
  }
  VersionTree& tree = families_.at(volume->family_id).tree;
  const std::optional<VersionId> version_id = tree.find_successor(volume_id, used_id);
  if (!version_id) {
    if (!tree.extend_volume(volume_id, used_id)) {
      return absl::ResourceExhaustedError(
          fmt::format("family {} has used all its version numbers", volume->family_id));
    }
    commit_chains(volume_id);
    update_versions();
  }
  return std::ranges::count(uncommitted_volume_ids_, volume_id) == 0 ? version_id : std::nullopt;
}

void PartitionCatalog::commit_chains(VolumeId volume_id) {
  publish_section();
  uncommitted_volume_ids_.push_back(volume_id);
  context_.condition.notify();
}

Task<> PartitionCatalog::run_commits() {
  for (;;) {
    co_await context_.condition.wait_until([this] { return !uncommitted_volume_ids_.empty(); });
    const auto volume_count = std::ssize(uncommitted_volume_ids_);
    co_await root_.commit_root();
    uncommitted_volume_ids_.erase(uncommitted_volume_ids_.begin(),
                                  uncommitted_volume_ids_.begin() + volume_count);
    on_change();
  }
}

void PartitionCatalog::keep_version(VolumeId volume_id, AttemptId attempt_id,
                                    VersionId version_id) {
  kept_versions_.push_back({volume_id, attempt_id, version_id});
}

void PartitionCatalog::drop_kept_version(VolumeId volume_id, VersionId version_id) {
  std::erase_if(kept_versions_, [&](const KeptVersion& kept) {
    return kept.volume_id == volume_id && kept.version_id == version_id;
  });
  if (version_id < get_applied_version(volume_id)) {
    update_versions();
  }
}

void PartitionCatalog::end_volume_epoch(VolumeId volume_id) {
  bool has_kept_version = false;
  for (KeptVersion& kept : kept_versions_) {
    kept.has_epoch_ended |= kept.volume_id == volume_id;
    has_kept_version |= kept.volume_id == volume_id;
  }
  if (has_kept_version) {
    update_versions();
  }
}

void PartitionCatalog::note_loss(VersionId max_used_id) {
  for (const auto& [volume_id, volume] : volumes_) {
    max_used_id = std::max(max_used_id, volume.version_id);
  }
  if (max_used_id > lost_version_id_) {
    lost_version_id_ = max_used_id;
    if (is_open_) {
      publish_section();
    }
  }
}

PartitionCatalog::DeletionCounts PartitionCatalog::list_unswept_families() const {
  DeletionCounts counts;
  for (const auto& [volume_id, volume] : volumes_) {
    const Family* family = find_family(volume.family_id);
    if (family != nullptr && family->deleted_count > 0 &&
        family->deleted_count != volume.swept_version_count) {
      counts[volume.family_id] = family->deleted_count;
    }
  }
  return counts;
}

void PartitionCatalog::publish_checkpoint(std::span<const AppliedVolume> flushed_volumes,
                                          std::span<const FamilyId> dropped_ids,
                                          const DeletionCounts& sweeps) {
  bool has_new_versions = !dropped_ids.empty();
  for (const AppliedVolume& flushed : flushed_volumes) {
    AppliedVolume& volume = volumes_.at(flushed.volume_id);
    volume.epoch = flushed.epoch;
    volume.lsn = flushed.lsn;
    // A restore may have passed the flushed version.
    has_new_versions |= flushed.version_id > volume.version_id;
    volume.version_id = std::max(volume.version_id, flushed.version_id);
  }
  for (const FamilyId family_id : dropped_ids) {
    std::erase_if(volumes_, [&](const auto& entry) { return entry.second.family_id == family_id; });
    families_.erase(family_id);
  }
  for (auto& [volume_id, volume] : volumes_) {
    if (const auto sweep = sweeps.find(volume.family_id); sweep != sweeps.end()) {
      volume.swept_version_count = sweep->second;
    }
  }
  publish_section();
  if (has_new_versions) {
    update_versions();
  }
}

void PartitionCatalog::remove_versions(const DeadVersions& dead_versions) {
  for (const auto& [family_id, intervals] : dead_versions) {
    if (const auto family = families_.find(family_id); family != families_.end()) {
      family->second.tree.remove_versions(intervals);
    }
  }
  publish_section();
  update_versions();
}

void PartitionCatalog::publish_section() {
  VolumesSection section{.volumes = volumes_, .lost_version_id = lost_version_id_};
  for (const auto& [family_id, family] : families_) {
    if (const auto chains = family.tree.get_stored_chains(); !chains.empty()) {
      section.chains[family_id].assign(chains.begin(), chains.end());
    }
  }
  root_.publish_section(RootSection::volumes, encode_volumes_section(section));
}

// A family's last entry stays until the map has dropped the family.
void PartitionCatalog::remove_deleted_volumes() {
  std::set<FamilyId> family_ids;
  for (const auto& [volume_id, volume] : volumes_) {
    if (find_assigned_volume(volume_id) != nullptr) {
      family_ids.insert(volume.family_id);
    }
  }
  const auto is_removable = [&](const auto& entry) {
    return find_assigned_volume(entry.first) == nullptr &&
           family_ids.contains(entry.second.family_id);
  };
  if (std::erase_if(volumes_, is_removable) > 0) {
    publish_section();
  }
}

void PartitionCatalog::update_versions() {
  const VersionAssignment& versions = context_.assignment.versions;
  add_initial_trees();
  remove_deleted_volumes();
  for (const VolumeVersions& volume : versions.volumes) {
    if (awaits_branch(volume.volume_id)) {
      try_branch_volume(volume);
    }
  }
  // Without the retained versions of this assignment, a settled attempt may have been published.
  std::erase_if(kept_versions_, [&](const KeptVersion& kept) {
    const VolumeVersions* volume = find_assigned_volume(kept.volume_id);
    return volume == nullptr ||
           (versions.retained_versions &&
            (kept.has_epoch_ended || kept.attempt_id <= volume->settled_attempt_id));
  });

  last_retained_ids_.clear();
  for (auto& [family_id, family] : families_) {
    find_open_versions(family);
  }
  for (const VolumeVersions& volume : versions.volumes) {
    families_.at(volume.family_id).readable_ids.push_back(get_applied_version(volume.volume_id));
  }
  for (const KeptVersion& kept : kept_versions_) {
    families_.at(find_assigned_volume(kept.volume_id)->family_id)
        .readable_ids.push_back(kept.version_id);
  }
  absl::erase_if(families_, [](const auto& entry) {
    return entry.second.readable_ids.empty() && entry.second.tree.get_stored_chains().empty();
  });
  for (auto& [family_id, family] : families_) {
    count_deleted_versions(family_id, family);
  }
  find_dead_versions();
  context_.condition.notify();
  on_change();
}

void PartitionCatalog::find_open_versions(Family& family) {
  family.readable_ids.clear();
  family.open_versions.clear();
  for (const VersionChain& chain : family.tree.get_chains()) {
    const auto applied = volumes_.find(chain.volume_id);
    const VersionId applied_id =
        applied != volumes_.end() ? applied->second.version_id : first_version_id;
    if (find_assigned_volume(chain.volume_id) == nullptr || chain.versions.last_id < applied_id) {
      continue;
    }
    const VersionInterval open{std::max(chain.versions.first_id, applied_id),
                               chain.versions.last_id};
    family.open_versions.push_back(open);
    family.readable_ids.push_back(applied_id);
    if (retained_versions_ && !awaits_branch(chain.volume_id)) {
      const auto end = std::ranges::upper_bound(*retained_versions_,
                                                FamilyVersion{chain.family_id, open.last_id});
      if (end != retained_versions_->begin() &&
          end[-1] >= FamilyVersion{chain.family_id, open.first_id}) {
        last_retained_ids_[chain.volume_id] = end[-1].version_id;
      }
    }
  }
}

void PartitionCatalog::count_deleted_versions(FamilyId family_id, Family& family) const {
  std::vector<VersionId>& readable_ids = family.readable_ids;
  family.deleted_count = 0;
  if (!retained_versions_ || readable_ids.empty()) {
    readable_ids.clear();
    return;
  }
  for (const FamilyVersion& retained :
       std::ranges::equal_range(*retained_versions_, family_id, {}, &FamilyVersion::family_id)) {
    readable_ids.push_back(retained.version_id);
  }
  std::ranges::sort(readable_ids);
  readable_ids.erase(std::ranges::unique(readable_ids).begin(), readable_ids.end());

  for (const VersionChain& chain : family.tree.get_chains()) {
    const auto open = std::ranges::lower_bound(family.open_versions, chain.versions.first_id, {},
                                               &VersionInterval::first_id);
    const VersionInterval closed{
        chain.versions.first_id,
        open != family.open_versions.end() && chain.versions.contains(open->first_id)
            ? open->first_id - 1
            : chain.versions.last_id};
    family.deleted_count += closed.last_id + 1 - closed.first_id -
                            (std::ranges::upper_bound(readable_ids, closed.last_id) -
                             std::ranges::lower_bound(readable_ids, closed.first_id));
  }
}

void PartitionCatalog::find_dead_versions() {
  dead_versions_.clear();
  if (count_chains() * sizeof(VersionChain) <
      root_.get_max_section_bytes(RootSection::volumes) / pruning_divisor) {
    return;
  }
  for (const auto& [family_id, family] : families_) {
    std::vector<VersionId> needed_ids = family.readable_ids;
    for (const VersionInterval open : family.open_versions) {
      needed_ids.push_back(open.last_id);
    }
    if (auto dead = family.tree.list_dead_versions(needed_ids);
        family.deleted_count > 0 && !dead.empty()) {
      dead_versions_[family_id] = std::move(dead);
    }
  }
}

}  // namespace dyad
