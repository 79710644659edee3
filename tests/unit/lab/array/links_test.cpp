#include "lab/array/links.h"

#include <gtest/gtest.h>

#include "support/status_assertions.h"

namespace dyad::lab {
namespace {

TEST(LinkLimit, ReachesTheProxyWithItsLinksAndSettings) {
  ASSERT_OK_AND_ASSIGN(const link_proxy::LimitRequest request,
                       parse_link_limit("enclosure rate=20MB delay=2.5ms queue=50ms"));
  const link_proxy::LimitRequest decoded =
      link_proxy::decode_limit_request(link_proxy::encode_limit_request(request))
          .value_or(link_proxy::LimitRequest());

  EXPECT_EQ(decoded.link_names, (std::vector<std::string>{"enclosure-a", "enclosure-b"}));
  EXPECT_TRUE(decoded.reversed_link_names.empty());
  EXPECT_EQ(decoded.limits.bytes_per_second, 20'000'000);
  EXPECT_EQ(decoded.limits.delay, 2500us);
  EXPECT_EQ(decoded.limits.queue_time, 50ms);
}

TEST(LinkLimit, RejectsInvalidArguments) {
  for (const char* text : {"", "mirror", "switch rate=1MB", "mirror rate", "mirror rate=1",
                           "mirror loss=1", "mirror delay=1h", "mirror queue=5ms"}) {
    EXPECT_TRUE(absl::IsInvalidArgument(parse_link_limit(text).status())) << text;
  }
}

}  // namespace
}  // namespace dyad::lab
