#include "api/https_server.h"

#include <httplib.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/eventfd.h>

#include "base/log.h"
#include "wire/management.h"

namespace dyad::api {
namespace {

constexpr int thread_count = 8;
constexpr size_t max_header_bytes = 4 * kib;  // Includes the request line.
constexpr Duration accept_retry_delay = 100ms;

// Presents a connection to cpp-httplib, with a limit on the input that it may read.
class BoundedStream final : public httplib::Stream {
 public:
  explicit BoundedStream(TlsConnection& connection) : connection_(connection) {}

  void set_input_limit(size_t byte_count) { remaining_input_bytes_ = byte_count; }

  ssize_t read(char* buffer, size_t max_bytes) override {
    max_bytes = std::min(max_bytes, remaining_input_bytes_);
    const ssize_t byte_count = max_bytes == 0 ? -1 : connection_.read_some(buffer, max_bytes);
    remaining_input_bytes_ -= std::max<ssize_t>(byte_count, 0);
    return byte_count;
  }
  ssize_t write(const char* data, size_t byte_count) override {
    return connection_.write_all(data, byte_count);
  }

  bool is_readable() const override { return true; }
  bool is_writable() const override { return true; }
  void get_remote_ip_and_port(std::string&, int&) const override {}
  void get_local_ip_and_port(std::string&, int&) const override {}
  socket_t socket() const override { return connection_.get_socket().descriptor.get(); }

 private:
  TlsConnection& connection_;
  size_t remaining_input_bytes_ = max_header_bytes;
};

// Turns off ranges, compression and form parsing, and treats a body without a length as empty.
void normalize_request(httplib::Request& request) {
  request.ranges.clear();
  for (const char* header : {"Accept-Encoding", "Content-Encoding", "Content-Type"}) {
    request.headers.erase(header);
  }
  if (!request.has_header("Content-Length")) {
    request.set_header("Content-Length", "0");
  }
}

// Reads one request from a connection and writes its response.
class Exchange final : private httplib::Server {
 public:
  Exchange(TlsConnection& connection, const HttpsServer::Handler& handler)
      : connection_(connection), stream_(connection), handler_(handler) {
    const HandlerWithContentReader on_request_with_body =
        [this](const httplib::Request& input, httplib::Response& output,
               const httplib::ContentReader& reader) { answer_request(input, &reader, output); };
    Post(".*", on_request_with_body).Delete(".*", on_request_with_body);
    set_pre_routing_handler([this](const httplib::Request& input, httplib::Response& output) {
      if (input.method == "POST" || input.method == "DELETE") {
        return HandlerResponse::Unhandled;
      }
      answer_request(input, nullptr, output);
      return HandlerResponse::Handled;
    });
  }

  void serve_request() {
    try {
      bool is_closed = false;
      process_request(stream_, /*close_connection=*/true, is_closed, normalize_request);
    } catch (const std::exception& error) {
      log_warning("management connection from {} failed: {}",
                  to_string(connection_.get_socket().endpoint), error.what());
    }
    connection_.close_gracefully();
  }

 private:
  void answer_request(const httplib::Request& input, const httplib::ContentReader* reader,
                      httplib::Response& output) {
    const auto declared_bytes = input.get_header_value<uint64_t>("Content-Length");
    const auto read_request_body = [&](size_t max_bytes) {
      return reader != nullptr ? read_body(*reader, declared_bytes, max_bytes) : std::string();
    };
    Response response = handler_({.method = input.method,
                                  .path = input.path,
                                  .parameters = input.params,
                                  .authorization = input.get_header_value("Authorization"),
                                  .request_id = input.get_header_value(request_id_header),
                                  .peer = connection_.get_socket().endpoint,
                                  .get_deadline = [this] { return connection_.get_deadline(); },
                                  .read_body = read_request_body});
    connection_.set_deadline(std::chrono::steady_clock::now() +
                             get_request_timeout(response.json_body.size()));
    output.status = response.http_status;
    output.headers.insert(response.headers.begin(), response.headers.end());
    output.set_header("Content-Type", "application/json");
    output.body = std::move(response.json_body);
  }

  StatusOr<std::string> read_body(const httplib::ContentReader& reader, uint64_t declared_bytes,
                                  size_t max_bytes) {
    const TimePoint start_time = connection_.get_deadline() - get_request_timeout(0);
    stream_.set_input_limit(max_bytes + max_bytes / 8);  // With room for chunk headers.
    std::string body;
    bool is_too_long = declared_bytes > max_bytes;
    body.reserve(is_too_long ? 0 : declared_bytes);
    const auto append_data = [&](const char* data, size_t byte_count) {
      is_too_long = body.size() + byte_count > max_bytes;
      body.append(data, is_too_long ? 0 : byte_count);
      connection_.set_deadline(start_time + get_request_timeout(body.size()));
      return !is_too_long;
    };
    if (!is_too_long && reader(append_data)) {
      return body;
    }
    return is_too_long
               ? make_input_error("the request body exceeds the limit of {} bytes", max_bytes)
               : make_input_error("the request body is incomplete");
  }

  TlsConnection& connection_;
  BoundedStream stream_;
  const HttpsServer::Handler& handler_;
};

}  // namespace

HttpsServer::HttpsServer(TlsContext context, Handler handler)
    : tls_context_(std::move(context)), handler_(std::move(handler)) {}

StatusOr<std::unique_ptr<HttpsServer>> HttpsServer::start(const Endpoint& endpoint,
                                                          TlsContext context, Handler handler) {
  std::unique_ptr<HttpsServer> server(new HttpsServer(std::move(context), std::move(handler)));
  server->stop_event_.reset(::eventfd(0, EFD_CLOEXEC));
  if (!server->stop_event_.is_open()) {
    return make_errno_error("cannot create an eventfd");
  }
  ASSIGN_OR_RETURN(server->listening_socket_, open_listening_socket(endpoint));
  // A connection that has sent nothing waits in the kernel, and occupies no thread.
  const int defer_seconds = 30;
  ::setsockopt(server->listening_socket_->descriptor.get(), IPPROTO_TCP, TCP_DEFER_ACCEPT,
               &defer_seconds, sizeof(defer_seconds));
  for (int index = 0; index < thread_count; ++index) {
    server->threads_.emplace_back(&HttpsServer::serve_connections, server.get());
  }
  return server;
}

HttpsServer::~HttpsServer() {
  ::eventfd_write(stop_event_.get(), 1);
  for (std::thread& thread : threads_) {
    thread.join();
  }
}

void HttpsServer::serve_connections() {
  ::pthread_setname_np(::pthread_self(), "api");
  while (std::unique_ptr<TcpSocket> socket = wait_for_connection()) {
    TlsConnection connection(*tls_context_, std::move(socket), stop_event_.get(),
                             std::chrono::steady_clock::now() + get_request_timeout(0));
    Exchange(connection, handler_).serve_request();
  }
}

std::unique_ptr<TcpSocket> HttpsServer::wait_for_connection() {
  const std::lock_guard lock(accept_mutex_);
  while (wait_for_events(listening_socket_->descriptor.get(), POLLIN, stop_event_.get(),
                         TimePoint::max())) {
    StatusOr<std::unique_ptr<TcpSocket>> socket = accept_connection(*listening_socket_);
    if (!socket.ok()) {
      // After an error such as EMFILE the socket stays readable, so a retry at once would spin.
      std::this_thread::sleep_for(accept_retry_delay);
    } else if (*socket != nullptr) {
      return *std::move(socket);
    }
  }
  return nullptr;
}

}  // namespace dyad::api
