#include "portals/neighbor_filter.h"

#include <nftables/libnftables.h>

namespace dyad::portals {
namespace {

// A rule applies only while its protocol is in the set `active`, whose element has this timeout.
constexpr std::chrono::milliseconds filter_timeout = 750ms;

std::string format_rules(const IpAddress& address) {
  if (!address.is_ipv6()) {
    return fmt::format(
        "add rule arp dyad_portals output meta protocol @active arp saddr ip {} drop\n",
        to_string(address));
  }
  std::string digits;
  for (const std::byte byte : address.get_bytes()) {
    digits += fmt::format("{:02x}", static_cast<int>(byte));
  }
  // Before version 1.0.9, nftables has no name for an advertisement's target address.
  return fmt::format(
      "add rule ip6 dyad_portals output meta protocol @active "
      "icmpv6 type nd-neighbor-advert @th,64,128 0x{} drop\n"
      "add rule ip6 dyad_portals output meta protocol @active "
      "icmpv6 type nd-neighbor-solicit ip6 saddr {} drop\n",
      digits, to_string(address));
}

}  // namespace

StatusOr<NeighborFilter> NeighborFilter::open() {
  NeighborFilter filter;
  filter.context_.reset(nft_ctx_new(NFT_CTX_DEFAULT), nft_ctx_free);
  nft_ctx_buffer_error(filter.context_.get());
  for (const char* family : {"arp", "ip6"}) {
    RETURN_IF_ERROR(
        filter.run_commands(fmt::format("table {} dyad_portals {{ flags owner; chain output {{ "
                                        "type filter hook output priority 0; }}; "
                                        "set active {{ type ether_type; flags timeout; }}; }}",
                                        family)));
  }
  return filter;
}

Status NeighborFilter::set_withheld_addresses(const std::set<IpAddress>& addresses, TimePoint now) {
  if (addresses == addresses_ && (addresses.empty() || now < renewal_time_)) {
    return {};
  }
  std::string commands;
  for (const char* family : {"arp", "ip6"}) {
    commands += fmt::format(
        "flush chain {0} dyad_portals output\nflush set {0} dyad_portals active\n"
        "add element {0} dyad_portals active {{ {0} timeout {1}ms }}\n",
        family, filter_timeout.count());
  }
  for (const IpAddress& address : addresses) {
    commands += format_rules(address);
  }
  RETURN_IF_ERROR(run_commands(commands));
  addresses_ = addresses;
  renewal_time_ = now + filter_timeout / 3;
  return {};
}

Status NeighborFilter::run_commands(const std::string& commands) {
  if (nft_run_cmd_from_buffer(context_.get(), commands.c_str()) == 0) {
    return {};
  }
  const std::string_view message = nft_ctx_get_error_buffer(context_.get());
  return make_error(StatusCode::kInternal, "nftables: {}", message.substr(0, message.find('\n')));
}

}  // namespace dyad::portals
