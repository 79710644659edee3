// The system calls that create and close TCP sockets. All sockets are non-blocking.
#pragma once

#include <memory>
#include <string>

#include "common/base/file.h"
#include "common/io/endpoint.h"
#include "common/io/stream.h"

namespace dyad {

// The Socket of real event loops. A listening socket uses only `descriptor` and `endpoint`.
struct TcpSocket final : Socket {
  // Ends the connection at once, even if io_uring or a forked child still refers to the socket.
  ~TcpSocket() override;

  FileDescriptor descriptor;  // Not open if the connection could not be started.
  Endpoint endpoint;          // The peer's address, or the listening address.
  int error_number = 0;       // The errno value with which the connection failed.
  std::string unconsumed_input;
  std::string unsent_output;
};

// Reports an immediate failure in the result's error_number.
std::unique_ptr<TcpSocket> start_connection(const Endpoint& peer);

StatusOr<std::unique_ptr<TcpSocket>> open_listening_socket(const Endpoint& endpoint);
// Fails if open_listening_socket would. No client can connect meanwhile.
Status check_bindable(const Endpoint& endpoint);

// Returns null if no connection is pending.
StatusOr<std::unique_ptr<TcpSocket>> accept_connection(const TcpSocket& listening_socket);

}  // namespace dyad
