#include "controller/failover/partnership.h"

#include "common/base/check.h"
#include "common/base/log.h"
#include "controller/failover/array_state.h"

namespace dyad {
namespace {

// A session that ends sooner counts as a flap.
constexpr Duration flap_duration = 2s;
constexpr uint32_t max_flap_count = 5;
constexpr Duration base_rejoin_delay = 25ms;
constexpr Duration base_failback_delay = 100ms;
// Room for a message's header, and for a report with every host's paths.
constexpr uint32_t max_control_bytes = 64 * kib;

ChannelOptions make_channel_options(const ShardOptions& options, CacheId cache_id) {
  return {.service = LinkService::mirror,
          .secret = options.access.secret,
          .versions = options.mirror_protocols,
          .identity = {.slot = options.access.slot,
                       .boot_id = options.access.boot_id,
                       .cache_id = cache_id},
          .max_body_bytes = options.transfer_limit_bytes + max_control_bytes};
}

}  // namespace

Partnership::Partnership(Reactor& reactor, const ShardOptions& options, CacheId cache_id,
                         ShardSet& shards, std::function<void()> on_change)
    : reactor_(reactor),
      slot_(options.access.slot),
      failure_timeout_(options.failure_timeout),
      shards_(shards),
      on_change_(std::move(on_change)),
      connector_(reactor, make_channel_options(options, cache_id), options.shard_count,
                 [this] {
                   if (session_ != nullptr) {
                     session_->close(
                         make_error(StatusCode::kUnavailable, "the partner opened a new session"));
                   }
                   on_change_();
                 }),
      change_time_(reactor.get_time()) {}

Status Partnership::listen(const wire::ArrayConfig& config) {
  return slot_ == Slot::b ? connector_.listen(*parse_endpoint(
                                get_slot_config(config, Slot::b).mirror_port().listen_address()))
                          : Status();
}

void Partnership::tick(Duration elapsed, const wire::ArrayConfig& config, bool is_partner_serving) {
  DEBUG_ONLY(check_invariants());
  if (session_ != nullptr) {
    session_->tick(elapsed, failure_timeout_);
  } else if (slot_ == Slot::a && is_partner_serving &&
             reactor_.get_time() - change_time_ >= get_backoff(base_rejoin_delay)) {
    connector_.dial(
        *parse_endpoint(get_slot_config(config, Slot::b).mirror_port().advertised_address()));
  }
}

bool Partnership::is_stable() const {
  return session_ != nullptr &&
         reactor_.get_time() - change_time_ >= get_backoff(base_failback_delay);
}

bool Partnership::end_closed_session() {
  if (session_ == nullptr || session_->is_open()) {
    return false;
  }
  session_.reset();
  const TimePoint now = reactor_.get_time();
  flap_count_ = now - std::exchange(change_time_, now) < flap_duration
                    ? std::min(flap_count_ + 1, max_flap_count)
                    : 0;
  return true;
}

bool Partnership::begin_connected_session() {
  auto connected = session_ == nullptr ? connector_.take_channels() : std::nullopt;
  if (!connected) {
    return false;
  }
  const SessionPeer& peer = connected->peer;
  log_info("mirror session opened: protocol={} cache_id={:016x}", peer.protocol_version,
           peer.cache_id);
  session_ = std::make_unique<MirrorSession>(reactor_, peer, std::move(connected->channels.back()),
                                             [this] {
                                               if (!session_->is_open()) {
                                                 shards_.close_links();
                                               }
                                               on_change_();
                                             });
  connected->channels.pop_back();
  shards_.open_links(std::move(connected->channels), peer.session_id);
  change_time_ = reactor_.get_time();
  return true;
}

Duration Partnership::get_backoff(Duration base) const {
  return flap_count_ == 0 ? Duration() : base * (1 << (flap_count_ - 1));
}

void Partnership::check_invariants() const {
  DCHECK_LE(flap_count_, max_flap_count);
  DCHECK_LE(change_time_, reactor_.get_time());
  DCHECK_EQ(get_session_id() != 0, session_ != nullptr);
}

}  // namespace dyad
