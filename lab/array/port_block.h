// Each lab array has a block of consecutive loopback ports, outside the kernel's ephemeral range.
//
// A port is unbound while its process is down, so binding cannot show that a block is free. The
// machine's registry holds one symbolic link per block, to a marker file in the lab directory. The
// block is free again once that file is gone.
#pragma once

#include <string>

#include "common/base/ids.h"
#include "common/io/endpoint.h"

namespace dyad::lab {

// A controller's use of a port. The values are offsets.
enum class Service : uint8_t {
  nvme_0 = 0,
  nvme_1 = 1,
  iscsi_0 = 2,
  iscsi_1 = 3,
  mirror = 4,
  image = 5,
  management = 6,
  enclosure = 7
};

struct PortBlock {
  static constexpr int service_count = 8;
  static constexpr int port_count = 4 * service_count;  // Two slots, direct and proxied.

  uint16_t first_port = 0;

  Endpoint get_endpoint(size_t offset) const {
    return {"127.0.0.1", static_cast<uint16_t>(first_port + offset)};
  }
  Endpoint get_direct_endpoint(Slot slot, Service service) const;
  Endpoint get_proxied_endpoint(Slot slot, Service service) const;
  Endpoint get_enclosure_endpoint() const {
    return get_direct_endpoint(Slot::a, Service::enclosure);
  }
};

// `lab_directory` is a canonical path.
StatusOr<PortBlock> allocate_port_block(const std::string& lab_directory);
// Renews the claim, in case the registry was cleared or the lab directory has moved.
Status claim_port_block(const PortBlock& block, const std::string& lab_directory);
Status release_port_block(const PortBlock& block, const std::string& lab_directory);

// Fails if something listens on `endpoint`.
Status check_port_is_free(const Endpoint& endpoint);

}  // namespace dyad::lab
