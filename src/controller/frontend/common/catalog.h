#pragma once

#include <array>
#include <map>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/ids.h"
#include "common/base/time.h"
#include "common/format/features.h"
#include "common/format/versions.h"
#include "common/io/endpoint.h"
#include "common/reservations/state.h"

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
  // For notifications. Only the volume layer decides a conflict, since this copy may be old.
  HostReservations reservations;
  bool is_limited = false;    // It has a limit on its IOPS or its bandwidth.
  bool is_read_only = false;  // For every host. See HostView::is_write_protected.
  // It is in the store: only written blocks use space, and a write of one page is atomic.
  bool is_thin = false;

  bool operator==(const CatalogVolume&) const = default;

  uint64_t get_block_count() const { return size_bytes >> std::countr_zero(block_bytes); }
  bool contains_blocks(uint64_t first_block, uint64_t block_count) const {
    return first_block <= get_block_count() && block_count <= get_block_count() - first_block;
  }
};

struct ChapCredentials {
  std::string user;
  std::string secret;  // Empty: no authentication.

  bool operator==(const ChapCredentials&) const = default;
};

// It has an NQN, an IQN or both. wire::HostConfig explains the secrets.
struct CatalogHost {
  HostId id = 0;
  std::string nqn;
  std::vector<uint32_t> nsids;  // The mapped volumes, ascending.
  std::string iqn;
  ChapCredentials chap;
  ChapCredentials mutual_chap;
  std::string dhchap_host_secret;
  std::string dhchap_controller_secret;
  std::map<uint32_t, uint32_t> lun_by_nsid;  // Only the LUNs that are not the NSID minus 1.
  bool skips_relogin_delay = false;
  std::vector<uint32_t> read_only_nsids;  // Of its read-only mappings.

  bool operator==(const CatalogHost&) const = default;
};

// The iSCSI hosts that an inactive access state sends to the partner.
struct RedirectedHosts {
  std::set<HostId> unavailable_host_ids;  // For the volumes that are inaccessible here.
  std::set<HostId> standby_host_ids;      // While this controller is drained or about to restart.

  bool operator==(const RedirectedHosts&) const = default;
};

// An immutable snapshot of what this controller presents to hosts.
struct Catalog {
  std::string nqn;
  Uuid array_uuid{};
  std::array<std::vector<Endpoint>, 2> nvme_portals;  // The advertised addresses, by slot.
  std::vector<CatalogVolume> volumes;                 // Ascending by nsid.
  std::vector<CatalogHost> hosts;
  RedirectedHosts redirected_hosts;
  // This controller reaches neither its partner nor the enclosure, or is shutting down.
  bool is_isolated = false;
  // This controller is isolated, and its partner was down before that, so no better path is known.
  bool is_last_controller = false;
  // A decision depends on which sessions still work, so silent ones must be detected promptly.
  bool needs_current_paths = false;
  // The partner runs with no mirror session, so the controller that more hosts reach takes over.
  bool is_mirror_link_down = false;
  // Meanwhile, how long an iSCSI login may wait for that takeover.
  Duration login_hold_duration{};
  bool is_space_low = false;  // The pool is past the threshold of its warning.
  uint32_t format_level = format_levels.max;
  // These three are empty if the format level lacks iSCSI. The keys are port indexes.
  std::string iqn;
  std::array<std::map<uint32_t, Endpoint>, 2> iscsi_portals;  // The advertised addresses, by slot.
  std::map<uint32_t, Endpoint> iscsi_listen_endpoints;        // This controller's.

  bool operator==(const Catalog&) const = default;

  const CatalogVolume* find_volume(uint32_t nsid) const;
  const CatalogHost* find_host(std::string_view host_nqn) const;
  const CatalogHost* find_host_by_iqn(std::string_view host_iqn) const;
  bool has_feature(Feature feature) const { return dyad::has_feature(format_level, feature); }
};

}  // namespace dyad
