// An array with a DriveUse: absent drives, replacements, growth, and the copies of the store.
#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <numeric>

#include "admin/drive_repair/old_files.h"
#include "common/base/file_tree.h"
#include "common/protocol/drive_faults.h"
#include "enclosure/server/record_base.h"
#include "enclosure/server/store_copy_format.h"
#include "unit/enclosure/server/enclosure_fixture.h"

namespace dyad::enclosure {
namespace {

constexpr uint64_t bay_drive_bytes = 64 * mib;

// Returns about 1 KiB for each index, half of it in a mirrored table.
RecordChanges make_records(uint32_t first_index, uint32_t count) {
  RecordChanges changes;
  for (uint32_t index = first_index; index < first_index + count; ++index) {
    for (const RecordTable table : {RecordTable{1}, first_on_demand_table}) {
      changes[qualify_key(table, std::to_string(index))] =
          std::string(500, static_cast<char>(index));
    }
  }
  return changes;
}

class Bays : public EnclosureTest {
 protected:
  Bays() { media_spec_.drive_bytes = bay_drive_bytes; }

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(EnclosureTest::SetUp());
    ASSERT_OK(commit_use());
    ASSERT_OK(commit_transaction({{first_partition_id, partition_}}));
    for (uint32_t index = 0; index < drive_count; ++index) {
      ASSERT_EQ(write_page(index, 'x'), DriveStatus::ok);
    }
  }

  Status commit_use() {
    return commit_transaction({{system_volume_id, make_system_volume(use_)}}).status();
  }

  void verify_grant_survives_store_loss() {
    ASSERT_OK(grant_extent());
    stop_enclosure();
    std::filesystem::remove(store_path_);
    restart_enclosure();
    EXPECT_EQ(read_table().reservations.at(first_partition_id).extents, partition_.extents);
  }

  Status fail_drive(uint32_t index) {
    use_.mutable_drives(static_cast<int>(index))->set_is_unused(true);
    return commit_use();
  }

  Status replace_drive(uint32_t index) {
    wire::DriveUse::Drive& drive = *use_.mutable_drives(static_cast<int>(index));
    const wire::DriveUse::Drive previous = drive;
    drive.set_is_unused(false);
    drive.set_incarnation(drive.incarnation() + 1);
    Status status = commit_use();
    drive = status.ok() ? drive : previous;
    return status;
  }

  // Gives the extent of a volume to the partition, which needs it zeroed.
  Status grant_extent() {
    RETURN_IF_ERROR(commit_transaction({}, {1}).status());
    partition_.extents.push_back(make_reservation(1, 1, Slot::a).extents.front());
    return commit_transaction({{first_partition_id, partition_}}).status();
  }

  void set_faults(DriveFault fault, const std::vector<uint32_t>& indexes) {
    DriveFaults faults{};
    faults.fill(DriveFault::none);
    for (const uint32_t index : indexes) {
      faults.at(index) = fault;
    }
    ASSERT_OK(save_drive_faults(directory_.get_path(), faults));
    bool has_reply = false;
    tool_->reload_faults([&](const Status& status) { has_reply = status.ok(); });
    wait_until([&] { return has_reply; });
  }

  DriveStatus write_page(uint32_t index, char fill) {
    auto client = connect_drives(Slot::a, 1);
    return client.wait_for_status(client.submit_write(
        first_partition_id, get_page_range(3, 0, index), fill, Durability::force_unit_access));
  }
  bool is_readable(uint32_t index) {
    auto client = connect_drives(Slot::a, 1);
    return client.wait_for_status(client.submit_read(
               first_partition_id, get_page_range(3, 0, index))) == DriveStatus::ok;
  }
  std::string read_page(uint32_t index) {
    wait_until([&] { return is_readable(index); });
    return connect_drives(Slot::a, 1).read_data(first_partition_id, get_page_range(3, 0, index));
  }
  void advance_marker(uint64_t marker) {
    auto client = connect_drives(Slot::a, 1);
    ASSERT_EQ(client.wait_for_status(client.submit_marker(first_partition_id, marker)),
              DriveStatus::ok);
  }

  std::string get_path(uint32_t index) const {
    return get_drive_path(directory_.get_path(), index);
  }
  void remove_drive(uint32_t index) {
    std::filesystem::rename(get_path(index), get_removed_path(index));
  }
  void return_drive(uint32_t index) {
    std::filesystem::rename(get_removed_path(index), get_path(index));
  }
  std::string get_removed_path(uint32_t index) const { return get_path(index) + ".removed"; }
  void insert_blank_drive(uint32_t index, uint64_t size_bytes = bay_drive_bytes) {
    std::filesystem::remove(get_path(index));
    ASSERT_OK(write_file(get_path(index), ""));
    std::filesystem::resize_file(get_path(index), size_bytes);
  }
  std::string read_copy_area(uint32_t index) const {
    return read_bytes_at(get_path(index), bay_drive_bytes + page_bytes, 2 * mib);
  }
  // Returns the drives whose copy has `marker`.
  std::vector<uint32_t> list_holders(uint64_t marker) const {
    std::vector<uint32_t> indexes;
    for (uint32_t index = 0; index < drive_count; ++index) {
      const auto copy = decode_copy_log(view_bytes(read_copy_area(index)));
      if (copy && copy->table.reservations.contains(first_partition_id) &&
          copy->table.reservations.at(first_partition_id).marker == marker) {
        indexes.push_back(index);
      }
    }
    return indexes;
  }

  // Returns once a base has them.
  void store_records(RecordChanges changes) {
    ASSERT_OK(commit_records(std::move(changes)));
    const uint64_t generation = read_table().generation;
    wait_until([&] { return read_base().generation() >= generation; });
  }
  wire::RecordBase read_base() {
    const RecordPage page = read_records(enclosure_record_table, {.max_count = 1});
    RecordSet records;
    for (const auto& [key, value] : page.records) {
      records.apply_changes({{qualify_key(enclosure_record_table, key), value}});
    }
    return get_record_base(records);
  }
  std::vector<uint32_t> list_base_holders() {
    std::vector<uint32_t> indexes(drive_count);
    std::iota(indexes.begin(), indexes.end(), 0);
    std::erase_if(indexes, [holders = DriveMask(read_base().holder_mask())](uint32_t index) {
      return !holders[index];
    });
    return indexes;
  }
  void verify_records_survive_store_loss(const std::vector<uint32_t>& removed_indexes) {
    const ReservationTable expected = read_table();
    const RecordPage::Records expected_entries = read_records(first_on_demand_table).records;
    stop_enclosure();
    std::ranges::for_each(removed_indexes, [this](uint32_t index) { remove_drive(index); });
    std::filesystem::remove(store_path_);
    restart_enclosure();
    EXPECT_TRUE(read_table() == expected);
    EXPECT_TRUE(read_records(first_on_demand_table).records == expected_entries);
  }
  // Release 1.3.0 refuses any other size, an incarnation, and records.
  void verify_level_3_files() {
    stop_enclosure();
    constexpr uint64_t incarnation_offset = 48;
    for (uint32_t index = 0; index < drive_count; ++index) {
      EXPECT_EQ(std::filesystem::file_size(get_path(index)), bay_drive_bytes + page_bytes);
      EXPECT_EQ(read_bytes_at(get_path(index), bay_drive_bytes + incarnation_offset, 4),
                std::string(4, '\0'));
    }
    EXPECT_TRUE(open_locked_store(media_spec_)->store->load_state()->table.records.is_empty());
  }

  const std::string store_path_ = directory_.get_path("reservations.mdb");
  Reservation partition_ = make_reservation(3, 1, Slot::a);
  wire::DriveUse use_ = make_drive_use(bay_drive_bytes, drive_count);
};

TEST_F(Bays, StartCommitAndGrantWithoutTwoDrivesThatThenReturn) {
  stop_enclosure();
  remove_drive(0);
  // A lock that is never released delays the opening as a hung device does.
  StatusOr<FileDescriptor> lock = lock_file(get_path(7));
  ASSERT_OK(lock);
  restart_enclosure();
  ASSERT_OK(grant_extent());
  EXPECT_FALSE(is_readable(0));
  EXPECT_FALSE(is_readable(7));
  EXPECT_EQ(write_page(0, 'y'), DriveStatus::media_error);

  return_drive(0);
  lock->reset();
  EXPECT_EQ(read_page(0), make_page('x'));
  EXPECT_EQ(read_page(7), make_page('x'));
  EXPECT_EQ(write_page(0, 'y'), DriveStatus::ok);
  restart_enclosure();
  EXPECT_TRUE(is_readable(0) && is_readable(7));
}

TEST_F(Bays, DoNotStartWithoutADriveWhileAVolumeHasItsOnlyCopyThere) {
  use_.set_is_all_data_redundant(false);
  ASSERT_OK(commit_use());
  stop_enclosure();
  remove_drive(5);
  EXPECT_ERROR(try_start_enclosure(), "drive-05.img");
  return_drive(5);
  std::filesystem::remove(store_path_);
  EXPECT_OK(try_start_enclosure());
}

TEST_F(Bays, DoNotCountUnusedDrivesAmongTheTwo) {
  for (const uint32_t index : {2U, 8U, 18U}) {
    ASSERT_OK(fail_drive(index));
  }
  set_faults(DriveFault::hung, {2, 8, 18, 3, 4});
  verify_grant_survives_store_loss();
}

TEST_F(Bays, CountTheDrivesOfOneDeviceOnce) {
  use_ = make_drive_use(bay_drive_bytes, 6);
  ASSERT_OK(commit_use());
  set_faults(DriveFault::hung, {0, 6, 12, 18, 1, 7, 13, 19});
  verify_grant_survives_store_loss();
}

TEST_F(Bays, CommitWhileEveryHolderHangs) {
  advance_marker(1);
  wait_until([&] { return list_holders(1).size() == 5; });
  set_faults(DriveFault::hung, list_holders(1));
  advance_marker(2);
  EXPECT_GE(list_holders(2).size(), 3);
}

TEST_F(Bays, StoreAMarkerInOnePageOfEachHolder) {
  advance_marker(1);
  wait_until([&] { return list_holders(1).size() == 5; });
  ASSERT_OK(commit_transaction({{2, {.epoch = 2, .value = std::string(100 * kib, 'v')}}}));
  const uint64_t initial_bytes = drives_.copied_bytes;
  for (uint64_t marker = 2; marker < 12; ++marker) {
    advance_marker(marker);
    wait_until([&] { return list_holders(marker).size() == 5; });
  }
  // The periodic commits add a few pages, and a snapshot would add far more.
  EXPECT_LT(drives_.copied_bytes - initial_bytes, 10 * 5 * 5 * page_bytes + 2 * 104 * kib);
}

TEST_F(Bays, RebuildAMissingDamagedOrOldStoreWithoutTwoHolders) {
  stop_enclosure();
  const std::string old_store = read_file(store_path_, gib).value();
  restart_enclosure();
  uint64_t marker = 0;
  for (const std::string& contents :
       {std::string("missing"), old_store, old_store.substr(0, 10000), std::string()}) {
    for (int count = 0; count < 20; ++count) {
      advance_marker(++marker);
    }
    const ReservationTable expected = read_table();
    stop_enclosure();
    const std::vector<uint32_t> holders = list_holders(marker);
    ASSERT_GE(holders.size(), 3);
    remove_drive(holders[0]);
    remove_drive(holders[1]);
    ASSERT_OK(contents == "missing" ? remove_tree(store_path_) : write_file(store_path_, contents));
    restart_enclosure();
    const ReservationTable table = read_table();
    EXPECT_EQ(std::tie(table.generation, table.drive_bytes, table.reservations),
              std::tie(expected.generation, expected.drive_bytes, expected.reservations));
    return_drive(holders[0]);
    return_drive(holders[1]);
    EXPECT_EQ(read_page(holders[0]) + read_page(holders[1]), make_page('x') + make_page('x'));
  }
  stop_enclosure();
  EXPECT_EQ(open_locked_store(media_spec_)->store->load_state()->table.reservations.size(), 4);
}

TEST_F(Bays, MoveAFullLogToOtherDrivesAndEraseIt) {
  advance_marker(1);
  wait_until([&] { return list_holders(1).size() == 5; });
  const uint32_t first_holder = list_holders(1).front();
  for (const char fill : {'a', 'b', 'c'}) {
    ASSERT_OK(commit_transaction({{9, {.value = std::string(400 * kib, fill)}}}));
  }
  wait_until([&] { return read_copy_area(first_holder) == std::string(2 * mib, '\0'); });
  stop_enclosure();
  std::filesystem::remove(store_path_);
  restart_enclosure();
  EXPECT_EQ(read_table().reservations.at(9).value, std::string(400 * kib, 'c'));
}

TEST_F(Bays, DoNotRebuildTheStoreWhileThreeDrivesMayHaveALaterCommit) {
  advance_marker(1);
  wait_until([&] { return list_holders(1).size() == 5; });
  const std::vector<uint32_t> holders = list_holders(1);
  set_faults(DriveFault::hung, {holders[3], holders[4]});
  advance_marker(2);
  stop_enclosure();
  ASSERT_OK(remove_tree(directory_.get_path(drive_faults_file_name)));
  const std::vector<uint32_t> current_holders = list_holders(2);
  std::ranges::for_each(current_holders, [this](uint32_t index) { remove_drive(index); });
  std::filesystem::remove(store_path_);
  EXPECT_ERROR(try_start_enclosure(), "while reservations.mdb must be rebuilt");
  stop_enclosure();
  EXPECT_FALSE(path_exists(store_path_));

  std::for_each(current_holders.begin() + 2, current_holders.end(),
                [this](uint32_t index) { return_drive(index); });
  restart_enclosure();
  EXPECT_EQ(read_table().reservations.at(first_partition_id).marker, 2);
}

TEST_F(Bays, CommitInAFullFileSystemAndThenRefuseTheEarlierCopies) {
  advance_marker(1);
  wait_until([&] { return list_holders(1).size() == 5; });
  const uint32_t holder = list_holders(1).front();
  const std::string earlier_copy = read_copy_area(holder);
  drives_.has_no_room_for_copies = true;
  advance_marker(2);
  stop_enclosure();
  write_bytes_at(get_path(holder), bay_drive_bytes + page_bytes, earlier_copy);
  std::filesystem::rename(store_path_, store_path_ + ".removed");
  EXPECT_ERROR(try_start_enclosure(), "is an old copy");

  std::filesystem::rename(store_path_ + ".removed", store_path_);
  drives_.has_no_room_for_copies = false;
  restart_enclosure();
  EXPECT_EQ(read_table().reservations.at(first_partition_id).marker, 2);
  EXPECT_GE(list_holders(2).size(), 3);
}

TEST_F(Bays, RecreateAStoreThatIsRemovedWhileInUse) {
  std::filesystem::remove(store_path_);
  advance_marker(9);
  stop_enclosure();
  const auto state = open_locked_store(media_spec_)->store->load_state();
  EXPECT_EQ(state->table.reservations.at(first_partition_id).marker, 9);
}

TEST_F(Bays, EraseADeletedVolumeFromAllCopies) {
  const std::string secret(64, 's');
  const auto count_copies = [&] {
    return select_drives([&](uint32_t index) {
             return read_copy_area(index).find(secret) != std::string::npos;
           })
        .count();
  };
  ASSERT_OK(commit_transaction({{9, {.value = secret}}}));
  EXPECT_GE(count_copies(), 3);
  ASSERT_OK(commit_transaction({}, {9}));
  wait_until([&] { return count_copies() == 0; });
}

TEST_F(Bays, RebuildTheRecordsFromTheirBaseAndOverlayWithoutTwoHolders) {
  store_records(make_records(0, 800));
  RecordChanges changes = make_records(800, 2);
  changes[qualify_key(RecordTable{1}, "7")] = std::nullopt;
  changes[qualify_key(first_on_demand_table, "8")] = "changed";
  ASSERT_OK(commit_records(changes));
  ASSERT_LT(read_base().generation(), read_table().generation);
  const std::vector<uint32_t> holders = list_base_holders();
  ASSERT_EQ(holders.size(), 5);
  write_bytes_at(get_path(holders[2]), bay_drive_bytes + store_log_area_bytes + 300 * kib,
                 "corrupt");
  verify_records_survive_store_loss({holders[0], holders[1]});
  verify_records_survive_store_loss({});
}

TEST_F(Bays, CopyOnlyTheOverlayWhenTheLogsEnd) {
  store_records(make_records(0, 1500));
  const uint64_t initial_bytes = drives_.copied_bytes;
  ASSERT_OK(commit_records(make_records(1500, 1)));
  ASSERT_OK(commit_transaction({}, {1}));
  restart_enclosure();
  read_table();
  EXPECT_LT(drives_.copied_bytes - initial_bytes, 500 * kib);
}

TEST_F(Bays, MoveTheBaseAwayFromFailedDrives) {
  store_records(make_records(0, 300));
  const std::vector<uint32_t> holders = list_base_holders();
  set_faults(DriveFault::failed, {6, 7});
  for (const uint32_t index : holders) {
    ASSERT_OK(fail_drive(index));
  }
  wait_until([&] { return read_base().holder_mask() == 0b1111'0010'0000; });
  verify_records_survive_store_loss(holders);
}

TEST_F(Bays, RefuseToRebuildTheStoreWithoutItsRecords) {
  store_records(make_records(0, 300));
  const std::vector<uint32_t> holders = list_base_holders();
  stop_enclosure();
  for (const uint32_t index : holders) {
    write_bytes_at(get_path(index), bay_drive_bytes + store_log_area_bytes, "corrupt");
  }
  std::filesystem::remove(store_path_);
  EXPECT_ERROR(try_start_enclosure(), "no drive has its records");
}

TEST_F(Bays, CommitWithoutCopiesWhileTheRecordsFitNeitherBaseNorLog) {
  constexpr uint64_t record_count = store_log_area_bytes / max_record_value_bytes;
  for (uint64_t index = 0; index < record_count; ++index) {
    ASSERT_OK(commit_records({{qualify_key(RecordTable{1}, std::to_string(index)),
                               std::string(max_record_value_bytes, 'v')}}));
  }
  ASSERT_OK(commit_transaction({}, {1}));
  restart_enclosure();
  StatusOr<ReservationTable> table;
  while (!table.ok() && !HasFailure()) {  // A handshake may time out during the first commit.
    table = wait_for_reply(start_read(*tool_));
    ASSERT_TRUE(table.ok() || absl::IsDeadlineExceeded(table.status())) << table.status();
  }
  EXPECT_EQ(table->records.count_records(RecordTable{1}), record_count);
}

TEST_F(Bays, ReturnToTheFilesOfLevel3AndLeaveThemAgain) {
  const auto roll_back = [&] {
    return commit_transaction({{system_volume_id, make_system_volume(3)}}, {first_partition_id})
        .status();
  };
  store_records(make_records(0, 100));
  ASSERT_OK(fail_drive(4));
  EXPECT_ERROR(roll_back(), "drive 4 is out of use");
  ASSERT_OK(replace_drive(4));
  ASSERT_OK(roll_back());
  ASSERT_OK(commit_transaction({{3, make_reservation(3, 1, Slot::a)}}));
  EXPECT_EQ(connect_drives(Slot::a, 1).read_data(3, get_page_range(3)), make_page('\0'));
  verify_level_3_files();

  restart_enclosure();
  use_ = make_drive_use(bay_drive_bytes, drive_count);
  ASSERT_OK(commit_use());
  store_records(make_records(0, 50));
  verify_records_survive_store_loss({4, 5});
}

TEST_F(Bays, FinishAnInterruptedReturnToLevel3AtTheStart) {
  ASSERT_OK(fail_drive(4));
  ASSERT_OK(replace_drive(4));
  drives_.ignores_use_removal = true;
  ASSERT_OK(commit_transaction({{system_volume_id, make_system_volume(3)}}, {first_partition_id}));
  stop_enclosure();
  ASSERT_GT(std::filesystem::file_size(get_path(0)), bay_drive_bytes + page_bytes);
  std::filesystem::rename(store_path_, store_path_ + ".removed");
  EXPECT_ERROR(try_start_enclosure(), "is an old copy");

  std::filesystem::rename(store_path_ + ".removed", store_path_);
  drives_.ignores_use_removal = false;
  restart_enclosure();
  read_table();
  verify_level_3_files();
}

TEST_F(Bays, TakeABlankDriveIntoUseAndRefuseItsPredecessor) {
  remove_drive(4);
  wait_until([&] { return !is_readable(4); });
  ASSERT_OK(fail_drive(4));
  EXPECT_ERROR(replace_drive(4), "No such file");
  insert_blank_drive(4, bay_drive_bytes - mib);
  EXPECT_ERROR(replace_drive(4), "is too small");
  insert_blank_drive(4);
  ASSERT_OK(replace_drive(4));
  ASSERT_EQ(write_page(4, 'y'), DriveStatus::ok);
  restart_enclosure();
  EXPECT_EQ(read_page(4), make_page('y'));

  stop_enclosure();
  return_drive(4);
  restart_enclosure();
  EXPECT_FALSE(is_readable(4));
}

TEST_F(Bays, NeverWriteToAnotherArraysOrAnotherBaysDrive) {
  const MediaSpec other{directory_.get_path("other"), bay_drive_bytes};
  ASSERT_OK(format_drive_directory(other));
  ASSERT_OK(fail_drive(4));
  remove_drive(4);
  std::filesystem::rename(get_drive_path(other.directory, 4), get_path(4));
  EXPECT_ERROR(replace_drive(4), "belongs to another enclosure");
  std::filesystem::rename(get_path(4), get_drive_path(other.directory, 4));
  EXPECT_OK(open_drive_directory(other));

  std::filesystem::rename(get_path(5), get_path(4));
  std::filesystem::rename(get_removed_path(4), get_path(5));
  EXPECT_ERROR(replace_drive(4), "is labelled drive_index=5");
  restart_enclosure();
  EXPECT_FALSE(is_readable(4) || is_readable(5));
  std::filesystem::rename(get_path(4), get_path(5));
  EXPECT_EQ(read_page(5), make_page('x'));
}

TEST_F(Bays, DoNotUseACopyThatLacksOnlyTheLastWrite) {
  drives_.label_gates[4].close();  // So change_count does not advance.
  std::filesystem::copy_file(get_path(4), get_removed_path(4));
  ASSERT_EQ(write_page(4, 'y'), DriveStatus::ok);
  const std::string current_path = directory_.get_path("current");
  std::filesystem::rename(get_path(4), current_path);
  return_drive(4);
  wait_until([&] { return !is_readable(4); });
  // The same polls find this drive again, so they have seen the copy.
  remove_drive(5);
  wait_until([&] { return !is_readable(5); });
  return_drive(5);
  read_page(5);
  EXPECT_FALSE(is_readable(4));
  stop_enclosure();
  drives_.label_gates[4].discard_operations();
  drives_.label_gates[4].open();
  restart_enclosure();
  EXPECT_FALSE(is_readable(4));

  std::filesystem::rename(current_path, get_path(4));
  EXPECT_EQ(read_page(4), make_page('y'));
}

TEST_F(Bays, GrowOnlyOnceEveryDriveInUseHas) {
  ASSERT_OK(fail_drive(0));
  const auto enlarge_drive = [this](uint32_t index) {
    std::filesystem::resize_file(get_path(index),
                                 std::filesystem::file_size(get_path(index)) + extent_bytes);
  };
  for (uint32_t index = 2; index < drive_count; ++index) {
    enlarge_drive(index);
  }
  use_.add_drive_sizes(bay_drive_bytes + extent_bytes);
  EXPECT_ERROR(commit_use(), "drive-01.img is too small");
  enlarge_drive(1);
  ASSERT_OK(commit_use());
  partition_.extents = {{3 * extent_bytes, 2 * extent_bytes}};
  ASSERT_OK(commit_transaction({{first_partition_id, partition_}}));

  const DriveRange crossing{1, bay_drive_bytes - page_bytes, 3 * page_bytes};
  auto client = connect_drives(Slot::a, 1);
  ASSERT_EQ(client.wait_for_status(client.submit_write(first_partition_id, crossing, 'g',
                                                       Durability::force_unit_access)),
            DriveStatus::ok);
  stop_enclosure();
  std::filesystem::remove(store_path_);
  restart_enclosure();
  EXPECT_EQ(read_table().drive_bytes, bay_drive_bytes + extent_bytes);
  EXPECT_EQ(connect_drives(Slot::a, 1, 1).read_data(first_partition_id, crossing),
            std::string(crossing.length_bytes, 'g'));
  EXPECT_ERROR(replace_drive(0), "is too small");
}

TEST_F(Bays, AreLeftAloneByAcceptDataLoss) {
  stop_enclosure();
  remove_drive(4);
  EXPECT_ERROR(drive_repair::accept_old_files(media_spec_), "does not apply to format level 4");
  std::filesystem::remove(store_path_);
  EXPECT_ERROR(drive_repair::accept_old_files(media_spec_), "does not apply to format level 4");
  EXPECT_FALSE(path_exists(get_path(4)));
}

}  // namespace
}  // namespace dyad::enclosure
