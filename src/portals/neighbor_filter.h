// Withholds addresses: it drops the ARP and neighbor discovery packets with which the kernel would
// attract their traffic. The addresses stay configured, and the nftables tables belong to this
// process's socket. So however the process ends, the machine answers for its addresses again.
#pragma once

#include <memory>
#include <set>

#include "common/portal_service/ip_address.h"

struct nft_ctx;

namespace dyad::portals {

class NeighborFilter {
 public:
  static StatusOr<NeighborFilter> open();

  // Replaces the set atomically.
  Status set_withheld_addresses(const std::set<IpAddress>& addresses);
  const std::set<IpAddress>& get_withheld_addresses() const { return addresses_; }

 private:
  Status run_commands(const std::string& commands);

  std::shared_ptr<nft_ctx> context_;
  std::set<IpAddress> addresses_;
};

}  // namespace dyad::portals
