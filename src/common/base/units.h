#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "common/base/status.h"
#include "common/base/time.h"

namespace dyad {

// Parses "4096", "512MiB", "1.5 GiB" or "1GB". KB to TB are decimal; K to T and KiB to TiB are
// binary. Letter case is ignored.
StatusOr<uint64_t> parse_size(std::string_view text);

// Formats with a binary suffix, such as "1.5 GiB".
std::string format_size(uint64_t byte_count);

// Reads the system clock. Code that the simulator runs must not call it.
int64_t get_unix_time_ms();
// Formats as in RFC 3339, such as "2027-01-10T18:30:07.250Z".
std::string format_unix_time(int64_t unix_time_ms);

// Parses "250ms", "1.5s", "10m", "1h30m" or "7d".
StatusOr<Duration> parse_duration(std::string_view text);

// Formats whole seconds, such as "45s" or "6d23h30m".
std::string format_duration(Duration duration);

}  // namespace dyad
