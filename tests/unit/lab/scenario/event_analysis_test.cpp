#include "lab/scenario/event_analysis.h"

#include "lab/scenario/fault_model.h"
#include "support/status_assertions.h"

namespace dyad::scenario {
namespace {

// A failure at 10 s, and a planned event at 20 s.
Timeline make_timeline() {
  return {.events = {{"start", TimePoint(0s)},
                     {"kill", TimePoint(10s), failure_pause_limit},
                     {"rejoin", TimePoint(20s)}},
          .end_time = TimePoint(30s)};
}

std::vector<EventResult> analyze_wait(const Timeline& timeline, Duration begin, Duration end) {
  history::MemoryHistory history("host", {.volumes = {{.key = 1, .name = "vol1"}}});
  history.record_operation({.type = history::OperationType::flush,
                            .scheduled_time = TimePoint(begin),
                            .issue_time = TimePoint(end),
                            .completion_time = TimePoint(end)});
  const std::array<const history::HistorySource*, 1> sources{&history};
  return analyze_events(timeline, sources).value();
}

TEST(EventAnalysis, AppliesEachEventsLimit) {
  EXPECT_EQ(analyze_wait(make_timeline(), 11s, 13s)[1].late_count, 0);
  EXPECT_EQ(analyze_wait(make_timeline(), 11s, 13s + 1ns)[1].late_count, 1);
  EXPECT_EQ(analyze_wait(make_timeline(), 21s, 22s)[2].late_count, 0);
  EXPECT_EQ(analyze_wait(make_timeline(), 21s, 22s + 1ns)[2].late_count, 1);
}

TEST(EventAnalysis, ChargesWaitInFlightAtFaultToThatFault) {
  const auto results = analyze_wait(make_timeline(), 9999ms, 11500ms);
  EXPECT_EQ(results[0].waits.get_count(), 0);
  EXPECT_EQ(results[1].waits.get_maximum(), 1501ms);
  EXPECT_EQ(results[1].late_count, 0);
}

TEST(EventAnalysis, CountsWaitsOutsideTheTimeline) {
  EXPECT_EQ(analyze_wait(make_timeline(), -3s, -1s)[0].late_count, 1);
  EXPECT_EQ(analyze_wait(make_timeline(), 29900ms, 35s)[2].late_count, 1);
}

TEST(EventAnalysis, ExcludesOnlyTheOutageFromAWait) {
  Timeline timeline = make_timeline();
  timeline.outages = {{TimePoint(15s), TimePoint(20s)}};
  const auto results = analyze_wait(timeline, 12s, 20300ms);
  EXPECT_EQ(results[1].outage, 5s);
  EXPECT_EQ(results[1].waits.get_maximum(), 3s);
  EXPECT_EQ(results[1].late_count, 1);
  EXPECT_EQ(results[2].waits.get_maximum(), 300ms);
}

TEST(EventAnalysis, SeparatesSmallAndLargeRequests) {
  history::MemoryHistory history("host", {.volumes = {{.key = 1, .name = "vol1"}}});
  const auto record_operation = [&](history::OperationType type, uint32_t sector_count,
                                    Duration wait) {
    history.record_operation({.type = type,
                              .sector_count = sector_count,
                              .scheduled_time = TimePoint(11s),
                              .issue_time = TimePoint(11s),
                              .completion_time = TimePoint(11s + wait)});
  };
  record_operation(history::OperationType::write, 127, 3ms);
  record_operation(history::OperationType::write, 128, 90ms);
  record_operation(history::OperationType::read, 256, 5ms);
  record_operation(history::OperationType::deallocate, 4096, 1ms);
  const std::array<const history::HistorySource*, 1> sources{&history};

  const EventResult result = analyze_events(make_timeline(), sources).value()[1];

  EXPECT_EQ(result.small_requests.waits.get_maximum(), 3ms);
  EXPECT_EQ(result.small_requests.written_bytes, 127 * sector_bytes);
  EXPECT_EQ(result.large_requests.waits.get_maximum(), 90ms);
  EXPECT_EQ(result.large_requests.written_bytes, 64 * kib);
  EXPECT_EQ(result.large_requests.read_bytes, 128 * kib);
}

TEST(EventAnalysis, MeasuresResyncFromLastSoloSample) {
  Timeline timeline = make_timeline();
  timeline.samples = {{TimePoint(11s), {.state = "solo"}},
                      {TimePoint(21s), {.state = "solo"}},
                      {TimePoint(22s), {.state = "resyncing"}},
                      {TimePoint(24s), {.state = "redundant"}},
                      {TimePoint(25s), {.state = "redundant"}}};
  const auto results = analyze_wait(timeline, 0s, 1ms);
  EXPECT_FALSE(results[1].resync_time);
  EXPECT_EQ(results[2].resync_time, 3s);
}

FaultModel apply_faults(std::initializer_list<std::pair<const char*, const char*>> faults,
                        FaultModel model = {}) {
  for (const auto& [name, target] : faults) {
    model.apply_fault(lab::parse_fault(name, target, "").value());
  }
  return model;
}

TEST(FaultModel, RequiresServiceFromEitherRestartedController) {
  const FaultModel model = apply_faults({{"kill", "a"}, {"kill", "b"}});
  EXPECT_FALSE(model.is_service_required());
  EXPECT_TRUE(apply_faults({{"restart", "a"}}, model).is_service_required());
  EXPECT_TRUE(apply_faults({{"restart", "b"}}, model).is_service_required());
}

TEST(FaultModel, CopyOfDrivesRestartsOnlyAnEnclosureThatWasRunning) {
  EXPECT_FALSE(
      apply_faults({{"kill", "enclosure"}, {"copy-drives", "enclosure"}}).is_service_required());
  EXPECT_TRUE(apply_faults({{"swap-drives", "enclosure"}, {"copy-drives", "enclosure"}})
                  .is_service_required());
}

TEST(FaultModel, RequiresServiceFromSpareOnlyAfterRedundancy) {
  FaultModel model = apply_faults({{"replace", "a"}});
  EXPECT_FALSE(apply_faults({{"kill", "b"}}, model).is_service_required());
  model.record_redundancy();
  EXPECT_TRUE(apply_faults({{"kill", "b"}}, model).is_service_required());
}

TEST(FaultModel, RequiresServiceWhileOneControllerReachesHostsAndEnclosure) {
  EXPECT_TRUE(apply_faults({{"cut", "mirror"}, {"cut", "hosts-a"}, {"cut", "enclosure-a"}})
                  .is_service_required());
  EXPECT_FALSE(apply_faults({{"cut", "enclosure-a"}, {"pause", "b"}}).is_service_required());
  EXPECT_FALSE(apply_faults({{"pause", "enclosure"}}).is_service_required());
}

}  // namespace
}  // namespace dyad::scenario
