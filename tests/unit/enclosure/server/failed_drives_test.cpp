// Rule S10: with a redundant reservation, nothing waits for two drives that fail or hang.
#include "common/base/file_tree.h"
#include "common/protocol/drive_faults.h"
#include "enclosure/server/stall_guard.h"
#include "unit/enclosure/server/enclosure_fixture.h"

namespace dyad::enclosure {
namespace {

constexpr VolumeId partition_id = first_partition_id;
// It has the extent that make_reservation gives to this volume.
constexpr VolumeId partition_extent_index = 3;

class Partition : public EnclosureTest {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(EnclosureTest::SetUp());
    ASSERT_OK(set_format_level(4));
    ASSERT_OK(commit_transaction({{partition_id, make_partition(1, Slot::a)}}));
  }

  static Reservation make_partition(Epoch epoch, Slot holder) {
    return make_reservation(partition_extent_index, epoch, holder);
  }
  static DriveRange get_range(uint32_t drive_index, uint64_t page_index = 0) {
    return get_page_range(partition_extent_index, page_index, drive_index);
  }
  static size_t submit_fua_write(TestDriveClient& client, const DriveRange& range, char fill) {
    return client.submit_write(partition_id, range, fill, Durability::force_unit_access);
  }
  static DriveStatus write_page(TestDriveClient& client, uint32_t drive_index, char fill) {
    return client.wait_for_status(submit_fua_write(client, get_range(drive_index), fill));
  }

  // Gives `fault` to the first `faulty_count` drives, and repairs the others.
  void set_faults(DriveFault fault, size_t faulty_count) {
    DriveFaults faults{};
    std::fill(std::fill_n(faults.begin(), faulty_count, fault), faults.end(), DriveFault::none);
    ASSERT_OK(save_drive_faults(directory_.get_path(), faults));
    std::optional<Status> result;
    tool_->reload_faults([&](const Status& status) { result = status; });
    wait_until([&] { return result.has_value(); });
    ASSERT_OK(*result);
  }

  // Adds the extent of volume 1, which has been removed, to the partition.
  static std::map<VolumeId, Reservation> make_grant() {
    Reservation reservation = make_partition(1, Slot::a);
    reservation.extents.push_back(make_reservation(1, 1, Slot::a).extents.front());
    return {{partition_id, reservation}};
  }
};

class TwoDrives : public Partition, public testing::WithParamInterface<DriveFault> {};

INSTANTIATE_TEST_SUITE_P(Faults, TwoDrives, testing::Values(DriveFault::failed, DriveFault::hung),
                         [](const auto& test) {
                           return test.param == DriveFault::failed ? "Failed" : "Hung";
                         });

TEST_P(TwoDrives, DelayNoMarkerTakeoverOrStart) {
  auto client = connect_drives(Slot::a, 1);
  for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
    ASSERT_EQ(write_page(client, drive_index, 'x'), DriveStatus::ok);
  }
  set_faults(GetParam(), 2);
  submit_fua_write(client, get_range(0), 'y');
  // The labels that record a commit rotate over all drives.
  for (uint64_t marker = 1; marker <= drive_count; ++marker) {
    ASSERT_EQ(client.wait_for_status(client.submit_marker(partition_id, marker)), DriveStatus::ok);
  }
  ASSERT_OK(commit_transaction({{partition_id, make_partition(2, Slot::b)}}));
  restart_enclosure();
  EXPECT_EQ(read_table().reservations.at(partition_id).marker, drive_count);

  set_faults(DriveFault::none, 0);
  EXPECT_EQ(connect_drives(Slot::b, 2).read_data(partition_id, get_range(1)), make_page('x'));
}

TEST_P(TwoDrives, DelayNoGrantAndLoseNoWriteOfItsHolder) {
  auto client = connect_drives(Slot::a, 1);
  for (const uint32_t drive_index : {0U, 2U}) {
    ASSERT_EQ(
        client.wait_for_status(client.submit_write(1, get_page_range(1, 0, drive_index), 'x')),
        DriveStatus::ok);
  }
  set_faults(GetParam(), 2);
  ASSERT_OK(commit_transaction({}, {1}));
  ASSERT_OK(commit_transaction(make_grant()));
  EXPECT_EQ(client.read_data(partition_id, get_page_range(1, 0, 2)), make_page(0));

  set_faults(DriveFault::none, 0);
  ASSERT_EQ(client.wait_for_status(submit_fua_write(client, get_page_range(1), 'y')),
            DriveStatus::ok);
  // This grant waits until the repaired drives have zeroed all that is dirty.
  ASSERT_OK(commit_transaction({}, {2}));
  ASSERT_OK(commit_transaction({{4, make_reservation(2, 1, Slot::a)}}));
  EXPECT_EQ(client.read_data(partition_id, get_page_range(1)), make_page('y'));
}

TEST_F(Partition, GetsNoExtentThatThreeDrivesHaveNotZeroed) {
  set_faults(DriveFault::failed, 3);
  ASSERT_OK(commit_transaction({}, {1}));
  EXPECT_ERROR(
      wait_for_reply(start_transaction(*tool_, {read_table().generation, make_grant()})).status(),
      "drive-00.img failed a deallocation");
}

TEST_F(Partition, DoesNotLetAVolumeGetAnExtentThatOneDriveHasNotZeroed) {
  set_faults(DriveFault::failed, 1);
  ASSERT_OK(commit_transaction({}, {1}));
  const ReservationTransaction grant{read_table().generation,
                                     {{4, make_reservation(1, 1, Slot::a)}}};
  EXPECT_ERROR(wait_for_reply(start_transaction(*tool_, grant)).status(), "still being zeroed");
}

TEST_F(Partition, OrdersAHungWriteBeforeTheNextConnectionAndEpoch) {
  set_faults(DriveFault::hung, 1);
  auto client = connect_drives(Slot::a, 1);
  submit_fua_write(client, get_range(0), 'x');
  ASSERT_EQ(write_page(client, 1, 'x'), DriveStatus::ok);
  auto replacement = connect_drives(Slot::a, 1);
  ASSERT_OK(commit_transaction({{partition_id, make_partition(2, Slot::b)}}));
  auto next_holder = connect_drives(Slot::b, 2);
  const size_t read = next_holder.submit_read(partition_id, get_range(0));
  ASSERT_EQ(write_page(next_holder, 1, 'y'), DriveStatus::ok);
  EXPECT_FALSE(next_holder.is_complete(read));
  set_faults(DriveFault::none, 0);
  EXPECT_EQ(next_holder.wait_for_data(read), make_page('x'));
}

TEST_F(Partition, WritesToOtherDrivesAfterOneHasFailed) {
  auto client = connect_drives(Slot::a, 1);
  drives_.fails_next_sync = true;
  EXPECT_EQ(write_page(client, 0, 'x'), DriveStatus::media_error);
  EXPECT_EQ(write_page(client, 1, 'x'), DriveStatus::ok);
  EXPECT_EQ(write_page(client, 0, 'x'), DriveStatus::ok);

  set_faults(DriveFault::failed, 1);
  EXPECT_EQ(write_page(client, 0, 'y'), DriveStatus::media_error);
  EXPECT_EQ(client.wait_for_status(client.submit_read(partition_id, get_range(0))),
            DriveStatus::media_error);
  EXPECT_EQ(write_page(client, 1, 'y'), DriveStatus::ok);
  set_faults(DriveFault::none, 0);
  EXPECT_EQ(client.read_data(partition_id, get_range(0)), make_page('x'));
}

TEST_F(Partition, WaitsLongerForASlowDrive) {
  auto client = connect_drives(Slot::a, 1);
  set_faults(DriveFault::slow, 1);
  const TimePoint start_time = loop_->get_time();
  EXPECT_EQ(write_page(client, 0, 'x'), DriveStatus::ok);
  EXPECT_GE(loop_->get_time() - start_time, 50ms);
}

TEST_F(Partition, FailsTheFirstWriteToATruncatedOrReplacedDrive) {
  auto client = connect_drives(Slot::a, 1);
  ASSERT_EQ(::truncate(get_drive_path(directory_.get_path(), 0).c_str(), test_drive_bytes), 0);
  ASSERT_OK(write_file_atomically(get_drive_path(directory_.get_path(), 1), "copy"));
  EXPECT_EQ(write_page(client, 0, 'x'), DriveStatus::media_error);
  EXPECT_EQ(write_page(client, 1, 'x'), DriveStatus::media_error);
  EXPECT_EQ(client.wait_for_status(client.submit_read(partition_id, get_range(0))),
            DriveStatus::media_error);
}

TEST_F(Partition, RefusesADriveThatLacksOnlyTheLastWrite) {
  auto client = connect_drives(Slot::a, 1);
  ASSERT_EQ(write_page(client, 0, 'x'), DriveStatus::ok);
  const std::string path = get_drive_path(directory_.get_path(), 0);
  drives_.label_gates[0].close();  // So change_count does not advance.
  const std::string old_label = read_bytes_at(path, test_drive_bytes, page_bytes);
  ASSERT_EQ(write_page(client, 0, 'y'), DriveStatus::ok);
  stop_enclosure();
  drives_.label_gates[0].discard_operations();
  write_bytes_at(path, test_drive_bytes, old_label);
  EXPECT_ERROR(try_start_enclosure(), "drive-00.img is an old copy");
}

TEST_F(Partition, CompletesMoreTransfersThanTheDeviceQueueHolds) {
  auto client = connect_drives(Slot::a, 1, 0, DrivePriority::background);
  constexpr size_t write_count = 500;
  for (size_t index = 0; index < write_count; ++index) {
    submit_fua_write(client, get_range(index % drive_count, index), 'x');
  }
  for (size_t tag = 0; tag < write_count; ++tag) {
    ASSERT_EQ(client.wait_for_status(tag), DriveStatus::ok);
  }
}

TEST(DriveFaultFile, IsRefusedIfItIsMalformed) {
  const TemporaryDirectory directory;
  for (const std::string& text :
       {std::string(), "dyad-drive-faults version=1\n" + std::string(drive_count, 'x') + "\n",
        "dyad-drive-faults version=2\n" + std::string(drive_count, '.') + "\n"}) {
    ASSERT_OK(write_file(directory.get_path(drive_faults_file_name), text));
    EXPECT_ERROR(load_drive_faults(directory.get_path()).status(), "not a list of drive faults");
  }
}

TEST(StallGuard, RejectsCommandsOnlyForAFewStalledDrivesWithABacklog) {
  StallGuard guard;
  const TimePoint stall_time = TimePoint() + StallGuard::stall_duration;
  guard.record_start(0, StallGuard::max_stalled_bytes, TimePoint());
  guard.record_start(1, page_bytes, TimePoint());
  EXPECT_FALSE(guard.should_reject_command(0, stall_time - 1ms));
  EXPECT_TRUE(guard.should_reject_command(0, stall_time));
  EXPECT_FALSE(guard.should_reject_command(1, stall_time));

  StallGuard progressing_guard = guard;
  progressing_guard.record_start(0, page_bytes, TimePoint());
  progressing_guard.record_end(0, page_bytes, stall_time);
  EXPECT_FALSE(progressing_guard.should_reject_command(0, stall_time));

  for (uint32_t drive_index = 2; drive_index < drive_count; ++drive_index) {
    guard.record_start(drive_index, page_bytes, TimePoint());
  }
  EXPECT_FALSE(guard.should_reject_command(0, stall_time));
}

}  // namespace
}  // namespace dyad::enclosure
