#include <unistd.h>

#include "enclosure/server/write_audit_file.h"
#include "unit/enclosure/server/enclosure_fixture.h"

namespace dyad::enclosure {
namespace {

using enum DriveStatus;
using DriveCommands = EnclosureTest;
using Fencing = EnclosureTest;
using RateCap = EnclosureTest;

constexpr Durability fua = Durability::force_unit_access;

void expect_all_commands_fenced(TestDriveClient& client, VolumeId volume_id) {
  const DriveRange range = get_page_range(volume_id);
  for (const size_t tag :
       {client.submit_read(volume_id, range), client.submit_write(volume_id, range, 'x'),
        client.submit_write(volume_id, range, 'x', fua),
        client.submit_deallocation(volume_id, range), client.submit_flush(volume_id),
        client.submit_confirmation(volume_id), client.submit_marker(volume_id, 999)}) {
    EXPECT_EQ(client.wait_for_status(tag), fenced) << "tag=" << tag;
  }
}

TEST_F(DriveCommands, PreserveFlushedDataOfEveryDriveAcrossRestart) {
  auto client = connect_drives(Slot::a, 1);
  const auto get_range = [](uint32_t drive_index) {
    return DriveRange{drive_index, extent_bytes + mib - sector_bytes, stripe_unit_bytes};
  };
  for (uint32_t index = 0; index < drive_count; ++index) {
    ASSERT_EQ(client.wait_for_status(
                  client.submit_write(1, get_range(index), static_cast<char>('A' + index))),
              ok);
  }
  ASSERT_EQ(client.wait_for_status(client.submit_flush(1)), ok);
  restart_enclosure();
  client.wait_for_connection(2);
  for (uint32_t index = 0; index < drive_count; ++index) {
    EXPECT_TRUE(client.read_data(1, get_range(index)) ==
                std::string(stripe_unit_bytes, static_cast<char>('A' + index)));
  }
}

TEST_F(DriveCommands, RefuseRangesOutsideTheReservation) {
  auto client = connect_drives(Slot::a, 1);
  for (const DriveRange& range : {get_page_range(2), get_page_range(1, 0, drive_count),
                                  DriveRange{0, 2 * extent_bytes - sector_bytes, page_bytes},
                                  DriveRange{0, UINT64_MAX - sector_bytes + 1, page_bytes}}) {
    EXPECT_EQ(client.wait_for_status(client.submit_read(1, range)), out_of_range);
    EXPECT_EQ(client.wait_for_status(client.submit_write(1, range, 'x')), out_of_range);
    EXPECT_EQ(client.wait_for_status(client.submit_deallocation(1, range)), out_of_range);
  }
  const DriveRange overflowing_range{0, extent_bytes + page_bytes, UINT64_MAX - sector_bytes + 1};
  EXPECT_EQ(client.wait_for_status(client.submit_deallocation(1, overflowing_range)), out_of_range);
}

TEST_F(DriveCommands, DeallocateExactlyTheRequestedSectors) {
  auto client = connect_drives(Slot::a, 1);
  constexpr uint64_t last_page_index = extent_bytes / page_bytes - 1;
  for (const uint64_t page_index : {uint64_t{0}, uint64_t{2000}, last_page_index}) {
    client.submit_write(1, get_page_range(1, page_index), 'x');
  }
  const DriveRange range{0, extent_bytes + sector_bytes, extent_bytes - 2 * sector_bytes};
  ASSERT_EQ(client.wait_for_status(client.submit_deallocation(1, range)), ok);
  const std::string sector(sector_bytes, 'x');
  const std::string zeros(page_bytes - sector_bytes, 0);
  EXPECT_EQ(client.read_data(1, get_page_range(1)), sector + zeros);
  EXPECT_EQ(client.read_data(1, get_page_range(1, 2000)), make_page(0));
  EXPECT_EQ(client.read_data(1, get_page_range(1, last_page_index)), zeros + sector);
}

TEST_F(DriveCommands, DelayOnlyOverlappingWritesBehindADeallocation) {
  auto client = connect_drives(Slot::a, 1);
  drives_.deallocation_gate.close();
  client.submit_deallocation(1, get_page_range(1));
  const DriveRange two_pages{0, extent_bytes, 2 * page_bytes};
  client.submit_write(1, two_pages, 'x');
  const size_t dependent_write = client.submit_write(1, get_page_range(1, 1), 'y');
  EXPECT_EQ(client.wait_for_status(client.submit_write(1, get_page_range(1, 2), 'z')), ok);
  drives_.deallocation_gate.open();
  EXPECT_EQ(client.wait_for_status(dependent_write), ok);
  EXPECT_EQ(client.read_data(1, two_pages), make_page('x') + make_page('y'));
}

TEST_F(DriveCommands, CompleteFlushesAfterASharedSyncAndFuaWritesWhenDurable) {
  auto client = connect_drives(Slot::a, 1);
  client.wait_for_status(client.submit_write(2, get_page_range(2, 0, 5), 'x'));
  drives_.sync_gate.close();
  std::vector<size_t> tags{client.submit_flush(1)};
  wait_for_operation(drives_.sync_gate);
  client.wait_for_status(client.submit_write(2, get_page_range(2, 0, 5), 'y'));
  for (uint64_t page_index = 0; page_index < 50; ++page_index) {
    tags.push_back(client.submit_flush(1));
    tags.push_back(client.submit_write(1, get_page_range(1, page_index), 'x', fua));
  }
  client.wait_for_status(client.submit_confirmation(1));
  cycle_reactors();
  for (const size_t tag : tags) {
    EXPECT_FALSE(client.is_complete(tag));
  }
  drives_.sync_gate.open();
  for (const size_t tag : tags) {
    EXPECT_EQ(client.wait_for_status(tag), ok);
  }
  EXPECT_EQ(drives_.sync_gate.take_operation_count(), 2 + 50);
}

TEST_F(DriveCommands, FailFlushesOfEveryAffectedConnectionAfterASyncFailure) {
  auto first = connect_drives(Slot::a, 1, 0);
  auto second = connect_drives(Slot::a, 1, 1);
  auto unaffected = connect_drives(Slot::a, 1, 2);
  second.wait_for_status(second.submit_write(2, get_page_range(2), 'x'));
  unaffected.wait_for_status(unaffected.submit_write(2, get_page_range(2, 0, 1), 'x'));
  drives_.fails_next_sync = true;
  EXPECT_EQ(first.wait_for_status(first.submit_write(1, get_page_range(1), 'x', fua)), media_error);

  drives_.sync_gate.close();
  const size_t flush = second.submit_flush(1);
  wait_for_operation(drives_.sync_gate);
  const size_t later_flush = second.submit_flush(2);
  second.wait_for_status(second.submit_confirmation(2));
  drives_.sync_gate.open();
  EXPECT_EQ(second.wait_for_status(flush), media_error);
  EXPECT_EQ(second.wait_for_status(later_flush), disconnected);
  EXPECT_EQ(unaffected.wait_for_status(unaffected.submit_flush(2)), ok);

  second.wait_for_connection(2);
  EXPECT_EQ(second.wait_for_status(second.submit_write(2, get_page_range(2), 'x', fua)), ok);
}

TEST_F(DriveCommands, ReturnMediaErrorsWhileADriveFileIsTruncated) {
  auto client = connect_drives(Slot::a, 1);
  const DriveRange range = get_page_range(1, 0, 7);
  client.wait_for_status(client.submit_write(1, range, 'x'));
  const std::string path = get_drive_path(directory_.get_path(), 7);
  ASSERT_EQ(::truncate(path.c_str(), test_drive_bytes + page_bytes - 1), 0);
  EXPECT_EQ(client.wait_for_status(client.submit_read(1, range)), media_error);
  EXPECT_EQ(client.wait_for_status(client.submit_write(1, range, 'y', fua)), media_error);
  EXPECT_EQ(client.wait_for_status(client.submit_deallocation(1, range)), media_error);
  EXPECT_EQ(client.wait_for_status(client.submit_write(1, get_page_range(1), 'y', fua)), ok);
  ASSERT_EQ(::truncate(path.c_str(), test_drive_bytes + page_bytes), 0);
  EXPECT_EQ(client.read_data(1, range), make_page('x'));
}

TEST_F(Fencing, RefusesEveryCommandOfADeposedHolder) {
  auto old_holder = connect_drives(Slot::a, 1);
  auto new_holder = connect_drives(Slot::b, 2);
  old_holder.wait_for_status(old_holder.submit_write(1, get_page_range(1), 'a'));
  ASSERT_OK(wait_for_reply(start_takeover()));
  expect_all_commands_fenced(old_holder, 1);
  EXPECT_EQ(new_holder.read_data(1, get_page_range(1)), make_page('a'));
  EXPECT_EQ(read_table().reservations.at(1).marker, 0);

  restart_enclosure();
  old_holder.wait_for_connection(2);
  expect_all_commands_fenced(old_holder, 1);
}

TEST_F(Fencing, RequiresMatchingVolumeEpochAndBoot) {
  auto future_epoch = connect_drives(Slot::a, 2, 0);
  expect_all_commands_fenced(future_epoch, 1);
  auto holder = connect_drives(Slot::a, 1, 1);
  expect_all_commands_fenced(holder, 3);
  EnclosureAccess access = get_access(Slot::a);
  access.boot_id = 999;
  TestDriveClient other_boot(*loop_, access, 1, 2, DrivePriority::foreground);
  expect_all_commands_fenced(other_boot, 1);
}

TEST_F(Fencing, LetsAnotherControllerOnlyReadASharedReservation) {
  ASSERT_OK(commit_transaction({{first_shared_read_id, make_reservation(3, 1, Slot::a)}}));
  auto client = connect_drives(Slot::b, 9);
  EXPECT_EQ(client.read_data(first_shared_read_id, get_page_range(3)), make_page(0));
  EXPECT_EQ(client.wait_for_status(client.submit_read(first_shared_read_id, get_page_range(1))),
            out_of_range);
  EXPECT_EQ(
      client.wait_for_status(client.submit_write(first_shared_read_id, get_page_range(3), 'x')),
      fenced);
}

TEST_F(Fencing, RefusesTheNewEpochUntilItIsDurable) {
  auto new_holder = connect_drives(Slot::b, 2);
  store_.commit_gate.close();
  const auto takeover = start_takeover();
  wait_for_operation(store_.commit_gate);
  expect_all_commands_fenced(new_holder, 1);
  store_.commit_gate.open();
  ASSERT_OK(wait_for_reply(takeover));
  EXPECT_EQ(new_holder.wait_for_status(new_holder.submit_confirmation(1)), ok);
}

TEST_F(Fencing, HidesTheNewEpochUntilOldFuaWritesAreSynced) {
  drives_.sync_gate.close();
  {
    auto crashing_holder = connect_drives(Slot::a, 1);
    crashing_holder.submit_write(1, get_page_range(1), 'a', fua);
    wait_for_operation(drives_.sync_gate);
  }
  auto old_holder = connect_drives(Slot::a, 1, 1);
  auto new_holder = connect_drives(Slot::b, 2);
  const auto takeover = start_takeover();
  old_holder.wait_until_fenced(1);
  ReservationClient observer(*loop_, get_access(Slot::b));
  const auto table = start_read(observer);
  cycle_reactors();
  HeartbeatClient heartbeat_client(*loop_, get_access(Slot::b));
  EXPECT_EQ(exchange_heartbeat(heartbeat_client)->generation, 1);
  EXPECT_EQ(new_holder.wait_for_status(new_holder.submit_read(1, get_page_range(1))), fenced);
  EXPECT_EQ(old_holder.wait_for_status(old_holder.submit_write(2, get_page_range(2), 'a')), ok);
  EXPECT_EQ(old_holder.wait_for_status(old_holder.submit_marker(2, 5)), ok);
  EXPECT_FALSE(takeover->has_value());
  EXPECT_FALSE(table->has_value());

  drives_.sync_gate.open();
  ASSERT_OK(wait_for_reply(takeover));
  EXPECT_EQ(wait_for_reply(table)->generation, 2);
  EXPECT_EQ(new_holder.read_data(1, get_page_range(1)), make_page('a'));
}

TEST_F(Fencing, DoesNotWaitForCommandsOfOtherVolumes) {
  auto client = connect_drives(Slot::a, 1);
  drives_.sync_gate.close();
  const size_t write = client.submit_write(2, get_page_range(2), 'a', fua);
  wait_for_operation(drives_.sync_gate);
  EXPECT_OK(wait_for_reply(start_takeover()));
  drives_.sync_gate.open();
  EXPECT_EQ(client.wait_for_status(write), ok);
}

TEST_F(Fencing, AbortsADeallocationAndTheWritesQueuedBehindIt) {
  auto old_holder = connect_drives(Slot::a, 1);
  old_holder.submit_write(1, get_page_range(1), 'a');
  old_holder.submit_write(1, get_page_range(1, 2000), 'a');
  drives_.deallocation_gate.close();
  const size_t deallocation = old_holder.submit_deallocation(1, {0, extent_bytes, extent_bytes});
  const size_t write = old_holder.submit_write(1, get_page_range(1, 2000), 'x');
  old_holder.wait_for_status(old_holder.submit_confirmation(1));
  wait_for_operation(drives_.deallocation_gate);
  const auto takeover = start_takeover();
  old_holder.wait_until_fenced(1);
  cycle_reactors();
  EXPECT_FALSE(takeover->has_value());

  drives_.deallocation_gate.open();
  ASSERT_OK(wait_for_reply(takeover));
  EXPECT_EQ(old_holder.wait_for_status(deallocation), fenced);
  EXPECT_EQ(old_holder.wait_for_status(write), fenced);
  EXPECT_EQ(connect_drives(Slot::b, 2).read_data(1, get_page_range(1, 2000)), make_page('a'));
}

TEST_F(Fencing, WithholdsTheNewHoldersDataFromASlowRead) {
  auto old_holder = connect_drives(Slot::a, 1);
  auto new_holder = connect_drives(Slot::b, 2);
  drives_.read_gate.close();
  const size_t read = old_holder.submit_read(1, get_page_range(1));
  wait_for_operation(drives_.read_gate);
  ASSERT_OK(wait_for_reply(start_takeover()));
  const size_t write = new_holder.submit_write(1, get_page_range(1), 'b');
  drives_.read_gate.open();
  EXPECT_EQ(new_holder.wait_for_status(write), ok);
  EXPECT_EQ(old_holder.wait_for_status(read), fenced);
  EXPECT_EQ(new_holder.read_data(1, get_page_range(1)), make_page('b'));
}

TEST_F(Fencing, RefusesAMarkerUpdateThatArrivesDuringTheCommit) {
  auto old_holder = connect_drives(Slot::a, 1);
  old_holder.wait_for_status(old_holder.submit_marker(1, 10));
  store_.commit_gate.close();
  const auto takeover = start_takeover();
  wait_for_operation(store_.commit_gate);
  const size_t late_update = old_holder.submit_marker(1, 20);
  EXPECT_EQ(old_holder.wait_for_status(old_holder.submit_confirmation(1)), ok);
  store_.commit_gate.open();
  EXPECT_EQ(wait_for_reply(takeover)->reservations.at(1).marker, 10);
  EXPECT_EQ(old_holder.wait_for_status(late_update), fenced);
  EXPECT_EQ(read_table().reservations.at(1).marker, 10);
}

TEST_F(Fencing, AdmitsOneWriterAtATimeWhileBothSlotsWrite) {
  constexpr Epoch last_epoch = 20;
  for (Epoch epoch = 2; epoch <= last_epoch; ++epoch) {
    const Slot slot = to_slot((epoch + 1) % 2);
    auto old_holder = connect_drives(get_partner(slot), epoch - 1);
    auto new_holder = connect_drives(slot, epoch);
    ASSERT_EQ(old_holder.wait_for_status(old_holder.submit_write(1, get_page_range(1), 'o')), ok);
    const auto takeover =
        start_transaction(*tool_, {epoch - 1, {{1, make_reservation(1, epoch, slot)}}});
    wait_until([&] {
      const bool has_reply = takeover->has_value();
      size_t old_write = 0;
      size_t new_write = 0;
      for (int index = 0; index < 32; ++index) {
        old_holder.submit_deallocation(1, get_page_range(1));
        old_write = old_holder.submit_write(1, get_page_range(1), 'o');
        new_write = new_holder.submit_write(1, get_page_range(1), 'n');
      }
      const DriveStatus old_status = old_holder.wait_for_status(old_write);
      const DriveStatus new_status = new_holder.wait_for_status(new_write);
      EXPECT_TRUE(!has_reply || (old_status == fenced && new_status == ok));
      return has_reply;
    });
    EXPECT_EQ(new_holder.read_data(1, get_page_range(1)), make_page('n'));
  }
  ASSERT_OK_AND_ASSIGN(const uint64_t record_count,
                       check_write_audit_file(directory_.get_path("audit")));
  EXPECT_EQ(record_count, last_epoch);
}

TEST_F(RateCap, DelaysOnlyWritesAndChangesAtOnce) {
  set_write_rate(1);
  auto client = connect_drives(Slot::a, 1, 0, DrivePriority::background);
  const size_t write = client.submit_write(1, {0, extent_bytes, 64 * kib}, 'x', fua);
  for (const size_t tag : {client.submit_read(1, get_page_range(1)), client.submit_flush(1),
                           client.submit_confirmation(1), client.submit_marker(1, 1),
                           client.submit_deallocation(1, get_page_range(1))}) {
    EXPECT_EQ(client.wait_for_status(tag), ok);
  }
  EXPECT_OK(wait_for_reply(start_takeover()));
  EXPECT_FALSE(client.is_complete(write));
  set_write_rate(gib);
  EXPECT_EQ(client.wait_for_status(write), ok);
}

TEST_F(RateCap, CoversAllReactorsAndOutlastsTheReplyTimeout) {
  auto foreground = connect_drives(Slot::a, 1, 0, DrivePriority::foreground);
  auto background = connect_drives(Slot::a, 1, 0, DrivePriority::background);
  set_write_rate(320 * kib);
  const TimePoint start_time = loop_->get_time();
  const size_t first = foreground.submit_write(1, {0, extent_bytes, 256 * kib}, 'x');
  const size_t second = background.submit_write(1, {1, extent_bytes, 256 * kib}, 'x');
  EXPECT_EQ(foreground.wait_for_status(first), ok);
  EXPECT_EQ(background.wait_for_status(second), ok);
  EXPECT_GE(loop_->get_time() - start_time, 1550ms);
}

}  // namespace
}  // namespace dyad::enclosure
