#include "controller/frontend/iscsi/login.h"

#include <utility>

#include "common/config/names.h"
#include "controller/frontend/iscsi/target_limits.h"

namespace dyad::iscsi {
namespace {

constexpr uint8_t current_stage_bits = 0x0C;
constexpr uint8_t next_stage_bits = 0x03;

template <typename... Args>
LoginRefusal make_refusal(LoginStatus status, fmt::format_string<Args...> format, Args&&... args) {
  return {status, fmt::format(format, std::forward<Args>(args)...)};
}

}  // namespace

void LoginResponse::set_refusal(LoginStatus status) {
  header.flags = 0;
  header.data_sn = static_cast<uint32_t>(status) << 16;
  text.clear();
}

bool LoginResult::matches_catalog(const Catalog& catalog) const {
  const CatalogHost* host = catalog.find_host_by_iqn(host_iqn);
  return host == nullptr
             ? host_id == 0
             : host->id == host_id && host->chap == chap && host->mutual_chap == mutual_chap;
}

std::optional<LoginRefusal> Login::handle_request(const Pdu& request, const Catalog& catalog,
                                                  LoginResponse& response) {
  const RequestHeader& header = request.header;
  response.header = {.opcode = Opcode::login_response,
                     .flags = static_cast<uint8_t>(header.flags & current_stage_bits),
                     .lun = header.lun,
                     .task_tag = header.task_tag,
                     .stat_sn = stat_sn_++,
                     .exp_cmd_sn = header.cmd_sn,
                     .max_cmd_sn = header.cmd_sn + max_queue_depth - 1};
  if (auto refusal = accept_header(header)) {
    return refusal;
  }
  received_bytes_ += request.total_bytes;
  if (received_bytes_ > max_login_bytes) {
    return make_refusal(LoginStatus::initiator_error, "the requests exceed max_login_bytes={}",
                        max_login_bytes);
  }
  pending_text_ += view_text(request.data);
  if (header.has_flag(flag_continue)) {
    return std::nullopt;
  }
  if (auto refusal = handle_text(catalog, response.text)) {
    return refusal;
  }
  if (header.has_flag(flag_final) && authenticator_->is_authenticated()) {
    response.header.flags |= header.flags & (flag_final | next_stage_bits);
    stage_ = static_cast<Stage>(header.flags & next_stage_bits);
  }
  return std::nullopt;
}

std::optional<LoginRefusal> Login::accept_header(const RequestHeader& header) {
  const auto current = static_cast<Stage>((header.flags & current_stage_bits) >> 2);
  const auto next = static_cast<Stage>(header.flags & next_stage_bits);
  if (header.min_version != 0) {
    return make_refusal(LoginStatus::unsupported_version, "Version-min={} is not 0",
                        header.min_version);
  }
  if (const uint64_t tsih = header.lun & 0xFFFF; tsih != 0) {
    return make_refusal(LoginStatus::no_such_session,
                        "TSIH={} is not 0: a session has one connection", tsih);
  }
  const bool is_valid_transit =
      next > current && next != Stage::reserved && !header.has_flag(flag_continue);
  if (current > Stage::operational || current != stage_.value_or(current) ||
      (header.has_flag(flag_final) && !is_valid_transit)) {
    return make_refusal(LoginStatus::initiator_error, "flags={:#x} name an invalid stage",
                        header.flags);
  }
  stage_ = current;
  result_.isid = header.lun >> 16;
  return std::nullopt;
}

std::optional<LoginRefusal> Login::handle_text(const Catalog& catalog, std::string& reply) {
  StatusOr<TextKeys> keys = parse_text(std::exchange(pending_text_, {}));
  if (!keys.ok()) {
    return make_refusal(LoginStatus::initiator_error, "{}", get_message(keys.status()));
  }
  if (!authenticator_) {
    if (auto refusal = identify_host(*keys, catalog)) {
      return refusal;
    }
    if (!result_.is_discovery) {
      append_key(reply, "TargetPortalGroupTag", std::to_string(portal_group_tag_));
    }
  }
  // Some initiators repeat these in every request. Only the first values count.
  for (const char* key : {"InitiatorAlias", "InitiatorName", "SessionType", "TargetName"}) {
    take_key(*keys, key);
  }

  if (stage_ == Stage::security) {
    if (const Status status = authenticator_->handle_keys(*keys, reply); !status.ok()) {
      return make_refusal(LoginStatus::authentication_failure, "{}", get_message(status));
    }
  } else if (!authenticator_->is_authenticated()) {
    return make_refusal(LoginStatus::authentication_failure, "the host must use CHAP");
  } else if (!std::exchange(has_declared_segment_limit_, true)) {
    append_key(reply, "MaxRecvDataSegmentLength", std::to_string(max_segment_bytes));
  }
  for (const auto& [key, value] : *keys) {
    negotiate_key(key, value, result_.parameters, reply);
  }
  if (reply.size() > max_login_segment_bytes) {
    return make_refusal(LoginStatus::initiator_error, "the answers to {} keys exceed {} bytes",
                        keys->size(), max_login_segment_bytes);
  }
  return std::nullopt;
}

std::optional<LoginRefusal> Login::identify_host(TextKeys& keys, const Catalog& catalog) {
  result_.host_iqn = take_key(keys, "InitiatorName").value_or("");
  const std::string session_type = take_key(keys, "SessionType").value_or("Normal");
  const std::string target_name = take_key(keys, "TargetName").value_or("");
  result_.is_discovery = session_type == "Discovery";
  if (!result_.is_discovery && session_type != "Normal") {
    return make_refusal(LoginStatus::unsupported_session_type, "unknown SessionType {}",
                        quote_text(session_type));
  }
  if (result_.host_iqn.empty() || (!result_.is_discovery && target_name.empty())) {
    return make_refusal(LoginStatus::missing_parameter, "InitiatorName or TargetName is missing");
  }
  const CatalogHost* host = catalog.find_host_by_iqn(result_.host_iqn);
  if (host == nullptr) {
    return make_refusal(LoginStatus::authorization_failure, "unknown host IQN");
  }
  result_.host_id = host->id;
  result_.parameters.skips_relogin_delay = host->skips_relogin_delay;
  result_.chap = host->chap;
  result_.mutual_chap = host->mutual_chap;
  if (!result_.is_discovery && !is_same_iqn(target_name, catalog.iqn)) {
    return make_refusal(LoginStatus::target_not_found, "unknown TargetName {}",
                        quote_text(target_name));
  }
  authenticator_.emplace(reactor_, *host);
  return std::nullopt;
}

}  // namespace dyad::iscsi
