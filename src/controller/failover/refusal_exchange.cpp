#include "controller/failover/refusal_exchange.h"

#include "common/protocol/enclosure_codec.h"
#include "enclosure/client/enclosure_witness.h"

namespace dyad {
namespace {

// A running partner reconnects every 100 ms, and posts its refusal in its next tick.
constexpr Duration partner_refusal_timeout = 500ms;

}  // namespace

void RefusalExchange::post_refusal() {
  const std::optional<BootId> boot_id = access_.witness->find_old_store_boot_id();
  if (!boot_id) {
    notified_boot_id_.reset();
    client_.reset();
  }
  if (boot_id == notified_boot_id_ || client_) {
    return;
  }
  wire::ControllerReport report;
  report.set_boot_id(access_.boot_id);
  StorePosition position = update_confirmed_position();
  // A position has no checkpoints, but a store that lacks one also lacks the next generation.
  position.generation += access_.witness->lacks_only_checkpoint() ? 1 : 0;
  enclosure::encode_position(position, *report.mutable_required_store_position());
  EnclosureAccess access = access_;
  access.witness.reset();
  client_.emplace(reactor_, access);
  client_->exchange_heartbeat({.payload = report.SerializeAsString()},
                              [this, boot_id](const StatusOr<HeartbeatReply>& reply) {
                                notified_boot_id_ = reply.ok() ? boot_id : std::nullopt;
                                client_.reset();
                              });
}

// post_refusal sends only a boot ID and a position. A boot adds its refusal to its full report.
bool RefusalExchange::is_boot_refusal(const wire::ControllerReport& report) {
  return report.has_required_store_position() && report.has_firmware();
}

Status RefusalExchange::check_partner_report(const wire::ControllerReport& report) const {
  if (!report.has_required_store_position()) {
    return {};
  }
  const StorePosition required = enclosure::decode_position(report.required_store_position());
  // Each commit after a served position has a higher count, so this refusal shows none to be lost.
  const auto is_superseded_by = [&](const StorePosition& served) {
    return required.run_id != 0 && served.run_id != 0 &&
           required.commit_count <= served.commit_count;
  };
  if (is_boot_refusal(report) && (is_superseded_by(served_position_) ||
                                  (holds_volume_ && is_superseded_by(usable_position_)))) {
    return {};
  }
  return access_.witness->verify_stored_position(required);
}

// The first process needs no delay: a boot holds no volume, and waits before its first transaction.
void RefusalExchange::note_unrefused_reply(const HeartbeatReply& reply) {
  const TimePoint now = reactor_.get_time();
  if (enclosure_boot_id_ && enclosure_boot_id_ != reply.enclosure_boot_id) {
    refusal_deadline_ = now + partner_refusal_timeout;
  }
  enclosure_boot_id_ = reply.enclosure_boot_id;
  if (reply.partner.boot_id != 0 || now >= refusal_deadline_) {
    access_.witness->confirm_process(reply.enclosure_boot_id);
    usable_position_ = confirmed_position_;
  }
}

bool RefusalExchange::is_awaiting_partner() const {
  return enclosure_boot_id_ && !access_.witness->is_process_usable(*enclosure_boot_id_);
}

void RefusalExchange::add_boot_refusal(wire::ControllerReport& report) const {
  if (required_position_) {
    enclosure::encode_position(*required_position_, *report.mutable_required_store_position());
  }
}

// After a pause, the last reply can be from a process that a shard has since seen replaced.
void RefusalExchange::confirm_enclosure() {
  if (const auto position =
          access_.witness->find_process_position(enclosure_boot_id_.value_or(0))) {
    confirmed_run_id_ = position->run_id;
  }
}

const StorePosition& RefusalExchange::update_confirmed_position() {
  // File version 1 has no runs.
  if (const StorePosition position = access_.witness->get_known_position();
      position.run_id == confirmed_run_id_ || position.run_id == 0) {
    confirmed_position_ = position;
  }
  return confirmed_position_;
}

}  // namespace dyad
