#include "controller/portal_takeover/reachable_addresses.h"

#include <ifaddrs.h>
#include <net/if.h>
#include <netinet/in.h>

#include <cerrno>
#include <cstring>

#include "common/portal_service/ip_address.h"

namespace dyad {

StatusOr<AddressSet> list_reachable_addresses() {
  ifaddrs* entries = nullptr;
  if (::getifaddrs(&entries) != 0) {
    return absl::ErrnoToStatus(errno, "getifaddrs");
  }
  AddressSet addresses;
  for (const ifaddrs* entry = entries; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr == nullptr ? AF_UNSPEC : entry->ifa_addr->sa_family;
    if ((family == AF_INET || family == AF_INET6) && (entry->ifa_flags & IFF_RUNNING) != 0) {
      sockaddr_storage address{};
      std::memcpy(&address, entry->ifa_addr,
                  family == AF_INET ? sizeof(sockaddr_in) : sizeof(sockaddr_in6));
      addresses.insert(to_string(get_ip_address(address)));
    }
  }
  ::freeifaddrs(entries);
  return addresses;
}

}  // namespace dyad
