#include "controller/store/root/root_log.h"

#include <gtest/gtest.h>

#include "support/store/partition_fixture.h"

namespace dyad {
namespace {

struct RootHolder final : TestHolder, TableSectionSource {
  using TestHolder::TestHolder;

  bool does_section_fit() const override { return true; }
  std::string capture_section() const override { return "table"; }

  Task<> open() {
    co_await roots.choose_root();
    roots.start_commits(*this);
  }
  Task<> commit(std::string state) {
    roots.publish_section(RootSection::journal, std::move(state));
    co_await roots.commit_root();
  }
  const std::string& get_state() const { return roots.get_section(RootSection::journal); }
  const DriveTraffic& get_traffic() const { return drives.get_traffic(DriveCause::root); }

  RootLog roots{context};
};

struct RootArray : StoreFixture {
  explicit RootArray(uint64_t seed = 1, uint32_t device_count = drive_count)
      : StoreFixture(seed), assignment(make_assignment(tiny_geometry, 0, device_count)) {}

  bool take_over(Duration timeout = 20ms) {
    holder.emplace(*this, begin_next_epoch(assignment, media));
    return run_task(holder->open(), timeout);
  }
  bool commit(std::string state, Duration timeout = 1s) {
    return run_task(holder->commit(std::move(state)), timeout);
  }
  // Starts the opening, and runs until it names a wait or ends.
  bool does_opening_wait_for(WaitCause cause) {
    holder.emplace(*this, begin_next_epoch(assignment, media));
    TaskGroup tasks(holder->context.condition);
    tasks.spawn(holder->open());
    return !run_until([&] { return tasks.get_running_count() == 0; }, 1s) &&
           holder->context.is_waiting_for(cause);
  }
  // Returns the highest rank among the drive's intact roots.
  RootRank find_newest_rank(uint32_t drive_index) const {
    std::array<std::byte, root_slot_count * sector_bytes> sectors;
    media.read(get_root_headers_range(assignment, drive_index), sectors);
    RootRank rank;
    for (uint32_t slot = 0; slot < root_slot_count; ++slot) {
      if (const auto header =
              decode_root_header(std::span(sectors).subspan(slot * sector_bytes), assignment)) {
        const DriveRange range = get_root_range(assignment, drive_index, slot, *header);
        std::vector<std::byte> bytes(range.length_bytes);
        media.read(range, bytes);
        rank =
            decode_root_sections(bytes, slot, *header) ? std::max(rank, header->get_rank()) : rank;
      }
    }
    return rank;
  }
  std::vector<uint32_t> list_drives_from_rank(RootRank rank) const {
    std::vector<uint32_t> drive_indexes;
    for (uint32_t index = 0; index < drive_count; ++index) {
      if (find_newest_rank(index) >= rank) {
        drive_indexes.push_back(index);
      }
    }
    return drive_indexes;
  }
  RootRank get_committed_rank() const {
    return {assignment.epoch, holder->roots.get_committed_sequence()};
  }

  PartitionAssignment assignment;
  std::optional<RootHolder> holder;
};

// A state is the history of the commits that led to it, padded to several sectors so that it tears.
class RootHistoryModel : public RootArray {
 public:
  using RootArray::RootArray;

  void run_epoch() {
    sim::Random& random = get_random();
    draw_device_faults(*this, assignment.drives, 2, {DriveFault::failing, DriveFault::hung});
    ASSERT_TRUE(take_over());
    std::string history = holder->get_state().substr(0, holder->get_state().find(' '));
    ASSERT_TRUE(history.starts_with(committed_history_)) << history << " " << committed_history_;
    // Most holders crash within their first root, so that torn roots accumulate.
    for (bool has_crashed = false; !has_crashed;) {
      history += fmt::format("{},", ++commit_count_);
      TaskGroup tasks(holder->context.condition);
      tasks.spawn(holder->commit(history + std::string(random.draw_between(1, 5000), ' ')));
      const uint64_t crash_write_count =
          holder->drives.get_completed_write_count() + random.draw_between(0, 4);
      ASSERT_TRUE(run_until([&] {
        has_crashed = holder->drives.get_completed_write_count() == crash_write_count &&
                      holder->drives.get_pending_count() > 0;
        return has_crashed || tasks.get_running_count() == 0;
      }));
      if (!has_crashed) {
        committed_history_ = history;
        committed_rank_ = get_committed_rank();
        draw_device_faults(*this, assignment.drives, 2, {DriveFault::failing, DriveFault::hung});
      }
    }
    holder.reset();
    const std::vector<uint32_t> copies = list_drives_from_rank(committed_rank_);
    ASSERT_GE(count_devices(assignment.drives,
                            [&](uint32_t index) { return std::ranges::count(copies, index) > 0; }),
              3);
  }

 private:
  std::string committed_history_;
  RootRank committed_rank_;
  uint32_t commit_count_ = 0;
};

TEST(RootLog, ChoosesSuccessorOfLastCommitWithCrashesAndTwoFaultyDevices) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    RootHistoryModel model(seed, std::array{5U, 5U, 6U, drive_count}[seed % 4]);
    for (uint32_t epoch = 0; epoch < 30; ++epoch) {
      ASSERT_NO_FATAL_FAILURE(model.run_epoch());
    }
  }
}

TEST(RootLog, SurvivesTwoLostCopies) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    RootArray array(seed);
    ASSERT_TRUE(array.take_over() && array.commit("old"));
    std::vector<uint32_t> copies = array.list_drives_from_rank(array.get_committed_rank());
    array.get_random().shuffle_elements(copies);
    array.media.faults[copies[0]] = array.media.faults[copies[1]] = DriveFault::losing_writes;
    ASSERT_TRUE(array.commit("new"));
    ASSERT_EQ(array.list_drives_from_rank(array.get_committed_rank()).size(), 1);

    ASSERT_TRUE(array.take_over());
    ASSERT_EQ(array.holder->get_state(), "new") << seed;
  }
}

TEST(RootLog, KeepsOlderSlotWhileNewerOneHasOnlyItsHeader) {
  RootArray array;
  ASSERT_TRUE(array.take_over() && array.commit("first") && array.commit("second"));
  const std::vector<uint32_t> copies = array.list_drives_from_rank(array.get_committed_rank());
  // The second root is in slot 0. Its payload tears on two drives.
  for (const uint32_t drive_index : {copies[0], copies[1]}) {
    array.media.corrupt({drive_index, tiny_geometry.root_slot_bytes - page_bytes, sector_bytes},
                        array.get_random());
    ASSERT_EQ(array.find_newest_rank(drive_index), (RootRank{1, 1}));
  }
  ASSERT_TRUE(array.take_over());
  ASSERT_EQ(array.holder->get_state(), "second");
  std::array<std::byte, page_bytes> old_slot;
  std::array<std::byte, page_bytes> new_slot;
  array.media.read({copies[0], tiny_geometry.root_slot_bytes, page_bytes}, old_slot);

  ASSERT_TRUE(array.commit("third"));

  array.media.read({copies[0], tiny_geometry.root_slot_bytes, page_bytes}, new_slot);
  EXPECT_EQ(array.find_newest_rank(copies[0]), array.get_committed_rank());
  EXPECT_TRUE(old_slot == new_slot);
}

TEST(RootLog, OpensWithOneSmallReadPerDriveAndThreePayloads) {
  RootArray array;
  ASSERT_TRUE(array.take_over());
  for (uint32_t count = 0; count < 10; ++count) {
    ASSERT_TRUE(array.commit("state"));
  }
  ASSERT_TRUE(array.take_over(1ms) && array.commit("state", 1ms));

  EXPECT_EQ(array.holder->get_traffic().read_count, drive_count + 3);
  EXPECT_EQ(array.holder->get_traffic().read_bytes, drive_count * kib + 3 * page_bytes);
  EXPECT_EQ(array.holder->get_traffic().write_bytes, 3 * page_bytes);
}

TEST(RootLog, SharesOneRootAmongConcurrentCommits) {
  RootArray array;
  ASSERT_TRUE(array.take_over());
  TaskGroup tasks(array.holder->context.condition);
  tasks.spawn(array.holder->commit("first"));
  ASSERT_TRUE(array.run_until([&] { return array.holder->roots.get_next_capture_number() > 1; }));
  for (uint32_t count = 0; count < 10; ++count) {
    tasks.spawn(array.holder->commit("later"));
  }
  ASSERT_TRUE(array.run_until([&] { return tasks.get_running_count() == 0; }));

  EXPECT_EQ(array.holder->roots.get_committed_sequence(), 2);
  ASSERT_TRUE(array.take_over());
  EXPECT_EQ(array.holder->get_state(), "later");
}

TEST(RootLog, AvoidsHungDrivesAfterOneTimeout) {
  RootArray array;
  ASSERT_TRUE(array.take_over() && array.commit("first"));
  const std::vector<uint32_t> copies = array.list_drives_from_rank(array.get_committed_rank());
  array.media.faults[copies[0]] = array.media.faults[copies[1]] = DriveFault::hung;

  EXPECT_TRUE(array.commit("second", 12ms));
  EXPECT_TRUE(array.commit("third", 1ms));
}

TEST(RootLog, WaitsForTwoSlowDrivesThatHaveTheOnlyCopies) {
  RootArray array;
  ASSERT_TRUE(array.take_over() && array.commit("old"));
  const std::vector<uint32_t> copies = array.list_drives_from_rank(array.get_committed_rank());
  array.media.faults[copies[0]] = DriveFault::losing_writes;
  ASSERT_TRUE(array.commit("new"));
  array.media.faults[copies[1]] = array.media.faults[copies[2]] = DriveFault::hung;
  array.holder.emplace(array, begin_next_epoch(array.assignment, array.media));
  TaskGroup tasks(array.holder->context.condition);
  tasks.spawn(array.holder->open());
  const auto has_opened = [&] { return tasks.get_running_count() == 0; };
  ASSERT_FALSE(array.run_until(has_opened, 10s));

  array.media.faults.fill(DriveFault::none);

  ASSERT_TRUE(array.run_until(has_opened));
  EXPECT_EQ(array.holder->get_state(), "new");
}

TEST(RootLog, WaitsWhileAllCopiesAreUnreadable) {
  for (const DriveFault fault : {DriveFault::failing, DriveFault::hung}) {
    RootArray array;
    ASSERT_TRUE(array.take_over() && array.commit("state"));
    const std::vector<uint32_t> copies = array.list_drives_from_rank(array.get_committed_rank());
    array.holder.emplace(array, begin_next_epoch(array.assignment, array.media));
    for (const uint32_t drive_index : copies) {
      array.media.faults[drive_index] = fault;
    }
    TaskGroup tasks(array.holder->context.condition);
    tasks.spawn(array.holder->open());
    const auto has_opened = [&] { return tasks.get_running_count() == 0; };
    ASSERT_FALSE(array.run_until(has_opened, 1s));
    EXPECT_TRUE(array.holder->context.is_waiting_for(WaitCause::failed_drives));

    array.media.faults[copies[1]] = DriveFault::none;

    ASSERT_TRUE(array.run_until(has_opened));
    EXPECT_EQ(array.holder->get_state(), "state");
    EXPECT_FALSE(array.holder->context.is_waiting_for(WaitCause::failed_drives));
  }
}

TEST(RootLog, OpensFromOneCopyWhileAllOtherDrivesHang) {
  RootArray array;
  ASSERT_TRUE(array.take_over() && array.commit("state"));
  const uint32_t drive_index = array.list_drives_from_rank(array.get_committed_rank())[2];
  array.media.faults.fill(DriveFault::hung);
  array.media.faults[drive_index] = DriveFault::none;

  ASSERT_TRUE(array.take_over(1ms));
  EXPECT_EQ(array.holder->get_state(), "state");
}

TEST(RootLog, RefusesThePreviousRootAfterAllCopiesWereLost) {
  RootArray array;
  ASSERT_TRUE(array.take_over() && array.commit("old"));
  array.media.faults.fill(DriveFault::losing_writes);
  ASSERT_TRUE(array.commit("new"));
  array.media.faults = {};

  EXPECT_TRUE(array.does_opening_wait_for(WaitCause::damaged_metadata));
}

TEST(RootLog, RefusesAnUncommittedRootOfAnEarlierEpoch) {
  RootArray array;
  ASSERT_TRUE(array.take_over() && array.commit("first"));
  const uint64_t marker = array.media.marker;
  ASSERT_TRUE(array.commit("second") && array.commit("third"));
  array.media.marker = marker;
  ASSERT_TRUE(array.take_over());
  array.media.faults.fill(DriveFault::losing_writes);
  ASSERT_TRUE(array.commit("fourth"));
  array.media.faults = {};

  EXPECT_TRUE(array.does_opening_wait_for(WaitCause::damaged_metadata));
}

TEST(RootLog, RestoresCopiesAfterDriveFails) {
  RootArray array;
  ASSERT_TRUE(array.take_over() && array.commit("state"));
  const uint32_t drive_index = array.list_drives_from_rank(array.get_committed_rank())[0];

  array.holder->context.assignment.drives[drive_index].is_failed = true;
  array.holder->context.condition.notify();

  ASSERT_TRUE(array.run_until([&] { return array.get_committed_rank().sequence == 2; }));
  const std::vector<uint32_t> copies = array.list_drives_from_rank(array.get_committed_rank());
  EXPECT_EQ(copies.size(), 3);
  EXPECT_EQ(std::ranges::count(copies, drive_index), 0);
}

TEST(RootLog, RaisesMarkerBeforeACommitEndsAndAfterAWrite) {
  RootArray array;
  ASSERT_TRUE(array.take_over() && array.commit("first") && array.commit("second"));
  EXPECT_EQ(RootRank::from_marker(array.media.marker), (RootRank{1, 2}));

  ASSERT_TRUE(array.run_task(array.holder->roots.write_root()));
  EXPECT_EQ(array.list_drives_from_rank({1, 3}).size(), 3);
  EXPECT_EQ(RootRank::from_marker(array.media.marker), (RootRank{1, 2}));
  EXPECT_TRUE(array.run_until([&] { return array.media.marker == RootRank{1, 3}.to_marker(); }));
}

TEST(RootLog, RefusesStaleAndForeignRoots) {
  const std::vector<std::function<void(RootArray&)>> changes{
      [](RootArray& array) { ++array.media.marker; },
      [](RootArray& array) { ++array.assignment.array_id; },
      [](RootArray& array) { ++array.assignment.id; },
      [](RootArray& array) { --array.assignment.epoch; }};
  for (const auto& apply_change : changes) {
    RootArray array;
    ASSERT_TRUE(array.take_over() && array.commit("state"));
    apply_change(array);
    EXPECT_TRUE(array.does_opening_wait_for(WaitCause::damaged_metadata));
  }
}

TEST(RootLog, BeginsEmptyOverRootsOfFormerPartition) {
  RootArray array;
  ASSERT_TRUE(array.take_over() && array.commit("former") && array.commit("former"));
  ++array.assignment.id;
  array.media.marker = 0;

  ASSERT_TRUE(array.take_over());
  EXPECT_EQ(array.holder->get_state(), "");
}

TEST(RootLog, CommitsLargestRootToSingleDevice) {
  RootArray array(1, 1);
  ASSERT_TRUE(array.take_over());
  RootLog& roots = array.holder->roots;
  const std::string state(roots.get_max_section_bytes(RootSection::journal), 'm');
  size_t total_bytes = 0;
  for (const RootSection section : {RootSection::segment_table, RootSection::block_map,
                                    RootSection::volumes, RootSection::journal}) {
    roots.publish_section(section, std::string(roots.get_max_section_bytes(section), 's'));
    total_bytes += roots.get_max_section_bytes(section);
  }
  EXPECT_LE(total_bytes, get_max_root_payload_bytes(tiny_geometry));
  ASSERT_TRUE(array.commit(state) && array.take_over());
  EXPECT_EQ(array.holder->get_state(), state);
}

}  // namespace
}  // namespace dyad
