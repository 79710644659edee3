#include "controller/management/api/tls_connection.h"

#include <openssl/err.h>
#include <openssl/ssl.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>

#include "common/config/certificates.h"
#include "common/protocol/management.h"

namespace dyad::api {
namespace {

constexpr Duration max_stall_duration = 200ms;
constexpr Duration stall_allowance_per_byte = 1us;
constexpr Duration stall_check_interval = 20ms;

int select_certificate(SSL* ssl, int* /*alert*/, void* built_in_context) {
  const char* name = SSL_get_servername(ssl, TLSEXT_NAMETYPE_host_name);
  if (name != nullptr && std::string_view(name) == built_in_server_name) {
    SSL_set_SSL_CTX(ssl, static_cast<SSL_CTX*>(built_in_context));
  }
  return SSL_TLSEXT_ERR_OK;
}

}  // namespace

std::string take_tls_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_last_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "the connection ended";
}

Status use_certificate(SSL_CTX& context, const std::string& chain_pem,
                       const std::string& private_key_pem) {
  const StatusOr<CertificateChain> chain = parse_certificates(chain_pem);
  const StatusOr<PrivateKey> key = parse_private_key(private_key_pem);
  if (!chain.ok() || !key.ok()) {
    return make_input_error("the configuration has no valid TLS certificate with a matching key");
  }
  const auto add_issuer = [&](const Certificate& issuer) {
    return SSL_CTX_add1_chain_cert(&context, issuer.get()) == 1;
  };
  if (SSL_CTX_use_cert_and_key(&context, chain->front().get(), key->get(), nullptr, 1) != 1 ||
      !std::all_of(chain->begin() + 1, chain->end(), add_issuer)) {
    return make_input_error("TLS cannot use the certificate: {}", take_tls_error());
  }
  return {};
}

TlsContext combine_tls_contexts(const TlsContext& imported, const TlsContext& built_in) {
  SSL_CTX_set_tlsext_servername_callback(imported.get(), select_certificate);
  SSL_CTX_set_tlsext_servername_arg(imported.get(), built_in.get());
  return {std::make_shared<std::pair<TlsContext, TlsContext>>(imported, built_in), imported.get()};
}

StatusOr<TlsContext> create_tls_context(const std::string& certificate_pem,
                                        const std::string& private_key_pem) {
  TlsContext context(SSL_CTX_new(TLS_server_method()), SSL_CTX_free);
  if (!context || SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION) != 1) {
    return make_error(StatusCode::kInternal, "cannot set up TLS: {}", take_tls_error());
  }
  RETURN_IF_ERROR(use_certificate(*context, certificate_pem, private_key_pem));
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context.get(), 0);
  return context;
}

bool wait_for_events(int descriptor, int16_t events, int stop_descriptor, TimePoint deadline) {
  std::array<pollfd, 2> entries{
      {{.fd = stop_descriptor, .events = POLLIN}, {.fd = descriptor, .events = events}}};
  while (true) {
    const Duration timeout = deadline - std::chrono::steady_clock::now();
    if (timeout <= 0ns) {
      return false;
    }
    const timespec poll_timeout{.tv_sec = timeout / 1s, .tv_nsec = (timeout % 1s).count()};
    if (::ppoll(entries.data(), entries.size(), &poll_timeout, nullptr) > 0) {
      return entries[0].revents == 0;
    }
  }
}

TlsConnection::TlsConnection(SSL_CTX& context, std::unique_ptr<TcpSocket> socket,
                             const ServerSignals& signals, TimePoint deadline)
    : socket_(std::move(socket)),
      ssl_(SSL_new(&context), SSL_free),
      signals_(signals),
      deadline_(deadline) {
  if (ssl_ && SSL_set_fd(ssl_.get(), socket_->descriptor.get()) == 1) {
    SSL_set_accept_state(ssl_.get());
  } else {
    ssl_.reset();
  }
}

ssize_t TlsConnection::read_some(char* buffer, size_t max_bytes) {
  return transfer_bytes(
      [&](size_t& count) { return SSL_read_ex(ssl_.get(), buffer, max_bytes, &count); });
}

ssize_t TlsConnection::write_all(const char* data, size_t byte_count) {
  return transfer_bytes(
      [&](size_t& count) { return SSL_write_ex(ssl_.get(), data, byte_count, &count); });
}

ssize_t TlsConnection::transfer_bytes(absl::FunctionRef<int(size_t&)> operation) {
  while (ssl_) {
    ERR_clear_error();
    size_t byte_count = 0;
    const int error = SSL_get_error(ssl_.get(), operation(byte_count));
    if (error == SSL_ERROR_NONE) {
      const auto result = static_cast<ssize_t>(byte_count);
      stall_duration_ -= std::min(stall_duration_, result * stall_allowance_per_byte);
      return result;
    }
    const bool can_retry = (error == SSL_ERROR_WANT_READ && wait_for_socket(POLLIN)) ||
                           (error == SSL_ERROR_WANT_WRITE && wait_for_socket(POLLOUT));
    if (!can_retry) {
      ssl_.reset();
    }
  }
  return -1;
}

bool TlsConnection::wait_for_socket(int16_t events) {
  while (stall_duration_ < max_stall_duration || signals_.idle_thread_count > 0) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    const TimePoint check_time = std::min(deadline_, start_time + stall_check_interval);
    const bool is_ready =
        wait_for_events(socket_->descriptor.get(), events, signals_.stop_event.get(), check_time);
    const TimePoint end_time = std::min(check_time, std::chrono::steady_clock::now());
    stall_duration_ += end_time - start_time;
    const bool should_wait_again = !is_ready && end_time == check_time && check_time < deadline_;
    if (!should_wait_again) {
      return is_ready;
    }
  }
  return false;
}

void TlsConnection::close_gracefully() {
  if (!ssl_) {
    return;
  }
  SSL_shutdown(ssl_.get());
  const int descriptor = socket_->descriptor.get();
  ::shutdown(descriptor, SHUT_WR);
  deadline_ = std::chrono::steady_clock::now() + 1s;
  std::array<char, 16 * kib> discarded_input;
  while (wait_for_socket(POLLIN) &&
         ::recv(descriptor, discarded_input.data(), discarded_input.size(), 0) > 0) {
  }
}

}  // namespace dyad::api
