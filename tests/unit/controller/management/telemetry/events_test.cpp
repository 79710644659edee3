#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "controller/management/telemetry/documents.h"
#include "controller/management/telemetry/interruption_tracker.h"
#include "controller/management/telemetry/resync_tracker.h"

namespace dyad::telemetry {
namespace {

constexpr TimePoint base_time(1h);

std::string serialize_events(const EventLog& log) {
  std::string text;
  for (const wire::Event& event : log.list_events()) {
    text += event.SerializeAsString();
  }
  return text;
}

TEST(EventLog, FullLogsConvergeAlthoughReportsAreSkipped) {
  EventLog log_a(Slot::a, 1'000'000);
  EventLog log_b(Slot::b, 2'000'000);
  for (uint64_t time_us = 0; time_us < 2 * EventLog::max_event_count; ++time_us) {
    EventLog& log = time_us % 2 == 0 ? log_a : log_b;
    wire::Event event = log.make_event("boot");
    event.set_time_us(time_us);
    log.record_event(event);
  }
  for (int round = 0; round < 64; ++round) {
    const wire::EventExchange exchange = log_a.make_exchange();
    log_a.receive_exchange(log_b.make_exchange());
    if (round % 2 == 0) {
      log_b.receive_exchange(exchange);
    }
  }
  EXPECT_TRUE(serialize_events(log_a) == serialize_events(log_b));
  EXPECT_EQ(log_a.list_events().front().time_us(), EventLog::max_event_count);
  EXPECT_EQ(log_a.make_exchange().events_size() + log_b.make_exchange().events_size(), 0);
}

TEST(EventLog, AnOlderCopyDoesNotUndoAnAmendment) {
  EventLog log(Slot::a, 1);
  const wire::Event original = log.make_event("resync", "started");
  log.record_event(original);
  wire::Event amended = original;
  amended.set_message("complete");
  log.record_event(amended);
  log.merge_event(original);

  ASSERT_EQ(log.list_events().size(), 1U);
  EXPECT_EQ(log.list_events()[0].message(), "complete");
}

// Invalid UTF-8 would make the partner reject the whole report, and close the mirror session.
TEST(EventLog, KeepsOnlyBoundedPrintableText) {
  EventLog log(Slot::a, 1);
  log.record_event(log.make_event("boot", "\x1b\xff" + std::string(5000, 'x')));
  EXPECT_EQ(log.list_events().at(0).message(),
            "??" + std::string(EventLog::max_message_length - 2, 'x'));
}

class InterruptionTrackerTest : public ::testing::Test {
 protected:
  InterruptionTrackerTest() {
    tracker_.note_assignment({.generation = 1,
                              .is_any_volume_mirrored = true,
                              .held_volume_ids = {1, 2},
                              .mirrored_count = 2},
                             base_time);
  }

  void commit_transaction(Duration start, Duration end, OwnershipSummary result) {
    tracker_.note_transaction_start(base_time + start);
    tracker_.note_assignment(std::move(result), base_time + end);
  }

  std::string summarize_events() {
    tracker_.update_events(base_time + 1s);
    std::string text;
    for (const wire::Event& event : events_.list_events()) {
      text += fmt::format("{} volumes={} pause={}", event.kind(), event.volume_count(),
                          event.pause_us() / 1000);
      for (const wire::Event::Phase& phase : event.phases()) {
        text += fmt::format(" {}={}", phase.name(), phase.duration_us() / 1000);
      }
    }
    return text;
  }

  EventLog events_{Slot::a, 1};
  ResumeProbe probe_;
  InterruptionTracker tracker_{events_, [this](ResumeProbe probe) { probe_ = std::move(probe); }};
};

TEST_F(InterruptionTrackerTest, TimesEachPhaseOfATakeover) {
  tracker_.note_session_loss("no heartbeat", base_time, base_time + 200ms);
  commit_transaction(
      201ms, 203ms,
      {.generation = 2, .takeover_count = 1, .held_volume_ids = {1, 2, 3}, .recovering_count = 1});
  commit_transaction(206ms, 208ms,
                     {.generation = 3, .takeover_count = 1, .held_volume_ids = {1, 2, 3}});
  ASSERT_EQ(probe_.moved_volume_ids, std::vector<VolumeId>{3});
  probe_.figures->host_retry.add_sample(40ms);
  probe_.figures->backlog.add_sample(7ms);

  EXPECT_EQ(summarize_events(),
            "takeover volumes=1 pause=208 detect=200 fence=3 recover=5 host_retry=40 backlog=7");
}

TEST_F(InterruptionTrackerTest, AHandoverInTwoTransactionsIsOneEvent) {
  tracker_.note_assignment({.generation = 2, .held_volume_ids = {1, 2}, .draining_count = 2},
                           base_time);
  commit_transaction(1ms, 2ms, {.generation = 3, .held_volume_ids = {2}, .draining_count = 1});
  commit_transaction(4ms, 6ms, {.generation = 4});
  tracker_.note_partner_generation(3, base_time + 7ms);
  tracker_.note_partner_generation(4, base_time + 9ms);

  EXPECT_EQ(summarize_events(), "handover volumes=2 pause=9 drain=4 fence=2 recover=3 backlog=0");
}

TEST_F(InterruptionTrackerTest, ACancelledHandoverLeavesOnlyTheEviction) {
  tracker_.note_assignment({.generation = 2,
                            .is_any_volume_mirrored = true,
                            .held_volume_ids = {1, 2},
                            .mirrored_count = 2,
                            .draining_count = 2},
                           base_time);
  tracker_.note_session_loss("reset", base_time, base_time + 20ms);
  commit_transaction(21ms, 22ms, {.generation = 3, .held_volume_ids = {1, 2}});

  EXPECT_EQ(summarize_events(), "eviction volumes=2 pause=2 detect=20 fence=2 backlog=0");
}

TEST_F(InterruptionTrackerTest, ReceivingOrDeletingAVolumeIsNoInterruption) {
  commit_transaction(1ms, 2ms, {.generation = 2, .held_volume_ids = {2, 3}, .mirrored_count = 2});
  EXPECT_EQ(summarize_events(), "");
}

TEST(ResyncTracker, TheRateAndEtaCoverOnlyTheCurrentResync) {
  EventLog events(Slot::a, 1);
  ResyncTracker tracker(events);
  tracker.note_counters({.sent_bytes = 5000});
  tracker.note_assignment({.held_volume_ids = {1}, .resyncing_count = 1}, base_time);
  tracker.note_counters({.sent_bytes = 7000, .remaining_bytes = 3000});

  ArrayView view{.state = RedundancyState::resyncing, .mirror_connected = true};
  *view.controllers[0].report.mutable_resync() = *tracker.get_progress(base_time + 2s);
  const Json resync = describe_resync(view);
  EXPECT_EQ(resync.at("bytes_per_second").get<int>(), 1000);
  EXPECT_EQ(resync.at("eta_seconds").get<double>(), 3.0);
}

}  // namespace
}  // namespace dyad::telemetry
