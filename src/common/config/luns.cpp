#include "common/config/luns.h"

#include <bitset>

#include "common/base/limits.h"
#include "common/config/feature_use.h"
#include "common/config/host_edits.h"
#include "common/format/features.h"

namespace dyad {
namespace {

using LunSet = std::bitset<max_volume_count>;

// A host that missed an unmap could take a new volume at the same LUN for the old one. So the
// search continues after its previous result.
uint32_t allocate_lun(uint32_t default_lun, const LunSet& used_luns, wire::HostConfig& host) {
  if (default_lun < portable_lun_count && !used_luns[default_lun]) {
    return default_lun;
  }
  for (uint32_t step = 0; step < portable_lun_count; ++step) {
    if (const uint32_t lun = (host.next_lun() + step) % portable_lun_count; !used_luns[lun]) {
      host.set_next_lun(lun + 1);
      return lun;
    }
  }
  uint32_t lun = default_lun;
  while (used_luns[lun]) {
    lun = (lun + 1) % max_volume_count;
  }
  return lun;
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
  for (const wire::VolumeConfig& volume : config.volumes()) {
    uint32_t lun = get_default_lun(volume);
    if (const auto previous = previous_luns.find(volume.id()); previous != previous_luns.end()) {
      lun = previous->second;
    } else if (can_allocate && is_volume_mapped(host, volume.id())) {
      lun = allocate_lun(lun, used_luns, host);
      used_luns.set(lun);
    }
    if (lun != get_default_lun(volume)) {
      wire::LunAssignment& assignment = *host.add_luns();
      assignment.set_volume_id(volume.id());
      assignment.set_lun(lun);
    }
  }
}

void release_unmapped_luns(const wire::ArrayConfig& config, wire::HostConfig& host) {
  if (!host.luns().empty()) {
    assign_luns(config, list_luns(config, host), host);
  }
}

Status validate_luns(const wire::ArrayConfig& config, const wire::HostConfig& host) {
  if (host.luns().empty()) {
    return {};
  }
  LunSet used_luns;
  for (const auto& [volume_id, lun] : list_luns(config, host)) {
    if (lun >= used_luns.size() || used_luns[lun]) {
      return make_input_error("lun={} of volume_id={} is out of range or used twice", lun,
                              volume_id);
    }
    used_luns.set(lun);
  }
  return {};
}

}  // namespace dyad
