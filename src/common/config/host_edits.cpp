#include "common/config/host_edits.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <limits>
#include <set>

#include "common/base/limits.h"
#include "common/config/luns.h"
#include "common/config/names.h"
#include "common/config/snapshot_rules.h"
#include "common/config/volume_edits.h"
#include "common/nvme_wire/nvme_authentication.h"
#include "common/reservations/commands.h"

namespace dyad {
namespace {

StatusOr<int> find_host_index(const wire::ArrayConfig& config, std::string_view name) {
  for (int index = 0; index < config.hosts_size(); ++index) {
    if (config.hosts(index).name() == name) {
      return index;
    }
  }
  return make_error(StatusCode::kNotFound, "host '{}' does not exist", name);
}

StatusOr<std::set<VolumeId>> find_volume_ids(const wire::ArrayConfig& config,
                                             const std::vector<std::string>& names) {
  std::set<VolumeId> volume_ids;
  for (const std::string& name : names) {
    ASSIGN_OR_RETURN(const wire::VolumeConfig* volume, find_volume(config, name));
    volume_ids.insert(volume->id());
  }
  return volume_ids;
}

// Keeps the access of the volumes that are not in `volume_ids`.
void set_listed_access(const std::set<VolumeId>& volume_ids, bool is_read_only,
                       wire::HostConfig& host) {
  std::set<VolumeId> read_only_ids(host.read_only_volume_ids().begin(),
                                   host.read_only_volume_ids().end());
  for (const VolumeId volume_id : volume_ids) {
    if (is_read_only) {
      read_only_ids.insert(volume_id);
    } else {
      read_only_ids.erase(volume_id);
    }
  }
  host.mutable_read_only_volume_ids()->Assign(read_only_ids.begin(), read_only_ids.end());
}

Status set_access(const VolumeSelection& volumes, const std::set<VolumeId>& volume_ids,
                  wire::HostConfig& host) {
  if (volumes.all) {
    host.set_maps_all_read_only(volumes.is_read_only);
    host.clear_read_only_volume_ids();
  } else if (!host.maps_all_read_only()) {
    set_listed_access(volume_ids, volumes.is_read_only, host);
  } else if (!volumes.is_read_only) {
    return make_error(StatusCode::kFailedPrecondition,
                      "host '{0}' maps all volumes read-only; run 'dyad host unmap {0} VOLUME' "
                      "first, which keeps its other present volumes",
                      host.name());
  }
  return {};
}

Status add_mappings(const wire::ArrayConfig& config, const VolumeSelection& volumes,
                    wire::HostConfig& host) {
  ASSIGN_OR_RETURN(std::set<VolumeId> volume_ids, find_volume_ids(config, volumes.names));
  RETURN_IF_ERROR(set_access(volumes, volume_ids, host));
  const std::map<VolumeId, uint32_t> previous_luns = list_luns(config, host);
  if (volumes.all || host.maps_all_volumes()) {
    host.set_maps_all_volumes(true);
    host.clear_volume_ids();
  } else {
    volume_ids.insert(host.volume_ids().begin(), host.volume_ids().end());
    host.mutable_volume_ids()->Assign(volume_ids.begin(), volume_ids.end());
  }
  assign_luns(config, previous_luns, host);
  return {};
}

Status validate_host_names(const HostSpec& spec) {
  RETURN_IF_ERROR(validate_name("host", spec.name));
  if (spec.nqn.empty() && spec.iqn.empty()) {
    return make_input_error("host '{}' needs an NQN (--nqn) or an IQN (--iqn)", spec.name);
  }
  RETURN_IF_ERROR(spec.nqn.empty() ? Status() : validate_nqn(spec.nqn));
  return spec.iqn.empty() ? Status() : validate_iqn(spec.iqn);
}

Status check_new_host(const wire::ArrayConfig& config, const HostSpec& spec) {
  if (find_host_index(config, spec.name).ok()) {
    return make_error(StatusCode::kAlreadyExists, "host '{}' already exists", spec.name);
  }
  for (const wire::HostConfig& host : config.hosts()) {
    const bool has_same_nqn = !spec.nqn.empty() && host.nqn() == spec.nqn;
    if (has_same_nqn || is_same_iqn(host.iqn(), spec.iqn)) {
      return make_error(StatusCode::kAlreadyExists, "{} already belongs to host '{}'",
                        has_same_nqn ? spec.nqn : spec.iqn, host.name());
    }
  }
  if (std::cmp_greater_equal(config.hosts_size(), max_host_count)) {
    return make_error(StatusCode::kResourceExhausted, "the array is at its limit of {} hosts",
                      max_host_count);
  }
  if (config.last_host_id() == std::numeric_limits<HostId>::max()) {
    return make_error(StatusCode::kResourceExhausted, "the array has used every host ID");
  }
  return {};
}

Status check_has_iqn(const wire::HostConfig& host) {
  if (host.iqn().empty()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "host '{0}' has no IQN; run 'dyad host set-iqn {0} IQN'", host.name());
  }
  return {};
}

Status validate_chap(std::string_view kind, const ChapSpec& chap) {
  constexpr size_t max_length = 255;
  const auto is_word = [](const std::string& text, size_t min_length) {
    return text.size() >= min_length && text.size() <= max_length &&
           std::ranges::all_of(text, absl::ascii_isgraph);
  };
  if ((chap.user.empty() && chap.secret.empty()) ||
      (is_word(chap.user, 1) && is_word(chap.secret, min_chap_secret_length))) {
    return {};
  }
  return make_input_error(
      "{0} needs a user of 1 to {2}, and a secret of {1} to {2}, printable ASCII characters", kind,
      min_chap_secret_length, max_length);
}

// With one secret in both directions, the array's response to a challenge would be a valid login.
Status check_chap_directions(const wire::ArrayConfig& config, HostId host_id, const ChapSpec& chap,
                             const ChapSpec& mutual_chap) {
  const auto is_same = [](const ChapSpec& spec, const std::string& secret) {
    return !secret.empty() && spec.secret == secret;
  };
  const auto has_conflict = [&](const wire::HostConfig& other) {
    return other.id() != host_id && (is_same(chap, other.mutual_chap().secret()) ||
                                     is_same(mutual_chap, other.chap().secret()));
  };
  if (is_same(chap, mutual_chap.secret) || std::ranges::any_of(config.hosts(), has_conflict)) {
    return make_input_error("a mutual CHAP secret must differ from every host's CHAP secret");
  }
  return {};
}

// An empty `secret` has an empty key.
StatusOr<std::string> parse_dhchap_key(std::string_view field_name, const std::string& secret) {
  if (secret.empty()) {
    return secret;
  }
  const auto parsed = nvme::parse_dhchap_secret(secret);
  if (!parsed.ok()) {
    return make_input_error("{} is invalid: {}", field_name, get_message(parsed.status()));
  }
  return parsed->key;
}

// A stored registration names its host's entry, and would otherwise pass to the entry's next
// initiator, or outlive every initiator that could use it.
void unregister_initiator(wire::ArrayConfig& config, HostId host_id, HostProtocol protocol) {
  for (wire::VolumeConfig& volume : *config.mutable_volumes()) {
    HostReservations state = get_host_reservations(volume);
    remove_host_registrations(state, host_id, protocol);
    volume.set_host_reservations(encode_host_reservations(state));
  }
}

}  // namespace

StatusOr<const wire::HostConfig*> find_host(const wire::ArrayConfig& config,
                                            std::string_view name) {
  ASSIGN_OR_RETURN(const int index, find_host_index(config, name));
  return &config.hosts(index);
}

bool is_volume_mapped(const wire::HostConfig& host, VolumeId volume_id) {
  return host.maps_all_volumes() ||
         std::binary_search(host.volume_ids().begin(), host.volume_ids().end(), volume_id);
}

bool is_mapping_read_only(const wire::HostConfig& host, VolumeId volume_id) {
  return host.maps_all_read_only() ||
         std::ranges::binary_search(host.read_only_volume_ids(), volume_id);
}

bool loses_write_access(const wire::HostConfig& before, const wire::HostConfig& after,
                        VolumeId volume_id) {
  return is_volume_mapped(before, volume_id) && !is_mapping_read_only(before, volume_id) &&
         (!is_volume_mapped(after, volume_id) || is_mapping_read_only(after, volume_id));
}

Status add_host(wire::ArrayConfig& config, const HostSpec& spec) {
  RETURN_IF_ERROR(validate_host_names(spec));
  RETURN_IF_ERROR(check_new_host(config, spec));
  wire::HostConfig host;
  host.set_id(config.last_host_id() + 1);
  host.set_name(spec.name);
  host.set_nqn(spec.nqn);
  host.set_iqn(spec.iqn);
  RETURN_IF_ERROR(add_mappings(config, spec.volumes, host));
  config.set_last_host_id(host.id());
  *config.add_hosts() = std::move(host);
  return {};
}

Status remove_host(wire::ArrayConfig& config, std::string_view name) {
  ASSIGN_OR_RETURN(const int index, find_host_index(config, name));
  for (const HostProtocol protocol : {HostProtocol::nvme, HostProtocol::iscsi}) {
    unregister_initiator(config, config.hosts(index).id(), protocol);
  }
  replace_iscsi_initiator(config, *config.mutable_hosts(index), "");
  config.mutable_hosts()->DeleteSubrange(index, 1);
  return {};
}

Status set_host_iqn(wire::ArrayConfig& config, std::string_view name, const std::string& iqn) {
  ASSIGN_OR_RETURN(const int index, find_host_index(config, name));
  wire::HostConfig& host = *config.mutable_hosts(index);
  RETURN_IF_ERROR(validate_host_names({.name = host.name(), .nqn = host.nqn(), .iqn = iqn}));
  for (const wire::HostConfig& other : config.hosts()) {
    if (is_same_iqn(other.iqn(), iqn) && other.id() != host.id()) {
      return make_error(StatusCode::kAlreadyExists, "{} already belongs to host '{}'", iqn,
                        other.name());
    }
  }
  if (!is_same_iqn(host.iqn(), iqn)) {
    unregister_initiator(config, host.id(), HostProtocol::iscsi);
    replace_iscsi_initiator(config, host, iqn);
  }
  host.set_iqn(iqn);
  return iqn.empty() ? set_host_chap(config, name, {}, {}) : Status();
}

Status set_host_chap(wire::ArrayConfig& config, std::string_view name, const ChapSpec& chap,
                     const ChapSpec& mutual_chap) {
  ASSIGN_OR_RETURN(const int index, find_host_index(config, name));
  wire::HostConfig& host = *config.mutable_hosts(index);
  RETURN_IF_ERROR(validate_chap("CHAP", chap));
  RETURN_IF_ERROR(validate_chap("mutual CHAP", mutual_chap));
  RETURN_IF_ERROR(check_chap_directions(config, host.id(), chap, mutual_chap));
  if (chap.secret.empty() && !mutual_chap.secret.empty()) {
    return make_input_error("mutual CHAP also needs a CHAP user and secret for the host");
  }
  RETURN_IF_ERROR(chap.secret.empty() ? Status() : check_has_iqn(host));
  host.clear_chap();
  host.clear_mutual_chap();
  if (!chap.secret.empty()) {
    host.mutable_chap()->set_user(chap.user);
    host.mutable_chap()->set_secret(chap.secret);
  }
  if (!mutual_chap.secret.empty()) {
    host.mutable_mutual_chap()->set_user(mutual_chap.user);
    host.mutable_mutual_chap()->set_secret(mutual_chap.secret);
  }
  return {};
}

Status set_host_relogin_delay(wire::ArrayConfig& config, std::string_view name, bool is_skipped) {
  ASSIGN_OR_RETURN(const int index, find_host_index(config, name));
  RETURN_IF_ERROR(is_skipped ? check_has_iqn(config.hosts(index)) : Status());
  config.mutable_hosts(index)->set_skips_relogin_delay(is_skipped);
  return {};
}

Status set_host_dhchap(wire::ArrayConfig& config, std::string_view name,
                       const std::string& host_secret, const std::string& controller_secret) {
  ASSIGN_OR_RETURN(const int index, find_host_index(config, name));
  wire::HostConfig& host = *config.mutable_hosts(index);
  ASSIGN_OR_RETURN(const std::string host_key, parse_dhchap_key("host_secret", host_secret));
  ASSIGN_OR_RETURN(const std::string controller_key,
                   parse_dhchap_key("controller_secret", controller_secret));
  if (!controller_key.empty() && (host_key.empty() || host_key == controller_key)) {
    return make_input_error("controller_secret needs a host_secret with a different key");
  }
  if (!host_key.empty() && host.nqn().empty()) {
    return make_error(StatusCode::kFailedPrecondition, "host '{}' has no NQN", name);
  }
  host.set_dhchap_host_secret(host_secret);
  host.set_dhchap_controller_secret(controller_secret);
  return {};
}

Status release_unit_reservation(wire::ArrayConfig& config, VolumeId volume_id,
                                const UnitReservation& reservation) {
  wire::VolumeConfig* volume = find_stored_volume(config, volume_id);
  HostReservations state = volume != nullptr ? get_host_reservations(*volume) : HostReservations();
  if (volume == nullptr || state.unit_reservation != reservation) {
    return make_error(StatusCode::kAborted, "volume_id={} has another reservation", volume_id);
  }
  state.unit_reservation.reset();
  volume->set_host_reservations(encode_host_reservations(state));
  return {};
}

Status map_volumes(wire::ArrayConfig& config, std::string_view host_name,
                   const VolumeSelection& volumes) {
  ASSIGN_OR_RETURN(const int index, find_host_index(config, host_name));
  return add_mappings(config, volumes, *config.mutable_hosts(index));
}

Status unmap_volumes(wire::ArrayConfig& config, std::string_view host_name,
                     const VolumeSelection& volumes) {
  ASSIGN_OR_RETURN(const int index, find_host_index(config, host_name));
  ASSIGN_OR_RETURN(const std::set<VolumeId> removed_ids, find_volume_ids(config, volumes.names));
  wire::HostConfig& host = *config.mutable_hosts(index);
  std::set<VolumeId> kept_ids;
  std::set<VolumeId> read_only_ids;
  std::vector<const wire::VolumeConfig*> removed_volumes;
  for (const wire::VolumeConfig& volume : config.volumes()) {
    if (volumes.all || removed_ids.contains(volume.id())) {
      removed_volumes.push_back(&volume);
    } else if (is_volume_mapped(host, volume.id())) {
      kept_ids.insert(volume.id());
      if (is_mapping_read_only(host, volume.id())) {
        read_only_ids.insert(volume.id());
      }
    }
  }
  release_luns(config, host, removed_volumes);
  host.mutable_volume_ids()->Assign(kept_ids.begin(), kept_ids.end());
  host.mutable_read_only_volume_ids()->Assign(read_only_ids.begin(), read_only_ids.end());
  host.set_maps_all_volumes(false);
  host.set_maps_all_read_only(false);
  return {};
}

Status map_volume_at_lun(wire::ArrayConfig& config, std::string_view host_name,
                         const std::string& volume_name, uint64_t lun, bool is_read_only) {
  ASSIGN_OR_RETURN(const int index, find_host_index(config, host_name));
  ASSIGN_OR_RETURN(const wire::VolumeConfig* volume, find_volume(config, volume_name));
  wire::HostConfig& host = *config.mutable_hosts(index);
  RETURN_IF_ERROR(check_has_iqn(host));
  if (lun >= portable_lun_count) {
    return make_input_error("invalid lun={}: expected 0 to {}", lun, portable_lun_count - 1);
  }
  std::map<VolumeId, uint32_t> luns = list_luns(config, host);
  for (const wire::VolumeConfig& other : config.volumes()) {
    const auto mapping = luns.find(other.id());
    if (mapping != luns.end() && (other.id() == volume->id()) != (mapping->second == lun)) {
      return make_error(StatusCode::kAlreadyExists,
                        "host '{}' has volume '{}' at LUN {}: unmap it first", host_name,
                        other.name(), get_host_visible_lun(mapping->second));
    }
  }
  RETURN_IF_ERROR(
      add_mappings(config, {.names = {volume_name}, .is_read_only = is_read_only}, host));
  luns[volume->id()] = static_cast<uint32_t>(lun);
  assign_luns(config, luns, host);
  return {};
}

}  // namespace dyad
