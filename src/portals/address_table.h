// The machine's IP addresses and neighbor entries, through rtnetlink.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <vector>

#include "common/base/time.h"
#include "common/portal_service/ip_address.h"

struct mnl_socket;
struct nlmsghdr;

namespace dyad::portals {

using MacAddress = std::array<std::byte, 6>;

struct Interface {
  int index = 0;
  MacAddress mac_address{};
  bool has_carrier = false;
  bool resolves_neighbors = false;  // It is an Ethernet interface that uses ARP.
};

struct LocalAddress {
  IpAddress address;
  uint32_t prefix_length = 0;
  Interface interface;
  bool is_leased = false;  // It has the form that lease_address gives it.
  bool has_duplicate_detection = false;
};

class AddressTable {
 public:
  // The kernel removes an address this long after its last lease, so none outlives this process.
  static constexpr std::chrono::seconds lease_duration = 3s;

  static StatusOr<AddressTable> open();

  StatusOr<std::vector<LocalAddress>> list_addresses();
  // Adds the address or renews its lease. It gets no route, and is never a default source address.
  Status lease_address(const IpAddress& address, int interface_index);
  Status remove_address(const IpAddress& address, int interface_index);

  // Discards the neighbor entry of `address`, and makes the kernel resolve it.
  Status resolve_neighbor(const IpAddress& address, int interface_index);
  // Returns nullopt unless a machine has recently answered for `address`.
  std::optional<MacAddress> find_neighbor(const IpAddress& address, int interface_index);

 private:
  Status exchange_messages(nlmsghdr& request, absl::FunctionRef<void(const nlmsghdr&)> on_reply);

  std::shared_ptr<mnl_socket> socket_;
  uint32_t sequence_ = 0;
};

}  // namespace dyad::portals
