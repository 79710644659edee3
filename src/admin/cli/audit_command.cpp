#include "admin/cli/administration_commands.h"
#include "admin/cli/member_table.h"
#include "admin/cli/option_set.h"
#include "common/base/file.h"
#include "common/config/certificates.h"
#include "common/config/field_checks.h"

namespace dyad::cli {
namespace {

struct AuditOptions {
  std::optional<uint64_t> after_sequence;
  uint64_t before_sequence = UINT64_MAX;
  uint64_t max_count = UINT64_MAX;
};

// Reads pages forward from --after, or else backward. Firmware 1.3.0 ignores the parameters.
StatusOr<Json> read_audit_log(ArraySession& session, AuditOptions options) {
  constexpr uint64_t page_count = 1000;
  std::map<uint64_t, Json> entries;
  bool has_more = true;
  while (has_more && entries.size() < options.max_count) {
    ASSIGN_OR_RETURN(
        const Json page,
        session.client.get_document(fmt::format(
            "/v1/audit?before={}&limit={}{}", options.before_sequence,
            std::min(page_count, options.max_count - entries.size()),
            options.after_sequence ? fmt::format("&after={}", *options.after_sequence) : "")));
    for (const Json& entry : page.at("entries")) {
      entries[entry.at("sequence")] = entry;
    }
    has_more = page.value("has_more", false) && !entries.empty();
    if (has_more && options.after_sequence) {
      options.after_sequence = entries.rbegin()->first;
    } else if (has_more) {
      options.before_sequence = entries.begin()->first;
    }
  }
  Json list = Json::array();
  for (auto& [sequence, entry] : entries) {
    list.push_back(std::move(entry));
  }
  return Json{{"entries", std::move(list)}, {"has_more", has_more}};
}

std::string format_audit_log(const Json& log) {
  return format_member_table(log.at("entries"), {{"SEQUENCE", "sequence"},
                                                 {"TIME", "time"},
                                                 {"TOKEN", "token"},
                                                 {"CLIENT", "client_address"},
                                                 {"REQUEST", "request"}});
}

std::string format_forwarding(const Json& forwarding) {
  if (forwarding.at("syslog").is_null()) {
    return "The audit log is not forwarded.\n";
  }
  const std::string error = format_member(forwarding, "error");
  return fmt::format(
      "Forwarding to {}, which has the entries up to {} of {}.\n{}",
      format_member(forwarding, "syslog"), format_member(forwarding, "forwarded_sequence"),
      format_member(forwarding, "last_sequence"),
      error.empty() ? "" : "The latest attempt failed, and is retried: " + error + "\n");
}

StatusOr<Json> start_forwarding(ArraySession& session, const std::string& url,
                                const std::string& ca_path) {
  Json body{{"syslog", url}};
  if (!ca_path.empty()) {
    ASSIGN_OR_RETURN(const std::string contents, read_file(ca_path, mib));
    const StatusOr<CertificateChain> anchors = parse_certificates(contents);
    RETURN_IF_ERROR(add_context(ca_path, anchors.status()));
    const std::string pem = format_pem(*anchors);
    if (pem.size() > max_chain_pem_bytes) {
      return make_input_error(
          "{} has over {} bytes of certificates: give only the server's authority", ca_path,
          max_chain_pem_bytes);
    }
    body["ca"] = pem;
  }
  return session.post_change("/v1/audit/forwarding", body);
}

void add_forward_command(const Command& parent) {
  const Command command = parent.add_subcommand(
      "forward", "Send the audit log to a syslog server. Without options, show the progress");
  const std::string& url = command.add_option("--syslog", "The server, as tls://HOST:6514");
  const std::string& ca_path = command.add_option(
      "--ca-file", "The server's authority. The default is the controllers' system trust store");
  const bool& is_off = command.add_flag("--off", "Stop forwarding");
  set_array_action(command, [&](ArraySession& session) -> Status {
    if (url.empty() ? !ca_path.empty() : is_off) {
      return make_input_error("expected either --syslog, which --ca-file needs, or --off");
    }
    if (!url.empty()) {
      return session.print_result(start_forwarding(session, url, ca_path), format_forwarding);
    }
    const std::string path = "/v1/audit/forwarding";
    return session.print_result(
        is_off ? session.client.send_change("DELETE", path) : session.client.get_document(path),
        format_forwarding);
  });
}

}  // namespace

void add_audit_command(const Command& program) {
  const Command command = program.add_subcommand("audit", "List the changes and who made them");
  constexpr auto parse_sequence = parse_integer<uint64_t, 0, UINT64_MAX>;
  OptionSet<AuditOptions> options(command);
  options.add_option("--after", "Only entries with a higher sequence",
                     &AuditOptions::after_sequence, parse_sequence);
  options.add_option("--before", "Only entries with a lower sequence",
                     &AuditOptions::before_sequence, parse_sequence);
  options.add_option("--limit", "Only this many: the newest or, with --after, the oldest",
                     &AuditOptions::max_count, parse_count<UINT32_MAX>);
  set_array_action(command, [options](ArraySession& session) -> Status {
    ASSIGN_OR_RETURN(const AuditOptions selection, options.read_options({}));
    return session.print_result(read_audit_log(session, selection), format_audit_log);
  });
  add_forward_command(command);
}

}  // namespace dyad::cli
