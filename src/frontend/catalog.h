#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "io/endpoint.h"

namespace dyad {

using Uuid = std::array<uint8_t, 16>;

// How this controller reaches a volume: as its owner, by forwarding, or not at all.
enum class PathState : uint8_t { optimized, non_optimized, inaccessible };

struct CatalogVolume {
  VolumeId id = 0;
  uint32_t nsid = 0;
  Uuid uuid{};
  uint64_t size_bytes = 0;
  uint32_t block_bytes = 0;
  PathState path_state = PathState::inaccessible;

  bool operator==(const CatalogVolume&) const = default;
};

struct CatalogHost {
  HostId id = 0;
  std::string nqn;
  std::vector<uint32_t> nsids;  // The mapped volumes, ascending.

  bool operator==(const CatalogHost&) const = default;
};

// An immutable snapshot of what this controller presents to hosts.
struct Catalog {
  std::string nqn;
  Uuid array_uuid{};
  std::array<std::vector<Endpoint>, 2> nvme_portals;  // The advertised addresses, by slot.
  std::vector<CatalogVolume> volumes;                 // Ascending by nsid.
  std::vector<CatalogHost> hosts;
  // This controller is about to restart, and every host has a path to its partner.
  bool is_restart_pending = false;

  bool operator==(const Catalog&) const = default;

  const CatalogVolume* find_volume(uint32_t nsid) const;
  const CatalogHost* find_host(std::string_view host_nqn) const;
};

}  // namespace dyad
