// The local socket between a controller and dyad-portals. It carries one protobuf message per
// packet. Each network namespace has its own in /run/dyad-portals. Each end accepts only a
// peer that runs as root or as the same user. No call blocks.
//
// Older firmware and packages know only the abstract name @dyad-portals, which any local user can
// bind. Both ends support that name too, but do not depend on it.
#pragma once

#include <google/protobuf/message_lite.h>

#include <vector>

#include "common/base/file.h"

namespace dyad {

// It replaces an existing socket file, so the caller must have excluded a second service.
StatusOr<std::vector<FileDescriptor>> listen_for_controller();
StatusOr<FileDescriptor> accept_controller(const FileDescriptor& listener);
StatusOr<FileDescriptor> connect_to_portal_service();

Status send_service_message(const FileDescriptor& socket,
                            const google::protobuf::MessageLite& message);
// Returns false if no message is waiting, and an error once the peer has closed the socket.
StatusOr<bool> receive_service_message(const FileDescriptor& socket,
                                       google::protobuf::MessageLite& message);

}  // namespace dyad
