#include "controller/failover/heartbeat_monitor.h"

#include <set>

#include "common/base/log.h"
#include "common/protocol/enclosure_protocol.h"
#include "controller/failover/cache_comparison.h"
#include "controller/failover/partner_paths.h"

namespace dyad {
namespace {

constexpr Duration probe_interval = 1ms;
// The tag and the length of a protobuf field.
constexpr size_t padding_overhead_bytes = 4;

}  // namespace

std::string encode_mailbox_report(wire::ControllerReport report) {
  const std::set<HostId> iscsi_host_ids =
      select_live_iscsi_hosts(report, [](const wire::HostPath&) { return false; });
  report.mutable_iscsi_hosts()->mutable_host_ids()->Assign(iscsi_host_ids.begin(),
                                                           iscsi_host_ids.end());
  report.clear_host_paths();
  if (report.has_conversion()) {
    report.mutable_conversion()->clear_measured_volume_ids();
    report.mutable_conversion()->clear_written_bytes();
  }
  if (report.has_store()) {
    report.mutable_store()->clear_partitions();
  }
  constexpr size_t padded_bytes = enclosure::max_heartbeat_payload_bytes - padding_overhead_bytes;
  // Beyond some hundred volumes with dirty data, only a session carries all the evidence.
  while (report.cache_evidence().volume_ids_size() > 0 && report.ByteSizeLong() > padded_bytes) {
    wire::CacheEvidence& evidence = *report.mutable_cache_evidence();
    const int entry_count = evidence.volume_ids_size() * 7 / 8;
    evidence.mutable_volume_ids()->Truncate(entry_count);
    evidence.mutable_required_lsns()->Truncate(entry_count);
    if (entry_count > 0) {
      evidence.set_volume_ids(entry_count - 1, truncated_evidence_id);
    }
  }
  if (report.ByteSizeLong() > padded_bytes) {
    report.clear_relayed_outcomes();
  }
  const size_t padding_bytes = padded_bytes - std::min(padded_bytes, report.ByteSizeLong());
  report.mutable_padding()->resize(padding_bytes);
  return report.SerializeAsString();
}

HeartbeatMonitor::HeartbeatMonitor(Reactor& reactor, const EnclosureAccess& access,
                                   FailureDetector& detector, Callback<Heartbeat()> make_heartbeat,
                                   Callback<void()> on_change,
                                   Callback<void(const HeartbeatReply&)> on_reply)
    : reactor_(reactor),
      client_(reactor, access),
      detector_(detector),
      make_heartbeat_(std::move(make_heartbeat)),
      on_change_(std::move(on_change)),
      on_reply_(std::move(on_reply)),
      probe_timer_(reactor.create_timer([this] { exchange_heartbeat(); })) {}

void HeartbeatMonitor::tick() {
  if (!is_exchanging_) {
    uncounted_silence_ = detector_.get_timeouts().tick_interval;
    exchange_heartbeat();
  }
}

void HeartbeatMonitor::probe_mailbox(uint32_t repeat_count) {
  pending_probe_count_ = std::max(pending_probe_count_, repeat_count + 1);
  exchange_heartbeat();
}

void HeartbeatMonitor::exchange_heartbeat() {
  if (!std::exchange(is_exchanging_, true)) {
    pending_probe_count_ -= pending_probe_count_ > 0 ? 1 : 0;
    send_time_ = reactor_.get_time();
    client_.exchange_heartbeat(
        make_heartbeat_(), [this](const StatusOr<HeartbeatReply>& reply) { receive_reply(reply); });
  }
}

void HeartbeatMonitor::receive_reply(const StatusOr<HeartbeatReply>& reply) {
  is_exchanging_ = false;
  const bool follows_failure = std::exchange(has_failed_, !reply.ok());
  has_reconnected_ |= follows_failure;
  if (!reply.ok()) {
    detector_.record_heartbeat_failure();
    return;
  }
  if (std::exchange(enclosure_boot_id_, reply->enclosure_boot_id) != reply->enclosure_boot_id) {
    restarted_boot_id_ = enclosure_boot_id_;
  } else if (follows_failure) {
    restarted_boot_id_ = 0;
  }
  const auto summarize = [this] {
    return std::tuple(detector_.is_enclosure_reachable(), generation_,
                      detector_.get_live_partner_boot_id(), detector_.has_partner_stalled());
  };
  const auto previous_summary = summarize();
  if (!detector_.is_enclosure_reachable()) {
    log_info("the enclosure is reachable");
  }
  generation_ = reply->generation;
  detector_.record_heartbeat_reply(read_mailbox(reply->partner),
                                   std::exchange(uncounted_silence_, {}),
                                   reactor_.get_time() - send_time_);
  on_reply_(*reply);

  if (pending_probe_count_ > 0) {
    probe_timer_->start(probe_interval);
  }
  if (summarize() != previous_summary) {
    on_change_();
  }
}

MailboxSample HeartbeatMonitor::read_mailbox(const Mailbox& mailbox) {
  if (mailbox.boot_id != 0 && !partner_report_.ParseFromString(mailbox.payload)) {
    partner_report_.Clear();
  }
  partner_report_.clear_padding();
  MailboxSample sample{
      .boot_id = mailbox.boot_id,
      .heartbeat_count = mailbox.heartbeat_count,
      .is_disconnected = mailbox.disconnected,
      .lacks_drive_connection = partner_report_.lacks_drive_connection(),
      .reports_slow_mirror_link = partner_report_.failed_part() == wire::SLOW_MIRROR_LINK,
      .network = {.enclosure_delay = 1us * partner_report_.enclosure_delay_us(),
                  .is_enclosure_link_busy = partner_report_.is_enclosure_link_busy(),
                  .are_links_busy = partner_report_.are_links_busy()}};
  if (const uint32_t delay_us = partner_report_.io_thread_delay_us(); delay_us != 0) {
    sample.thread_delay = std::chrono::microseconds(delay_us);
  }
  return sample;
}

}  // namespace dyad
