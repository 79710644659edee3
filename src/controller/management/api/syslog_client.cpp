#include "controller/management/api/syslog_client.h"

#include <linux/sockios.h>
#include <netdb.h>
#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/ioctl.h>

#include <future>

#include "common/config/certificates.h"

namespace dyad::api {
namespace {

using Addresses = StatusOr<std::vector<std::string>>;

Addresses look_up_addresses(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  if (const int error = ::getaddrinfo(host.c_str(), nullptr, &hints, &list); error != 0) {
    return make_error(StatusCode::kUnavailable, "cannot resolve it: {}", ::gai_strerror(error));
  }
  std::vector<std::string> addresses;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    if (std::array<char, NI_MAXHOST> text{};
        ::getnameinfo(entry->ai_addr, entry->ai_addrlen, text.data(), text.size(), nullptr, 0,
                      NI_NUMERICHOST) == 0) {
      addresses.emplace_back(text.data());
    }
  }
  ::freeaddrinfo(list);
  return addresses;
}

// getaddrinfo cannot be interrupted, so it runs on a thread that nothing joins.
Addresses resolve_host(const std::string& host, int stop_descriptor, TimePoint deadline) {
  const auto done_event = std::make_shared<FileDescriptor>(::eventfd(0, EFD_CLOEXEC));
  std::promise<Addresses> promise;
  std::future<Addresses> addresses = promise.get_future();
  std::thread([host, done_event, promise = std::move(promise)]() mutable {
    promise.set_value(look_up_addresses(host));
    ::eventfd_write(done_event->get(), 1);
  }).detach();
  return wait_for_events(done_event->get(), POLLIN, stop_descriptor, deadline)
             ? addresses.get()
             : absl::UnavailableError("cannot resolve it: the resolver timed out");
}

StatusOr<TlsContext> create_client_context(const wire::AuditForwarding& server,
                                           const wire::AccessConfig& access) {
  TlsContext context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  if (!context || SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION) != 1 ||
      (server.ca_pem().empty() && SSL_CTX_set_default_verify_paths(context.get()) != 1)) {
    return make_error(StatusCode::kInternal, "cannot set up TLS: {}", take_tls_error());
  }
  X509_STORE* store = SSL_CTX_get_cert_store(context.get());
  for (const Certificate& anchor :
       parse_certificates(server.ca_pem()).value_or(CertificateChain())) {
    X509_STORE_add_cert(store, anchor.get());
  }
  X509_STORE_set_flags(store, X509_V_FLAG_PARTIAL_CHAIN);
  SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
  SSL_CTX_set_options(context.get(), SSL_OP_IGNORE_UNEXPECTED_EOF);
  RETURN_IF_ERROR(
      access.imported_chain_pem().empty()
          ? use_certificate(*context, access.certificate_pem(), access.private_key_pem())
          : use_certificate(*context, access.imported_chain_pem(),
                            access.imported_private_key_pem()));
  return context;
}

bool expect_server_name(SSL& ssl, const std::string& host) {
  return X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(&ssl), host.c_str()) == 1 ||
         (SSL_set1_host(&ssl, host.c_str()) == 1 &&
          SSL_set_tlsext_host_name(&ssl, host.c_str()) == 1);
}

int get_socket_error(const TcpSocket& socket) {
  int error_number = socket.error_number;
  if (socklen_t length = sizeof(error_number); error_number == 0) {
    ::getsockopt(socket.descriptor.get(), SOL_SOCKET, SO_ERROR, &error_number, &length);
  }
  return error_number;
}

Status make_tls_error(std::string_view step, int error) {
  const bool is_timeout = error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE;
  return make_error(StatusCode::kUnavailable, "{} failed: {}", step,
                    is_timeout ? "it timed out" : take_tls_error());
}

}  // namespace

Status SyslogConnection::connect_to_server(const wire::AuditForwarding& server,
                                           const wire::AccessConfig& access) {
  RETURN_IF_ERROR(open_socket(server));
  ASSIGN_OR_RETURN(const TlsContext context, create_client_context(server, access));
  ssl_ = {SSL_new(context.get()), SSL_free};
  if (!ssl_ || SSL_set_fd(ssl_.get(), socket_->descriptor.get()) != 1 ||
      !expect_server_name(*ssl_, server.host())) {
    return make_error(StatusCode::kInternal, "cannot set up TLS: {}", take_tls_error());
  }
  const int error = run_tls_operation([&] { return SSL_connect(ssl_.get()); });
  if (const auto result = SSL_get_verify_result(ssl_.get()); result != X509_V_OK) {
    return make_error(StatusCode::kFailedPrecondition, "its certificate is not trusted: {}",
                      X509_verify_cert_error_string(result));
  }
  return error == SSL_ERROR_NONE ? Status() : make_tls_error("the TLS handshake", error);
}

Status SyslogConnection::deliver_frames(std::string_view frames) {
  size_t byte_count = 0;
  int error = frames.empty() ? SSL_ERROR_NONE : run_tls_operation([&] {
    return SSL_write_ex(ssl_.get(), frames.data(), frames.size(), &byte_count);
  });
  if (error == SSL_ERROR_NONE) {
    // 0 means that close_notify is sent.
    error = run_tls_operation([&] { return SSL_shutdown(ssl_.get()) < 0 ? -1 : 1; });
  }
  return error == SSL_ERROR_NONE ? wait_for_orderly_close() : make_tls_error("sending", error);
}

Status SyslogConnection::open_socket(const wire::AuditForwarding& server) {
  ASSIGN_OR_RETURN(const auto addresses, resolve_host(server.host(), stop_descriptor_, deadline_));
  int error_number = EHOSTUNREACH;
  for (size_t index = 0; index < addresses.size() && error_number != 0; ++index) {
    // An address that drops packets must leave time for the others.
    const TimePoint now = std::chrono::steady_clock::now();
    const TimePoint deadline = now + (deadline_ - now) / static_cast<int>(addresses.size() - index);
    socket_ = start_connection({addresses[index], static_cast<uint16_t>(server.port())});
    const bool has_result =
        socket_->error_number != 0 ||
        wait_for_events(socket_->descriptor.get(), POLLOUT, stop_descriptor_, deadline);
    error_number = has_result ? get_socket_error(*socket_) : ETIMEDOUT;
  }
  return error_number == 0 ? Status()
                           : make_error(StatusCode::kUnavailable, "cannot connect: {}",
                                        std::generic_category().message(error_number));
}

int SyslogConnection::run_tls_operation(absl::FunctionRef<int()> operation) {
  while (true) {
    ERR_clear_error();
    const int error = SSL_get_error(ssl_.get(), operation());
    if ((error != SSL_ERROR_WANT_READ && error != SSL_ERROR_WANT_WRITE) ||
        !wait_for_events(socket_->descriptor.get(), error == SSL_ERROR_WANT_READ ? POLLIN : POLLOUT,
                         stop_descriptor_, deadline_)) {
      return error;
    }
  }
}

// A socket that closes with unread input, or gets input after its close, answers with a reset.
Status SyslogConnection::wait_for_orderly_close() {
  const int descriptor = socket_->descriptor.get();
  std::array<char, 256> input{};
  const int error =
      run_tls_operation([&] { return SSL_read(ssl_.get(), input.data(), input.size()); });
  if (error != SSL_ERROR_ZERO_RETURN) {
    return make_tls_error("waiting for the server to close", error);
  }
  // A server may wait for the end of the TCP stream before it ends its own.
  int unacknowledged_bytes = 0;
  if (::ioctl(descriptor, SIOCOUTQ, &unacknowledged_bytes) != 0 || unacknowledged_bytes != 0 ||
      ::shutdown(descriptor, SHUT_WR) != 0 ||
      !wait_for_events(descriptor, POLLIN, stop_descriptor_, deadline_) ||
      ::recv(descriptor, input.data(), input.size(), 0) != 0 || get_socket_error(*socket_) != 0) {
    return absl::UnavailableError("the server closed the connection before it had read everything");
  }
  return {};
}

}  // namespace dyad::api
