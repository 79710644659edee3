// Pure edits of the configuration's hosts. An edit that fails changes nothing.
#pragma once

#include "common/config/array_config.h"
#include "common/reservations/state.h"

namespace dyad {

// Volumes by name, or every present and future volume.
struct VolumeSelection {
  std::vector<std::string> names;
  bool all = false;
  bool is_read_only = false;  // The access that a mapping gives.
};

struct HostSpec {
  std::string name;
  std::string nqn;  // At least one of `nqn` and `iqn` is required.
  std::string iqn;
  VolumeSelection volumes;
};

// RFC 7143 asks for a secret of at least 96 bits.
constexpr size_t min_chap_secret_length = 12;

// An empty user and secret mean no authentication.
struct ChapSpec {
  std::string user;
  std::string secret;
};

// Fails with kNotFound. The pointer is valid until `config` changes.
StatusOr<const wire::HostConfig*> find_host(const wire::ArrayConfig& config, std::string_view name);

bool is_volume_mapped(const wire::HostConfig& host, VolumeId volume_id);
// For a mapped volume. VolumeConfig::read_only protects it too, whatever the mapping.
bool is_mapping_read_only(const wire::HostConfig& host, VolumeId volume_id);
// Returns whether `host` could change the volume in `before`, and cannot in `after`.
bool loses_write_access(const wire::HostConfig& before, const wire::HostConfig& after,
                        VolumeId volume_id);

// Appends the host to config.hosts().
Status add_host(wire::ArrayConfig& config, const HostSpec& spec);
Status remove_host(wire::ArrayConfig& config, std::string_view name);

// An empty `iqn` ends the host's use of iSCSI, and removes its CHAP credentials.
Status set_host_iqn(wire::ArrayConfig& config, std::string_view name, const std::string& iqn);
// The host proves `chap` to the array, and may ask the array to prove `mutual_chap`.
Status set_host_chap(wire::ArrayConfig& config, std::string_view name, const ChapSpec& chap,
                     const ChapSpec& mutual_chap);

// See wire::HostConfig::skips_relogin_delay.
Status set_host_relogin_delay(wire::ArrayConfig& config, std::string_view name, bool is_skipped);

// Replaces a host's DH-HMAC-CHAP secrets. An empty one is removed.
Status set_host_dhchap(wire::ArrayConfig& config, std::string_view name,
                       const std::string& host_secret, const std::string& controller_secret);

// Fails with kAborted unless the volume has exactly that SCSI RESERVE.
Status release_unit_reservation(wire::ArrayConfig& config, VolumeId volume_id,
                                const UnitReservation& reservation);

// Both are idempotent. A host that maps all volumes and unmaps some keeps the other present ones.
// Mapping a volume again changes its access to that of `volumes`.
Status map_volumes(wire::ArrayConfig& config, std::string_view host_name,
                   const VolumeSelection& volumes);
Status unmap_volumes(wire::ArrayConfig& config, std::string_view host_name,
                     const VolumeSelection& volumes);
// Maps one volume at a chosen LUN, which is below portable_lun_count.
Status map_volume_at_lun(wire::ArrayConfig& config, std::string_view host_name,
                         const std::string& volume_name, uint64_t lun, bool is_read_only = false);

}  // namespace dyad
