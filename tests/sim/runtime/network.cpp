#include "sim/runtime/network.h"

#include "common/base/limits.h"
#include "common/base/timeouts.h"

namespace dyad::sim {
namespace {

constexpr Duration syn_retransmission_timeout = 1s;
constexpr Duration max_retransmission_timeout = 120s;
constexpr size_t full_size_packet_bytes = 1460;

// A link with a milder impairment has not failed: its round trip is within the failure detector's
// tolerance, and neither its rate nor its delay limits a connection to less than 4 MiB/s.
bool is_severe(const LinkImpairment& impairment, size_t window_bytes) {
  constexpr uint64_t min_bytes_per_second = 4 * mib;
  const Duration window_time(window_bytes * std::nano::den / min_bytes_per_second);
  return 2 * impairment.delay >= FailureTimeouts().tolerated_link_delay ||
         impairment.delay > window_time ||
         (impairment.bytes_per_second != 0 && impairment.bytes_per_second < min_bytes_per_second) ||
         impairment.loss_permille > 1 || impairment.drops_full_size_packets;
}

Duration get_page_delay(const LinkImpairment& impairment) {
  const uint64_t rate = impairment.bytes_per_second;
  return impairment.delay + tcp_retransmission_timeout * impairment.loss_permille / 1000 +
         Duration(rate != 0 ? page_bytes * std::nano::den / rate : 0);
}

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
  end.flow.change_path(network_.get_bottlenecks(*end.machine, *ends_[get_peer(side)].machine));
  Bytes remaining = data.first(
      std::min(data.size(), network_.get_options().window_bytes - end.unread_bytes.size()));
  size_t byte_count = 0;
  while (!remaining.empty() && end.flow.can_send()) {
    const Bytes segment = remaining.first(std::min(
        remaining.size(), end.flow.is_limited() ? link_proxy::max_packet_bytes : SIZE_MAX));
    simulation_.update_digest(segment);
    end.unread_bytes.append(view_text(segment));
    end.sent.byte_count += segment.size();
    transmit_segment(side, segment.size());
    byte_count += segment.size();
    remaining = remaining.subspan(segment.size());
  }
  end.window_full = byte_count < data.size();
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

bool Connection::is_blocked(Side sender) const {
  const Machine& destination = *ends_[get_peer(sender)].machine;
  return ends_[sender].cut || !destination.powered ||
         (network_.is_cut(*ends_[sender].machine, destination) &&
          !network_.has_separate_route(get_machine(client), get_machine(server), port_));
}

void Connection::send_terminator(Side sender, Terminator terminator) {
  if (ends_[sender].sent.terminator < terminator) {
    ends_[sender].sent.terminator = terminator;
    transmit_segment(sender, 0);
  }
}

void Connection::transmit_segment(Side sender, size_t byte_count) {
  End& end = ends_[sender];
  const Duration now = simulation_.get_time();
  const bool is_limited = end.flow.is_limited() && byte_count > 0;
  const Duration link_delay =
      network_.enqueue_segment(*end.machine, *ends_[get_peer(sender)].machine, byte_count) +
      (is_limited ? end.flow.add_packet(byte_count, TimePoint(now)) - TimePoint(now) : Duration());
  end.last_arrival_time = std::max(end.last_arrival_time, now + network_.draw_delay() + link_delay);
  simulation_.schedule_event(
      end.last_arrival_time - now,
      [self = shared_from_this(), sender, byte_count, is_limited, position = end.sent] {
        End& source = self->ends_[sender];
        if (is_limited) {
          source.flow.record_arrival();
          if (source.window_full) {
            self->notify_observer(sender);
          }
        }
        source.propagated = {std::min(position.byte_count, source.sent.byte_count),
                             position.terminator};
        source.has_full_size_packet |= byte_count >= full_size_packet_bytes;
        // After a timeout, the congestion window has no room for a new segment.
        if (source.retransmission_timeout <= tcp_retransmission_timeout) {
          self->deliver_segments(sender);
        }
      });
}

void Connection::deliver_segments(Side sender) {
  End& end = ends_[sender];
  const Side receiver = get_peer(sender);
  if (is_blocked(sender) ||
      network_.draw_loss(*end.machine, *ends_[receiver].machine, end.has_full_size_packet)) {
    if (end.retransmission_timeout == Duration()) {
      start_retransmission_timer(sender, tcp_retransmission_timeout);
    }
    return;
  }
  end.retransmission_timeout = {};
  end.has_full_size_packet = false;
  ++end.delivery_count;
  if (end.closed && !ends_[receiver].closed && end.propagated.byte_count > end.arrived.byte_count &&
      simulation_.get_time() > end.last_arrival_time) {
    simulation_.trace_event("{} delivers bytes after their sender closed it", name_);
  }
  end.arrived = end.propagated;
  if (!ends_[receiver].closed) {
    notify_observer(receiver);
  } else if (has_input(receiver) && !end.closed) {
    // Each segment for a closed socket causes a new reset, which waits for no timer.
    ends_[receiver].retransmission_timeout = {};
    ends_[receiver].sent.terminator = Terminator::reset;
    transmit_segment(receiver, 0);
  }
}

void Connection::start_retransmission_timer(Side sender, Duration timeout) {
  ends_[sender].retransmission_timeout = timeout;
  simulation_.schedule_event(timeout, [self = shared_from_this(), sender, timeout,
                                       delivery_count = ends_[sender].delivery_count] {
    const bool is_closed = self->ends_[client].closed && self->ends_[server].closed;
    if (self->ends_[sender].delivery_count == delivery_count && !is_closed) {
      self->start_retransmission_timer(sender, std::min(2 * timeout, max_retransmission_timeout));
      self->deliver_segments(sender);
    }
  });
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
  }
}

void Network::impair_link(const Machine& source, const Machine& destination,
                          const LinkImpairment& impairment) {
  impaired_links_[{&source, &destination}].impairment = impairment;
}

void Network::repair_link(const Machine& source, const Machine& destination) {
  impaired_links_.erase({&source, &destination});
}

Duration Network::enqueue_segment(const Machine& source, const Machine& destination,
                                  size_t byte_count) {
  const auto link = impaired_links_.find({&source, &destination});
  if (link == impaired_links_.end()) {
    return {};
  }
  auto& [impairment, idle_time] = link->second;
  const Duration now = simulation_.get_time();
  idle_time = std::max(idle_time, now);
  if (impairment.bytes_per_second != 0) {
    idle_time += Duration(byte_count * std::nano::den / impairment.bytes_per_second);
  }
  return idle_time - now + impairment.delay;
}

Duration Network::get_impairment_delay(const Machine& first, const Machine& second) const {
  const auto get_delay = [this](const Link& key) {
    const auto link = impaired_links_.find(key);
    const auto limited = limited_links_.find(key);
    return (link != impaired_links_.end() ? get_page_delay(link->second.impairment) : Duration()) +
           (limited != limited_links_.end() ? limited->second.page_delay : Duration());
  };
  return (get_delay({&first, &second}) + get_delay({&second, &first})) / 2;
}

void Network::add_bottleneck(std::span<const Link> links, const LinkLimits& limits) {
  const auto forward = std::make_shared<link_proxy::Bottleneck>(limits);
  const auto backward = std::make_shared<link_proxy::Bottleneck>(limits);
  const bool is_slow = is_severe(
      {.delay = limits.delay, .bytes_per_second = limits.bytes_per_second}, options_.window_bytes);
  for (const auto& [source, destination] : links) {
    for (const bool is_forward : {true, false}) {
      LimitedLink& link =
          limited_links_[is_forward ? Link(source, destination) : Link(destination, source)];
      link.bottlenecks.push_back(is_forward ? forward : backward);
      link.page_delay =
          std::max(link.page_delay, get_page_delay({limits.delay, limits.bytes_per_second}));
      link.is_severe |=
          is_slow || limits.bytes_per_second < options_.min_bottleneck_bytes_per_second;
    }
  }
}

bool Network::has_severe_bottleneck() const {
  return std::ranges::any_of(limited_links_,
                             [](const auto& link) { return link.second.is_severe; });
}

const link_proxy::BottleneckPath& Network::get_bottlenecks(const Machine& source,
                                                           const Machine& destination) const {
  static const link_proxy::BottleneckPath no_bottlenecks;
  const auto link = limited_links_.find({&source, &destination});
  return link != limited_links_.end() ? link->second.bottlenecks : no_bottlenecks;
}

bool Network::draw_loss(const Machine& source, const Machine& destination, bool is_full_size) {
  const auto link = impaired_links_.find({&source, &destination});
  if (link == impaired_links_.end()) {
    return false;
  }
  const LinkImpairment& impairment = link->second.impairment;
  return (is_full_size && impairment.drops_full_size_packets) ||
         simulation_.get_random().draw_index(1000) < impairment.loss_permille;
}

void Network::restore_all_links() {
  cut_links_.clear();
  impaired_links_.clear();
  remove_bottlenecks();
  for (const auto& connection : get_connections()) {
    connection->set_cut(Connection::client, false);
    connection->set_cut(Connection::server, false);
  }
}

bool Network::is_cut(const Machine& source, const Machine& destination) const {
  return std::ranges::find(cut_links_, Link(&source, &destination)) != cut_links_.end();
}

bool Network::are_connected(const Machine& first, const Machine& second) const {
  const auto is_usable = [this](const Machine& source, const Machine& destination) {
    const auto link = impaired_links_.find({&source, &destination});
    return !is_cut(source, destination) &&
           (link == impaired_links_.end() ||
            !is_severe(link->second.impairment, options_.window_bytes));
  };
  return is_usable(first, second) && is_usable(second, first);
}

}  // namespace dyad::sim
