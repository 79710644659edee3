// The LUN of each mapping. A volume's default LUN is its NSID minus 1. From format level 3, a new
// mapping to a host with an IQN gets another one if the default is taken or above 255, which some
// hosts cannot address.
//
// Invariant: a mapping's LUN never changes while its host has an IQN.
#pragma once

#include <map>

#include "common/config/array_config.h"

namespace dyad {

constexpr uint32_t portable_lun_count = 256;

inline uint32_t get_default_lun(const wire::VolumeConfig& volume) { return volume.nsid() - 1; }

// Returns the number that Linux and libiscsi show for `lun`. It includes the address method, which
// is flat from 256 on.
constexpr uint32_t get_host_visible_lun(uint32_t lun) {
  return lun < portable_lun_count ? lun : lun | 0x4000;
}

// Returns the LUN of each volume that `host` maps.
std::map<VolumeId, uint32_t> list_luns(const wire::ArrayConfig& config,
                                       const wire::HostConfig& host);

// Call it after a change of the mappings of `host`. The mappings in `previous_luns` keep their
// LUNs.
void assign_luns(const wire::ArrayConfig& config, const std::map<VolumeId, uint32_t>& previous_luns,
                 wire::HostConfig& host);

// Forgets the LUNs of volumes that `host` no longer maps.
void release_unmapped_luns(const wire::ArrayConfig& config, wire::HostConfig& host);

Status validate_luns(const wire::ArrayConfig& config, const wire::HostConfig& host);

}  // namespace dyad
