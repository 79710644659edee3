#include "fuzz/environment.h"

#include <cstdlib>

namespace dyad::fuzz {
namespace {

// A run that needs more events is in a livelock.
constexpr uint64_t max_event_count = 1'000'000;

sim::TraceLevel get_trace_level() {
  // NOLINTNEXTLINE(concurrency-mt-unsafe)
  const bool is_enabled = std::getenv("DYAD_FUZZ_TRACE") != nullptr;
  return is_enabled ? sim::TraceLevel::events : sim::TraceLevel::none;
}

}  // namespace

Environment::Environment() : simulation_(1, get_trace_level()) {}

bool Environment::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const Duration deadline = simulation_.get_time() + timeout;
  process_.get_reactor(0).wake();
  while (!predicate()) {
    CHECK(simulation_.get_event_count() < max_event_count);
    if (!simulation_.run_next_event(deadline)) {
      return false;
    }
    CHECK(simulation_.get_verdict().ok());
  }
  return true;
}

void Environment::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

void StreamPeer::send_bytes(std::string_view bytes) const {
  if (stream != nullptr) {
    stream->write(view_bytes(bytes));
  }
}

Status ChannelPeer::on_message(uint16_t type, Bytes body) {
  received.emplace_back(type, view_text(body));
  return {};
}

void ChannelPeer::adopt_channel(Reactor& reactor, DetachedChannel detached) {
  channel = Channel::adopt(reactor, std::move(detached), *this);
  is_open = true;
}

DetachedChannel ChannelPeer::open_mirror_channel(Environment& environment) {
  const Endpoint endpoint = environment.allocate_endpoint();
  const ChannelOptions options = make_channel_options(LinkService::mirror);
  DetachedChannel other_end;
  const auto acceptor =
      ChannelAcceptor::listen(environment.get_reactor(), endpoint, options,
                              [&](DetachedChannel accepted) { other_end = std::move(accepted); });
  channel = Channel::connect(environment.get_reactor(), endpoint, options, *this);
  CHECK(environment.run_until([&] { return is_open && other_end.socket != nullptr; }));
  return other_end;
}

ChannelOptions make_channel_options(LinkService service, const LinkIdentity& identity) {
  const bool is_mirror = service == LinkService::mirror;
  return {.service = service,
          .secret = array_secret,
          .versions = is_mirror ? mirror_protocol_versions : enclosure_protocol_versions,
          .identity = identity,
          .max_body_bytes = mib};
}

}  // namespace dyad::fuzz
