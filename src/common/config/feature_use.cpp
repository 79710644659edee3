#include "common/config/feature_use.h"

#include <algorithm>
#include <functional>
#include <set>

#include "common/config/host_edits.h"
#include "common/config/snapshot_rules.h"
#include "common/config/volume_edits.h"
#include "common/format/features.h"
#include "common/reservations/state.h"

namespace dyad {
namespace {

using Users = std::set<std::string>;

template <typename Objects, typename Predicate>
Users select_users(std::string_view kind, const Objects& objects, Predicate is_user) {
  Users users;
  for (const auto& object : objects) {
    if (is_user(object)) {
      users.insert(fmt::format("{} '{}'", kind, object.name()));
    }
  }
  return users;
}

Users list_controllers_with_port_gaps(const wire::ArrayConfig& config) {
  Users users;
  for (int index = 0; index < config.slots_size(); ++index) {
    if (std::ranges::any_of(config.slots(index).iscsi_ports(), &wire::PortConfig::has_port_index)) {
      users.insert(fmt::format("controller {}", to_string(static_cast<Slot>(index))));
    }
  }
  return users;
}

bool has_read_only_mapping(const wire::ArrayConfig& config, const wire::HostConfig& host) {
  return host.maps_all_read_only() ||
         (!host.read_only_volume_ids().empty() &&
          std::ranges::any_of(config.volumes(), [&](const wire::VolumeConfig& volume) {
            return is_mapping_read_only(host, volume.id());
          }));
}

// Returns names such as "volume 'vol1'".
Users list_users(const wire::ArrayConfig& config, Feature feature) {
  switch (feature) {
    case Feature::host_reservations:
      return select_users("volume", config.volumes(), [](const wire::VolumeConfig& volume) {
        return !get_host_reservations(volume).registrations.empty();
      });
    case Feature::volume_limits:
      return select_users("volume", config.volumes(), [](const wire::VolumeConfig& volume) {
        return volume.max_operations_per_second() != 0 || volume.max_bytes_per_second() != 0;
      });
    case Feature::resync_priority:
      return config.resync_priority() != wire::RESYNC_PRIORITY_NORMAL ? Users{"the array"}
                                                                      : Users();
    case Feature::iscsi:
      return select_users("host", config.hosts(),
                          [](const wire::HostConfig& host) { return !host.iqn().empty(); });
    case Feature::nvme_authentication:
      return select_users("host", config.hosts(), [](const wire::HostConfig& host) {
        return !host.dhchap_host_secret().empty() || !host.dhchap_controller_secret().empty();
      });
    case Feature::mapping_luns:
      return select_users("host", config.hosts(),
                          [](const wire::HostConfig& host) { return !host.luns().empty(); });
    case Feature::stable_port_indexes:
      return list_controllers_with_port_gaps(config);
    case Feature::read_only_mappings:
      return select_users("host", config.hosts(), [&](const wire::HostConfig& host) {
        return has_read_only_mapping(config, host);
      });
    case Feature::unit_reservations:
      return select_users("volume", config.volumes(), [](const wire::VolumeConfig& volume) {
        return get_host_reservations(volume).unit_reservation.has_value();
      });
    case Feature::limited_tokens:
      return select_users("token", config.access().tokens(), [](const wire::TokenConfig& token) {
        return token.is_provisioner() || token.expiry_unix_time_ms() != 0;
      });
    case Feature::imported_certificate:
      return !config.access().imported_chain_pem().empty() ? Users{"the array"} : Users();
    case Feature::host_groups:
      return select_users("host group", config.host_groups(), [](const auto&) { return true; });
    case Feature::audit_forwarding:
      return config.has_audit_forwarding() ? Users{"the array"} : Users();
    case Feature::snapshots:
      return select_users("volume", config.volumes(), [](const wire::VolumeConfig& volume) {
        return volume.snapshot_count() > 0 || is_restoring(volume);
      });
    case Feature::snapshot_schedules:
      return select_users("schedule", config.store().schedules(), [](const auto&) { return true; });
    case Feature::deleted_volumes:
      return select_users("volume", config.store().deleted_volumes(),
                          std::not_fn(&wire::VolumeConfig::has_import_state));
    case Feature::imports:
      return select_users("import", config.store().deleted_volumes(),
                          std::mem_fn(&wire::VolumeConfig::has_import_state));
    case Feature::read_only_clones:
      return select_users("volume", config.volumes(), std::mem_fn(&wire::VolumeConfig::read_only));
    case Feature::store:            // A rollback converts its volumes back.
    case Feature::pattern_records:  // The configuration shows no use of these.
    case Feature::compare_and_write:
    case Feature::page_checksums:
    case Feature::journaled_mode:
    case Feature::journal_pool:
    case Feature::enclosure_counters:
    case Feature::saved_cache:
    case Feature::encrypted_secrets:
    case Feature::encrypted_cache:
    case Feature::audit_records:
      break;
  }
  return {};
}

// Firmware without iSCSI stores a host's IQN, so only its credentials show a new use.
Users list_chap_users(const wire::ArrayConfig& config) {
  return select_users("host", config.hosts(), [](const wire::HostConfig& host) {
    return host.has_chap() || host.has_mutual_chap();
  });
}

bool begins_use(const wire::ArrayConfig& before, const wire::ArrayConfig& after, Feature feature) {
  return !std::ranges::includes(list_users(before, feature), list_users(after, feature)) ||
         (feature == Feature::iscsi &&
          !std::ranges::includes(list_chap_users(before), list_chap_users(after)));
}

}  // namespace

uint32_t get_usable_format_level(const wire::ArrayConfig& config) {
  const uint32_t pending_level = config.upgrade().pending_format_level();
  return pending_level != 0 ? std::min(pending_level, config.format_level())
                            : config.format_level();
}

Status check_new_feature_use(const wire::ArrayConfig& before, const wire::ArrayConfig& after) {
  const uint32_t level = get_usable_format_level(after);
  for (const FeatureDefinition& definition : feature_definitions) {
    if (definition.format_level > level && begins_use(before, after, definition.feature)) {
      return make_error(StatusCode::kFailedPrecondition,
                        "the feature '{}' needs format level {}, and the array is at level {}; "
                        "run 'dyad upgrade activate' once both controllers are upgraded",
                        definition.name, definition.format_level, level);
    }
  }
  return {};
}

Status check_features_unused(const wire::ArrayConfig& config, uint32_t level) {
  std::string uses;
  std::string remedies;
  for (const FeatureDefinition& definition : feature_definitions) {
    const Users users =
        definition.format_level > level ? list_users(config, definition.feature) : Users();
    if (!users.empty()) {
      uses += fmt::format("{}{} ({}{})", uses.empty() ? "" : ", ", definition.name, *users.begin(),
                          users.size() > 1 ? fmt::format(" and {} more", users.size() - 1) : "");
      remedies += definition.remedy.empty()
                      ? ""
                      : fmt::format("; for {}, {}", definition.name, definition.remedy);
    }
  }
  if (!uses.empty()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "format level {} lacks features that are in use: {}{}", level, uses,
                      remedies);
  }
  return {};
}

}  // namespace dyad
