// Pure edits of the configuration's host groups. An edit that fails changes nothing.
//
// A group's mappings are copied into each member's HostConfig, so only management code knows
// groups.
//
// Invariants:
// - A host is in at most one group, and then does not map all volumes.
// - Each member maps each volume of its group, with the group's access. That mapping belongs to the
//   group, even if the host had it before.
#pragma once

#include "common/config/host_edits.h"

namespace dyad {

constexpr int max_host_group_count = 128;
constexpr size_t max_group_member_count = 64;

using NameList = std::vector<std::string>;

// Fails with kNotFound. The pointer is valid until `config` changes.
StatusOr<const wire::HostGroupConfig*> find_host_group(const wire::ArrayConfig& config,
                                                       std::string_view name);
NameList list_group_members(const wire::ArrayConfig& config, std::string_view group_name);

Status create_host_group(wire::ArrayConfig& config, const std::string& name,
                         const NameList& host_names);
// The members keep their mappings, as their own.
Status delete_host_group(wire::ArrayConfig& config, const std::string& name);

// These four are idempotent, but removing a host that is no member fails.
Status add_group_members(wire::ArrayConfig& config, const std::string& name,
                         const NameList& host_names);
Status remove_group_members(wire::ArrayConfig& config, const std::string& name,
                            const NameList& host_names);
Status map_group_volumes(wire::ArrayConfig& config, const std::string& name,
                         const NameList& volume_names, bool is_read_only);
Status unmap_group_volumes(wire::ArrayConfig& config, const std::string& name,
                           const NameList& volume_names);

// Call it after any other edit of hosts or volumes. It drops the mappings of deleted volumes, and
// fails if the edit has broken an invariant.
Status reconcile_host_groups(wire::ArrayConfig& config);

Status validate_host_groups(const wire::ArrayConfig& config);

}  // namespace dyad
