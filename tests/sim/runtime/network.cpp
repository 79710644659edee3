#include "sim/runtime/network.h"

namespace dyad::sim {
namespace {

constexpr Duration syn_retransmission_timeout = 1s;
constexpr Duration max_retransmission_timeout = 200ms;

}  // namespace

Connection::Connection(Network& network, Machine& client_machine, Machine& server_machine,
                       uint16_t port)
    : network_(network),
      simulation_(network.get_simulation()),
      port_(port),
      name_(fmt::format("connection {} ({} to {}:{})", network.allocate_connection_id(),
                        client_machine.name, server_machine.name, port)) {
  ends_[client].machine = &client_machine;
  ends_[server].machine = &server_machine;
}

void Connection::set_observer(Side side, Callback<void()> on_ready) {
  ends_[side].on_ready = std::move(on_ready);
}

void Connection::send_syn() {
  simulation_.schedule_event(network_.draw_delay(),
                             [self = shared_from_this()] { self->handle_syn(); });
}

void Connection::handle_syn() {
  if (ends_[client].closed) {
    return;
  }
  if (is_blocked(client) || is_blocked(server)) {
    simulation_.schedule_event(syn_retransmission_timeout,
                               [self = shared_from_this()] { self->send_syn(); });
    return;
  }
  Network::Acceptor* acceptor = network_.find_acceptor({ends_[server].machine->address, port_});
  if (acceptor == nullptr) {
    ends_[server].closed = true;
    send_terminator(server, Terminator::reset);
    return;
  }
  simulation_.trace_detail("{} established", name_);
  established_ = true;
  (*acceptor)(shared_from_this());
  notify_observer(client);
}

size_t Connection::send_bytes(Side side, Bytes data) {
  End& end = ends_[side];
  if (!established_ || end.sent.terminator != Terminator::none) {
    return 0;
  }
  const size_t byte_count =
      std::min(data.size(), network_.get_options().window_bytes - end.unread_bytes.size());
  end.window_full = byte_count < data.size();
  if (byte_count > 0) {
    simulation_.update_digest(data.first(byte_count));
    end.unread_bytes.append(view_text(data.first(byte_count)));
    end.sent.byte_count += byte_count;
    transmit_segment(side);
  }
  return byte_count;
}

bool Connection::receive_bytes(Side side, std::string& output) {
  End& sender = ends_[get_peer(side)];
  size_t byte_count = sender.arrived.byte_count - sender.read_byte_count;
  if (byte_count == 0) {
    return false;
  }
  Random& random = simulation_.get_random();
  if (random.draw_percent(network_.get_options().short_read_percent)) {
    byte_count = 1 + random.draw_index(byte_count);
  }
  output.append(sender.unread_bytes, 0, byte_count);
  sender.unread_bytes.erase(0, byte_count);
  sender.read_byte_count += byte_count;
  if (sender.window_full) {
    notify_observer(get_peer(side));
  }
  return true;
}

bool Connection::has_input(Side side) const {
  const End& sender = ends_[get_peer(side)];
  return sender.arrived.byte_count > sender.read_byte_count;
}

bool Connection::is_reset(Side side) const {
  return ends_[get_peer(side)].arrived.terminator == Terminator::reset;
}

Status Connection::get_close_cause(Side side) const {
  if (is_reset(side)) {
    return {StatusCode::kUnavailable, established_ ? "connection reset" : "connection refused"};
  }
  if (ends_[get_peer(side)].arrived.terminator == Terminator::fin) {
    return {StatusCode::kUnavailable, "connection closed by the peer"};
  }
  return {};
}

void Connection::close_socket(Side side) {
  if (!std::exchange(ends_[side].closed, true) && established_) {
    simulation_.trace_detail("{} closed by {}", name_, ends_[side].machine->name);
    send_terminator(side, has_input(side) ? Terminator::reset : Terminator::fin);
  }
}

void Connection::abandon_socket(Side side) { ends_[side].closed = true; }

void Connection::inject_reset() {
  for (const Side side : {client, server}) {
    End& end = ends_[side];
    // Segments in flight are lost.
    end.sent.byte_count = end.propagated.byte_count = end.arrived.byte_count;
    send_terminator(side, Terminator::reset);
  }
}

void Connection::set_cut(Side sender, bool cut) {
  if (std::exchange(ends_[sender].cut, cut) && !cut) {
    schedule_retransmission();
  }
}

void Connection::schedule_retransmission() {
  for (const Side sender : {client, server}) {
    const Side receiver = get_peer(sender);
    const bool is_pending = ends_[sender].arrived != ends_[sender].propagated ||
                            (ends_[receiver].closed && has_input(receiver));
    if (is_pending && !is_blocked(sender)) {
      simulation_.schedule_event(
          simulation_.get_random().draw_duration(100us, max_retransmission_timeout),
          [self = shared_from_this(), sender] { self->deliver_segments(sender); });
    }
  }
}

bool Connection::is_blocked(Side sender) const {
  const Machine& destination = *ends_[get_peer(sender)].machine;
  return ends_[sender].cut || !destination.powered ||
         network_.is_cut(*ends_[sender].machine, destination);
}

void Connection::send_terminator(Side sender, Terminator terminator) {
  if (ends_[sender].sent.terminator < terminator) {
    ends_[sender].sent.terminator = terminator;
    transmit_segment(sender);
  }
}

void Connection::transmit_segment(Side sender) {
  End& end = ends_[sender];
  const Duration now = simulation_.get_time();
  end.last_arrival_time = std::max(end.last_arrival_time, now + network_.draw_delay());
  simulation_.schedule_event(
      end.last_arrival_time - now, [self = shared_from_this(), sender, position = end.sent] {
        End& source = self->ends_[sender];
        source.propagated = {std::min(position.byte_count, source.sent.byte_count),
                             position.terminator};
        self->deliver_segments(sender);
      });
}

void Connection::deliver_segments(Side sender) {
  if (is_blocked(sender)) {
    return;
  }
  End& end = ends_[sender];
  const Side receiver = get_peer(sender);
  if (end.closed && !ends_[receiver].closed && end.propagated.byte_count > end.arrived.byte_count &&
      simulation_.get_time() > end.last_arrival_time) {
    simulation_.trace_event("{} delivers bytes after their sender closed it", name_);
  }
  end.arrived = end.propagated;
  if (!ends_[receiver].closed) {
    notify_observer(receiver);
  } else if (has_input(receiver)) {
    send_terminator(receiver, Terminator::reset);
  }
}

void Connection::notify_observer(Side side) {
  if (ends_[side].on_ready) {
    ends_[side].on_ready();
  }
}

Network::Network(Simulation& simulation, const NetworkOptions& options)
    : simulation_(simulation), options_(options) {}

Duration Network::draw_delay() {
  Random& random = simulation_.get_random();
  if (random.draw_index(1000) < options_.delay_spike_permille) {
    return random.draw_duration(500us, 20ms);
  }
  return random.draw_duration(options_.max_delay / 8, options_.max_delay);
}

Machine& Network::add_machine(const std::string& name, Duration clock_offset) {
  const std::string address = fmt::format("192.0.2.{}", machines_by_address_.size() + 1);
  return machines_by_address_[address] = {name, address, clock_offset};
}

void Network::set_powered(Machine& machine, bool powered) {
  if (!std::exchange(machine.powered, powered) && powered) {
    schedule_retransmissions();
  }
}

Status Network::add_acceptor(const Endpoint& endpoint, Acceptor acceptor) {
  if (!acceptors_.emplace(endpoint, std::move(acceptor)).second) {
    return make_error(StatusCode::kUnavailable, "address {} is in use", to_string(endpoint));
  }
  return {};
}

Network::Acceptor* Network::find_acceptor(const Endpoint& endpoint) {
  const auto found = acceptors_.find(endpoint);
  return found == acceptors_.end() ? nullptr : &found->second;
}

std::shared_ptr<Connection> Network::open_connection(Machine& source, const Endpoint& endpoint) {
  auto connection = std::make_shared<Connection>(
      *this, source, machines_by_address_.at(endpoint.host), endpoint.port);
  connections_.push_back(connection);
  connection->send_syn();
  return connection;
}

std::vector<std::shared_ptr<Connection>> Network::get_connections() {
  std::erase_if(connections_, [](const auto& connection) { return connection.expired(); });
  return {connections_.begin(), connections_.end()};
}

std::vector<std::shared_ptr<Connection>> Network::get_open_connections() {
  auto connections = get_connections();
  std::erase_if(connections, [](const auto& connection) { return !connection->is_open(); });
  return connections;
}

void Network::cut_link(const Machine& source, const Machine& destination) {
  cut_links_.emplace_back(&source, &destination);
}

void Network::restore_link(const Machine& source, const Machine& destination) {
  const auto found = std::ranges::find(cut_links_, Link(&source, &destination));
  if (found != cut_links_.end()) {
    cut_links_.erase(found);
    schedule_retransmissions();
  }
}

void Network::restore_all_links() {
  cut_links_.clear();
  for (const auto& connection : get_connections()) {
    connection->set_cut(Connection::client, false);
    connection->set_cut(Connection::server, false);
  }
  schedule_retransmissions();
}

bool Network::is_cut(const Machine& source, const Machine& destination) const {
  return std::ranges::find(cut_links_, Link(&source, &destination)) != cut_links_.end();
}

bool Network::are_connected(const Machine& first, const Machine& second) const {
  return !is_cut(first, second) && !is_cut(second, first);
}

void Network::schedule_retransmissions() {
  for (const auto& connection : get_connections()) {
    connection->schedule_retransmission();
  }
}

}  // namespace dyad::sim
