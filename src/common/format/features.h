// What each format level adds. A feature is refused until the activation of its level, and a
// rollback below that level names it while it is in use (common/config/feature_use.h).
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace dyad {

enum class Feature : uint8_t {
  pattern_records,
  compare_and_write,
  host_reservations,
  volume_limits,
  resync_priority,
  iscsi,
  nvme_authentication,
  page_checksums,
  journaled_mode,
  journal_pool,
  enclosure_counters,
  saved_cache,
  encrypted_secrets,
  mapping_luns,
  stable_port_indexes,
  store,
  read_only_mappings,
  unit_reservations,
  snapshots,
  snapshot_schedules,
  deleted_volumes,
  read_only_clones,
  imports,
  encrypted_cache,
  limited_tokens,
  imported_certificate,
  host_groups,
  audit_records,
  audit_forwarding,
};

struct FeatureDefinition {
  Feature feature;
  uint32_t format_level;
  std::string_view name;
  std::string_view remedy;  // What ends its use, for a rollback.
};

// In the order of Feature.
constexpr auto feature_definitions = std::to_array<FeatureDefinition>({
    {Feature::pattern_records, 2, "pattern records"},
    {Feature::compare_and_write, 2, "compare-and-write"},
    {Feature::host_reservations, 2, "host reservations"},
    {Feature::volume_limits, 2, "volume limits"},
    {Feature::resync_priority, 2, "resync priority"},
    {Feature::iscsi, 2, "iSCSI"},
    {Feature::nvme_authentication, 2, "NVMe host authentication"},
    {Feature::page_checksums, 3, "page checksums"},
    {Feature::journaled_mode, 3, "journaled mode"},
    {Feature::journal_pool, 3, "the journal pool"},
    {Feature::enclosure_counters, 3, "the enclosure's digest and counters"},
    {Feature::saved_cache, 3, "the saved cache"},
    {Feature::encrypted_secrets, 3, "encrypted secrets"},
    {Feature::mapping_luns, 3, "a LUN for each mapping"},
    {Feature::stable_port_indexes, 3, "gaps in the numbers of iSCSI ports"},
    {Feature::store, 4, "the log-structured store"},
    {Feature::read_only_mappings, 4, "read-only mappings", "run 'dyad host unmap'"},
    {Feature::unit_reservations, 4, "SCSI RESERVE", "wait until its host releases it"},
    {Feature::snapshots, 4, "snapshots", "run 'dyad snapshot delete', once any lock has expired"},
    {Feature::snapshot_schedules, 4, "snapshot schedules", "run 'dyad schedule delete'"},
    {Feature::deleted_volumes, 4, "deleted volumes",
     "run 'dyad volume delete --now' or 'dyad volume undelete'"},
    {Feature::read_only_clones, 4, "read-only clones", "run 'dyad volume delete --now'"},
    {Feature::imports, 4, "unfinished imports", "wait until 'dyad snapshot import' has ended"},
    {Feature::encrypted_cache, 4, "the encrypted saved cache"},
    {Feature::limited_tokens, 4, "provisioners and tokens that expire", "run 'dyad token revoke'"},
    {Feature::imported_certificate, 4, "an imported certificate", "run 'dyad certificate remove'"},
    {Feature::host_groups, 4, "host groups", "run 'dyad host-group delete'"},
    {Feature::audit_records, 4, "the long audit log"},
    {Feature::audit_forwarding, 4, "forwarding of the audit log", "run 'dyad audit forward --off'"},
});

constexpr uint32_t get_feature_level(Feature feature) {
  return feature_definitions[static_cast<size_t>(feature)].format_level;
}

constexpr bool has_feature(uint32_t format_level, Feature feature) {
  return format_level >= get_feature_level(feature);
}

}  // namespace dyad
