#pragma once

#include <absl/functional/function_ref.h>

#include <condition_variable>
#include <functional>
#include <map>
#include <mutex>
#include <thread>
#include <vector>

#include "controller/management/api/tls_connection.h"

namespace dyad::api {

// A request whose headers have been read.
struct Request {
  std::string method;
  std::string path;
  std::multimap<std::string, std::string> parameters;
  std::string authorization;
  std::string request_id;
  Endpoint peer;
  // No change may begin after it. Reading a large body extends it.
  std::function<TimePoint()> get_deadline;
  // Call it at most once.
  std::function<StatusOr<std::string>(size_t max_bytes)> read_body;
  // Runs its argument while the handler does not count against the limit of running handlers.
  std::function<void(absl::FunctionRef<void()>)> run_without_permit = [](auto work) { work(); };
};

struct Response {
  int http_status = 200;
  std::map<std::string, std::string> headers;
  std::string content_type = "application/json";
  std::string body;
};

// Serves one request per connection on a bounded number of threads, which start on demand. Other
// connections wait in the kernel's backlog, and replace those whose clients have stalled.
//
// It shares a process with the data path, so a client must not be able to exhaust its memory.
// cpp-httplib's own connection handling limits neither the size of the headers nor the duration of
// a request. So this class accepts and limits connections itself, and cpp-httplib only speaks HTTP.
class HttpsServer {
 public:
  // Runs on several threads at once.
  using Handler = std::function<Response(const Request&)>;
  // Returns the context for a new connection. It too runs on several threads at once.
  using TlsContextSource = std::function<TlsContext()>;

  static StatusOr<std::unique_ptr<HttpsServer>> start(const Endpoint& endpoint,
                                                      TlsContextSource get_tls_context,
                                                      Handler handler);
  // Interrupts network I/O, and waits for the handlers to return.
  ~HttpsServer();

  const Endpoint& get_endpoint() const { return listening_socket_->endpoint; }

 private:
  HttpsServer(TlsContextSource get_tls_context, Handler handler);
  Status start_thread();
  Response run_handler(const Request& request);
  void acquire_handler_permit();
  void release_handler_permit();
  void serve_connections();
  // Returns null once the server is stopping.
  std::unique_ptr<TcpSocket> wait_for_connection();

  TlsContextSource get_tls_context_;
  Handler handler_;
  std::unique_ptr<TcpSocket> listening_socket_;
  ServerSignals signals_;

  std::mutex handler_mutex_;
  std::condition_variable handler_finished_;
  int running_handler_count_ = 0;

  std::mutex accept_mutex_;  // Protects the members below.
  TimePoint next_accept_time_;
  std::vector<std::thread> threads_;
};

}  // namespace dyad::api
