#include "common/io/tcp_listener.h"

#include "common/base/log.h"
#include "common/io/lifetime.h"
#include "common/io/tcp_socket.h"

namespace dyad {
namespace {

constexpr int max_accepts_per_iteration = 32;
constexpr Duration accept_retry_delay = 20ms;

class TcpListener final : public Listener {
 public:
  TcpListener(EventLoop& loop, std::unique_ptr<TcpSocket> socket,
              Callback<void(std::unique_ptr<Socket>)> on_accept)
      : loop_(loop),
        socket_(std::move(socket)),
        on_accept_(std::move(on_accept)),
        retry_timer_(loop.create_timer([this] { start_watching(); })) {
    start_watching();
  }

  Endpoint get_endpoint() const override { return socket_->endpoint; }

 private:
  void start_watching() {
    watch_ = loop_.watch_readable(socket_->descriptor.get(), [this] { accept_connections(); });
  }

  void accept_connections() {
    for (int count = 0; count < max_accepts_per_iteration; ++count) {
      StatusOr<std::unique_ptr<TcpSocket>> accepted = accept_connection(*socket_);
      if (!accepted.ok()) {
        schedule_retry(accepted.status());
        return;
      }
      is_failing_ = false;
      if (*accepted == nullptr || !on_accept_.invoke(*std::move(accepted))) {
        return;
      }
    }
  }

  // After an error such as EMFILE the socket stays readable, so watching it would spin.
  void schedule_retry(const Status& cause) {
    if (!std::exchange(is_failing_, true)) {
      log_warning("listener {}: {}", to_string(socket_->endpoint), get_message(cause));
    }
    watch_.reset();
    retry_timer_->start(accept_retry_delay);
  }

  EventLoop& loop_;
  std::unique_ptr<TcpSocket> socket_;
  GuardedCallback<std::unique_ptr<Socket>> on_accept_;
  std::unique_ptr<Timer> retry_timer_;
  std::unique_ptr<DescriptorWatch> watch_;
  bool is_failing_ = false;
};

}  // namespace

StatusOr<std::unique_ptr<Listener>> create_tcp_listener(
    EventLoop& loop, const Endpoint& endpoint, Callback<void(std::unique_ptr<Socket>)> on_accept) {
  ASSIGN_OR_RETURN(auto socket, open_listening_socket(endpoint));
  return std::make_unique<TcpListener>(loop, std::move(socket), std::move(on_accept));
}

}  // namespace dyad
