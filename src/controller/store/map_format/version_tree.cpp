#include "controller/store/map_format/version_tree.h"

#include <algorithm>
#include <ranges>

#include "common/base/check.h"

namespace dyad {
namespace {

// A volume's next chain is twice as long as its last, within these limits.
constexpr uint64_t min_chain_version_count = 64;
constexpr uint64_t max_chain_version_count = 1 << 24;

}  // namespace

bool VersionTree::is_well_formed(std::span<const VersionChain> chains) {
  VersionId previous_id = 0;
  for (const VersionChain& chain : chains) {
    const auto [first_id, last_id] = chain.versions;
    const bool has_valid_parent = previous_id == 0
                                      ? first_id == first_version_id && chain.parent_id == 0
                                      : chain.parent_id > 0 && chain.parent_id < first_id;
    if (first_id <= previous_id || last_id < first_id || !has_valid_parent) {
      return false;
    }
    previous_id = last_id;
  }
  return !chains.empty();
}

std::span<const VersionChain> VersionTree::get_stored_chains() const {
  const bool is_initial = chains_.size() == 1 && chains_.front().versions == initial_versions;
  return is_initial ? std::span<const VersionChain>() : chains_;
}

std::optional<size_t> VersionTree::find_chain(VersionId version_id) const {
  const auto chain = std::ranges::partition_point(
      chains_, [&](const VersionChain& other) { return other.versions.last_id < version_id; });
  return chain != chains_.end() && chain->versions.contains(version_id)
             ? std::optional<size_t>(chain - chains_.begin())
             : std::nullopt;
}

VersionId VersionTree::find_ancestor(VersionId version_id, VersionId max_version_id) const {
  while (version_id > max_version_id) {
    const std::optional<size_t> index = find_chain(version_id);
    version_id = !index                                                ? first_version_id
                 : chains_[*index].versions.first_id <= max_version_id ? max_version_id
                                                                       : chains_[*index].parent_id;
  }
  return version_id;
}

std::optional<VersionId> VersionTree::find_successor(VolumeId volume_id,
                                                     VersionId version_id) const {
  for (const VersionChain& chain : chains_) {
    if (chain.volume_id == volume_id && chain.versions.last_id > version_id) {
      return std::max(chain.versions.first_id, version_id + 1);
    }
  }
  return std::nullopt;
}

std::optional<VersionId> VersionTree::extend_volume(VolumeId volume_id, VersionId used_id) {
  const auto reversed = std::views::reverse(chains_);
  const auto chain = std::ranges::find(reversed, volume_id, &VersionChain::volume_id);
  CHECK(chain != reversed.end());
  const VersionInterval versions = chain->versions;
  const uint64_t top_id = std::max(used_id, chains_.back().versions.last_id);
  const uint64_t last_id =
      top_id + std::clamp(2 * (uint64_t{versions.last_id} - versions.first_id + 1),
                          min_chain_version_count, max_chain_version_count);
  if (last_id > UINT32_MAX) {
    return std::nullopt;
  }
  if (chain != reversed.begin()) {
    add_chain(volume_id, versions.last_id, used_id);
  }
  chains_.back().versions.last_id = last_id;
  return top_id + 1;
}

std::optional<VersionId> VersionTree::add_chain(VolumeId volume_id, VersionId parent_id,
                                                VersionId used_id) {
  const VersionId top_id = std::max({used_id, parent_id, chains_.back().versions.last_id});
  if (top_id > UINT32_MAX - min_chain_version_count) {
    return std::nullopt;
  }
  chains_.push_back({.family_id = chains_.front().family_id,
                     .volume_id = volume_id,
                     .versions = {top_id + 1, VersionId(top_id + min_chain_version_count)},
                     .parent_id = parent_id});
  DCHECK(is_well_formed(chains_));
  return top_id + 1;
}

std::optional<VersionId> VersionTree::branch_volume(VolumeId volume_id, VersionId parent_id,
                                                    VersionId used_id) {
  const std::optional<VersionId> first_id = find_successor(volume_id, used_id);
  if (!first_id || *first_id <= parent_id) {
    return add_chain(volume_id, parent_id, used_id);
  }
  size_t index = find_chain(*first_id).value();
  if (VersionChain older = chains_[index]; older.versions.first_id < *first_id) {
    older.versions.last_id = *first_id - 1;
    chains_.insert(chains_.begin() + static_cast<ptrdiff_t>(index++), older);
  }
  chains_[index].versions.first_id = *first_id;
  chains_[index].parent_id = parent_id;
  DCHECK(is_well_formed(chains_));
  return first_id;
}

std::vector<VersionInterval> VersionTree::list_dead_versions(
    std::span<const VersionId> needed_ids) const {
  std::vector<VersionId> last_needed_ids(chains_.size());
  const auto mark_needed = [&](VersionId version_id) {
    if (const std::optional<size_t> index = find_chain(version_id)) {
      last_needed_ids[*index] = std::max(last_needed_ids[*index], version_id);
    }
  };
  mark_needed(first_version_id);
  std::ranges::for_each(needed_ids, mark_needed);
  std::vector<VersionInterval> dead_versions;
  for (size_t index = chains_.size(); index-- > 0;) {
    const VersionInterval versions = chains_[index].versions;
    if (last_needed_ids[index] != 0) {
      mark_needed(chains_[index].parent_id);
    }
    if (last_needed_ids[index] < versions.last_id) {
      dead_versions.push_back(
          {std::max(versions.first_id, last_needed_ids[index] + 1), versions.last_id});
    }
  }
  return dead_versions;
}

void VersionTree::remove_versions(std::span<const VersionInterval> dead_versions) {
  for (const VersionInterval dead : dead_versions) {
    const auto chain = chains_.begin() + static_cast<ptrdiff_t>(find_chain(dead.first_id).value());
    CHECK_EQ(chain->versions.last_id, dead.last_id);
    if (chain->versions.first_id == dead.first_id) {
      chains_.erase(chain);
    } else {
      chain->versions.last_id = dead.first_id - 1;
    }
  }
  // A clone's parent is stored, so the first chain's volume no longer writes to any of its
  // versions.
  std::vector<VersionChain> joined;
  for (const VersionChain& chain : chains_) {
    if (!joined.empty() && joined.back().versions.last_id == chain.parent_id) {
      joined.back().versions.last_id = chain.versions.last_id;
      joined.back().volume_id = chain.volume_id;
    } else {
      joined.push_back(chain);
    }
  }
  chains_ = std::move(joined);
  DCHECK(is_well_formed(chains_));
}

}  // namespace dyad
