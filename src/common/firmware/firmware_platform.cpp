#include "common/firmware/firmware_platform.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace dyad::upgrade {

std::string make_report_text(std::string_view message) {
  constexpr size_t max_text_bytes = 240;
  std::string text(message.substr(0, max_text_bytes));
  std::ranges::replace_if(
      text, [](char character) { return !absl::ascii_isprint(character); }, '?');
  return text;
}

}  // namespace dyad::upgrade
