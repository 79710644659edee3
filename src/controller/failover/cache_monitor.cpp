#include "controller/failover/cache_monitor.h"

#include "common/base/check.h"
#include "common/base/log.h"

namespace dyad {
namespace {

// A copy of the cache file passes a boot's check if it has the enclosure's durable sequence. This
// bounds the acknowledged writes that such a copy can lack.
constexpr Duration max_durable_sequence_age = 2500ms;

}  // namespace

void CacheMonitor::tick(Duration interval) {
  max_unstored_tick_count_ = max_durable_sequence_age / interval;
  if (unstored_tick_sequences_.size() > max_unstored_tick_count_) {
    unstored_tick_sequences_.pop_front();
  }
  unstored_tick_sequences_.push_back(file_.advance_sequence());
  update_write_permission();
  DEBUG_ONLY(check_invariants());
  exit_if_invalid();
}

void CacheMonitor::fill_heartbeat(Heartbeat& heartbeat) {
  if (sent_sequence_ == 0 || sent_sequence_ == file_.get_sequence()) {
    file_.advance_sequence();
  }
  sent_sequence_ = file_.get_sequence();
  heartbeat.cache_id = get_cache_id();
  heartbeat.cache_sequence = sent_sequence_;
}

void CacheMonitor::receive_reply(const HeartbeatReply& reply) {
  if (sent_sequence_ == 0) {
    return;
  }
  if (const Status status = check_sequence_is_newest(sent_sequence_, reply.max_cache_sequence);
      !status.ok()) {
    invalidate_cache(status);
    return;
  }
  durable_sequence_ = std::clamp(reply.durable_cache_sequence.value_or(sent_sequence_),
                                 durable_sequence_, sent_sequence_);
  update_write_permission();
}

void CacheMonitor::invalidate_cache(const Status& cause) {
  file_.get_header().invalidate(get_message(cause));
  exit_if_invalid();
}

void CacheMonitor::update_write_permission() {
  std::erase_if(unstored_tick_sequences_,
                [this](uint64_t sequence) { return sequence <= durable_sequence_; });
  const bool accepts_writes = unstored_tick_sequences_.size() <= max_unstored_tick_count_;
  if (accepts_writes == file_.get_header().accepts_writes()) {
    return;
  }
  file_.get_header().set_accepts_writes(accepts_writes);
  if (accepts_writes) {
    log_info("writes resume: the enclosure has stored the cache's sequence");
  } else {
    log_warning("writes wait: the enclosure has not stored the cache's sequence for {:.0f} ms",
                to_milliseconds(max_durable_sequence_age));
  }
}

void CacheMonitor::exit_if_invalid() {
  if (!file_.get_header().is_valid()) {
    on_exit_(make_error(StatusCode::kAborted, "the cache file must be replaced"));
  }
}

void CacheMonitor::check_invariants() const {
  DCHECK_LE(sent_sequence_, file_.get_sequence());
  DCHECK_LE(durable_sequence_, file_.get_sequence());
  file_.get_header().check_invariants();
}

}  // namespace dyad
