#include "controller/frontend/common/catalog.h"

#include <algorithm>

namespace dyad {

const CatalogVolume* Catalog::find_volume(uint32_t nsid) const {
  const auto volume = std::ranges::lower_bound(volumes, nsid, {}, &CatalogVolume::nsid);
  return volume != volumes.end() && volume->nsid == nsid ? &*volume : nullptr;
}

const CatalogHost* Catalog::find_host(std::string_view host_nqn) const {
  const auto host = std::ranges::find(hosts, host_nqn, &CatalogHost::nqn);
  return host != hosts.end() && !host_nqn.empty() ? &*host : nullptr;
}

const CatalogHost* Catalog::find_host_by_iqn(std::string_view host_iqn) const {
  const auto host = std::ranges::find(hosts, host_iqn, &CatalogHost::iqn);
  return host != hosts.end() && !host_iqn.empty() ? &*host : nullptr;
}

}  // namespace dyad
