#include "controller/datapath/mirror/mirror_session.h"

#include "common/base/check.h"
#include "common/base/log.h"
#include "common/link/protobuf_message.h"
#include "common/protocol/mirror_messages.h"

namespace dyad {

MirrorSession::MirrorSession(Reactor& reactor, const SessionPeer& peer, DetachedChannel channel,
                             Callback<void()> on_change)
    : reactor_(reactor),
      peer_(peer),
      channel_(Channel::adopt(reactor, std::move(channel), *this)),
      on_change_(std::move(on_change)) {}

void MirrorSession::close(const Status& cause) {
  if (is_open()) {
    log_warning("mirror session closed: {}", get_message(cause));
    close_cause_ = cause;
    channel_.reset();
    on_change_();
  }
}

Duration MirrorSession::measure_delay(bool is_needed) {
  const TimePoint now = reactor_.get_time();
  if (!delay_probe_.is_pending()) {
    if (is_needed && is_open()) {
      delay_probe_.start_probe(now);
      probe_generation([this](uint64_t) { delay_probe_.finish_probe(reactor_.get_time()); });
    } else {
      delay_probe_.reset();
    }
  }
  return delay_probe_.get_delay(now);
}

void MirrorSession::check_invariants() const {
  DCHECK_EQ(is_open(), close_cause_.ok());
  DCHECK_LE(last_message_time_, reactor_.get_time());
}

void MirrorSession::announce_generation(uint64_t generation) {
  generation_ = generation;
  if (is_open()) {
    channel_->send_message(static_cast<uint16_t>(SessionMessage::heartbeat),
                           view_struct(generation));
  }
}

void MirrorSession::send_report(const wire::ControllerReport& report) {
  if (is_open()) {
    send_protobuf(*channel_, static_cast<uint16_t>(SessionMessage::report), report);
  }
}

void MirrorSession::send_version_message(const wire::VersionMessage& message) {
  if (is_open()) {
    send_protobuf(*channel_, static_cast<uint16_t>(SessionMessage::version), message);
  }
}

void MirrorSession::probe_generation(Callback<void(uint64_t)> on_reply) {
  probe_callbacks_.push_back(std::move(on_reply));
  channel_->send_message(static_cast<uint16_t>(SessionMessage::generation_probe), {});
}

Status MirrorSession::on_message(uint16_t type, Bytes body) {
  last_message_time_ = reactor_.get_time();
  bool is_changed = false;
  if (type == static_cast<uint16_t>(SessionMessage::heartbeat) && body.size() == sizeof(uint64_t)) {
    const uint64_t generation = *take_struct<uint64_t>(body);
    is_changed = std::exchange(partner_generation_, generation) != generation;
  } else if (type == static_cast<uint16_t>(SessionMessage::report)) {
    ASSIGN_OR_RETURN(auto report, parse_protobuf<wire::ControllerReport>(body));
    is_changed = !report_ || report_->applied_generation() != report.applied_generation() ||
                 report_->assigned_generation() != report.assigned_generation() ||
                 report_->host_path_count() != report.host_path_count() ||
                 report_->needs_precedence() != report.needs_precedence();
    report_ = std::move(report);
  } else if (type == static_cast<uint16_t>(SessionMessage::generation_probe) && body.empty()) {
    channel_->send_message(static_cast<uint16_t>(SessionMessage::generation_reply),
                           view_struct(generation_));
  } else if (type == static_cast<uint16_t>(SessionMessage::generation_reply) &&
             body.size() == sizeof(uint64_t) && !probe_callbacks_.empty()) {
    probe_callbacks_.front()(*take_struct<uint64_t>(body));
    probe_callbacks_.pop_front();
  } else if (type == static_cast<uint16_t>(SessionMessage::version) && version_handler_) {
    ASSIGN_OR_RETURN(const auto message, parse_protobuf<wire::VersionMessage>(body));
    RETURN_IF_ERROR(version_handler_(message));
  } else {
    return make_input_error("invalid session message: type={} body_bytes={}", type, body.size());
  }
  if (is_changed) {
    on_change_();
  }
  return {};
}

}  // namespace dyad
