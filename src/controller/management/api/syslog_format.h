// The address of a syslog server, and the messages of RFC 5424 in the frames of RFC 5425.
#pragma once

#include "common/base/status.h"
#include "common/protocol/array_config.pb.h"

namespace dyad::api {

// Parses "tls://HOST[:PORT]" into the fields `host` and `port`.
StatusOr<wire::AuditForwarding> parse_syslog_url(std::string_view url);
std::string format_syslog_url(const wire::AuditForwarding& server);

// The result is printable ASCII, whatever `entry` has. Text from a client is only in its MSG part.
std::string format_syslog_frame(const wire::ArrayConfig& config, const wire::AuditEntry& entry);

}  // namespace dyad::api
