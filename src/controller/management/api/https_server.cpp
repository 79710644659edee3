#include "controller/management/api/https_server.h"

#include <absl/cleanup/cleanup.h>
#include <httplib.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/eventfd.h>

#include "common/base/log.h"
#include "common/protocol/management.h"

namespace dyad::api {
namespace {

constexpr size_t max_connection_count = 64;
constexpr int max_running_handler_count = 8;
// At most 1,000 connections are accepted per second, after a burst of 100.
constexpr Duration min_accept_interval = 1ms;
constexpr Duration accept_burst_duration = 100 * min_accept_interval;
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
                             get_request_timeout(response.body.size()));
    output.status = response.http_status;
    output.headers.insert(response.headers.begin(), response.headers.end());
    output.set_header("Content-Type", response.content_type);
    output.body = std::move(response.body);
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
      if (body.size() + byte_count > body.capacity()) {
        body.reserve(max_bytes);  // Growing a chunked body in steps would need two copies at once.
      }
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

HttpsServer::HttpsServer(TlsContextSource get_tls_context, Handler handler)
    : get_tls_context_(std::move(get_tls_context)), handler_(std::move(handler)) {}

StatusOr<std::unique_ptr<HttpsServer>> HttpsServer::start(const Endpoint& endpoint,
                                                          TlsContextSource get_tls_context,
                                                          Handler handler) {
  std::unique_ptr<HttpsServer> server(
      new HttpsServer(std::move(get_tls_context), std::move(handler)));
  server->signals_.stop_event.reset(::eventfd(0, EFD_CLOEXEC));
  if (!server->signals_.stop_event.is_open()) {
    return make_errno_error("cannot create an eventfd");
  }
  ASSIGN_OR_RETURN(server->listening_socket_, open_listening_socket(endpoint));
  // A connection that has sent nothing waits in the kernel, and occupies no thread.
  const int defer_seconds = 30;
  ::setsockopt(server->listening_socket_->descriptor.get(), IPPROTO_TCP, TCP_DEFER_ACCEPT,
               &defer_seconds, sizeof(defer_seconds));
  const std::lock_guard lock(server->accept_mutex_);
  RETURN_IF_ERROR(server->start_thread());
  return server;
}

HttpsServer::~HttpsServer() {
  ::eventfd_write(signals_.stop_event.get(), 1);
  // Whoever takes the mutex after this sees the stop event, and starts no thread.
  std::unique_lock(accept_mutex_).unlock();
  for (std::thread& thread : threads_) {
    thread.join();
  }
}

Status HttpsServer::start_thread() {
  try {
    threads_.emplace_back(&HttpsServer::serve_connections, this);
  } catch (const std::system_error& error) {
    return make_error(StatusCode::kResourceExhausted, "cannot start a thread: {}", error.what());
  }
  ++signals_.idle_thread_count;
  return {};
}

void HttpsServer::serve_connections() {
  ::pthread_setname_np(::pthread_self(), "api");
  const Handler handler = std::bind_front(&HttpsServer::run_handler, this);
  while (std::unique_ptr<TcpSocket> socket = wait_for_connection()) {
    const TlsContext tls_context = get_tls_context_();
    TlsConnection connection(*tls_context, std::move(socket), signals_,
                             std::chrono::steady_clock::now() + get_request_timeout(0));
    Exchange(connection, handler).serve_request();
    ++signals_.idle_thread_count;
  }
}

// The permits bound the memory of documents under construction. A handler holds none while it waits
// for its client.
Response HttpsServer::run_handler(const Request& request) {
  Request permitted_request = request;
  permitted_request.run_without_permit = [this](absl::FunctionRef<void()> work) {
    release_handler_permit();
    const absl::Cleanup reacquire = [this] { acquire_handler_permit(); };
    work();
  };
  permitted_request.read_body = [&](size_t max_bytes) {
    StatusOr<std::string> body;
    permitted_request.run_without_permit([&] { body = request.read_body(max_bytes); });
    return body;
  };
  acquire_handler_permit();
  const absl::Cleanup release = [this] { release_handler_permit(); };
  return handler_(permitted_request);
}

void HttpsServer::acquire_handler_permit() {
  std::unique_lock lock(handler_mutex_);
  handler_finished_.wait(lock,
                         [this] { return running_handler_count_ < max_running_handler_count; });
  ++running_handler_count_;
}

void HttpsServer::release_handler_permit() {
  const std::lock_guard lock(handler_mutex_);
  --running_handler_count_;
  handler_finished_.notify_one();
}

std::unique_ptr<TcpSocket> HttpsServer::wait_for_connection() {
  const std::lock_guard lock(accept_mutex_);
  std::this_thread::sleep_until(next_accept_time_);
  while (wait_for_events(listening_socket_->descriptor.get(), POLLIN, signals_.stop_event.get(),
                         TimePoint::max())) {
    StatusOr<std::unique_ptr<TcpSocket>> socket = accept_connection(*listening_socket_);
    if (!socket.ok()) {
      // After an error such as EMFILE the socket stays readable, so a retry at once would spin.
      std::this_thread::sleep_for(accept_retry_delay);
    } else if (*socket != nullptr) {
      next_accept_time_ =
          min_accept_interval +
          std::max(next_accept_time_, std::chrono::steady_clock::now() - accept_burst_duration);
      if (--signals_.idle_thread_count == 0 && threads_.size() < max_connection_count) {
        start_thread().IgnoreError();  // The existing threads continue to serve.
      }
      return *std::move(socket);
    }
  }
  return nullptr;
}

}  // namespace dyad::api
