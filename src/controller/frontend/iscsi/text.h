// The key=value text of login and text PDUs (RFC 7143, section 6.1).
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/base/status.h"

namespace dyad::iscsi {

using TextKeys = std::map<std::string, std::string, std::less<>>;

// Fails on a pair without "=", and on a repeated key.
StatusOr<TextKeys> parse_text(std::string_view text);
void append_key(std::string& text, std::string_view key, std::string_view value);
// Removes `key` from `keys`, and returns its value.
std::optional<std::string> take_key(TextKeys& keys, std::string_view key);

std::vector<std::string> split_list(const std::string& value);
// Accepts decimal digits, and hexadecimal ones after "0x".
std::optional<uint32_t> parse_number(std::string_view value);
// Accepts hexadecimal digits after "0x", and base64 after "0b".
std::optional<std::string> parse_binary(std::string_view value);
std::string format_binary(const std::string& bytes);

// Returns an initiator's text in a form that is safe in a log line.
std::string quote_text(std::string_view text);

}  // namespace dyad::iscsi
