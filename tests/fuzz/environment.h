// One simulated process that holds both the code under test and its scripted peers.
#pragma once

#include <deque>
#include <functional>

#include "common/base/check.h"
#include "common/link/channel_acceptor.h"
#include "fuzz/input.h"
#include "sim/runtime/process.h"

namespace dyad::fuzz {

constexpr const char* array_secret = "fuzz-secret";

// Declare it before the objects that use its reactor, and run it only while they all exist.
class Environment {
 public:
  Environment();

  sim::Process& get_process() { return process_; }
  Reactor& get_reactor() { return process_.get_reactor(0); }
  Endpoint allocate_endpoint() { return {process_.get_machine().address, ++last_port_}; }

  // Returns false if `timeout` of simulated time passes first.
  bool run_until(const std::function<bool()>& predicate, Duration timeout = 10s);
  void run_for(Duration duration);

 private:
  sim::Simulation simulation_;
  sim::Network network_{simulation_, {.max_delay = 20us, .short_read_percent = 10}};
  sim::Process process_{network_, network_.add_machine("fuzz", 1h), {}};
  uint16_t last_port_ = 1000;
};

// Long enough for a message and its reply.
constexpr Duration round_trip_duration = 500us;

struct StreamPeer final : StreamHandler {
  size_t on_receive(Bytes input) override {
    received += view_text(input);
    return input.size();
  }
  void on_close(const Status& /*cause*/) override { stream.reset(); }
  void send_bytes(std::string_view bytes) const;

  std::unique_ptr<Stream> stream;  // Null once closed.
  std::string received;
};

struct ChannelPeer final : ChannelHandler {
  using Message = std::pair<uint16_t, std::string>;

  void on_open() override { is_open = true; }
  Status on_message(uint16_t type, Bytes body) override;
  void on_close(const Status& /*cause*/) override { is_open = false; }

  void adopt_channel(Reactor& reactor, DetachedChannel detached);
  // Opens a mirror channel, and returns its other end.
  DetachedChannel open_mirror_channel(Environment& environment);

  template <typename Type>
  void send_mutated(Input& input, Type type, std::string body) {
    const uint16_t mutated_type = input.mutate_number(static_cast<uint16_t>(type));
    if (is_open) {
      channel->send_message(mutated_type, view_bytes(input.mutate_message(std::move(body))));
    }
  }

  std::unique_ptr<Channel> channel;
  std::deque<Message> received;
  bool is_open = false;
};

ChannelOptions make_channel_options(LinkService service, const LinkIdentity& identity = {});

}  // namespace dyad::fuzz
