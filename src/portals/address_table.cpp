#include "portals/address_table.h"

#include <libmnl/libmnl.h>
#include <linux/rtnetlink.h>
#include <net/if.h>
#include <net/if_arp.h>

#include <map>

#include "common/base/file.h"

namespace dyad::portals {
namespace {

using ReplyHandler = absl::FunctionRef<void(const nlmsghdr&)>;

// A request that begins with the fixed part `Header`.
template <typename Header>
class NetlinkRequest {
 public:
  NetlinkRequest(uint16_t type, uint16_t flags, const Header& header) {
    mnl_nlmsg_put_header(buffer_.data());
    get_message().nlmsg_type = type;
    get_message().nlmsg_flags = NLM_F_REQUEST | flags;
    std::memcpy(mnl_nlmsg_put_extra_header(&get_message(), sizeof(header)), &header,
                sizeof(header));
  }

  nlmsghdr& get_message() { return *reinterpret_cast<nlmsghdr*>(buffer_.data()); }
  void add_attribute(uint16_t type, Bytes value) {
    mnl_attr_put(&get_message(), type, value.size(), value.data());
  }

 private:
  alignas(nlmsghdr) std::array<std::byte, 256> buffer_{};
};

template <typename Header>
const Header& get_header(const nlmsghdr& message) {
  return *static_cast<const Header*>(mnl_nlmsg_get_payload(&message));
}

// Returns no bytes if the attribute is absent.
template <typename Header>
Bytes find_attribute(const nlmsghdr& message, uint16_t type) {
  const auto* end = static_cast<const char*>(mnl_nlmsg_get_payload_tail(&message));
  for (const auto* attribute =
           static_cast<const nlattr*>(mnl_nlmsg_get_payload_offset(&message, sizeof(Header)));
       mnl_attr_ok(attribute, static_cast<int>(end - reinterpret_cast<const char*>(attribute)));
       attribute = mnl_attr_next(attribute)) {
    if (mnl_attr_get_type(attribute) == type) {
      return {static_cast<const std::byte*>(mnl_attr_get_payload(attribute)),
              mnl_attr_get_payload_len(attribute)};
    }
  }
  return {};
}

Interface parse_interface(const nlmsghdr& message) {
  const auto& header = get_header<ifinfomsg>(message);
  // Unlike IFF_RUNNING, IFLA_CARRIER changes without the delay of the kernel's link watcher.
  Bytes carrier = find_attribute<ifinfomsg>(message, IFLA_CARRIER);
  Bytes mac_address = find_attribute<ifinfomsg>(message, IFLA_ADDRESS);
  return {
      .index = header.ifi_index,
      .mac_address = take_struct<MacAddress>(mac_address).value_or(MacAddress()),
      .has_carrier = (header.ifi_flags & IFF_UP) != 0 && take_struct<uint8_t>(carrier) == 1,
      .resolves_neighbors = header.ifi_type == ARPHRD_ETHER && (header.ifi_flags & IFF_NOARP) == 0};
}

LocalAddress parse_address(const nlmsghdr& message, const Interface& interface) {
  const auto& header = get_header<ifaddrmsg>(message);
  const Bytes local = find_attribute<ifaddrmsg>(message, IFA_LOCAL);
  const IpAddress address = IpAddress::from_bytes(
      local.empty() ? find_attribute<ifaddrmsg>(message, IFA_ADDRESS) : local);
  return {.address = address,
          .prefix_length = header.ifa_prefixlen,
          .interface = interface,
          .is_leased = (header.ifa_flags & IFA_F_PERMANENT) == 0 &&
                       header.ifa_prefixlen == address.get_bit_count(),
          .has_duplicate_detection = address.is_ipv6() && (header.ifa_flags & IFA_F_NODAD) == 0};
}

NetlinkRequest<ifaddrmsg> make_address_request(uint16_t type, uint16_t flags,
                                               const IpAddress& address, int interface_index) {
  NetlinkRequest request(type, NLM_F_ACK | flags,
                         ifaddrmsg{.ifa_family = static_cast<uint8_t>(address.family),
                                   .ifa_prefixlen = static_cast<uint8_t>(address.get_bit_count()),
                                   .ifa_index = static_cast<uint32_t>(interface_index)});
  request.add_attribute(IFA_LOCAL, address.get_bytes());
  request.add_attribute(IFA_ADDRESS, address.get_bytes());
  return request;
}

NetlinkRequest<ndmsg> make_neighbor_request(uint16_t type, uint16_t flags, uint8_t neighbor_flags,
                                            const IpAddress& address, int interface_index) {
  NetlinkRequest request(type, NLM_F_ACK | flags,
                         ndmsg{.ndm_family = static_cast<uint8_t>(address.family),
                               .ndm_ifindex = interface_index,
                               .ndm_flags = neighbor_flags});
  request.add_attribute(NDA_DST, address.get_bytes());
  return request;
}

Status add_context(const Status& status, std::string_view operation, const IpAddress& address) {
  return status.ok() ? status
                     : make_error(status.code(), "cannot {} the address {}: {}", operation,
                                  to_string(address), get_message(status));
}

}  // namespace

StatusOr<AddressTable> AddressTable::open() {
  mnl_socket* socket = mnl_socket_open2(NETLINK_ROUTE, SOCK_CLOEXEC);
  if (socket == nullptr) {
    return make_errno_error("cannot open a netlink socket");
  }
  AddressTable table;
  table.socket_.reset(socket, mnl_socket_close);
  if (mnl_socket_bind(socket, 0, MNL_SOCKET_AUTOPID) != 0) {
    return make_errno_error("cannot bind a netlink socket");
  }
  return table;
}

StatusOr<std::vector<LocalAddress>> AddressTable::list_addresses() {
  std::map<int, Interface> interfaces;
  NetlinkRequest link_request(RTM_GETLINK, NLM_F_DUMP, ifinfomsg{});
  link_request.add_attribute(IFLA_EXT_MASK, view_struct(uint32_t{RTEXT_FILTER_SKIP_STATS}));
  RETURN_IF_ERROR(exchange_messages(link_request.get_message(), [&](const nlmsghdr& message) {
    const Interface interface = parse_interface(message);
    interfaces[interface.index] = interface;
  }));
  std::vector<LocalAddress> addresses;
  NetlinkRequest address_request(RTM_GETADDR, NLM_F_DUMP, ifaddrmsg{});
  RETURN_IF_ERROR(exchange_messages(address_request.get_message(), [&](const nlmsghdr& message) {
    const auto& header = get_header<ifaddrmsg>(message);
    if (header.ifa_family == AF_INET || header.ifa_family == AF_INET6) {
      addresses.push_back(parse_address(message, interfaces[static_cast<int>(header.ifa_index)]));
    }
  }));
  return addresses;
}

Status AddressTable::lease_address(const IpAddress& address, int interface_index) {
  auto request =
      make_address_request(RTM_NEWADDR, NLM_F_CREATE | NLM_F_REPLACE, address, interface_index);
  const uint32_t flags = IFA_F_NOPREFIXROUTE | (address.is_ipv6() ? IFA_F_NODAD : 0);
  request.add_attribute(IFA_FLAGS, view_struct(flags));
  request.add_attribute(
      IFA_CACHEINFO,
      view_struct(ifa_cacheinfo{.ifa_prefered = 0, .ifa_valid = lease_duration.count()}));
  return add_context(exchange_messages(request.get_message(), [](const nlmsghdr&) {}), "add",
                     address);
}

Status AddressTable::remove_address(const IpAddress& address, int interface_index) {
  auto request = make_address_request(RTM_DELADDR, 0, address, interface_index);
  return add_context(exchange_messages(request.get_message(), [](const nlmsghdr&) {}), "remove",
                     address);
}

Status AddressTable::resolve_neighbor(const IpAddress& address, int interface_index) {
  // The kernel would use a stale entry for 5 s before it probes. The removal fails if there is
  // none.
  auto removal = make_neighbor_request(RTM_DELNEIGH, 0, 0, address, interface_index);
  exchange_messages(removal.get_message(), [](const nlmsghdr&) {}).IgnoreError();
  auto request =
      make_neighbor_request(RTM_NEWNEIGH, NLM_F_CREATE, NTF_USE, address, interface_index);
  return add_context(exchange_messages(request.get_message(), [](const nlmsghdr&) {}), "resolve",
                     address);
}

std::optional<MacAddress> AddressTable::find_neighbor(const IpAddress& address,
                                                      int interface_index) {
  std::optional<MacAddress> mac_address;
  auto request = make_neighbor_request(RTM_GETNEIGH, 0, 0, address, interface_index);
  const Status status = exchange_messages(request.get_message(), [&](const nlmsghdr& message) {
    if (get_header<ndmsg>(message).ndm_state == NUD_REACHABLE) {
      Bytes attribute = find_attribute<ndmsg>(message, NDA_LLADDR);
      mac_address = take_struct<MacAddress>(attribute);
    }
  });
  return status.ok() ? mac_address : std::nullopt;
}

Status AddressTable::exchange_messages(nlmsghdr& request, ReplyHandler on_reply) {
  request.nlmsg_seq = ++sequence_;
  alignas(nlmsghdr) std::array<std::byte, 32 * kib> buffer;
  const auto call_handler = [](const nlmsghdr* message, void* handler) {
    (*static_cast<ReplyHandler*>(handler))(*message);
    return MNL_CB_OK;
  };
  int result =
      mnl_socket_sendto(socket_.get(), &request, request.nlmsg_len) < 0 ? MNL_CB_ERROR : MNL_CB_OK;
  while (result == MNL_CB_OK) {
    const ssize_t byte_count = mnl_socket_recvfrom(socket_.get(), buffer.data(), buffer.size());
    result = byte_count < 0
                 ? MNL_CB_ERROR
                 : mnl_cb_run(buffer.data(), byte_count, sequence_,
                              mnl_socket_get_portid(socket_.get()), call_handler, &on_reply);
  }
  if (result == MNL_CB_STOP) {
    return {};
  }
  const Status status = errno == EINTR ? absl::AbortedError("a change interrupted a netlink dump")
                                       : make_errno_error("netlink");
  // The rest of an interrupted dump would be taken for the next reply.
  while (::recv(mnl_socket_get_fd(socket_.get()), buffer.data(), buffer.size(), MSG_DONTWAIT) > 0) {
  }
  return status;
}

}  // namespace dyad::portals
