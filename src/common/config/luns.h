// The LUN of each mapping. A volume's default LUN is its NSID minus 1. From format level 3, a new
// mapping to a host with an IQN gets another one if the default is taken or above 255, which some
// hosts cannot address.
//
// A SCSI command names only a LUN, and a host keeps its device and its queued writes after an
// unmap. So a released LUN is reserved for its volume, and another one gets it only as a last
// resort.
//
// Invariant: a mapping's LUN never changes while its host keeps its IQN.
#pragma once

#include <bitset>
#include <map>
#include <vector>

#include "common/base/limits.h"
#include "common/config/array_config.h"

namespace dyad {

constexpr uint32_t portable_lun_count = 256;
// A host may still have queued writes for an address that one of this many latest changes has
// released. Such a LUN is less safe than one above 255.
constexpr uint64_t recent_release_count = 64;

inline uint32_t get_default_lun(const wire::VolumeConfig& volume) { return volume.nsid() - 1; }

// Returns the number that Linux and libiscsi show for `lun`. It includes the address method, which
// is flat from 256 on.
constexpr uint32_t get_host_visible_lun(uint32_t lun) {
  return lun < portable_lun_count ? lun : lun | 0x4000;
}

// Returns the LUN of each volume that `host` maps.
std::map<VolumeId, uint32_t> list_luns(const wire::ArrayConfig& config,
                                       const wire::HostConfig& host);

using LunSet = std::bitset<max_volume_count>;

// A copy of the LUNs that one host has in use or reserved.
class LunUsage {
 public:
  LunUsage(const wire::ArrayConfig& config, const wire::HostConfig& host);

  std::optional<uint32_t> find_lun(VolumeId volume_id) const;
  // Returns the LUNs that a new mapping of the volume cannot safely get.
  LunSet list_unavailable_luns(VolumeId volume_id) const;

 private:
  std::map<VolumeId, uint32_t> luns_;
  std::multimap<VolumeId, uint32_t> reserved_luns_by_volume_;
  LunSet used_luns_;
  LunSet reserved_luns_;
};

// Call it after a change of the mappings of `host`. The mappings in `previous_luns` keep their
// LUNs.
void assign_luns(const wire::ArrayConfig& config, const std::map<VolumeId, uint32_t>& previous_luns,
                 wire::HostConfig& host);

// Returns false if assign_luns would certainly give the new `volume` its default LUN.
bool may_need_other_lun(const wire::ArrayConfig& config, const wire::HostConfig& host,
                        const wire::VolumeConfig& volume);

// Call it before `host` loses `volumes`. It ignores those that the host does not map.
void release_luns(wire::ArrayConfig& config, wire::HostConfig& host,
                  const std::vector<const wire::VolumeConfig*>& volumes);

// Gives `host` the IQN of another initiator, or none. Its mappings keep the LUNs that are not
// reserved for other volumes of that initiator.
void replace_iscsi_initiator(wire::ArrayConfig& config, wire::HostConfig& host,
                             const std::string& iqn);

// Fails if the change from `before` to `after` gives a volume a LUN or an NSID that another volume
// has recently released.
Status check_no_address_reuse(const wire::ArrayConfig& before, const wire::ArrayConfig& after);

Status validate_lun_histories(const wire::ArrayConfig& config);
Status validate_luns(const wire::ArrayConfig& config, const wire::HostConfig& host);

}  // namespace dyad
