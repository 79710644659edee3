#include "controller/frontend/common/catalog.h"

#include <algorithm>

#include "common/config/names.h"

namespace dyad {

const CatalogVolume* Catalog::find_volume(uint32_t nsid) const {
  const auto volume = std::ranges::lower_bound(volumes, nsid, {}, &CatalogVolume::nsid);
  return volume != volumes.end() && volume->nsid == nsid ? &*volume : nullptr;
}

const CatalogHost* Catalog::find_host(std::string_view host_nqn) const {
  const auto host = std::ranges::find(hosts, host_nqn, &CatalogHost::nqn);
  return host != hosts.end() && !host_nqn.empty() ? &*host : nullptr;
}

// Release 1.2.0 accepted hosts whose names differ only in case, so an exact match takes precedence.
const CatalogHost* Catalog::find_host_by_iqn(std::string_view host_iqn) const {
  const CatalogHost* match = nullptr;
  for (const CatalogHost& host : hosts) {
    if (is_same_iqn(host.iqn, host_iqn) && (match == nullptr || host.iqn == host_iqn)) {
      match = &host;
    }
  }
  return match;
}

}  // namespace dyad
