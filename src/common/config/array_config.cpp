#include "common/config/array_config.h"

#include <absl/strings/escaping.h>

#include <algorithm>

#include "common/config/names.h"
#include "common/config/secret_sealer.h"
#include "common/format/features.h"

namespace dyad {
namespace {

// Indexed by wire::ResyncPriority.
constexpr std::array<std::string_view, wire::ResyncPriority_ARRAYSIZE> resync_priority_names{
    "normal", "low", "high"};

wire::SlotConfig build_slot_config(const SlotSpec& spec) {
  wire::SlotConfig slot;
  for (const PortSpec& port : spec.nvme_ports) {
    *slot.add_nvme_ports() = build_port_config(port);
  }
  for (const PortSpec& port : spec.iscsi_ports) {
    *slot.add_iscsi_ports() = build_port_config(port);
  }
  *slot.mutable_mirror_port() = build_port_config(spec.mirror_port);
  *slot.mutable_image_port() = build_port_config(spec.image_port);
  *slot.mutable_management_port() = build_port_config(spec.management_port);
  return slot;
}

}  // namespace

wire::PortConfig build_port_config(const PortSpec& spec) {
  wire::PortConfig port;
  port.set_listen_address(to_string(spec.listen));
  port.set_advertised_address(to_string(spec.advertised.value_or(spec.listen)));
  return port;
}

std::string generate_uuid(RandomSource fill_random) {
  std::array<std::byte, uuid_bytes> uuid{};
  fill_random(uuid);
  uuid[6] = (uuid[6] & std::byte{0x0f}) | std::byte{0x40};  // Version 4.
  uuid[8] = (uuid[8] & std::byte{0x3f}) | std::byte{0x80};  // The variant of RFC 4122.
  return std::string(view_text(uuid));
}

std::string format_uuid(const std::string& uuid) {
  std::string text = absl::BytesToHexString(uuid);
  for (const size_t index : {8, 13, 18, 23}) {
    text.insert(index, "-");
  }
  return text;
}

StatusOr<wire::ArrayConfig> build_initial_config(const ArraySpec& spec, RandomSource fill_random) {
  RETURN_IF_ERROR(validate_name("array", spec.name));
  wire::ArrayConfig config;
  config.set_format_level(get_feature_level(Feature::store) - 1);
  config.set_name(spec.name);
  config.set_uuid(generate_uuid(fill_random));
  config.set_nqn("nqn.2014-08.org.nvmexpress:uuid:" + format_uuid(config.uuid()));
  config.set_iqn("iqn.2025-01.example.dyad:" + format_uuid(config.uuid()));
  config.set_cache_bytes(spec.cache_bytes);
  config.set_shard_count(spec.shard_count);
  for (const SlotSpec& slot : spec.slots) {
    *config.add_slots() = build_slot_config(slot);
  }
  *config.mutable_access() = spec.access;
  RETURN_IF_ERROR(validate_array_config(config, /*drive_bytes=*/0));
  return config;
}

ReservationTransaction build_initial_transaction(const wire::ArrayConfig& config) {
  return {.expected_generation = 0,
          .updates = {{system_volume_id, {.epoch = 1, .value = serialize_stored_config(config)}}}};
}

Status set_resync_priority(wire::ArrayConfig& config, std::string_view name) {
  const auto* found = std::ranges::find(resync_priority_names, name);
  if (found == resync_priority_names.end()) {
    return make_input_error("invalid resync priority '{}': expected low, normal or high", name);
  }
  config.set_resync_priority(
      static_cast<wire::ResyncPriority>(found - resync_priority_names.begin()));
  return {};
}

std::string_view get_resync_priority_name(const wire::ArrayConfig& config) {
  return resync_priority_names.at(config.resync_priority());
}

Status drain_controller(wire::ArrayConfig& config, Slot slot) {
  const Slot partner = get_partner(slot);
  if (get_slot_config(config, partner).drained()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "cannot drain controller {0}: controller {1} is drained; run 'dyad "
                      "controller rejoin {1}' first",
                      to_string(slot), to_string(partner));
  }
  if (config.upgrade().has_evacuated_slot() &&
      config.upgrade().evacuated_slot() == to_index(partner)) {
    return make_error(StatusCode::kFailedPrecondition,
                      "cannot drain controller {}: an upgrade is restarting controller {}",
                      to_string(slot), to_string(partner));
  }
  config.mutable_slots(static_cast<int>(slot))->set_drained(true);
  return {};
}

void rejoin_controller(wire::ArrayConfig& config, Slot slot) {
  config.mutable_slots(static_cast<int>(slot))->set_drained(false);
}

}  // namespace dyad
