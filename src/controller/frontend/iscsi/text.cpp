#include "controller/frontend/iscsi/text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <charconv>

namespace dyad::iscsi {
namespace {

bool has_radix_prefix(std::string_view value, char letter) {
  return value.size() > 2 && value[0] == '0' && absl::ascii_tolower(value[1]) == letter;
}

}  // namespace

StatusOr<TextKeys> parse_text(std::string_view text) {
  const std::vector<std::string> pairs =
      absl::StrSplit(absl::string_view(text.data(), text.size()), '\0', absl::SkipEmpty());
  TextKeys keys;
  for (const std::string& pair : pairs) {
    const size_t separator = pair.find('=');
    if (separator == std::string::npos) {
      return make_input_error("a text parameter has no \"=\"");
    }
    if (!keys.emplace(pair.substr(0, separator), pair.substr(separator + 1)).second) {
      return make_input_error("key {} is repeated", quote_text(pair.substr(0, separator)));
    }
  }
  return keys;
}

void append_key(std::string& text, std::string_view key, std::string_view value) {
  text.append(key).append("=").append(value).push_back('\0');
}

std::optional<std::string> take_key(TextKeys& keys, std::string_view key) {
  const auto entry = keys.find(key);
  return entry == keys.end() ? std::nullopt
                             : std::optional(std::move(keys.extract(entry).mapped()));
}

std::vector<std::string> split_list(const std::string& value) { return absl::StrSplit(value, ','); }

std::optional<uint32_t> parse_number(std::string_view value) {
  const bool is_hexadecimal = has_radix_prefix(value, 'x');
  value.remove_prefix(is_hexadecimal ? 2 : 0);
  uint32_t number = 0;
  const auto [end, error] =
      std::from_chars(value.begin(), value.end(), number, is_hexadecimal ? 16 : 10);
  return error == std::errc() && end == value.end() ? std::optional(number) : std::nullopt;
}

std::optional<std::string> parse_binary(std::string_view value) {
  if (has_radix_prefix(value, 'x') && std::ranges::all_of(value.substr(2), absl::ascii_isxdigit)) {
    return absl::HexStringToBytes(std::string(value.size() % 2, '0').append(value.substr(2)));
  }
  std::string bytes;
  if (has_radix_prefix(value, 'b') && absl::Base64Unescape(std::string(value.substr(2)), &bytes)) {
    return bytes;
  }
  return std::nullopt;
}

std::string format_binary(const std::string& bytes) { return "0x" + absl::BytesToHexString(bytes); }

std::string quote_text(std::string_view text) {
  constexpr size_t max_length = 255;
  return '"' + absl::CHexEscape(std::string(text.substr(0, max_length))) + '"';
}

}  // namespace dyad::iscsi
