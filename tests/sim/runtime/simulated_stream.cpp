#include "sim/runtime/simulated_stream.h"

#include "sim/runtime/process.h"

namespace dyad::sim {
namespace {

using Phase = SimulatedReactor::Phase;

// Fills new output, so that a caller that assumes zeros sends visibly wrong bytes.
constexpr char uninitialized_byte = 0x5a;

struct SimulatedSocket final : Socket {
  SimulatedSocket(Process& owner, std::shared_ptr<Connection> tcp_connection,
                  Connection::Side local_side)
      : process(owner), connection(std::move(tcp_connection)), side(local_side) {}
  ~SimulatedSocket() override { process.close_socket(connection, side); }

  Process& process;
  std::shared_ptr<Connection> connection;
  Connection::Side side;
  std::string input;
  std::string output;
};

class SimulatedStream final : public Stream {
 public:
  SimulatedStream(SimulatedReactor& reactor, std::unique_ptr<Socket> socket, StreamHandler& handler)
      : reactor_(reactor),
        socket_(static_cast<SimulatedSocket*>(socket.release())),
        connection_(*socket_->connection),
        side_(socket_->side),
        handler_(handler) {
    connection_.set_observer(side_, [this] { schedule_poll(); });
    schedule_poll();
  }

  ~SimulatedStream() override { stop_events(); }

  MutableBytes append_output(size_t byte_count) override {
    std::string& output = socket_->output;
    output.append(byte_count, uninitialized_byte);
    reactor_.enqueue_task(Phase::send, send_task_);
    return std::as_writable_bytes(std::span(output)).last(byte_count);
  }

  size_t get_unsent_bytes() const override { return socket_ ? socket_->output.size() : 0; }

  void set_input_paused(bool paused) override {
    if (std::exchange(input_paused_, paused) && !paused) {
      has_unoffered_input_ = true;
      schedule_poll();
    }
  }

  void detach(Callback<void(std::unique_ptr<Socket>)> on_detached) override {
    on_detached_ = std::move(on_detached);
    schedule_poll();
  }

 private:
  void schedule_poll() { reactor_.enqueue_task(Phase::poll, poll_task_); }

  void stop_events() {
    poll_task_->cancelled = send_task_->cancelled = true;
    if (socket_) {
      connection_.set_observer(side_, nullptr);
    }
  }

  // Each handler call may destroy the stream. The reactor keeps `task` alive.
  void poll_socket() {
    const Task& task = *poll_task_;
    if (on_detached_) {
      stop_events();
      std::exchange(on_detached_, nullptr)(std::move(socket_));
      return;
    }
    if (closed_) {
      return;
    }
    if (!socket_->output.empty()) {
      reactor_.enqueue_task(Phase::send, send_task_);
    } else if (std::exchange(drained_, false)) {
      handler_.on_drain();
    }
    if (!task.cancelled && !on_detached_ && !input_paused_ && !send_failed_) {
      offer_input(task);
    }
    if (!task.cancelled && !on_detached_) {
      report_close();
    }
  }

  void offer_input(const Task& task) {
    has_unoffered_input_ |= connection_.receive_bytes(side_, socket_->input);
    if (connection_.has_input(side_)) {
      schedule_poll();
    }
    if (!std::exchange(has_unoffered_input_, false) || socket_->input.empty()) {
      return;
    }
    std::string input = std::move(socket_->input);
    const size_t consumed_bytes = handler_.on_receive(view_bytes(input));
    if (!task.cancelled) {
      input.erase(0, consumed_bytes);
      socket_->input = std::move(input);
    }
  }

  void report_close() {
    if (!send_failed_ && (input_paused_ || has_unoffered_input_ || connection_.has_input(side_))) {
      return;
    }
    if (const Status cause = connection_.get_close_cause(side_); !cause.ok()) {
      closed_ = true;
      handler_.on_close(cause);
    }
  }

  void send_output() {
    if (closed_ || socket_->output.empty()) {
      return;
    }
    if (connection_.is_reset(side_)) {
      send_failed_ = true;
      schedule_poll();
      return;
    }
    Process& process = reactor_.get_process();
    Countdown& countdown = process.get_send_countdown();
    if (countdown.get_remaining_count() == 1) {
      send_prefix(process.get_simulation().get_random().draw_index(socket_->output.size()));
    }
    countdown.count_occurrence();
    if (!process.is_runnable()) {
      reactor_.enqueue_task(Phase::send, send_task_);
      return;
    }
    send_prefix(socket_->output.size());
    if (socket_->output.empty()) {
      drained_ = true;
      schedule_poll();
    }
  }

  void send_prefix(size_t byte_count) {
    std::string& output = socket_->output;
    output.erase(0, connection_.send_bytes(side_, view_bytes(output).first(byte_count)));
  }

  SimulatedReactor& reactor_;
  std::unique_ptr<SimulatedSocket> socket_;
  Connection& connection_;
  Connection::Side side_;
  StreamHandler& handler_;
  std::shared_ptr<Task> poll_task_ = std::make_shared<Task>([this] { poll_socket(); });
  std::shared_ptr<Task> send_task_ = std::make_shared<Task>([this] { send_output(); });
  Callback<void(std::unique_ptr<Socket>)> on_detached_;
  bool has_unoffered_input_ = true;
  bool input_paused_ = false;
  bool drained_ = false;
  bool send_failed_ = false;
  bool closed_ = false;
};

// The kernel completes handshakes while the process is paused. They wait in the backlog.
class SimulatedListener final : public Listener {
 public:
  SimulatedListener(SimulatedReactor& reactor, Callback<void(std::unique_ptr<Socket>)> on_accept)
      : reactor_(reactor),
        accept_task_(std::make_shared<Task>(
            [this, callback = std::move(on_accept)]() mutable { callback(take_socket()); })) {}

  ~SimulatedListener() override {
    accept_task_->cancelled = true;
    reactor_.get_process().get_network().remove_acceptor(endpoint_);
  }

  Status bind_endpoint(const Endpoint& endpoint) {
    RETURN_IF_ERROR(reactor_.get_process().get_network().add_acceptor(
        endpoint, [this](std::shared_ptr<Connection> connection) {
          backlog_.push_back(std::make_unique<SimulatedSocket>(
              reactor_.get_process(), std::move(connection), Connection::server));
          reactor_.enqueue_task(Phase::poll, accept_task_);
        }));
    endpoint_ = endpoint;
    return {};
  }

  Endpoint get_endpoint() const override { return endpoint_; }

 private:
  std::unique_ptr<Socket> take_socket() {
    std::unique_ptr<Socket> socket = std::move(backlog_.front());
    backlog_.pop_front();
    if (!backlog_.empty()) {
      reactor_.enqueue_task(Phase::poll, accept_task_);
    }
    return socket;
  }

  SimulatedReactor& reactor_;
  Endpoint endpoint_;
  std::shared_ptr<Task> accept_task_;
  std::deque<std::unique_ptr<Socket>> backlog_;
};

}  // namespace

std::unique_ptr<Socket> create_client_socket(Process& process, const Endpoint& endpoint) {
  return std::make_unique<SimulatedSocket>(
      process, process.get_network().open_connection(process.get_machine(), endpoint),
      Connection::client);
}

std::unique_ptr<Stream> create_stream(SimulatedReactor& reactor, std::unique_ptr<Socket> socket,
                                      StreamHandler& handler) {
  return std::make_unique<SimulatedStream>(reactor, std::move(socket), handler);
}

StatusOr<std::unique_ptr<Listener>> create_listener(
    SimulatedReactor& reactor, const Endpoint& endpoint,
    Callback<void(std::unique_ptr<Socket>)> on_accept) {
  auto listener = std::make_unique<SimulatedListener>(reactor, std::move(on_accept));
  RETURN_IF_ERROR(listener->bind_endpoint(endpoint));
  return listener;
}

}  // namespace dyad::sim
