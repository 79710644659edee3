// Pure functions on the array's configuration as a whole. volume_edits.h and host_edits.h have the
// other edits. An edit that fails leaves the configuration unchanged.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "common/base/bytes.h"
#include "common/base/ids.h"
#include "common/format/reservation.h"
#include "common/io/endpoint.h"
#include "common/protocol/array_config.pb.h"

namespace dyad {

constexpr uint32_t max_shard_count = 64;
constexpr uint32_t max_nvme_port_count = 8;
constexpr uint32_t max_iscsi_port_count = 8;
constexpr uint64_t max_cache_bytes = tib;
constexpr size_t uuid_bytes = 16;

// Fills its argument with random bytes.
using RandomSource = absl::FunctionRef<void(MutableBytes)>;

struct PortSpec {
  Endpoint listen;
  std::optional<Endpoint> advertised;  // The default is `listen`.
};

wire::PortConfig build_port_config(const PortSpec& spec);

struct SlotSpec {
  std::vector<PortSpec> nvme_ports;
  PortSpec mirror_port;
  PortSpec image_port;
  PortSpec management_port;
  std::vector<PortSpec> iscsi_ports;
};

struct ArraySpec {
  std::string name = "dyad";
  uint64_t cache_bytes = 8 * gib;
  uint32_t shard_count = 1;
  std::array<SlotSpec, 2> slots;
  wire::AccessConfig access;  // May stay empty if no management server runs.
};

// Returns the bytes of a version 4 UUID.
std::string generate_uuid(RandomSource fill_random);
// Formats uuid_bytes bytes as 8-4-4-4-12 hexadecimal digits.
std::string format_uuid(const std::string& uuid);

// Returns a configuration without volumes or hosts, with a new UUID, NQN and IQN.
// The result has format level 3, until create_store raises it.
StatusOr<wire::ArrayConfig> build_initial_config(const ArraySpec& spec, RandomSource fill_random);

// Returns the transaction that stores `config` in an enclosure that has never had a transaction.
ReservationTransaction build_initial_transaction(const wire::ArrayConfig& config);

// Checks every property that a controller relies on, except that it can read the format level.
// `drive_bytes` is the size of each drive.
Status validate_array_config(const wire::ArrayConfig& config, uint64_t drive_bytes);

// Replaces a controller's iSCSI ports. A port whose listen address stays keeps its index, and each
// new one gets the lowest free index. An array that firmware 1.0 initialized has none.
Status set_iscsi_ports(wire::ArrayConfig& config, Slot slot, const std::vector<PortSpec>& ports);

// The names are "low", "normal" and "high".
Status set_resync_priority(wire::ArrayConfig& config, std::string_view name);
std::string_view get_resync_priority_name(const wire::ArrayConfig& config);

// Fails if the partner is drained, or evacuated by an upgrade. The caller checks its health.
Status drain_controller(wire::ArrayConfig& config, Slot slot);
void rejoin_controller(wire::ArrayConfig& config, Slot slot);

inline const wire::SlotConfig& get_slot_config(const wire::ArrayConfig& config, Slot slot) {
  return config.slots(static_cast<int>(slot));
}

}  // namespace dyad
