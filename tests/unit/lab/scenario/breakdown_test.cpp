#include "lab/scenario/breakdown.h"

#include <gmock/gmock.h>

#include <deque>
#include <nlohmann/json.hpp>

#include "support/status_assertions.h"

namespace dyad::scenario {
namespace {

// A crash at 10 s. Host N of 10 writes one page in it, and waits N ms.
std::vector<EventResult> analyze_crash() {
  Timeline timeline{.events = {{"start", TimePoint(0s)}, {"crash", TimePoint(10s)}},
                    .end_time = TimePoint(20s)};
  timeline.events[1].drive_traffic = {{"journal", {.write_count = 5, .write_bytes = 80 * kib}},
                                      {"map", {.read_count = 1, .write_count = 2}},
                                      {"scrub", {}}};
  timeline.samples = {{TimePoint(11s), {.state = "solo", .single_copy_bytes = 1}},
                      {TimePoint(12s), {.state = "offline"}},
                      {TimePoint(13s), {.state = "solo"}}};
  ResourceUsage usage{.duration = 1s, .disk = DiskUsage{{.write_count = 700}, 250ms, 3s, -4096}};
  usage.nodes[1] = {{1500ms, 500ms}, {{"io-0", {100ms, 0s}}, {"io-1", {600ms, 300ms}}}, mib};
  timeline.usage_samples = {{TimePoint(11s), usage}, {TimePoint(12s), usage}};
  timeline.interruptions = {
      {TimePoint(10001ms), {.kind = "takeover", .pause = 9ms, .phases = {{"fence", 2ms}}}}};

  std::deque<history::MemoryHistory> histories;
  std::vector<const history::HistorySource*> sources;
  for (int number = 10; number > 0; --number) {
    sources.push_back(&histories.emplace_back("host", history::HistoryHeader()));
    histories.back().record_operation({.type = history::OperationType::write,
                                       .sector_count = 8,
                                       .scheduled_time = TimePoint(11s),
                                       .completion_time = TimePoint(11s + number * 1ms)});
  }
  return analyze_events(timeline, sources).value();
}

TEST(Breakdown, ChargesEachMeasurementToItsEvent) {
  const std::vector<EventResult> results = analyze_crash();
  api::Json crash = build_breakdown_json(std::array{&results[1]});
  EXPECT_EQ(crash["waits"]["half_of_hosts_ms"], 5);
  EXPECT_EQ(crash["waits"]["90_percent_of_hosts_ms"], 9);
  EXPECT_EQ(crash["waits"]["all_hosts_ms"], 10);
  EXPECT_EQ(crash["single_copy_ms"], 3000);
  EXPECT_EQ(crash["interruptions_ms"]["takeover"]["fence"], 2);
  EXPECT_EQ(crash["nodes"]["b"], (api::Json{{"user_percent", 150},
                                            {"kernel_percent", 50},
                                            {"busiest_thread", "io-1"},
                                            {"busiest_thread_percent", 90},
                                            {"peak_anonymous_bytes", mib}}));
  EXPECT_EQ(crash["disk"]["busy_percent"], 25);
  EXPECT_EQ(crash["disk"]["mean_queue_length"], 3);
  EXPECT_EQ(crash["disk"]["growth_bytes_per_second"], -4096);
  EXPECT_EQ(crash["disk"]["writes_per_second"], 700);
  EXPECT_EQ(crash["drive_traffic"]["total"]["writes_per_host_write"], 0.7);
  EXPECT_EQ(crash["drive_traffic"]["journal"]["written_bytes_per_host_byte"], 2);
}

TEST(Breakdown, PrintsOnlyTheCausesWithTraffic) {
  EXPECT_THAT(format_breakdown(analyze_crash()),
              ::testing::ContainsRegex("TOTAL +JOURNAL +MAP\ncrash +0.100.0.700 +0.000.0.500 "));
  EXPECT_EQ(format_breakdown({}), "");
}

}  // namespace
}  // namespace dyad::scenario
