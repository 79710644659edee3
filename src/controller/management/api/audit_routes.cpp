#include <nlohmann/json.hpp>

#include "common/config/certificates.h"
#include "common/config/field_checks.h"
#include "controller/management/api/audit_forwarder.h"
#include "controller/management/api/routes.h"
#include "controller/management/api/syslog_client.h"
#include "controller/management/api/syslog_format.h"

namespace dyad::api {
namespace {

StatusOr<AuditQuery> read_audit_query(RequestContext& context) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"after", "before", "limit"}));
  AuditQuery query{.prefers_newest = !fields.contains("after")};
  ASSIGN_OR_RETURN(query.after_sequence, fields.get_number_parameter("after", 0));
  ASSIGN_OR_RETURN(query.before_sequence, fields.get_number_parameter("before", UINT64_MAX));
  ASSIGN_OR_RETURN(const uint64_t limit,
                   fields.get_number_parameter("limit", max_config_audit_entry_count));
  RETURN_IF_ERROR(check_range("limit", limit, 1, max_audit_page_count));
  query.max_count = static_cast<uint32_t>(limit);
  return query;
}

StatusOr<Json> handle_get_audit_log(RequestContext& context, const std::string&) {
  ASSIGN_OR_RETURN(const AuditQuery query, read_audit_query(context));
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  ASSIGN_OR_RETURN(const AuditPage page, read_audit_page(context.get_services(), view, query,
                                                         context.get_request().get_deadline()));
  Json entries = Json::array();
  for (const wire::AuditEntry& entry : page.entries) {
    entries.push_back({{"sequence", entry.sequence()},
                       {"time", format_unix_time(entry.unix_time_ms())},
                       {"token", entry.token_name()},
                       {"client_address", entry.client_address()},
                       {"request", entry.request()},
                       {"critical", !entry.is_routine()}});
  }
  return Json{{"entries", std::move(entries)}, {"has_more", page.has_more}};
}

StatusOr<Json> describe_forwarding(RequestContext& context, const Status& error) {
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  const wire::AuditForwarding& server = view.config->audit_forwarding();
  const uint64_t last_sequence = get_last_audit_sequence(*view.config, *view.records);
  const bool is_enabled = view.config->has_audit_forwarding();
  const bool has_error = is_enabled && !error.ok() && server.forwarded_sequence() < last_sequence;
  return Json{{"syslog", is_enabled ? Json(format_syslog_url(server)) : Json()},
              {"forwarded_sequence", server.forwarded_sequence()},
              {"last_sequence", last_sequence},
              {"error", has_error ? Json(get_message(error)) : Json()}};
}

StatusOr<Json> handle_get_forwarding(RequestContext& context, const std::string&) {
  return describe_forwarding(context, context.get_services().audit_forwarder->get_last_error());
}

StatusOr<wire::AuditForwarding> read_syslog_server(RequestContext& context) {
  ASSIGN_OR_RETURN(const RequestFields fields, context.read_fields({"syslog", "ca"}));
  context.set_audit_fields("");  // The authority's text may include a key.
  ASSIGN_OR_RETURN(const std::string url, fields.get_value<std::string>("syslog"));
  ASSIGN_OR_RETURN(wire::AuditForwarding server, parse_syslog_url(url));
  context.set_audit_fields(" syslog=" + format_syslog_url(server));
  if (fields.contains("ca")) {
    ASSIGN_OR_RETURN(const std::string text, fields.get_value<std::string>("ca"));
    const StatusOr<CertificateChain> anchors = parse_certificates(text);
    RETURN_IF_ERROR(add_context("field 'ca'", anchors.status()));
    server.set_ca_pem(format_pem(*anchors));
    RETURN_IF_ERROR(check_range("ca_bytes", server.ca_pem().size(), 1, max_chain_pem_bytes));
  }
  return server;
}

// A server that is down is accepted, and one with a wrong certificate is not.
StatusOr<Json> handle_start_forwarding(RequestContext& context, const std::string&) {
  constexpr Duration probe_timeout = 1500ms;
  ASSIGN_OR_RETURN(const wire::AuditForwarding server, read_syslog_server(context));
  ASSIGN_OR_RETURN(const ArrayView view, context.get_view());
  SyslogConnection probe(std::chrono::steady_clock::now() + probe_timeout, /*stop_descriptor=*/-1);
  Status outcome = probe.connect_to_server(server, view.config->access());
  outcome = outcome.ok() ? probe.deliver_frames("") : outcome;
  RETURN_IF_ERROR(context.update_config([=](const ArrayView&, wire::ArrayConfig& config) -> Status {
    if (absl::IsFailedPrecondition(outcome)) {
      return make_error(outcome.code(), "{}: {}; check the host's name and --ca-file",
                        format_syslog_url(server), get_message(outcome));
    }
    wire::AuditForwarding& stored = *config.mutable_audit_forwarding();
    if (format_syslog_url(stored) != format_syslog_url(server)) {
      stored = server;
    }
    stored.set_ca_pem(server.ca_pem());
    return {};
  }));
  return describe_forwarding(context, outcome);
}

StatusOr<Json> handle_stop_forwarding(RequestContext& context, const std::string&) {
  RETURN_IF_ERROR(context.read_fields({}).status());
  RETURN_IF_ERROR(context.update_config([](const ArrayView&, wire::ArrayConfig& config) {
    config.clear_audit_forwarding();
    return Status();
  }));
  return describe_forwarding(context, {});
}

constexpr auto audit_routes = std::to_array<Route>({
    {"GET", "/v1/audit", handle_get_audit_log},
    {"GET", "/v1/audit/forwarding", handle_get_forwarding},
    {"POST", "/v1/audit/forwarding", handle_start_forwarding},
    {"DELETE", "/v1/audit/forwarding", handle_stop_forwarding},
});

}  // namespace

std::span<const Route> get_audit_routes() { return audit_routes; }

}  // namespace dyad::api
