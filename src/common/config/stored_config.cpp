#include "common/config/stored_config.h"

#include "common/format/features.h"
#include "common/format/versions.h"

namespace dyad {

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
  return stub.SerializeAsString();
}

StatusOr<wire::ArrayConfig> decode_stored_config(const std::string& value) {
  wire::ArrayConfig config;
  bool is_parsed = config.ParseFromString(value);
  if (is_parsed && has_feature(config.format_level(), Feature::store) &&
      implemented_format_levels.contains(config.format_level())) {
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
