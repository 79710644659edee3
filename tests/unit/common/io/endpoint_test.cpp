#include "common/io/endpoint.h"

#include <gtest/gtest.h>

namespace dyad {
namespace {

using namespace std::string_view_literals;

TEST(Endpoint, FormatsWhatItParsed) {
  for (const std::string_view text : {"127.0.0.1:4420", "[::1]:4420"}) {
    EXPECT_EQ(to_string(parse_endpoint(text).value()), text);
  }
}

TEST(Endpoint, RefusesTextAfterNulCharacter) {
  EXPECT_FALSE(parse_endpoint("127.0.0.1\0TargetName=other:3260"sv).ok());
}

}  // namespace
}  // namespace dyad
