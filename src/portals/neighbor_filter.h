// Withholds addresses: it drops the ARP and neighbor discovery packets with which the kernel would
// attract their traffic. The addresses stay configured, and the nftables tables belong to this
// process's socket. So however the process ends, the machine answers for its addresses again.
// The rules also expire unless they are renewed, so the same is true if the process hangs.
#pragma once

#include <memory>
#include <set>

#include "common/base/time.h"
#include "common/portal_service/ip_address.h"

struct nft_ctx;

namespace dyad::portals {

class NeighborFilter {
 public:
  static StatusOr<NeighborFilter> open();

  // Replaces the set atomically, or renews it. Call it at least every 250 ms.
  Status set_withheld_addresses(const std::set<IpAddress>& addresses, TimePoint now);
  const std::set<IpAddress>& get_withheld_addresses() const { return addresses_; }

 private:
  Status run_commands(const std::string& commands);

  std::shared_ptr<nft_ctx> context_;
  std::set<IpAddress> addresses_;
  TimePoint renewal_time_;
};

}  // namespace dyad::portals
