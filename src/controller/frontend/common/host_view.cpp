#include "controller/frontend/common/host_view.h"

namespace dyad {

CatalogIndex::CatalogIndex(std::shared_ptr<const Catalog> indexed_catalog)
    : catalog(std::move(indexed_catalog)) {
  for (const CatalogVolume& volume : catalog->volumes) {
    volume_by_nsid.at(volume.nsid) = &volume;
  }
  for (const CatalogHost& host : catalog->hosts) {
    HostAccess& access = access_by_host[host.id];
    for (const uint32_t nsid : host.nsids) {
      access.mapped_nsids.set(nsid);
    }
    for (const uint32_t nsid : host.read_only_nsids) {
      access.read_only_nsids.set(nsid);
    }
  }
}

HostView::HostView(std::shared_ptr<const CatalogIndex> index, HostId host_id)
    : index_(std::move(index)) {
  if (const auto host = index_->access_by_host.find(host_id);
      host != index_->access_by_host.end()) {
    access_ = host->second;
  }
}

VolumeGeometry HostView::get_geometry(uint32_t nsid) const {
  const CatalogVolume* volume = find_volume(nsid);
  return {.volume_id = volume != nullptr ? volume->id : 0,
          .size_bytes = volume != nullptr ? volume->size_bytes : 0,
          .format_level = get_catalog().format_level,
          .is_write_protected = volume != nullptr && is_write_protected(*volume)};
}

std::vector<const CatalogVolume*> HostView::list_volumes() const {
  std::vector<const CatalogVolume*> volumes;
  volumes.reserve(access_.mapped_nsids.count());
  for (const CatalogVolume& volume : get_catalog().volumes) {
    if (access_.mapped_nsids[volume.nsid]) {
      volumes.push_back(&volume);
    }
  }
  return volumes;
}

}  // namespace dyad
