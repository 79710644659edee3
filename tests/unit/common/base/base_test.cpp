#include <gtest/gtest.h>

#include "common/base/checksum.h"
#include "common/base/units.h"

namespace dyad {
namespace {

TEST(Checksum, MatchesTheCrc32cCheckValue) {
  EXPECT_EQ(compute_crc32c(view_bytes("123456789")), 0xE3069283);
  EXPECT_EQ(compute_crc32c(view_bytes("6789"), compute_crc32c(view_bytes("12345"))), 0xE3069283);
}

TEST(Units, ParsesDecimalAndBinarySizes) {
  EXPECT_EQ(parse_size("4096").value(), 4096);
  EXPECT_EQ(parse_size("1GB").value(), 1'000'000'000);
  EXPECT_EQ(parse_size(" 1.5 gib ").value(), 1536 * mib);
}

TEST(Units, RefusesInvalidSizes) {
  for (const char* text : {"", "GiB", "-1", "1XB", "nan", "inf", "99999999TiB"}) {
    EXPECT_FALSE(parse_size(text).ok()) << text;
  }
}

TEST(Units, ParsesDurations) {
  EXPECT_EQ(parse_duration("250 ms").value(), 250ms);
  EXPECT_FALSE(parse_duration("10").ok());
  EXPECT_FALSE(parse_duration("-1s").ok());
  EXPECT_EQ(parse_duration("7d").value(), 7 * 24h);
  EXPECT_EQ(format_duration(parse_duration("1d 90m").value()), "1d1h30m");
  EXPECT_FALSE(parse_duration("366d").ok());
}

}  // namespace
}  // namespace dyad
