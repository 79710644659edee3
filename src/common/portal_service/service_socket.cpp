#include "common/portal_service/service_socket.h"

#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <cerrno>

namespace dyad {
namespace {

constexpr sockaddr_un service_address{.sun_family = AF_UNIX, .sun_path = "\0dyad-portals"};
constexpr socklen_t service_address_length =
    offsetof(sockaddr_un, sun_path) + sizeof("dyad-portals");
// It precedes each message, because an empty packet would look like the end of the connection.
constexpr char message_marker = 1;

const sockaddr* get_service_address() {
  return reinterpret_cast<const sockaddr*>(&service_address);
}

FileDescriptor create_local_socket() {
  return FileDescriptor(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

Status check_peer_user(const FileDescriptor& socket) {
  ucred peer{};
  socklen_t length = sizeof(peer);
  if (::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &length) != 0) {
    return make_errno_error("cannot identify the peer of the socket @dyad-portals");
  }
  if (peer.uid != 0 && peer.uid != ::geteuid()) {
    return make_error(StatusCode::kPermissionDenied,
                      "the peer of the socket @dyad-portals has uid={}, expected 0 or {}", peer.uid,
                      ::geteuid());
  }
  return {};
}

}  // namespace

StatusOr<FileDescriptor> listen_for_controller() {
  FileDescriptor socket = create_local_socket();
  if (::bind(socket.get(), get_service_address(), service_address_length) != 0 ||
      ::listen(socket.get(), SOMAXCONN) != 0) {
    return make_errno_error("cannot listen on the socket @dyad-portals");
  }
  return socket;
}

StatusOr<FileDescriptor> accept_controller(const FileDescriptor& listener) {
  FileDescriptor socket(::accept4(listener.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!socket.is_open()) {
    return make_errno_error("cannot accept a controller");
  }
  RETURN_IF_ERROR(check_peer_user(socket));
  return socket;
}

StatusOr<FileDescriptor> connect_to_portal_service() {
  FileDescriptor socket = create_local_socket();
  if (::connect(socket.get(), get_service_address(), service_address_length) != 0) {
    return errno == ECONNREFUSED ? absl::UnavailableError("dyad-portals is not running")
                                 : make_errno_error("cannot connect to dyad-portals");
  }
  RETURN_IF_ERROR(check_peer_user(socket));
  return socket;
}

Status send_service_message(const FileDescriptor& socket,
                            const google::protobuf::MessageLite& message) {
  const std::string packet = message_marker + message.SerializeAsString();
  return ::send(socket.get(), packet.data(), packet.size(), MSG_NOSIGNAL) < 0
             ? make_errno_error("cannot send on the socket @dyad-portals")
             : Status();
}

StatusOr<bool> receive_service_message(const FileDescriptor& socket,
                                       google::protobuf::MessageLite& message) {
  const ssize_t packet_bytes = ::recv(socket.get(), nullptr, 0, MSG_PEEK | MSG_TRUNC);
  if (packet_bytes < 0 && errno == EAGAIN) {
    return false;
  }
  if (packet_bytes <= 0) {
    return absl::UnavailableError("the peer has closed the socket @dyad-portals");
  }
  std::string packet(packet_bytes, '\0');
  if (::recv(socket.get(), packet.data(), packet.size(), 0) != packet_bytes ||
      packet.front() != message_marker || !message.ParseFromString(packet.substr(1))) {
    return make_input_error("invalid message on the socket @dyad-portals: packet_bytes={}",
                            packet_bytes);
  }
  return true;
}

}  // namespace dyad
