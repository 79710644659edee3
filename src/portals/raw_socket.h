#pragma once

#include "common/base/file.h"
#include "common/portal_service/ip_address.h"

namespace dyad::portals {

// Opens a non-blocking socket. The result is closed if the kernel lacks IPv6 and `family` needs it.
StatusOr<FileDescriptor> open_raw_socket(int family, int type, int protocol);

// Sends from a local address. With interface_index=0, the routes choose the interface. A failure is
// not reported: like a loss on the network, it is covered by repetition.
void send_raw_packet(const FileDescriptor& socket, const IpAddress& source,
                     const IpAddress& destination, int interface_index, Bytes packet);

}  // namespace dyad::portals
