// The order of asynchronous drive commands, within and across connections.
#include "unit/enclosure/server/enclosure_fixture.h"

#include "enclosure/server/drive_scheduler.h"

namespace dyad::enclosure {
namespace {

TEST(DriveScheduler, ReportsOnlySuccessfulChanges) {
  DriveScheduler scheduler(sector_bytes);
  EXPECT_TRUE(scheduler.take_changed_flag(0));
  for (const DriveStatus status : {DriveStatus::media_error, DriveStatus::ok}) {
    DriveOperation write{.opcode = Opcode::write, .range = {0, 0, page_bytes}, .status = status};
    ASSERT_TRUE(scheduler.add_operation(write));
    scheduler.remove_operation(write);
    EXPECT_EQ(scheduler.take_changed_flag(0), status == DriveStatus::ok);
  }
}

class Ordering : public EnclosureTest {
 protected:
  // Returns once the enclosure has received all of the client's commands.
  static void wait_for_arrival(TestDriveClient& client) {
    client.wait_for_status(client.submit_confirmation(2));
  }
};

TEST_F(Ordering, ExcludesOverlappingCommandsOfDifferentReactors) {
  auto foreground = connect_drives(Slot::a, 1);
  auto background = connect_drives(Slot::a, 1, 0, DrivePriority::background);
  drives_.write_gate.close();
  background.submit_write(1, get_page_range(1), 'x');
  wait_for_operation(drives_.write_gate);
  const size_t read = foreground.submit_read(1, {0, extent_bytes + sector_bytes, sector_bytes});
  EXPECT_EQ(foreground.read_data(1, get_page_range(1, 1)), make_page(0));
  EXPECT_EQ(drives_.read_count, 1);

  drives_.read_gate.close();
  background.submit_write(1, get_page_range(1), 'y');
  wait_for_arrival(background);
  drives_.write_gate.open();
  wait_for_operation(drives_.read_gate);
  cycle_reactors();
  EXPECT_EQ(drives_.write_gate.take_operation_count(), 1);
  drives_.read_gate.open();
  EXPECT_EQ(foreground.wait_for_status(read), DriveStatus::ok);
  EXPECT_EQ(foreground.read_data(1, get_page_range(1)), make_page('y'));
}

TEST_F(Ordering, MergesQueuedWritesOfOneRange) {
  auto client = connect_drives(Slot::a, 1);
  drives_.sync_gate.close();
  std::vector<size_t> tags;
  for (char fill = 'a'; fill <= 'z'; ++fill) {
    tags.push_back(client.submit_write(1, get_page_range(1), fill, Durability::force_unit_access));
  }
  wait_for_arrival(client);
  EXPECT_TRUE(std::ranges::none_of(tags, [&](size_t tag) { return client.is_complete(tag); }));
  drives_.sync_gate.open();
  for (const size_t tag : tags) {
    EXPECT_EQ(client.wait_for_status(tag), DriveStatus::ok);
  }
  EXPECT_EQ(drives_.sync_gate.take_operation_count(), 2);
  EXPECT_EQ(client.read_data(1, get_page_range(1)), make_page('z'));
}

TEST_F(Ordering, LetsAFuaWritePassTheBackgroundQueueAndUnflushedData) {
  auto foreground = connect_drives(Slot::a, 1);
  auto background = connect_drives(Slot::a, 1, 0, DrivePriority::background);
  foreground.wait_for_status(foreground.submit_write(2, get_page_range(2, 1), 'u'));
  drives_.write_gate.take_operation_count();
  drives_.write_gate.close();
  for (uint64_t page_index = 0; page_index < 100; ++page_index) {
    background.submit_write(1, get_page_range(1, page_index), 'x');
  }
  wait_for_arrival(background);
  const size_t write =
      foreground.submit_write(2, get_page_range(2), 'y', Durability::force_unit_access);
  EXPECT_EQ(foreground.wait_for_status(write), DriveStatus::ok);
  EXPECT_EQ(drives_.sync_gate.take_operation_count(), 1);
  EXPECT_EQ(drives_.write_gate.take_operation_count(), DriveScheduler::max_background_count);

  // A read starts the queued write that it has to wait for.
  const size_t read = foreground.submit_read(1, get_page_range(1, 99));
  wait_until([&] { return drives_.write_gate.take_operation_count() == 1; });
  drives_.write_gate.open();
  EXPECT_EQ(foreground.wait_for_status(read), DriveStatus::ok);
}

TEST_F(Ordering, FencesAfterSubmittedWritesAndRejectsQueuedOnes) {
  auto old_holder = connect_drives(Slot::a, 1);
  drives_.write_gate.close();
  const size_t submitted_write = old_holder.submit_write(1, get_page_range(1), 'a');
  const size_t queued_write = old_holder.submit_write(1, get_page_range(1), 'x');
  wait_for_arrival(old_holder);
  const auto takeover = start_takeover();
  old_holder.wait_until_fenced(1);
  cycle_reactors();
  EXPECT_FALSE(takeover->has_value());

  drives_.write_gate.open();
  ASSERT_OK(wait_for_reply(takeover));
  EXPECT_EQ(old_holder.wait_for_status(submitted_write), DriveStatus::ok);
  EXPECT_EQ(old_holder.wait_for_status(queued_write), DriveStatus::fenced);
  EXPECT_EQ(connect_drives(Slot::b, 2).read_data(1, get_page_range(1)), make_page('a'));
}

TEST_F(Ordering, SyncsADriveBeforeItReportsAFailedFuaWrite) {
  auto client = connect_drives(Slot::a, 1);
  drives_.fails_next_sync = true;
  const size_t write =
      client.submit_write(1, get_page_range(1), 'x', Durability::force_unit_access);
  EXPECT_EQ(client.wait_for_status(write), DriveStatus::media_error);
  EXPECT_EQ(drives_.sync_gate.take_operation_count(), 2);
}

TEST_F(Ordering, FindsTheDataOfCompletedWrites) {
  auto client = connect_drives(Slot::a, 1);
  const DriveRange extent{0, extent_bytes, extent_bytes};
  EXPECT_EQ(client.count_hole_bytes(1, extent), extent_bytes);
  client.wait_for_status(client.submit_write(1, {0, extent_bytes + 4 * mib, page_bytes}, 'x'));
  EXPECT_EQ(client.count_hole_bytes(1, extent), 4 * mib);
}

// A write of slot a to volume 1 hangs until the test opens the gate.
class HungWrite : public EnclosureTest {
 protected:
  HungWrite() { drain_timeout_ = 1ms; }

  void hang_write(const DriveRange& range) {
    auto client = connect_drives(Slot::a, 1);
    drives_.write_gate.close();
    client.submit_write(1, range, 'a');
    wait_for_operation(drives_.write_gate);
  }
};

TEST_F(HungWrite, DelaysOnlyTheOverlappingCommandsOfTheNextEpoch) {
  hang_write(get_page_range(1, 2));
  ASSERT_OK(wait_for_reply(start_takeover()));
  auto client = connect_drives(Slot::b, 2);
  EXPECT_EQ(client.count_hole_bytes(1, {0, extent_bytes, extent_bytes}), 2 * page_bytes);
  const size_t read = client.submit_read(1, get_page_range(1, 2));
  const size_t write = client.submit_write(1, get_page_range(1, 2), 'b');
  EXPECT_EQ(client.wait_for_status(
                client.submit_write(1, get_page_range(1), 'b', Durability::force_unit_access)),
            DriveStatus::ok);
  EXPECT_FALSE(client.is_complete(read));
  EXPECT_EQ(drives_.write_gate.take_operation_count(), 1);

  drives_.write_gate.open();
  EXPECT_EQ(client.wait_for_status(write), DriveStatus::ok);
  EXPECT_EQ(client.read_data(1, get_page_range(1, 2)), make_page('b'));
}

TEST_F(HungWrite, DelaysOnlyTheOverlappingCommandsOfTheNextConnection) {
  hang_write(get_page_range(1));
  auto client = connect_drives(Slot::a, 1);
  const size_t write = client.submit_write(1, get_page_range(1), 'b');
  EXPECT_EQ(client.read_data(1, get_page_range(1, 1)), make_page(0));
  EXPECT_EQ(drives_.write_gate.take_operation_count(), 1);

  drives_.write_gate.open();
  EXPECT_EQ(client.wait_for_status(write), DriveStatus::ok);
  EXPECT_EQ(client.read_data(1, get_page_range(1)), make_page('b'));
}

TEST_F(HungWrite, PrecedesTheZeroingOfItsReleasedExtent) {
  hang_write(get_page_range(1));
  ASSERT_OK(commit_transaction({}, {1}));
  const ReservationTransaction grant{2, {{3, make_reservation(1, 1, Slot::b)}}};
  EXPECT_EQ(wait_for_reply(start_transaction(*tool_, grant)).status().code(),
            StatusCode::kUnavailable);

  drives_.write_gate.open();
  ASSERT_OK(commit_transaction(grant.updates));
  EXPECT_EQ(connect_drives(Slot::b, 1).read_data(3, get_page_range(1)), make_page(0));
}

}  // namespace
}  // namespace dyad::enclosure
