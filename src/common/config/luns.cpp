#include "common/config/luns.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "common/base/limits.h"
#include "common/config/feature_use.h"
#include "common/config/host_edits.h"
#include "common/config/names.h"
#include "common/format/features.h"

namespace dyad {
namespace {

constexpr int max_lun_history_count = 2 * max_host_count;

const wire::LunHistory& get_lun_history(const wire::ArrayConfig& config, const std::string& iqn) {
  for (const wire::LunHistory& history : config.lun_histories()) {
    if (is_same_iqn(history.iqn(), iqn)) {
      return history;
    }
  }
  return wire::LunHistory::default_instance();
}

wire::LunHistory& find_or_add_lun_history(wire::ArrayConfig& config, const std::string& iqn) {
  auto& histories = *config.mutable_lun_histories();
  for (wire::LunHistory& history : histories) {
    if (is_same_iqn(history.iqn(), iqn)) {
      return history;
    }
  }
  const auto lacks_host = [&](const wire::LunHistory& history) {
    return std::ranges::none_of(config.hosts(), [&](const wire::HostConfig& host) {
      return is_same_iqn(host.iqn(), history.iqn());
    });
  };
  if (histories.size() >= max_lun_history_count) {
    histories.erase(std::find_if(histories.begin(), std::prev(histories.end()), lacks_host));
  }
  wire::LunHistory& history = *histories.Add();
  history.set_iqn(iqn);
  return history;
}

uint64_t get_last_release_sequence(const wire::LunHistory& history) {
  return history.released_luns().empty() ? 0 : history.released_luns().rbegin()->sequence();
}

bool is_recent_release(const wire::ReleasedLun& release, uint64_t last_sequence) {
  return last_sequence - release.sequence() < recent_release_count;
}

// To bound the size of `history`, it keeps a LUN above 255 only while its release is recent.
void record_lun_releases(const std::map<uint32_t, VolumeId>& volume_ids_by_lun,
                         wire::LunHistory& history) {
  const uint64_t sequence = get_last_release_sequence(history) + 1;
  for (const wire::ReleasedLun& release : std::exchange(*history.mutable_released_luns(), {})) {
    if (!volume_ids_by_lun.contains(release.lun()) &&
        (release.lun() < portable_lun_count || is_recent_release(release, sequence))) {
      *history.add_released_luns() = release;
    }
  }
  for (const auto& [lun, volume_id] : volume_ids_by_lun) {
    wire::ReleasedLun& release = *history.add_released_luns();
    release.set_lun(lun);
    release.set_volume_id(volume_id);
    release.set_sequence(sequence);
  }
}

// Returns the LUNs at which the initiator may still expect a volume other than `volume_id`.
LunSet list_reserved_luns(const wire::LunHistory& history, VolumeId volume_id) {
  LunSet luns;
  for (const wire::ReleasedLun& release : history.released_luns()) {
    luns[release.lun()] = release.volume_id() != volume_id;
  }
  return luns;
}

// Returns the last LUN of each volume of `host` that has one reserved at the initiator `iqn`.
std::map<VolumeId, uint32_t> list_former_luns(const wire::ArrayConfig& config,
                                              const wire::HostConfig& host,
                                              const std::string& iqn) {
  const std::map<VolumeId, uint32_t> mapped_luns = list_luns(config, host);
  std::map<VolumeId, uint32_t> luns;
  if (!has_feature(get_usable_format_level(config), Feature::mapping_luns)) {
    return luns;
  }
  for (const wire::ReleasedLun& release : get_lun_history(config, iqn).released_luns()) {
    if (mapped_luns.contains(release.volume_id())) {
      luns[release.volume_id()] = release.lun();
    }
  }
  return luns;
}

std::optional<uint32_t> find_oldest_released_lun(
    const wire::LunHistory& history, const LunSet& used_luns,
    absl::FunctionRef<bool(const wire::ReleasedLun&)> is_suitable) {
  for (const wire::ReleasedLun& release : history.released_luns()) {
    if (!used_luns[release.lun()] && is_suitable(release)) {
      return release.lun();
    }
  }
  return std::nullopt;
}

// Prefers the default LUN, then one that the volume had before, then one that is not reserved, and
// then the one that was released first.
std::optional<uint32_t> allocate_portable_lun(const wire::VolumeConfig& volume,
                                              const LunSet& used_luns,
                                              const wire::LunHistory& history,
                                              wire::HostConfig& host) {
  const LunSet excluded_luns = used_luns | list_reserved_luns(history, volume.id());
  if (const uint32_t lun = get_default_lun(volume);
      lun < portable_lun_count && !excluded_luns[lun]) {
    return lun;
  }
  const auto is_own = [&](const wire::ReleasedLun& release) {
    return release.lun() < portable_lun_count && release.volume_id() == volume.id();
  };
  if (const auto lun = find_oldest_released_lun(history, used_luns, is_own)) {
    return lun;
  }
  for (uint32_t step = 0; step < portable_lun_count; ++step) {
    if (const uint32_t lun = (host.next_lun() + step) % portable_lun_count; !excluded_luns[lun]) {
      host.set_next_lun(lun + 1);
      return lun;
    }
  }
  return find_oldest_released_lun(history, used_luns, [&](const wire::ReleasedLun& release) {
    return release.lun() < portable_lun_count &&
           !is_recent_release(release, get_last_release_sequence(history));
  });
}

uint32_t allocate_lun(const wire::VolumeConfig& volume, const LunSet& used_luns,
                      const wire::LunHistory& history, wire::HostConfig& host) {
  if (const auto lun = allocate_portable_lun(volume, used_luns, history, host)) {
    return *lun;
  }
  const LunSet excluded_luns = used_luns | list_reserved_luns(history, volume.id());
  for (uint32_t step = 0; step < max_volume_count; ++step) {
    if (const uint32_t lun = (get_default_lun(volume) + step) % max_volume_count;
        !excluded_luns[lun]) {
      return lun;
    }
  }
  // There are as many LUNs as volumes, so one of the released LUNs is unused.
  const auto& releases = history.released_luns();
  const auto is_unused = [&](const wire::ReleasedLun& release) {
    return !used_luns[release.lun()];
  };
  return std::find_if(releases.begin(), releases.end(), is_unused)->lun();
}

const wire::HostConfig& get_iscsi_host(const wire::ArrayConfig& config, const std::string& iqn) {
  const auto host = std::find_if(
      config.hosts().begin(), config.hosts().end(),
      [&](const wire::HostConfig& candidate) { return is_same_iqn(candidate.iqn(), iqn); });
  return host != config.hosts().end() ? *host : wire::HostConfig::default_instance();
}

// Excludes most hosts of `config` without listing their LUNs.
bool may_gain_reserved_lun(const wire::ArrayConfig& config, const wire::HostConfig& previous_host,
                           const wire::HostConfig& host) {
  if (!host.maps_all_volumes()) {
    return !std::equal(host.volume_ids().begin(), host.volume_ids().end(),
                       previous_host.volume_ids().begin(), previous_host.volume_ids().end());
  }
  return !config.volumes().empty() &&
         (!previous_host.maps_all_volumes() ||
          may_need_other_lun(config, host, *config.volumes().rbegin()));
}

Status check_no_lun_reuse(const wire::ArrayConfig& before, const wire::ArrayConfig& after,
                          const wire::LunHistory& history) {
  const wire::HostConfig& previous_host = get_iscsi_host(before, history.iqn());
  const wire::HostConfig& host = get_iscsi_host(after, history.iqn());
  const bool has_several_new_volumes = after.volumes_size() > before.volumes_size() + 1;
  if (!has_several_new_volumes && !may_gain_reserved_lun(after, previous_host, host)) {
    return {};
  }
  const std::map<VolumeId, uint32_t> previous_luns = list_luns(before, previous_host);
  std::map<uint32_t, VolumeId> new_volume_ids_by_lun;
  for (const auto& [volume_id, lun] : list_luns(after, host)) {
    if (!previous_luns.contains(volume_id)) {
      new_volume_ids_by_lun[lun] = volume_id;
    }
  }
  for (const wire::ReleasedLun& release : history.released_luns()) {
    const auto mapping = new_volume_ids_by_lun.find(release.lun());
    if (mapping != new_volume_ids_by_lun.end() && mapping->second != release.volume_id() &&
        is_recent_release(release, get_last_release_sequence(history))) {
      return make_error(StatusCode::kFailedPrecondition,
                        "host '{}' had another volume at LUN {}, and its queued writes would "
                        "overwrite the new one: remove that device on the host, then use --force",
                        host.name(), get_host_visible_lun(release.lun()));
    }
  }
  return {};
}

// A recently released NSID is reused only if the list has no other.
Status check_no_nsid_reuse(const wire::ArrayConfig& before, const wire::ArrayConfig& after) {
  const auto& nsids = before.released_nsids();
  const auto has_nqn = [](const wire::HostConfig& host) { return !host.nqn().empty(); };
  // An undeleted volume takes its own NSID back.
  if (after.released_nsids_size() < nsids.size() &&
      after.last_volume_id() > before.last_volume_id() &&
      std::cmp_less(after.released_nsids_size(), recent_release_count) &&
      std::ranges::any_of(after.hosts(), has_nqn)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "every free NSID belonged to a recently deleted volume, whose queued writes "
                      "would overwrite the new one: check that no host has a device for NSID {}, "
                      "then use --force",
                      after.volumes().rbegin()->nsid());
  }
  return {};
}

}  // namespace

std::map<VolumeId, uint32_t> list_luns(const wire::ArrayConfig& config,
                                       const wire::HostConfig& host) {
  std::map<VolumeId, uint32_t> luns;
  for (const wire::VolumeConfig& volume : config.volumes()) {
    if (is_volume_mapped(host, volume.id())) {
      luns.emplace_hint(luns.end(), volume.id(), get_default_lun(volume));
    }
  }
  for (const wire::LunAssignment& assignment : host.luns()) {
    if (const auto entry = luns.find(assignment.volume_id()); entry != luns.end()) {
      entry->second = assignment.lun();
    }
  }
  return luns;
}

LunUsage::LunUsage(const wire::ArrayConfig& config, const wire::HostConfig& host)
    : luns_(list_luns(config, host)) {
  for (const auto& [volume_id, lun] : luns_) {
    used_luns_.set(lun);
  }
  for (const wire::ReleasedLun& release : get_lun_history(config, host.iqn()).released_luns()) {
    reserved_luns_.set(release.lun());
    reserved_luns_by_volume_.emplace(release.volume_id(), release.lun());
  }
}

std::optional<uint32_t> LunUsage::find_lun(VolumeId volume_id) const {
  const auto entry = luns_.find(volume_id);
  return entry != luns_.end() ? std::optional(entry->second) : std::nullopt;
}

LunSet LunUsage::list_unavailable_luns(VolumeId volume_id) const {
  LunSet luns = reserved_luns_;
  for (auto [entry, end] = reserved_luns_by_volume_.equal_range(volume_id); entry != end; ++entry) {
    luns.reset(entry->second);
  }
  return luns | used_luns_;
}

void assign_luns(const wire::ArrayConfig& config, const std::map<VolumeId, uint32_t>& previous_luns,
                 wire::HostConfig& host) {
  host.clear_luns();
  if (host.iqn().empty()) {
    return;
  }
  LunSet used_luns;
  for (const auto& [volume_id, lun] : previous_luns) {
    used_luns.set(lun);
  }
  const bool can_allocate = has_feature(get_usable_format_level(config), Feature::mapping_luns);
  const wire::LunHistory& history = get_lun_history(config, host.iqn());
  for (const wire::VolumeConfig& volume : config.volumes()) {
    uint32_t lun = get_default_lun(volume);
    if (const auto previous = previous_luns.find(volume.id()); previous != previous_luns.end()) {
      lun = previous->second;
    } else if (can_allocate && is_volume_mapped(host, volume.id())) {
      lun = allocate_lun(volume, used_luns, history, host);
      used_luns.set(lun);
    }
    if (lun != get_default_lun(volume)) {
      wire::LunAssignment& assignment = *host.add_luns();
      assignment.set_volume_id(volume.id());
      assignment.set_lun(lun);
    }
  }
}

bool may_need_other_lun(const wire::ArrayConfig& config, const wire::HostConfig& host,
                        const wire::VolumeConfig& volume) {
  const uint32_t lun = get_default_lun(volume);
  return !host.iqn().empty() &&
         (!host.luns().empty() || lun >= portable_lun_count ||
          list_reserved_luns(get_lun_history(config, host.iqn()), volume.id())[lun]);
}

void release_luns(wire::ArrayConfig& config, wire::HostConfig& host,
                  const std::vector<const wire::VolumeConfig*>& volumes) {
  std::map<uint32_t, VolumeId> volume_ids_by_lun;
  for (const wire::VolumeConfig* volume : volumes) {
    const auto assignment =
        std::find_if(host.luns().begin(), host.luns().end(),
                     [&](const auto& candidate) { return candidate.volume_id() == volume->id(); });
    if (assignment != host.luns().end()) {
      volume_ids_by_lun[assignment->lun()] = volume->id();
      host.mutable_luns()->erase(assignment);
    } else if (is_volume_mapped(host, volume->id())) {
      volume_ids_by_lun[get_default_lun(*volume)] = volume->id();
    }
  }
  if (!host.iqn().empty() && !volume_ids_by_lun.empty()) {
    record_lun_releases(volume_ids_by_lun, find_or_add_lun_history(config, host.iqn()));
  }
}

void replace_iscsi_initiator(wire::ArrayConfig& config, wire::HostConfig& host,
                             const std::string& iqn) {
  auto kept_luns =
      host.iqn().empty() ? list_former_luns(config, host, iqn) : list_luns(config, host);
  release_luns(config, host, {config.volumes().pointer_begin(), config.volumes().pointer_end()});
  host.set_iqn(iqn);
  const wire::LunHistory& history = get_lun_history(config, iqn);
  std::erase_if(kept_luns, [&](const auto& entry) {
    return list_reserved_luns(history, entry.first).test(entry.second);
  });
  assign_luns(config, kept_luns, host);
}

Status check_no_address_reuse(const wire::ArrayConfig& before, const wire::ArrayConfig& after) {
  for (const wire::LunHistory& history : after.lun_histories()) {
    RETURN_IF_ERROR(check_no_lun_reuse(before, after, history));
  }
  return check_no_nsid_reuse(before, after);
}

Status validate_lun_histories(const wire::ArrayConfig& config) {
  for (const wire::LunHistory& history : config.lun_histories()) {
    for (const wire::ReleasedLun& release : history.released_luns()) {
      if (release.lun() >= max_volume_count) {
        return make_input_error("released lun={} of iqn={} is out of range", release.lun(),
                                history.iqn());
      }
    }
  }
  return {};
}

Status validate_luns(const wire::ArrayConfig& config, const wire::HostConfig& host) {
  if (host.luns().empty()) {
    return {};
  }
  // It runs for each host in each transaction, where list_luns would allocate 262,144 nodes.
  absl::flat_hash_map<VolumeId, uint32_t> assigned_luns(host.luns_size());
  for (const wire::LunAssignment& assignment : host.luns()) {
    assigned_luns[assignment.volume_id()] = assignment.lun();
  }
  LunSet used_luns;
  for (const wire::VolumeConfig& volume : config.volumes()) {
    if (!is_volume_mapped(host, volume.id())) {
      continue;
    }
    const auto assigned = assigned_luns.find(volume.id());
    const uint32_t lun =
        assigned != assigned_luns.end() ? assigned->second : get_default_lun(volume);
    if (lun >= used_luns.size() || used_luns[lun]) {
      return make_input_error("lun={} of volume_id={} is out of range or used twice", lun,
                              volume.id());
    }
    used_luns.set(lun);
  }
  return {};
}

}  // namespace dyad
