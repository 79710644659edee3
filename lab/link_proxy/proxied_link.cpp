#include "lab/link_proxy/proxied_link.h"

#include "lab/link_proxy/packet_queue.h"

namespace dyad::link_proxy {
namespace {

// For each direction of a connection. Beyond it, TCP flow control blocks the sender.
constexpr size_t max_buffered_bytes = 4 * mib;

}  // namespace

class ProxiedLink::Connection {
 public:
  Connection(ProxiedLink& link, Endpoint target) : link_(link), target_(std::move(target)) {}

  void start(std::list<Connection>::iterator position, std::unique_ptr<Socket> socket) {
    position_ = position;
    client_.stream = link_.reactor_.adopt(std::move(socket), client_);
    update_state();
  }

  // Forwards whatever the link's state allows. It may destroy this connection.
  void update_state() {
    if (!link_.is_cut_) {
      if (!std::exchange(has_connected_, true)) {
        server_.stream = link_.reactor_.connect(target_, server_);
      }
      client_.flush_held_output(link_.bottlenecks_.to_client);
      server_.flush_held_output(link_.bottlenecks_.to_server);
    }
    if (!client_.stream && !server_.stream) {
      link_.connections_.erase(position_);
      return;
    }
    client_.update_flow_control();
    server_.update_flow_control();
  }

 private:
  struct Side final : StreamHandler {
    Side(Connection& connection, Side& opposite)
        : connection(connection),
          opposite(opposite),
          arrival_timer(connection.link_.reactor_.create_timer(
              [&connection] { connection.update_state(); })) {}

    size_t on_receive(Bytes input) override {
      const ProxiedLink& link = connection.link_;
      const bool is_held = link.is_cut_ || !link.bottlenecks_.to_server.empty() ||
                           opposite.held_output.get_byte_count() > 0;
      if (is_held) {
        opposite.held_output.push_bytes(input);
      } else if (opposite.stream) {
        opposite.stream->write(input);
      }
      if (std::exchange(has_received, true) && !is_held) {
        update_flow_control();
      } else {
        connection.update_state();
      }
      return input.size();
    }

    void on_close(const Status&) override {
      stream.reset();
      connection.update_state();
    }

    void on_drain() override { connection.update_state(); }

    // Also passes on the opposite side's close, once all output has been sent.
    void flush_held_output(const BottleneckPath& path) {
      const TimePoint now = connection.link_.reactor_.get_time();
      if (const auto arrival_time = held_output.deliver_packets(path, now, stream.get())) {
        arrival_timer->start(*arrival_time - now);
        return;
      }
      const bool may_close = has_received || this == &connection.server_;
      if (stream && !opposite.stream && may_close && stream->get_unsent_bytes() == 0) {
        stream.reset();
      }
    }

    void update_flow_control() const {
      if (stream) {
        const size_t unsent_bytes = opposite.stream ? opposite.stream->get_unsent_bytes() : 0;
        stream->set_input_paused(opposite.held_output.get_byte_count() + unsent_bytes >=
                                 max_buffered_bytes);
      }
    }

    Connection& connection;
    Side& opposite;
    std::unique_ptr<Stream> stream;  // Null before it connects and after it closes.
    PacketQueue held_output;         // What the opposite side has sent on a cut or limited link.
    std::unique_ptr<Timer> arrival_timer;
    bool has_received = false;
  };

  ProxiedLink& link_;
  Endpoint target_;
  std::list<Connection>::iterator position_;
  bool has_connected_ = false;
  Side client_{*this, server_};
  Side server_{*this, client_};
};

ProxiedLink::ProxiedLink(Reactor& reactor) : reactor_(reactor) {}
ProxiedLink::~ProxiedLink() = default;

void ProxiedLink::add_connection(std::unique_ptr<Socket> socket, const Endpoint& target) {
  const auto position = connections_.emplace(connections_.end(), *this, target);
  position->start(position, std::move(socket));
}

void ProxiedLink::set_cut(bool is_cut) {
  is_cut_ = is_cut;
  update_connections();
}

void ProxiedLink::set_bottlenecks(LinkBottlenecks bottlenecks) {
  bottlenecks_ = std::move(bottlenecks);
  update_connections();
}

void ProxiedLink::update_connections() {
  for (auto position = connections_.begin(); position != connections_.end();) {
    (position++)->update_state();
  }
}

}  // namespace dyad::link_proxy
