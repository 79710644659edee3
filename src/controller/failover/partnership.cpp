#include "controller/failover/partnership.h"

#include "common/base/check.h"
#include "common/base/log.h"
#include "controller/failover/array_state.h"

namespace dyad {
namespace {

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
                         ShardSet& shards, FailureDetector& detector,
                         std::function<void()> on_change)
    : reactor_(reactor),
      slot_(options.access.slot),
      detector_(detector),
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

void Partnership::tick(const wire::ArrayConfig& config, bool is_partner_ready) {
  DEBUG_ONLY(check_invariants());
  if (session_ == nullptr) {
    if (slot_ == Slot::a && is_partner_ready && !is_delaying_rejoin()) {
      connector_.dial(
          *parse_endpoint(get_slot_config(config, Slot::b).mirror_port().advertised_address()));
    }
    return;
  }
  session_->send_heartbeat();
  // Only an unproven side sends full-size probes, and this one may have rebooted since the failure.
  const Duration proof_duration = std::max(
      backoff_.get_proof_duration(),
      detector_.does_partner_suspect_link() ? RejoinBackoff::min_proof_duration : Duration());
  if (!is_proven_ && session_->is_open() && detector_.is_session_usable() &&
      detector_.get_healthy_duration() >= proof_duration) {
    is_proven_ = true;
    failed_part_ = wire::NO_FAILED_PART;
    shards_.mark_links_proven();
  }
}

bool Partnership::is_stable() const {
  return session_ != nullptr && reactor_.get_time() - change_time_ >= backoff_.get_failback_delay();
}

bool Partnership::is_delaying_rejoin() const {
  return session_ == nullptr && reactor_.get_time() - change_time_ < backoff_.get_rejoin_delay();
}

bool Partnership::end_closed_session() {
  if (session_ == nullptr || session_->is_open()) {
    return false;
  }
  session_.reset();
  change_time_ = reactor_.get_time();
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
                                                 handle_session_close();
                                               }
                                               on_change_();
                                             });
  connected->channels.pop_back();
  detector_.record_session_start();
  shards_.open_links(std::move(connected->channels), peer.session_id);
  change_time_ = reactor_.get_time();
  return true;
}

void Partnership::handle_session_close() {
  shards_.close_links();
  const wire::FailedPart failed_part = detector_.record_session_end();
  // A starved joiner opens its side of a session late, which looks like a silent link.
  const bool is_symptom =
      failed_part_ == wire::PARTNER_IO_THREAD && failed_part == wire::SILENT_MIRROR_LINK;
  if (failed_part != wire::NO_FAILED_PART && !is_symptom) {
    failed_part_ = failed_part;
  }
  backoff_.record_session_end(reactor_.get_time() - change_time_, failed_part,
                              std::exchange(is_proven_, false));
}

void Partnership::check_invariants() const {
  DCHECK(session_ != nullptr || !is_proven_);
  DCHECK_LE(change_time_, reactor_.get_time());
  DCHECK_EQ(get_session_id() != 0, session_ != nullptr);
  if (session_ != nullptr) {
    session_->check_invariants();
  }
}

}  // namespace dyad
