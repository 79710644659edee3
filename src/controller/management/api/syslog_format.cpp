#include "controller/management/api/syslog_format.h"

#include <absl/strings/ascii.h>

#include "common/base/units.h"
#include "common/config/array_config.h"

namespace dyad::api {
namespace {

constexpr uint16_t default_syslog_port = 6514;

bool is_dns_name(std::string_view text) {
  constexpr size_t max_dns_name_length = 253;
  return !text.empty() && text.size() <= max_dns_name_length && absl::ascii_isalnum(text.front()) &&
         std::ranges::all_of(text, [](char character) {
           return absl::ascii_isalnum(character) || character == '.' || character == '-';
         });
}

// An empty text becomes the NILVALUE.
std::string replace_characters_unless(bool (*is_allowed)(unsigned char), std::string text) {
  std::ranges::replace_if(text, std::not_fn(is_allowed), '?');
  return text.empty() ? "-" : text;
}

std::string format_syslog_word(const std::string& text) {
  constexpr size_t max_word_length = 255;
  return replace_characters_unless(absl::ascii_isgraph, text.substr(0, max_word_length));
}

}  // namespace

StatusOr<wire::AuditForwarding> parse_syslog_url(std::string_view url) {
  constexpr std::string_view scheme = "tls://";
  const bool has_scheme = url.starts_with(scheme);
  std::string_view authority = url.substr(has_scheme ? scheme.size() : 0);
  authority.remove_suffix(authority.ends_with('/') ? 1 : 0);
  const size_t colon = authority.ends_with(']') ? std::string_view::npos : authority.rfind(':');
  const std::string_view host = authority.substr(0, colon);
  const std::string port = colon == std::string_view::npos ? fmt::format(":{}", default_syslog_port)
                                                           : std::string(authority.substr(colon));
  const bool has_name = is_dns_name(host);
  const StatusOr<Endpoint> endpoint =
      parse_endpoint(std::string(has_name ? "0.0.0.0" : host) + port);
  if (!has_scheme || !endpoint.ok() || endpoint->port == 0) {
    return make_input_error("invalid syslog server '{}': expected tls://HOST:PORT", url);
  }
  wire::AuditForwarding server;
  server.set_host(has_name ? std::string(host) : endpoint->host);
  server.set_port(endpoint->port);
  return server;
}

std::string format_syslog_url(const wire::AuditForwarding& server) {
  return "tls://" + to_string(Endpoint{server.host(), static_cast<uint16_t>(server.port())});
}

std::string format_syslog_frame(const wire::ArrayConfig& config, const wire::AuditEntry& entry) {
  constexpr int log_audit_facility = 13;
  constexpr int notice_severity = 5;
  constexpr int informational_severity = 6;
  constexpr uint64_t max_sequence_id = INT32_MAX;  // RFC 5424, section 7.3.1.
  const std::string message = fmt::format(
      R"(<{}>1 {} {} dyad - audit [meta sequenceId="{}"] array={} sequence={} token={} client={} request={})",
      8 * log_audit_facility + (entry.is_routine() ? informational_severity : notice_severity),
      format_unix_time(entry.unix_time_ms()), format_syslog_word(config.name()),
      (entry.sequence() - 1) % max_sequence_id + 1, format_uuid(config.uuid()), entry.sequence(),
      format_syslog_word(entry.token_name()), format_syslog_word(entry.client_address()),
      replace_characters_unless(absl::ascii_isprint, entry.request()));
  return fmt::format("{} {}", message.size(), message);
}

}  // namespace dyad::api
