#pragma once

#include <absl/functional/function_ref.h>
#include <openssl/types.h>

#include <atomic>
#include <memory>

#include "common/base/time.h"
#include "common/io/tcp_socket.h"

namespace dyad::api {

using TlsContext = std::shared_ptr<SSL_CTX>;

StatusOr<TlsContext> create_tls_context(const std::string& certificate_pem,
                                        const std::string& private_key_pem);
// Returns `imported`, changed to defer to `built_in` for a client that sends built_in_server_name.
// The result must outlive its connections' handshakes.
TlsContext combine_tls_contexts(const TlsContext& imported, const TlsContext& built_in);
Status use_certificate(SSL_CTX& context, const std::string& chain_pem,
                       const std::string& private_key_pem);
// Describes and clears this thread's OpenSSL error.
std::string take_tls_error();

// Waits for poll(2) `events`. Returns false at `deadline`, or if `stop_descriptor` is readable.
bool wait_for_events(int descriptor, int16_t events, int stop_descriptor, TimePoint deadline);

// What a server tells its connections.
struct ServerSignals {
  FileDescriptor stop_event;  // Becomes readable when the server stops.
  std::atomic<int> idle_thread_count = 0;
};

// The server's end of one TLS connection. Its calls block, and fail as wait_for_events does. They
// also fail if the client has stalled while the server has no idle thread.
class TlsConnection {
 public:
  TlsConnection(SSL_CTX& context, std::unique_ptr<TcpSocket> socket, const ServerSignals& signals,
                TimePoint deadline);

  const TcpSocket& get_socket() const { return *socket_; }
  TimePoint get_deadline() const { return deadline_; }
  void set_deadline(TimePoint deadline) { deadline_ = deadline; }

  // These complete the handshake first. They return a positive byte count, or -1.
  ssize_t read_some(char* buffer, size_t max_bytes);
  ssize_t write_all(const char* data, size_t byte_count);

  // Ends the output and discards input until the client closes. Closing with unread input would
  // send a reset, and the client could lose the reply.
  void close_gracefully();

 private:
  ssize_t transfer_bytes(absl::FunctionRef<int(size_t& byte_count)> operation);
  bool wait_for_socket(int16_t events);

  std::unique_ptr<TcpSocket> socket_;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;  // Null after a failure.
  const ServerSignals& signals_;
  TimePoint deadline_;
  // The time spent waiting for the client, less an allowance for the bytes transferred.
  Duration stall_duration_{};
};

}  // namespace dyad::api
