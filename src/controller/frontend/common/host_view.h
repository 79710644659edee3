#pragma once

#include <bitset>
#include <map>
#include <memory>
#include <vector>

#include "common/base/limits.h"
#include "controller/frontend/common/catalog.h"

namespace dyad {

using NsidSet = std::bitset<max_volume_count + 1>;

struct HostAccess {
  NsidSet mapped_nsids;
  NsidSet read_only_nsids;
};

// A catalog with constant-time lookup of a host's volume. All workers share one.
struct CatalogIndex {
  explicit CatalogIndex(std::shared_ptr<const Catalog> indexed_catalog);

  std::shared_ptr<const Catalog> catalog;
  std::array<const CatalogVolume*, max_volume_count + 1> volume_by_nsid{};
  std::map<HostId, HostAccess> access_by_host;
};

// What the validity of a command depends on, beyond the command itself.
struct VolumeGeometry {
  VolumeId volume_id = 0;  // 0: the host sees no volume with the NSID.
  uint64_t size_bytes = 0;
  uint32_t format_level = 0;
  bool is_write_protected = false;

  bool operator==(const VolumeGeometry&) const = default;
};

// The part of one catalog that one host may see.
class HostView {
 public:
  HostView(std::shared_ptr<const CatalogIndex> index, HostId host_id);

  const Catalog& get_catalog() const { return *index_->catalog; }

  const CatalogVolume* find_volume(uint32_t nsid) const {
    const NsidSet& nsids = access_.mapped_nsids;
    return nsid < nsids.size() && nsids[nsid] ? index_->volume_by_nsid[nsid] : nullptr;
  }
  // Decides for both protocols. A command that passed an older catalog is revoked (safety rule 14),
  // so the volume layer needs no check of its own.
  bool is_write_protected(const CatalogVolume& volume) const {
    return volume.is_read_only || access_.read_only_nsids[volume.nsid];
  }
  VolumeGeometry get_geometry(uint32_t nsid) const;
  // Returns the volumes in ascending NSID order.
  std::vector<const CatalogVolume*> list_volumes() const;

 private:
  std::shared_ptr<const CatalogIndex> index_;
  HostAccess access_;
};

}  // namespace dyad
