// Parts that are slow, not dead. Each sweep shows that no severity is too mild to detect and too
// severe to serve.
#include "sim/scenarios/scenario.h"

namespace dyad::sim {
namespace {

// An array that gets 200 writes per second.
struct SlowFailureScenario : IdleScenario {
  SlowFailureScenario() : IdleScenario({.cache_bytes = 2 * mib}) { measure_longest_wait(200ms); }

  // Writes for `duration`, and waits for the last completion.
  Duration measure_longest_wait(Duration duration) {
    Simulation& simulation = array.get_simulation();
    HostNode& host = array.get_hosts().front();
    longest_wait = {};
    for (Duration time{}; time < duration && array.run_for(5ms).ok(); time += 5ms) {
      ++write_count;
      const uint64_t page_index = write_count / 4 % 32;
      host.submit_io({OperationType::write, 1 + write_count % 4, page_index * page_bytes},
                     [this, &simulation, issue_time = simulation.get_time()](history::WriteId) {
                       longest_wait = std::max(longest_wait, simulation.get_time() - issue_time);
                     });
    }
    EXPECT_OK(array.wait_until([&] { return host.is_idle(); }));
    return longest_wait;
  }

  void starve_io_thread(ControllerNode& controller, Duration slowdown) {
    array.get_simulation().schedule_event(1ms, [this, &controller, slowdown] {
      if (is_starving) {
        if (Process* process = controller.get_process()) {  // The fault outlasts restarts.
          process->get_reactor(1).set_slowdown(slowdown);
        }
        starve_io_thread(controller, slowdown);
      }
    });
  }

  void expect_one_pause() {
    EXPECT_LE(measure_longest_wait(1500ms) / 1ms, 500);
    EXPECT_LE(measure_longest_wait(3s) / 1ms, 50);
  }

  bool is_reported(wire::FailedPart part) {
    return std::ranges::any_of(all_slots, [&](Slot slot) {
      const ControlPlane* control_plane = array.get_controller(slot).get_control_plane();
      return control_plane != nullptr &&
             control_plane->get_view().controllers[to_index(slot)].report.failed_part() == part;
    });
  }

  uint32_t write_count = 0;
  Duration longest_wait{};
  bool is_starving = true;
};

TEST(SlowFailure, LinkDelayOfAnySeverityCostsOnePause) {
  for (const Link link : {Link::mirror, Link::enclosure_a}) {
    for (const Duration delay : {2ms, 6ms, 10ms, 20ms, 30ms, 50ms, 150ms, 400ms}) {
      SCOPED_TRACE(fmt::format("link={} delay={} ms", static_cast<int>(link), delay / 1ms));
      SlowFailureScenario scenario;
      scenario.array.impair_link(link, {.delay = delay}, {.delay = delay});
      scenario.expect_one_pause();
      EXPECT_EQ(scenario.array.is_redundant(), delay < (link == Link::mirror ? 10ms : 25ms));
      EXPECT_OK(scenario.verify_and_heal());
    }
  }
}

TEST(SlowFailure, LowMirrorBandwidthOfAnySeverityCostsOnePause) {
  for (const uint64_t rate : {16 * mib, mib, 384 * kib, 128 * kib, 16 * kib}) {
    SCOPED_TRACE(rate);
    SlowFailureScenario scenario;
    scenario.array.impair_link(Link::mirror, {.bytes_per_second = rate}, {});
    scenario.expect_one_pause();
    EXPECT_OK(scenario.verify_and_heal());
  }
}

TEST(SlowFailure, LinkThatDropsFullSizePacketsInOneDirectionIsNamedUntilItRecovers) {
  for (const Link link : {Link::mirror, Link::enclosure_a, Link::enclosure_b}) {
    for (const bool is_outbound : {false, true}) {
      SCOPED_TRACE(fmt::format("link={} is_outbound={}", static_cast<int>(link), is_outbound));
      const auto part =
          link == Link::mirror ? wire::SLOW_MIRROR_LINK : wire::PARTNER_ENCLOSURE_LINK;
      SlowFailureScenario scenario;
      scenario.array.impair_link(link, {.drops_full_size_packets = is_outbound},
                                 {.drops_full_size_packets = !is_outbound});
      scenario.expect_one_pause();
      EXPECT_TRUE(scenario.is_reported(part));
      EXPECT_OK(scenario.verify_and_heal());
      EXPECT_FALSE(scenario.is_reported(part));
    }
  }
}

TEST(SlowFailure, MirrorDelayThatGrowsGraduallyIsLeftBeforeHostsNotice) {
  SlowFailureScenario scenario;
  for (Duration delay = 1ms; delay < 30ms; delay += 1ms) {
    scenario.array.impair_link(Link::mirror, {.delay = delay}, {.delay = delay});
    EXPECT_LE(scenario.measure_longest_wait(100ms) / 1ms, 50);
  }
  EXPECT_TRUE(scenario.is_reported(wire::SLOW_MIRROR_LINK));
}

TEST(SlowFailure, FlappingMirrorLinkStopsDelayingHosts) {
  SlowFailureScenario scenario;
  int pause_count = 0;
  for (int cycle_index = 0; cycle_index < 8; ++cycle_index) {
    scenario.array.impair_link(Link::mirror, {.delay = 50ms}, {.delay = 50ms});
    pause_count += scenario.measure_longest_wait(1s) > 50ms ? 1 : 0;
    scenario.array.repair_link(Link::mirror);
    ASSERT_OK(scenario.array.run_for(3s));
  }
  EXPECT_LE(pause_count, 3);  // The third failure lengthens the proof to 4 s.
  EXPECT_OK(scenario.verify_and_heal());
}

TEST(SlowFailure, StarvedIoThreadOfAnySeverityCostsOnePause) {
  for (const Duration slowdown : {3ms, 10ms, 20ms, 40ms, 100ms, 300ms, 600ms}) {
    SCOPED_TRACE(slowdown / 1ms);
    SlowFailureScenario scenario;
    scenario.starve_io_thread(scenario.a, slowdown);
    scenario.expect_one_pause();
    if (slowdown >= 100ms) {
      EXPECT_TRUE(scenario.are_all_volumes_on(Slot::b));
      EXPECT_TRUE(scenario.is_reported(wire::PARTNER_IO_THREAD));
    }
    scenario.is_starving = false;
    EXPECT_OK(scenario.verify_and_heal());
  }
}

TEST(SlowFailure, NoCommitWaitsForASlowJoiner) {
  SlowFailureScenario scenario;
  scenario.b.kill();
  scenario.measure_longest_wait(200ms);
  scenario.starve_io_thread(scenario.b, 100ms);
  scenario.b.start();
  EXPECT_LE(scenario.measure_longest_wait(4s) / 1ms, 50);
  EXPECT_TRUE(scenario.is_reported(wire::PARTNER_IO_THREAD));
  scenario.is_starving = false;
  EXPECT_OK(scenario.verify_and_heal());
}

TEST(SlowFailure, SlowThreadsOnBothControllersCauseNoFailover) {
  SlowFailureScenario scenario;
  scenario.starve_io_thread(scenario.a, 30ms);
  scenario.starve_io_thread(scenario.b, 60ms);
  scenario.measure_longest_wait(1s);
  EXPECT_EQ(scenario.array.get_simulation().count_messages("mirror session closed"), 0);
}

TEST(SlowFailure, ShortPacketLossOnOneLinkCausesNoFailover) {
  SlowFailureScenario scenario;
  for (const Link link : {Link::mirror, Link::enclosure_a, Link::enclosure_b}) {
    scenario.array.cut_link(link);
    scenario.array.get_simulation().schedule_event(
        30ms, [&] { scenario.array.get_network().restore_all_links(); });
    EXPECT_LE(scenario.measure_longest_wait(1s) / 1ms, 500);
  }
  EXPECT_EQ(scenario.array.get_simulation().count_messages("mirror session closed"), 0);
}

}  // namespace
}  // namespace dyad::sim
