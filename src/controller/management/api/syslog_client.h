#pragma once

#include "common/protocol/array_config.pb.h"
#include "controller/management/api/tls_connection.h"

namespace dyad::api {

// One TLS connection to a syslog server. Its calls block until `deadline`, or until
// `stop_descriptor` is readable, which may be -1.
class SyslogConnection {
 public:
  SyslogConnection(TimePoint deadline, int stop_descriptor)
      : deadline_(deadline), stop_descriptor_(stop_descriptor) {}

  // Fails with kFailedPrecondition if the server's certificate is not trusted, or not for its host.
  // A server that asks for the client's certificate gets the one that the API presents.
  Status connect_to_server(const wire::AuditForwarding& server, const wire::AccessConfig& access);

  // Sends `frames`, and ends the connection. Syslog has no acknowledgements, so this succeeds only
  // if the server then closes in order, which it cannot do with unread input.
  Status deliver_frames(std::string_view frames);

 private:
  Status open_socket(const wire::AuditForwarding& server);
  // Repeats `operation` while it waits for the socket, and returns its SSL_get_error.
  int run_tls_operation(absl::FunctionRef<int()> operation);
  Status wait_for_orderly_close();

  const TimePoint deadline_;
  const int stop_descriptor_;
  std::unique_ptr<TcpSocket> socket_;
  std::shared_ptr<SSL> ssl_;
};

}  // namespace dyad::api
