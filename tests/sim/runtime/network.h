// The machines of a run, and the TCP connections between their kernels.
#pragma once

#include <array>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "common/io/endpoint.h"
#include "lab/link_proxy/bottleneck.h"
#include "sim/runtime/simulation.h"

namespace dyad::sim {

struct Machine {
  std::string name;
  std::string address;
  Duration clock_offset{};
  bool powered = true;
};

struct NetworkOptions {
  Duration max_delay = 100us;
  // The share of segments, in thousandths, that are delayed by up to 20 ms.
  uint32_t delay_spike_permille = 0;
  uint32_t short_read_percent = 0;
  // The most bytes of one direction that can be sent and not yet read.
  size_t window_bytes = 256 * kib;
  // A slower bottleneck counts as a failure of all its links, whatever the window.
  uint64_t min_bottleneck_bytes_per_second = 0;
};

// What one direction of a link suffers short of a cut.
struct LinkImpairment {
  Duration delay{};
  uint64_t bytes_per_second = 0;  // 0 is unlimited.
  uint32_t loss_permille = 0;
  bool drops_full_size_packets = false;  // As after a reduction of its MTU.
};

using link_proxy::LinkLimits;

class Network;

// One TCP connection. Lost bytes are resent on Linux's timers: with the next segment, or after
// 200 ms, and from then on only at intervals that double. Bytes that were sent before a close are
// still delivered, however late.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  enum Side : uint8_t { client, server };

  Connection(Network& network, Machine& client_machine, Machine& server_machine, uint16_t port);

  const std::string& get_name() const { return name_; }
  const Machine& get_machine(Side side) const { return *ends_[side].machine; }
  uint16_t get_port() const { return port_; }
  bool is_open() const { return established_ && !ends_[client].closed && !ends_[server].closed; }

  // `on_ready` runs when `side` may have input, an error or new window space.
  void set_observer(Side side, Callback<void()> on_ready);
  void send_syn();
  // Returns the byte count that the window accepted.
  size_t send_bytes(Side side, Bytes data);
  // Appends some or all of the arrived bytes to `output`, and returns whether there were any.
  bool receive_bytes(Side side, std::string& output);
  bool has_input(Side side) const;
  // Returns the error that follows the last input byte of `side`, or OK if none has arrived.
  Status get_close_cause(Side side) const;
  bool is_reset(Side side) const;
  void close_socket(Side side);
  // Forgets the socket without telling the peer, as a power loss does.
  void abandon_socket(Side side);

  void inject_reset();
  void set_cut(Side sender, bool cut) { ends_[sender].cut = cut; }

 private:
  enum class Terminator : uint8_t { none, fin, reset };

  // A prefix of one direction's sequence space.
  struct Position {
    uint64_t byte_count = 0;
    Terminator terminator = Terminator::none;

    bool operator==(const Position&) const = default;
  };

  // One socket, and the direction in which it sends.
  struct End {
    Machine* machine = nullptr;
    Callback<void()> on_ready;
    bool closed = false;
    bool cut = false;
    bool window_full = false;
    std::string unread_bytes;
    uint64_t read_byte_count = 0;
    Position sent;
    Position propagated;  // It would have arrived if there were no cut.
    Position arrived;
    Duration last_arrival_time{};
    bool has_full_size_packet = false;  // Between `arrived` and `propagated`.
    Duration retransmission_timeout{};  // 0 unless something is lost.
    uint64_t delivery_count = 0;
    link_proxy::Flow flow;
  };

  static Side get_peer(Side side) { return side == client ? server : client; }
  bool is_blocked(Side sender) const;
  void handle_syn();
  void send_terminator(Side sender, Terminator terminator);
  void transmit_segment(Side sender, size_t byte_count);
  void deliver_segments(Side sender);
  void start_retransmission_timer(Side sender, Duration timeout);
  void notify_observer(Side side);

  Network& network_;
  Simulation& simulation_;
  uint16_t port_;
  std::string name_;
  bool established_ = false;
  std::array<End, 2> ends_;
};

class Network {
 public:
  using Acceptor = Callback<void(std::shared_ptr<Connection>)>;
  using Link = std::pair<const Machine*, const Machine*>;  // The source and the destination.

  Network(Simulation& simulation, const NetworkOptions& options);

  Simulation& get_simulation() { return simulation_; }
  const NetworkOptions& get_options() const { return options_; }
  Duration draw_delay();
  uint64_t allocate_connection_id() { return ++last_connection_id_; }

  // Adds a machine with the next free address.
  Machine& add_machine(const std::string& name, Duration clock_offset);
  static void set_powered(Machine& machine, bool powered) { machine.powered = powered; }

  Status add_acceptor(const Endpoint& endpoint, Acceptor acceptor);
  void remove_acceptor(const Endpoint& endpoint) { acceptors_.erase(endpoint); }
  Acceptor* find_acceptor(const Endpoint& endpoint);
  std::shared_ptr<Connection> open_connection(Machine& source, const Endpoint& endpoint);
  // Returns the connections that neither side has closed, oldest first.
  std::vector<std::shared_ptr<Connection>> get_open_connections();

  // Silently drops the packets of one direction. Cuts nest.
  void cut_link(const Machine& source, const Machine& destination);
  void restore_link(const Machine& source, const Machine& destination);
  // Connections between the two machines to `port` use another network, which no cut affects.
  void add_separate_route(const Machine& client, const Machine& server, uint16_t port) {
    separate_routes_.emplace(&client, &server, port);
  }
  bool has_separate_route(const Machine& client, const Machine& server, uint16_t port) const {
    return separate_routes_.contains({&client, &server, port});
  }
  // Replaces the impairment of one direction.
  void impair_link(const Machine& source, const Machine& destination,
                   const LinkImpairment& impairment);
  void repair_link(const Machine& source, const Machine& destination);
  // Returns the delay that the link's impairment adds to a segment, which occupies its bandwidth.
  Duration enqueue_segment(const Machine& source, const Machine& destination, size_t byte_count);
  // Returns the mean delay that the impairments of both directions add to a message of a page.
  Duration get_impairment_delay(const Machine& first, const Machine& second) const;
  // Makes `links` share one bottleneck, and their opposite directions another.
  void add_bottleneck(std::span<const Link> links, const LinkLimits& limits);
  bool has_severe_bottleneck() const;
  void remove_bottlenecks() { limited_links_.clear(); }
  const link_proxy::BottleneckPath& get_bottlenecks(const Machine& source,
                                                    const Machine& destination) const;
  bool draw_loss(const Machine& source, const Machine& destination, bool is_full_size);
  // Ends every impairment, bottleneck and cut, of links and of single connections.
  void restore_all_links();
  bool is_cut(const Machine& source, const Machine& destination) const;
  // Returns whether neither direction is cut or severely impaired.
  bool are_connected(const Machine& first, const Machine& second) const;

 private:
  struct ImpairedLink {
    LinkImpairment impairment;
    Duration idle_time{};  // When its queue will be empty.
  };

  struct LimitedLink {
    link_proxy::BottleneckPath bottlenecks;
    Duration page_delay{};  // While the queues are empty.
    bool is_severe = false;
  };

  std::vector<std::shared_ptr<Connection>> get_connections();

  Simulation& simulation_;
  NetworkOptions options_;
  uint64_t last_connection_id_ = 0;
  std::map<std::string, Machine> machines_by_address_;
  std::map<Endpoint, Acceptor> acceptors_;
  std::vector<std::weak_ptr<Connection>> connections_;
  std::vector<Link> cut_links_;
  std::set<std::tuple<const Machine*, const Machine*, uint16_t>> separate_routes_;
  std::map<Link, ImpairedLink> impaired_links_;
  std::map<Link, LimitedLink> limited_links_;
};

}  // namespace dyad::sim
