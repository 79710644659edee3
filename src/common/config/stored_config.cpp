#include "common/config/stored_config.h"

#include <algorithm>

#include "common/config/store_config.h"
#include "common/format/features.h"
#include "common/format/versions.h"
#include "common/protocol/enclosure.pb.h"

namespace dyad {

std::string encode_drive_use(const wire::ArrayConfig& config) {
  const wire::StoreConfig& store = config.store();
  wire::DriveUse use;
  use.set_tolerated_device_count(store.geometry().parity_count());
  use.set_is_all_data_redundant(std::ranges::all_of(config.volumes(), is_in_store));
  *use.mutable_drive_sizes() = store.former_drive_bytes();
  use.add_drive_sizes(store.drive_bytes());
  for (const wire::DriveConfig& drive : store.drives()) {
    wire::DriveUse::Drive& entry = *use.add_drives();
    entry.set_device_index(drive.device_index());
    entry.set_incarnation(drive.incarnation());
    entry.set_is_unused(drive.failed());
  }
  return use.SerializeAsString();
}

std::string encode_stored_config(const wire::ArrayConfig& config) {
  if (!has_feature(config.format_level(), Feature::store) || !config.nested_config().empty()) {
    return config.SerializeAsString();
  }
  wire::ArrayConfig stub;
  stub.set_format_level(config.format_level());
  stub.set_name(config.name());
  stub.set_uuid(config.uuid());
  stub.set_nqn(config.nqn());
  stub.set_iqn(config.iqn());
  stub.set_cache_bytes(config.cache_bytes());
  stub.set_shard_count(config.shard_count());
  *stub.mutable_slots() = config.slots();
  *stub.mutable_access() = config.access();
  *stub.mutable_upgrade() = config.upgrade();
  stub.set_nested_config(config.SerializeAsString());
  if (config.has_store()) {
    stub.set_drive_use(encode_drive_use(config));
  }
  return stub.SerializeAsString();
}

StatusOr<wire::ArrayConfig> decode_stored_config(const std::string& value) {
  wire::ArrayConfig config;
  bool is_parsed = config.ParseFromString(value);
  if (is_parsed && has_feature(config.format_level(), Feature::store) &&
      format_levels.contains(config.format_level())) {
    const uint32_t format_level = config.format_level();
    const std::string nested_value = std::move(*config.mutable_nested_config());
    is_parsed = config.ParseFromString(nested_value) && config.format_level() == format_level;
  }
  if (!is_parsed) {
    return make_input_error("the system volume is corrupt");
  }
  return config;
}

}  // namespace dyad
