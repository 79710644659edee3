// Sequences that random faults reach too rarely. Each is the only defense of a safety rule's clause
// (journal/measurements/mutations.md).
#include "common/format/volume_layout.h"
#include "lab/history/sector_data.h"
#include "sim/scenarios/scenario.h"

namespace dyad::sim {
namespace {

constexpr uint64_t block_count = 32;
constexpr size_t a_path_index = 0;
constexpr size_t b_path_index = 2;

// One volume, owned by a, whose blocks all stay dirty, and whose solo writes all use the journal.
ArrayOptions make_options(uint64_t seed) {
  const ControllerNodeOptions controller{
      .tuning = {.solo_write_through = false, .destage_threshold_percent = 90}};
  return {.seed = seed,
          .controllers = {controller, controller},
          .volumes = {{.size_bytes = block_count * page_bytes}},
          .cache_bytes = mib,
          .journal_record_capacity = 1024};
}

// Level 2 has neither the journal pool nor the mode `journaled`.
ArrayOptions make_level_2_options(uint64_t seed) {
  ArrayOptions options = make_options(seed);
  options.format_level = 2;
  return options;
}

Status write_all_blocks(Scenario& scenario) {
  RETURN_IF_ERROR(scenario.workload.stop_and_verify());
  for (uint64_t block_index = 0; block_index < block_count; ++block_index) {
    RETURN_IF_ERROR(scenario.array.write_block({.block_index = block_index}).status());
  }
  return {};
}

// Submits a write of each of the first `count` blocks from the first host.
void submit_writes(SimulatedArray& array, uint64_t count) {
  for (uint64_t block_index = 0; block_index < count; ++block_index) {
    array.get_hosts().front().submit_io(
        {.type = OperationType::write, .offset_bytes = block_index * page_bytes},
        [](history::WriteId) {});
  }
}

// The first host's retries would hide the state that its interrupted writes left.
void block_retries(Scenario& scenario) {
  for (ControllerNode* controller : {&scenario.a, &scenario.b}) {
    scenario.array.get_network().cut_link(scenario.array.get_hosts().front().get_machine(),
                                          controller->get_machine());
  }
}

// Returns the contents of each block, as the second host reads them.
StatusOr<std::vector<history::WriteId>> read_all_blocks(SimulatedArray& array) {
  std::vector<history::WriteId> contents(block_count);
  for (uint64_t index = 0; index < block_count; ++index) {
    ASSIGN_OR_RETURN(contents[index], array.run_io({.offset_bytes = index * page_bytes}, 1));
  }
  return contents;
}

void reject_drive_writes(SimulatedArray& array) {
  array.get_enclosure().get_storage_faults().failing_extent = {0, simulated_drive_bytes};
}

// Hangs a's control reactor, so that its shards still serve, and writes block 0 once b owns it.
StatusOr<history::WriteId> depose_owner_and_write(SimulatedArray& array) {
  array.get_simulation().record_fault("hang reactor 0 of a");
  array.get_controller(Slot::a).get_process()->get_reactor(0).set_hung(true);
  const host::Initiator& initiator = array.get_hosts()[1].get_initiator();
  RETURN_IF_ERROR(array.wait_until(
      [&] { return initiator.get_ana_state(b_path_index, 1) == nvme::AnaState::optimized; }));
  return array.run_io({.type = OperationType::write, .path_index = b_path_index}, 1);
}

// Kills both controllers, boots a on a corrupt cache, and starts b once a has run alone.
Status boot_corrupt_cache_first(Scenario& scenario, uint32_t corrupt_word_count) {
  RETURN_IF_ERROR(write_all_blocks(scenario));
  scenario.b.kill();
  scenario.a.corrupt_cache(corrupt_word_count);
  scenario.a.start();
  RETURN_IF_ERROR(scenario.array.run_for(300ms));
  scenario.b.start();
  return {};
}

class SafetyRule : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, SafetyRule, testing::Range<uint64_t>(1, 41));

TEST_P(SafetyRule, CacheThatLostPagesDoesNotServeAlone) {
  ArrayOptions options = make_level_2_options(GetParam());
  options.controllers[0].battery_backed = false;
  Scenario scenario(options);
  ASSERT_OK(write_all_blocks(scenario));
  scenario.b.kill();
  scenario.a.cut_power();
  const Epoch expected_epoch = scenario.array.get_reservation(1).epoch;
  scenario.a.start();
  ASSERT_OK(scenario.array.run_for(300ms));
  EXPECT_EQ(scenario.array.get_reservation(1).epoch, expected_epoch);
  scenario.b.start();
  EXPECT_OK(scenario.verify_and_heal());
}

TEST_P(SafetyRule, CorruptCacheThatBootsFirstLosesNothing) {
  Scenario scenario(make_options(GetParam()));
  ASSERT_OK(boot_corrupt_cache_first(scenario, 8));
  EXPECT_OK(scenario.verify_and_heal());
}

TEST_P(SafetyRule, CorruptCacheThatBootsFirstIsRepairedBeforeTheArrayIsRedundant) {
  Scenario scenario(make_options(GetParam()));
  ASSERT_OK(boot_corrupt_cache_first(scenario, 2));
  ASSERT_OK(scenario.array.poll_until([&] { return scenario.array.is_redundant(); }, 5s));
  scenario.b.replace_with_spare();
  EXPECT_OK(scenario.verify_and_heal());
}

TEST_P(SafetyRule, RecordFoundCorruptAfterItsResyncIsRepairedBeforeCutover) {
  ArrayOptions options = make_options(GetParam());
  options.enclosure = {.max_storage_delay = 60ms, .cached_read_percent = 0};  // Slows the repair.
  Scenario scenario(options);
  SimulatedArray& array = scenario.array;
  scenario.b.replace_with_spare();
  ASSERT_OK(write_all_blocks(scenario));
  ASSERT_OK_AND_ASSIGN(const history::WriteId write_id, array.write_block({}));
  std::array<std::byte, sector_bytes> sector;
  history::generate_sectors({1, 0}, write_id, sector);

  // The newest record is the first of the backlog, so the resync has not ended.
  scenario.b.start();
  ASSERT_OK(array.wait_until([&] { return scenario.b.get_cache().find_page(sector) != nullptr; }));
  array.pause_controller(Slot::b);
  scenario.a.get_cache().find_page(sector)->words.back() ^= 1;
  array.get_hosts().front().submit_io({}, [](history::WriteId) {});
  ASSERT_OK(array.wait_for_message("is corrupt"));
  scenario.b.resume();

  ASSERT_OK(array.wait_for_message("repaired record"));
  EXPECT_NE(scenario.a.get_control_plane()->get_view().state, RedundancyState::redundant);
  EXPECT_OK(scenario.verify_and_heal());
}

TEST_P(SafetyRule, RepairOfACorruptRecordSurvivesAHandover) {
  Scenario scenario(make_options(GetParam()));
  SimulatedArray& array = scenario.array;
  ASSERT_OK(write_all_blocks(scenario));
  ASSERT_OK_AND_ASSIGN(const history::WriteId write_id, array.write_block({}));
  std::array<std::byte, sector_bytes> sector;
  history::generate_sectors({1, 0}, write_id, sector);
  scenario.a.get_cache().find_page(sector)->words.back() ^= 1;

  // The handover follows the read's `busy` answer, and precedes b's repair_reply.
  array.get_simulation().record_fault("hang the I/O reactors of b");
  for (const uint32_t reactor_index : {1, 2}) {
    scenario.b.get_process()->get_reactor(reactor_index).set_hung(true);
  }
  array.get_hosts().front().submit_io({}, [](history::WriteId) {});
  ASSERT_OK(array.wait_for_message("is corrupt"));
  scenario.administrator.select_controller(Slot::a);
  scenario.administrator.move_volume(1, Slot::b);
  ASSERT_OK(array.wait_for_message("handed_over="));
  scenario.b.resume();

  ASSERT_OK(array.wait_until([&] { return scenario.a.get_control_plane()->get_view().balanced; }));
  scenario.b.replace_with_spare();
  EXPECT_OK(scenario.verify_and_heal());
}

TEST_P(SafetyRule, OwnerThatReplayedTheJournalServesAloneRightAfterCutover) {
  ArrayOptions options = make_options(GetParam());
  options.enclosure = {.max_storage_delay = 60ms, .cached_read_percent = 0};
  Scenario scenario(options);
  scenario.a.kill();
  ASSERT_OK(write_all_blocks(scenario));
  scenario.b.kill();
  scenario.a.start();
  ASSERT_OK(scenario.array.wait_for_message("fenced="));
  scenario.b.start();
  ASSERT_OK(scenario.array.wait_for_message("mirrored established"));
  scenario.b.kill();
  scenario.a.crash();
  EXPECT_OK(scenario.verify_and_heal());
}

TEST_P(SafetyRule, JournalRecordsBeyondATornOneStayCutOff) {
  Scenario scenario(make_options(GetParam()));
  SimulatedArray& array = scenario.array;
  scenario.b.kill();
  ASSERT_OK(write_all_blocks(scenario));
  array.get_enclosure().get_storage_faults().extra_sync_delay = 100ms;
  for (int index = 0; index < 48; ++index) {
    array.get_hosts().front().submit_io(
        {.type = OperationType::write, .length_bytes = sector_bytes}, [](history::WriteId) {});
  }
  ASSERT_OK(array.run_for(20ms));
  array.get_enclosure().cut_power();
  array.get_enclosure().get_storage_faults() = {};
  array.get_enclosure().start();

  // The host's retries would overwrite those records, so only the other host reaches the array.
  Machine& retrying_host = array.get_hosts().front().get_machine();
  array.get_network().cut_link(retrying_host, scenario.a.get_machine());
  std::optional<history::WriteId> expected;
  for (int round = 0; round < 18; ++round) {
    scenario.a.kill();
    scenario.a.start();
    const auto actual = array.run_io({.type = OperationType::read}, 1);
    ASSERT_OK(actual);
    ASSERT_EQ(*actual, expected.value_or(*actual));
    const auto written = array.run_io({.type = OperationType::write}, 1);
    ASSERT_OK(written);
    expected = *written;
  }
}

TEST_P(SafetyRule, TornJournalTailIsNotServed) {
  Scenario scenario(make_options(GetParam()));
  SimulatedArray& array = scenario.array;
  scenario.b.kill();
  ASSERT_OK(write_all_blocks(scenario));
  array.get_enclosure().get_storage_faults().extra_sync_delay = 100ms;
  submit_writes(array, 4);
  ASSERT_OK(array.run_for(20ms));
  scenario.a.kill();
  array.get_enclosure().cut_power();
  array.get_enclosure().get_storage_faults() = {};
  array.get_enclosure().start();
  block_retries(scenario);
  scenario.b.start();
  EXPECT_OK(read_all_blocks(array));
}

TEST_P(SafetyRule, HandoverDuringAnUnmirroredWriteLeavesEqualCaches) {
  Scenario scenario(make_options(GetParam()));
  SimulatedArray& array = scenario.array;
  ASSERT_OK(write_all_blocks(scenario));
  reject_drive_writes(array);  // A checkpoint would make the caches equal.
                               // One of these is the link of the volume's shard.
  auto links = array.get_network().get_open_connections();
  std::erase_if(links, [](const auto& link) { return link->get_port() != mirror_port; });
  links[GetParam() % links.size()]->set_cut(Connection::client, true);
  submit_writes(array, 1);
  ASSERT_OK(array.run_for(5ms));
  scenario.administrator.move_volume(1, Slot::b);
  block_retries(scenario);
  ASSERT_OK(array.run_for(50ms));
  links[GetParam() % links.size()]->set_cut(Connection::client, false);
  ASSERT_OK(array.run_for(500ms));
  ASSERT_OK(
      array.poll_until([&] { return array.is_redundant() && array.get_owner(1) == Slot::b; }, 5s));

  ASSERT_OK_AND_ASSIGN(const auto expected_contents, read_all_blocks(array));
  scenario.b.kill();
  ASSERT_OK_AND_ASSIGN(const auto contents, read_all_blocks(array));
  EXPECT_EQ(contents, expected_contents);
}

TEST_P(SafetyRule, TailThatOneControllerServedSurvivesOnTheOther) {
  Scenario scenario(make_options(GetParam()));
  SimulatedArray& array = scenario.array;
  ASSERT_OK(write_all_blocks(scenario));
  ControllerNode& first = GetParam() % 2 == 0 ? scenario.a : scenario.b;
  ControllerNode& second = GetParam() % 2 == 0 ? scenario.b : scenario.a;
  array.get_network().cut_link(first.get_machine(), second.get_machine());
  submit_writes(array, 1);
  ASSERT_OK(array.run_for(5ms));
  first.kill();
  second.kill();
  array.get_enclosure().get_storage_faults().extra_sync_delay = 300ms;  // Delays the checkpoint.

  first.start();
  ASSERT_OK(array.wait_for_message("fenced="));
  block_retries(scenario);
  ASSERT_OK_AND_ASSIGN(const history::WriteId expected_contents, array.run_io({}, 1));
  first.kill();
  second.start();
  ASSERT_OK_AND_ASSIGN(const history::WriteId contents, array.run_io({}, 1));
  EXPECT_EQ(contents, expected_contents);
}

TEST_P(SafetyRule, FenceWaitsForTheOldOwnersDeallocation) {
  Scenario scenario(make_options(GetParam()));
  SimulatedArray& array = scenario.array;
  ASSERT_OK(write_all_blocks(scenario));
  array.get_enclosure().get_storage_faults().extra_deallocation_delay = 500ms;
  ASSERT_OK(array.run_io({.type = OperationType::deallocate}));
  scenario.b.kill();  // a now destages every record.
  ASSERT_OK(array.run_for(100ms));
  scenario.a.kill();
  array.get_enclosure().get_storage_faults() = {};

  scenario.b.start();
  ASSERT_OK(array.write_block({}));
  ASSERT_OK(array.run_for(500ms));
  EXPECT_OK(scenario.verify_and_heal());
}

TEST_P(SafetyRule, DeposedOwnerDoesNotServeACacheHit) {
  Scenario scenario(make_options(GetParam()));
  SimulatedArray& array = scenario.array;
  ASSERT_OK(write_all_blocks(scenario));
  array.cut_link(Link::mirror);  // A closed link would stop a's shard.
  ASSERT_OK(depose_owner_and_write(array));
  array.get_hosts()[1].submit_io({.path_index = a_path_index}, [](history::WriteId) {});
  ASSERT_OK(array.run_for(10ms));
  scenario.a.resume();
  EXPECT_OK(scenario.verify_and_heal());
}

TEST_P(SafetyRule, NewMirrorSessionDoesNotConfirmADeposedOwnersRead) {
  Scenario scenario(make_level_2_options(GetParam()));
  SimulatedArray& array = scenario.array;
  scenario.b.kill();
  ASSERT_OK(array.run_for(100ms));  // Later writes are not destaged, so they are cache hits.
  ASSERT_OK(write_all_blocks(scenario));
  scenario.b.start();
  ASSERT_OK(array.wait_until([&] {
    const ControllerView b_view =
        scenario.a.get_control_plane()->get_view().controllers[to_index(Slot::b)];
    return b_view.online && b_view.report.serving();
  }));

  // a is about to dial b. It misses the takeover, and no reply of the enclosure tells it later.
  array.get_network().cut_link(array.get_enclosure().get_machine(), scenario.a.get_machine());
  ASSERT_OK_AND_ASSIGN(const history::WriteId expected_contents, depose_owner_and_write(array));

  scenario.a.resume();
  ASSERT_OK(array.wait_until([&] {
    return scenario.a.get_control_plane()->get_view().mirror_connected &&
           scenario.b.get_control_plane()->get_view().mirror_connected;
  }));
  ASSERT_EQ(array.get_hosts()[1].get_initiator().get_ana_state(a_path_index, 1),
            nvme::AnaState::optimized);
  ASSERT_OK_AND_ASSIGN(const history::WriteId contents,
                       array.run_io({.path_index = a_path_index}, 1));
  EXPECT_EQ(contents, expected_contents);
}

TEST_P(SafetyRule, ConfigurationChangeWaitsUntilAPausedPartnerIsEvicted) {
  Scenario scenario(make_options(GetParam()));
  scenario.array.pause_controller(Slot::b);
  Administrator& administrator = scenario.administrator;
  administrator.select_controller(Slot::a);
  ASSERT_OK(
      administrator.wait_for_result(administrator.resize_volume(1, 2 * block_count * page_bytes)));
  EXPECT_FALSE(scenario.a.get_control_plane()->get_view().mirror_connected);
}

TEST_P(SafetyRule, HandedOverWriteSurvivesATakeoverThatCannotJournal) {
  Scenario scenario(make_options(GetParam()));
  SimulatedArray& array = scenario.array;
  ASSERT_OK(write_all_blocks(scenario));
  array.pause_controller(Slot::b);
  scenario.administrator.select_controller(Slot::a);
  scenario.administrator.move_volume(1, Slot::b);
  ASSERT_OK(array.wait_for_message("handed_over="));
  scenario.a.kill();
  reject_drive_writes(array);
  scenario.b.crash();
  ASSERT_OK(array.wait_for_message("recovered="));
  scenario.b.kill();
  ASSERT_OK(array.run_for(10ms));
  array.get_enclosure().get_storage_faults() = {};
  scenario.b.start();
  EXPECT_OK(scenario.verify_and_heal());
}

TEST_P(SafetyRule, WriteThroughDoesNotOvertakeAnUncommittedRecord) {
  SimulatedArray array({.seed = GetParam(), .volumes = {{}}});
  array.get_controller(Slot::b).kill();
  ASSERT_OK(array.wait_for_message("evicted="));
  // The failed write-through becomes a record, which the journal rejects too.
  reject_drive_writes(array);
  HostNode& host = array.get_hosts().front();
  host.submit_io({.type = OperationType::write},
                 [&](history::WriteId) { submit_writes(array, 1); });
  ASSERT_OK(array.wait_for_message("cannot journal"));

  const VolumeLayout layout{array.get_options().journal_record_capacity,
                            array.get_reservation(1).extents};
  array.get_enclosure().get_storage_faults().exempt_drive_index =
      layout.map_prefix(layout.get_home_address(0), page_bytes).drive_index;
  ASSERT_OK(array.run_for(500ms));
  array.get_enclosure().get_storage_faults() = {};
  ASSERT_OK(array.run_for(500ms));
  ASSERT_OK(array.wait_until([&] { return host.is_idle(); }));
  ASSERT_OK(array.read_block({}));
  EXPECT_OK(array.check_history());
}

TEST_P(SafetyRule, ReadDoesNotSeeAWriteThroughBeforeItIsDurable) {
  Scenario scenario({.seed = GetParam(), .volumes = {{}}});
  SimulatedArray& array = scenario.array;
  ASSERT_OK(scenario.workload.stop_and_verify());
  scenario.b.kill();
  ASSERT_OK(array.run_for(200ms));  // Destage empties the cache.
  array.get_enclosure().get_storage_faults().extra_sync_delay = 100ms;
  submit_writes(array, 1);
  ASSERT_OK(array.run_for(5ms));
  array.get_hosts()[1].submit_io({}, [](history::WriteId) {});
  ASSERT_OK(array.run_for(5ms));

  scenario.a.kill();
  array.get_enclosure().cut_power();
  array.get_enclosure().get_storage_faults() = {};
  array.get_enclosure().start();
  block_retries(scenario);
  scenario.b.start();
  ASSERT_OK(array.run_io({}, 1));
  array.heal();
  EXPECT_OK(scenario.verify_and_heal());
}

TEST_P(SafetyRule, BothControllersServeAfterATakeoverThatCannotJournal) {
  Scenario scenario(make_level_2_options(GetParam()));
  SimulatedArray& array = scenario.array;
  const bool starts_solo = GetParam() % 2 == 0;
  const Slot first_slot = all_slots[GetParam() / 2 % 2];
  if (starts_solo) {
    scenario.b.kill();
  }
  ASSERT_OK(write_all_blocks(scenario));
  reject_drive_writes(array);
  scenario.b.kill(1s);
  submit_writes(array, 4);
  ASSERT_OK(array.run_for(2ms));
  scenario.a.kill();
  ASSERT_OK(array.run_for(1s));

  array.get_controller(first_slot).start();
  ASSERT_OK(array.wait_for_message("cannot journal"));
  array.get_hosts().back().submit_io({.offset_bytes = (block_count - 1) * page_bytes},
                                     [](history::WriteId) {});
  ASSERT_OK(array.run_for(300ms));
  array.get_controller(get_partner(first_slot)).start();
  ASSERT_OK(array.write_block({}));
  ASSERT_OK(scenario.workload.stop_and_verify());
  array.get_enclosure().get_storage_faults() = {};
  array.get_controller(all_slots[GetParam() / 4 % 2]).kill();
  EXPECT_OK(scenario.verify_and_heal());
}

}  // namespace
}  // namespace dyad::sim
