#include "common/base/units.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include <array>
#include <charconv>
#include <cmath>
#include <map>

#include "common/base/bytes.h"

namespace dyad {
namespace {

std::string normalize_text(std::string_view text) {
  return absl::AsciiStrToLower(absl::StripAsciiWhitespace({text.data(), text.size()}));
}

}  // namespace

StatusOr<uint64_t> parse_size(std::string_view text) {
  static const std::map<std::string, double> multipliers{
      {"", 1},     {"b", 1},   {"k", kib},   {"kib", kib}, {"kb", 1e3}, {"m", mib},   {"mib", mib},
      {"mb", 1e6}, {"g", gib}, {"gib", gib}, {"gb", 1e9},  {"t", tib},  {"tib", tib}, {"tb", 1e12}};
  constexpr uint64_t max_size_bytes = uint64_t{1} << 53;  // A double is exact up to here.

  const std::string normalized = normalize_text(text);
  double number = 0;
  const auto [suffix, error] = std::from_chars(
      normalized.data(), normalized.data() + normalized.size(), number, std::chars_format::fixed);
  const auto multiplier = multipliers.find(normalize_text(suffix));
  if (error != std::errc() || multiplier == multipliers.end() || !(number >= 0)) {
    return make_input_error("invalid size '{}': expected a value such as 4096, 512MiB or 1GB",
                            text);
  }
  const double byte_count = number * multiplier->second;
  if (byte_count > static_cast<double>(max_size_bytes)) {
    return make_input_error("size '{}' exceeds {}", text, format_size(max_size_bytes));
  }
  return static_cast<uint64_t>(std::llround(byte_count));
}

std::string format_size(uint64_t byte_count) {
  constexpr std::array suffixes{"B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB"};
  auto value = static_cast<double>(byte_count);
  size_t index = 0;
  for (; value >= 1024; ++index) {
    value /= 1024;
  }
  return fmt::format("{:.4g} {}", value, suffixes.at(index));
}

int64_t get_unix_time_ms() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

std::string format_unix_time(int64_t unix_time_ms) {
  return absl::FormatTime("%E4Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMillis(unix_time_ms),
                          absl::UTCTimeZone());
}

StatusOr<Duration> parse_duration(std::string_view text) {
  std::string normalized = normalize_text(text);
  std::erase(normalized, ' ');
  if (uint32_t day_count = 0;
      normalized.find('d') != std::string::npos &&
      absl::SimpleAtoi(normalized.substr(0, normalized.find('d')), &day_count)) {
    normalized.replace(0, normalized.find('d') + 1, fmt::format("{}h", uint64_t{day_count} * 24));
  }
  absl::Duration duration;
  if (!absl::ParseDuration(normalized, &duration) || duration < absl::ZeroDuration() ||
      duration > absl::Hours(24 * 365)) {
    return make_input_error(
        "invalid duration '{}': expected a value such as 250ms, 5s or 10m, up to one year", text);
  }
  return absl::ToChronoNanoseconds(duration);
}

std::string format_duration(Duration duration) {
  const absl::Duration rest = absl::Seconds(std::max(duration, Duration()) % 24h / 1s);
  if (duration < 24h) {
    return duration < 1s ? "0s" : absl::FormatDuration(rest);
  }
  return fmt::format("{}d{}", duration / 24h,
                     rest == absl::ZeroDuration() ? "" : absl::FormatDuration(rest));
}

}  // namespace dyad
