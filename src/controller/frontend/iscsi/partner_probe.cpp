#include "controller/frontend/iscsi/partner_probe.h"

#include "common/base/log.h"
#include "controller/frontend/iscsi/target_limits.h"

namespace dyad::iscsi {
namespace {

// Each attempt has this long for its answer.
constexpr Duration partner_probe_interval = 2 * login_confirmation_timeout;

// The first request of a discovery session, in the security stage (RFC 7143, section 11.12).
void write_probe_login(Stream& stream, const std::string& array_iqn) {
  constexpr uint64_t random_format_isid = uint64_t{0x80} << 56;
  std::string text;
  append_key(text, "InitiatorName", array_iqn + ":partner-probe");
  append_key(text, "SessionType", "Discovery");
  append_key(text, "AuthMethod", "None");
  const RequestHeader header{
      .opcode_byte = opcode_immediate | static_cast<uint8_t>(Opcode::login_request),
      .flags = 0,
      .lun = random_format_isid};
  write_pdu(stream, {}, view_struct(header), view_bytes(text));
}

}  // namespace

PartnerProbe::PartnerProbe(Reactor& reactor, Slot partner_slot, Callback<void()> on_found)
    : reactor_(reactor),
      partner_slot_(partner_slot),
      on_found_(std::move(on_found)),
      attempt_timer_(reactor.create_timer([this] { start_attempts(); })) {}

void PartnerProbe::update_catalog(std::shared_ptr<const Catalog> catalog) {
  catalog_ = std::move(catalog);
  if (!catalog_->is_last_controller) {
    has_found_partner_ = false;
    attempt_timer_->cancel();
    attempts_.clear();
  } else if (!has_found_partner_ && !attempt_timer_->is_pending()) {
    attempt_timer_->start(partner_probe_interval);
  }
}

void PartnerProbe::start_attempts() {
  attempts_.clear();
  for (const auto& [port_index, portal] : catalog_->iscsi_portals[to_index(partner_slot_)]) {
    Attempt& attempt = attempts_.emplace_back(*this);
    attempt.stream = reactor_.connect(portal, attempt);
    write_probe_login(*attempt.stream, catalog_->iqn);
  }
  attempt_timer_->start(partner_probe_interval);
}

size_t PartnerProbe::Attempt::on_receive(Bytes input) {
  const auto response = take_struct<ResponseHeader>(input);
  if (!response) {
    return 0;
  }
  stream.reset();
  if (response->opcode == Opcode::login_response &&
      response->data_sn >> 16 == static_cast<uint32_t>(LoginStatus::authorization_failure)) {
    probe.note_serving_partner();
  }
  return header_bytes;
}

void PartnerProbe::note_serving_partner() {
  attempt_timer_->cancel();
  if (!std::exchange(has_found_partner_, true)) {
    log_warning("iscsi: the partner has booted during this isolation, and answers at its portal");
    on_found_();
  }
}

}  // namespace dyad::iscsi
