#include "common/portal_service/service_socket.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cerrno>

namespace dyad {
namespace {

constexpr const char* socket_directory = "/run/dyad-portals";
constexpr std::string_view abstract_socket_name = "@dyad-portals";
// It precedes each message, because an empty packet would look like the end of the connection.
constexpr char message_marker = 1;

StatusOr<std::string> get_socket_path() {
  struct stat attributes{};
  if (::stat("/proc/self/ns/net", &attributes) != 0) {
    return make_errno_error("cannot stat /proc/self/ns/net");
  }
  return fmt::format("{}/net-{}.socket", socket_directory, attributes.st_ino);
}

// Calls `operation`, which is bind or connect. A `name` that begins with '@' is abstract.
int call_with_address(int (*operation)(int, const sockaddr*, socklen_t),
                      const FileDescriptor& socket, std::string_view name) {
  sockaddr_un address{.sun_family = AF_UNIX, .sun_path = {}};
  const size_t length = name.copy(address.sun_path, sizeof(address.sun_path) - 1);
  if (name.starts_with('@')) {
    address.sun_path[0] = '\0';
  }
  return operation(socket.get(), reinterpret_cast<const sockaddr*>(&address),
                   static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + length));
}

FileDescriptor create_local_socket() {
  return FileDescriptor(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

Status check_peer_user(const FileDescriptor& socket) {
  ucred peer{};
  socklen_t length = sizeof(peer);
  if (::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &length) != 0) {
    return make_errno_error("cannot identify the peer of the socket of dyad-portals");
  }
  if (peer.uid != 0 && peer.uid != ::geteuid()) {
    return make_error(StatusCode::kPermissionDenied,
                      "the peer of the socket of dyad-portals has uid={}, expected 0 or {}",
                      peer.uid, ::geteuid());
  }
  return {};
}

StatusOr<FileDescriptor> listen_on_name(std::string_view name) {
  FileDescriptor socket = create_local_socket();
  if (call_with_address(::bind, socket, name) != 0 || ::listen(socket.get(), SOMAXCONN) != 0) {
    return make_errno_error(fmt::format("cannot listen on the socket {}", name));
  }
  return socket;
}

StatusOr<FileDescriptor> listen_on_socket_path() {
  if (::mkdir(socket_directory, S_IRWXU) != 0 && errno != EEXIST) {
    return make_errno_error(fmt::format("cannot create {}", socket_directory));
  }
  ASSIGN_OR_RETURN(const std::string path, get_socket_path());
  ::unlink(path.c_str());
  return listen_on_name(path);
}

StatusOr<FileDescriptor> connect_to_name(std::string_view name) {
  FileDescriptor socket = create_local_socket();
  if (call_with_address(::connect, socket, name) != 0) {
    return errno == ECONNREFUSED ? absl::UnavailableError("dyad-portals is not running")
                                 : make_errno_error("cannot connect to dyad-portals");
  }
  RETURN_IF_ERROR(check_peer_user(socket));
  return socket;
}

}  // namespace

StatusOr<std::vector<FileDescriptor>> listen_for_controller() {
  std::array results{listen_on_socket_path(), listen_on_name(abstract_socket_name)};
  std::vector<FileDescriptor> listeners;
  for (StatusOr<FileDescriptor>& result : results) {
    if (result.ok()) {
      listeners.push_back(*std::move(result));
    } else {
      fmt::print(stderr, "dyad-portals: {}\n", get_message(result.status()));
    }
  }
  if (listeners.empty()) {
    return absl::UnavailableError("cannot listen on either socket");
  }
  return listeners;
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
  ASSIGN_OR_RETURN(const std::string path, get_socket_path());
  StatusOr<FileDescriptor> socket = connect_to_name(path);
  return socket.ok() ? std::move(socket) : connect_to_name(abstract_socket_name);
}

Status send_service_message(const FileDescriptor& socket,
                            const google::protobuf::MessageLite& message) {
  const std::string packet = message_marker + message.SerializeAsString();
  return ::send(socket.get(), packet.data(), packet.size(), MSG_NOSIGNAL) < 0
             ? make_errno_error("cannot send on the socket of dyad-portals")
             : Status();
}

StatusOr<bool> receive_service_message(const FileDescriptor& socket,
                                       google::protobuf::MessageLite& message) {
  const ssize_t packet_bytes = ::recv(socket.get(), nullptr, 0, MSG_PEEK | MSG_TRUNC);
  if (packet_bytes < 0 && errno == EAGAIN) {
    return false;
  }
  if (packet_bytes <= 0) {
    return absl::UnavailableError("the peer has closed the socket of dyad-portals");
  }
  std::string packet(packet_bytes, '\0');
  if (::recv(socket.get(), packet.data(), packet.size(), 0) != packet_bytes ||
      packet.front() != message_marker || !message.ParseFromString(packet.substr(1))) {
    return make_input_error("invalid message on the socket of dyad-portals: packet_bytes={}",
                            packet_bytes);
  }
  return true;
}

}  // namespace dyad
