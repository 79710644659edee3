// The local socket between a controller and dyad-portals. It carries one protobuf message per
// packet. Its name is abstract, so each network namespace has its own. Each end accepts only a
// peer that runs as root or as the same user. No call blocks.
#pragma once

#include <google/protobuf/message_lite.h>

#include "common/base/file.h"

namespace dyad {

StatusOr<FileDescriptor> listen_for_controller();
StatusOr<FileDescriptor> accept_controller(const FileDescriptor& listener);
StatusOr<FileDescriptor> connect_to_portal_service();

Status send_service_message(const FileDescriptor& socket,
                            const google::protobuf::MessageLite& message);
// Returns false if no message is waiting, and an error once the peer has closed the socket.
StatusOr<bool> receive_service_message(const FileDescriptor& socket,
                                       google::protobuf::MessageLite& message);

}  // namespace dyad
