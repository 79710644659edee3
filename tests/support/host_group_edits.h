// Arbitrary edits of host groups and their members, which check the groups' properties.
#pragma once

#include "common/config/host_group_edits.h"
#include "common/config/luns.h"
#include "support/store_array_config.h"

namespace dyad {

constexpr int group_test_object_count = 6;

// The hosts are "host0" to "host5". Each has an IQN, and no volume.
inline wire::ArrayConfig make_group_test_config() {
  wire::ArrayConfig config = make_test_store_config(group_test_object_count);
  for (int index = 0; index < group_test_object_count; ++index) {
    const std::string name = fmt::format("host{}", index);
    CHECK(add_host(config, {.name = name, .iqn = "iqn.2025-01.com.example:" + name}).ok());
  }
  return config;
}

using IndexSource = absl::FunctionRef<size_t(size_t count)>;

inline Status edit_groups_or_hosts(wire::ArrayConfig& config, IndexSource draw_index) {
  const std::string group = fmt::format("group{}", draw_index(2));
  const std::string host = fmt::format("host{}", draw_index(group_test_object_count + 1));
  const NameList volumes{fmt::format("vol{}", draw_index(group_test_object_count + 1)),
                         fmt::format("vol{}", draw_index(group_test_object_count + 1))};
  const bool flag = draw_index(4) == 0;
  switch (draw_index(9)) {
    case 0:
      return create_host_group(config, group, {host});
    case 1:
      return add_group_members(config, group, {host, host});
    case 2:
      return remove_group_members(config, group, {host});
    case 3:
    case 4:
      return map_group_volumes(config, group, volumes, flag);
    case 5:
      return unmap_group_volumes(config, group, volumes);
    case 6:
      return map_volumes(config, host, {.names = volumes, .is_read_only = flag});
    case 7:
      return unmap_volumes(config, host, {.names = volumes});
    default:
      return flag ? delete_host_group(config, group) : delete_volume(config, volumes[0], false);
  }
}

// Applies one edit as the management API does, and returns whether it was accepted.
inline bool apply_group_test_edit(wire::ArrayConfig& config, IndexSource draw_index) {
  wire::ArrayConfig edited = config;
  if (!edit_groups_or_hosts(edited, draw_index).ok()) {
    CHECK(edited.SerializeAsString() == config.SerializeAsString());
    return false;
  }
  if (!reconcile_host_groups(edited).ok()) {
    return false;
  }
  CHECK(validate_array_config(edited, test_store_drive_bytes).ok());
  for (int index = 0; index < config.hosts_size(); ++index) {
    const std::map<VolumeId, uint32_t> luns = list_luns(edited, edited.hosts(index));
    for (const auto& [volume_id, lun] : list_luns(config, config.hosts(index))) {
      CHECK(!luns.contains(volume_id) || luns.at(volume_id) == lun);
    }
  }
  config = std::move(edited);
  return true;
}

}  // namespace dyad
