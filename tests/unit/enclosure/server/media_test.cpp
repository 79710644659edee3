// Formatting, and files that are damaged, old or replaced.
#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <future>

#include "admin/drive_repair/old_files.h"
#include "common/base/file_tree.h"
#include "enclosure/server/drive_file.h"
#include "enclosure/server/lmdb_database.h"
#include "unit/enclosure/server/enclosure_fixture.h"

namespace dyad::enclosure {
namespace {

TEST(Formatting, IsNeverImplicit) {
  const TemporaryDirectory parent;
  for (const std::string& path : {parent.get_path(), parent.get_path("unmounted")}) {
    EXPECT_ERROR(open_drive_directory({path, gib}).status(), "reservations.mdb is missing");
  }
  EXPECT_TRUE(list_directory(parent.get_path()).empty());
}

TEST(Formatting, ResumesAfterAFailure) {
  const TemporaryDirectory directory;
  const MediaSpec spec{directory.get_path(), gib};
  ASSERT_OK(create_directories(directory.get_path("reservations.mdb.tmp")));
  EXPECT_ERROR(format_drive_directory(spec), "reservations.mdb.tmp");
  ASSERT_OK(remove_tree(directory.get_path("reservations.mdb.tmp")));
  ASSERT_OK(format_drive_directory(spec));
  EXPECT_OK(open_drive_directory(spec));
}

TEST(DriveOutage, EndsOnlyWhenTheCurrentLabelReturns) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path("drive.img");
  const MediaIdentity identity{.enclosure_id = 1, .drive_bytes = mib};
  ASSERT_OK(DriveFile::create(path, identity, 0));
  const auto drive =
      DriveFile::open(Medium::open(path, /*is_device=*/false).value(), 0, identity, 0).value();
  const std::string old_label = read_bytes_at(path, mib, page_bytes);
  LabelCounters counters;
  counters.change_count = 1;
  ASSERT_OK(drive->write_label(counters));
  const std::string current_label = read_bytes_at(path, mib, page_bytes);

  ASSERT_EQ(::truncate(path.c_str(), mib), 0);
  EXPECT_ERROR(drive->write_label(counters), "has no drive label");
  write_bytes_at(path, mib, old_label);
  EXPECT_ERROR(drive->probe_medium(), "was overwritten");
  write_bytes_at(path, mib, current_label);
  EXPECT_OK(drive->probe_medium());
}

class Media : public EnclosureTest {
 protected:
  std::string read_store() { return read_file(store_path_, gib).value(); }
  void replace_store(const std::string& contents) {
    stop_enclosure();
    ASSERT_OK(write_file(store_path_, contents));
  }

  std::string read_label(uint32_t drive_index = 0) {
    return read_bytes_at(get_drive_path(directory_.get_path(), drive_index), test_drive_bytes,
                         page_bytes);
  }
  void write_label(const std::string& label) {
    write_bytes_at(get_drive_path(directory_.get_path(), 0), test_drive_bytes, label);
  }
  size_t count_labels_with_version(char version) {
    size_t label_count = 0;
    for (uint32_t drive_index = 0; drive_index < drive_count; ++drive_index) {
      label_count += read_label(drive_index).at(8) == version ? 1 : 0;
    }
    return label_count;
  }

  void wait_for_commit_retry() {
    wait_until([&, attempt_count = size_t{0}]() mutable {
      attempt_count += store_.commit_gate.take_operation_count();
      return attempt_count >= 2;
    });
  }

  void write_checkpoint(uint64_t marker) {
    auto client = connect_drives(Slot::a, 1);
    ASSERT_EQ(client.wait_for_status(client.submit_write(1, get_page_range(1), 'x')),
              DriveStatus::ok);
    ASSERT_EQ(client.wait_for_status(client.submit_flush(1)), DriveStatus::ok);
    ASSERT_EQ(client.wait_for_status(client.submit_marker(1, marker)), DriveStatus::ok);
  }

  const std::string store_path_ = directory_.get_path("reservations.mdb");
};

TEST_F(Media, FormattingKeepsDrivesThatHoldData) {
  write_checkpoint(1);
  EXPECT_OK(format_drive_directory(media_spec_));
  stop_enclosure();
  const std::string store = read_store();
  ASSERT_OK(remove_tree(store_path_));
  EXPECT_ERROR(format_drive_directory(media_spec_), "drive-00.img holds data");
  replace_store(store);
  start_enclosure();
  EXPECT_EQ(connect_drives(Slot::a, 1).read_data(1, get_page_range(1)), make_page('x'));
}

TEST_F(Media, RefuseATruncatedOrZeroedStore) {
  stop_enclosure();
  const std::string store = read_store();
  const size_t meta_bytes = 2 * ::getpagesize();
  for (const size_t byte_count : {size_t{0}, size_t{100}, meta_bytes}) {
    replace_store(store.substr(0, byte_count));
    EXPECT_ERROR(try_start_enclosure(), "reservations.mdb");
    EXPECT_EQ(read_store().size(), byte_count);
  }
  replace_store(store.substr(0, meta_bytes) + std::string(store.size() - meta_bytes, 0));
  EXPECT_ERROR(try_start_enclosure(), "reservations.mdb");
}

TEST_F(Media, RefuseAStoreWhosePageHidesARecord) {
  stop_enclosure();
  std::string store = read_store();
  constexpr size_t record_count_offset = 12;  // LMDB's mp_lower, which counts in steps of 2.
  for (size_t offset = 2 * ::getpagesize(); offset < store.size(); offset += ::getpagesize()) {
    store[offset + record_count_offset] -= 2;
  }
  replace_store(store);
  EXPECT_ERROR(try_start_enclosure(), "readable records");
}

TEST_F(Media, RefuseAStoreWithOneOldRecord) {
  ASSERT_OK(set_format_level(3));
  stop_enclosure();
  std::vector<LmdbDatabase::Mutation> old_markers;
  ASSERT_OK(LmdbDatabase::open(store_path_)->visit_records([&](Bytes key, Bytes value) {
    if (key[0] == std::byte{4}) {
      old_markers.push_back({std::string(view_text(key)), std::string(view_text(value))});
    }
    return Status();
  }));
  start_enclosure();
  write_checkpoint(1);
  stop_enclosure();
  ASSERT_OK(LmdbDatabase::open(store_path_)->commit_mutations(old_markers));
  EXPECT_ERROR(try_start_enclosure(), "do not match its digest");
}

TEST_F(Media, ZeroNothingForAnOldStoreOfVersion1) {
  const std::string old_store = read_store();
  ASSERT_OK(commit_transaction({{3, make_reservation(3, 1, Slot::a)}}));
  {
    auto client = connect_drives(Slot::a, 1);
    client.wait_for_status(client.submit_write(3, get_page_range(3), 'x'));
  }
  const std::string current_store = read_store();
  replace_store(old_store);
  start_enclosure();
  cycle_reactors();
  EXPECT_EQ(drives_.deallocation_gate.take_operation_count(), 0);
  replace_store(current_store);
  start_enclosure();
  EXPECT_EQ(connect_drives(Slot::a, 1).read_data(3, get_page_range(3)), make_page('x'));
}

TEST_F(Media, RefuseAStoreThatLacksTheLastTransaction) {
  for (int transaction_count = 0; transaction_count < 2; ++transaction_count) {
    stop_enclosure();
    const std::string old_store = read_store();  // First of version 1, then of version 2.
    start_enclosure();
    ASSERT_OK(set_format_level(3));
    stop_enclosure();
    const std::string current_store = read_store();
    const std::string label = read_label();
    replace_store(old_store);
    EXPECT_ERROR(try_start_enclosure(), "reservations.mdb is an old copy");
    EXPECT_TRUE(read_store() == old_store && read_label() == label);
    replace_store(current_store);
    EXPECT_OK(try_start_enclosure());
  }
}

TEST_F(Media, RefuseADriveThatLacksACheckpointUntilTheLossIsAccepted) {
  ASSERT_OK(set_format_level(3));
  write_checkpoint(1);
  const std::string old_label = read_label();
  write_checkpoint(2);
  stop_enclosure();
  write_label(old_label);
  EXPECT_ERROR(try_start_enclosure(), "drive-00.img is an old copy");
  stop_enclosure();
  ASSERT_OK(drive_repair::accept_old_files(media_spec_));
  EXPECT_OK(try_start_enclosure());
}

TEST_F(Media, RefuseADriveThatLacksOnlyTheLastWrite) {
  ASSERT_OK(set_format_level(3));
  write_checkpoint(1);
  auto client = connect_drives(Slot::a, 1);
  drives_.label_gates[0].close();  // So change_count does not advance.
  const std::string old_label = read_label();
  ASSERT_EQ(client.wait_for_status(
                client.submit_write(1, get_page_range(1), 'y', Durability::force_unit_access)),
            DriveStatus::ok);
  stop_enclosure();
  drives_.label_gates[0].discard_operations();
  drives_.label_gates[0].open();
  write_label(old_label);
  EXPECT_ERROR(try_start_enclosure(), "drive-00.img is an old copy");
  stop_enclosure();
  ASSERT_OK(drive_repair::accept_old_files(media_spec_));
  EXPECT_OK(try_start_enclosure());
}

// With blocks of 4 KiB, that enclosure zeroes the rest of the page whenever it writes a label.
TEST_F(Media, AcceptALabelThatAnEarlierEnclosureHasRewritten) {
  ASSERT_OK(set_format_level(3));
  write_checkpoint(1);
  auto client = connect_drives(Slot::a, 1);
  drives_.label_gates[0].close();
  ASSERT_EQ(client.wait_for_status(
                client.submit_write(1, get_page_range(1), 'y', Durability::force_unit_access)),
            DriveStatus::ok);
  stop_enclosure();
  drives_.label_gates[0].discard_operations();
  drives_.label_gates[0].open();
  write_label(read_label().substr(0, sector_bytes) + std::string(page_bytes - sector_bytes, 0));
  ASSERT_OK(try_start_enclosure());
  ASSERT_OK(set_format_level(3));
  stop_enclosure();
  EXPECT_OK(try_start_enclosure());
}

TEST_F(Media, SkipCommitCountsWhenAConsistentDirectoryIsAccepted) {
  ASSERT_OK(set_format_level(3));
  stop_enclosure();
  const auto read_summary = [&] {
    return summarize_state(open_drive_directory(media_spec_)->store->load_state().value());
  };
  const StorePosition position = read_summary().position;
  ASSERT_OK(drive_repair::accept_old_files(media_spec_));
  const StoreSummary summary = read_summary();
  EXPECT_OK(check_position_reached(position, summary));
  StorePosition lost_position = position;
  lost_position.commit_count += 1'000'000;
  EXPECT_GT(summary.position.commit_count, lost_position.commit_count);
  EXPECT_ERROR(check_position_reached(lost_position, summary), "descends from an old copy");
}

TEST_F(Media, KeepTheOtherDrivesAfterTheLossOfOneIsAccepted) {
  ASSERT_OK(set_format_level(3));
  auto client = connect_drives(Slot::a, 1);
  for (const uint32_t drive_index : {0U, 1U}) {
    ASSERT_EQ(
        client.wait_for_status(client.submit_write(1, get_page_range(1, 0, drive_index), 'x')),
        DriveStatus::ok);
  }
  stop_enclosure();
  ASSERT_OK(remove_tree(get_drive_path(directory_.get_path(), 1)));
  EXPECT_ERROR(try_start_enclosure(), "drive-01.img");
  stop_enclosure();
  ASSERT_OK(drive_repair::accept_old_files(media_spec_));
  restart_enclosure();
  client.wait_for_connection(2);
  EXPECT_EQ(client.read_data(1, get_page_range(1, 0)), make_page('x'));
  EXPECT_EQ(client.read_data(1, get_page_range(1, 0, 1)), make_page(0));
}

TEST_F(Media, HaveANewGenerationAfterAnAcceptedLossAdvancesTheEpochs) {
  const ReservationTable old_table = read_table();
  stop_enclosure();
  ASSERT_OK(drive_repair::accept_old_files(media_spec_));
  restart_enclosure();
  const ReservationTable table = read_table();
  EXPECT_GT(table.reservations.at(1).epoch, old_table.reservations.at(1).epoch);
  EXPECT_GT(table.generation, old_table.generation);
}

TEST_F(Media, RefuseACorruptLabel) {
  ASSERT_OK(set_format_level(3));
  write_checkpoint(1);
  stop_enclosure();
  std::string label = read_label();
  label.at(39) ^= 1;  // The high byte of change_count.
  write_label(label);
  EXPECT_ERROR(try_start_enclosure(), "drive-00.img has a corrupt label");
}

TEST_F(Media, FailADriveThatIsOverwrittenWhileInUse) {
  const std::string old_label = read_label();
  ASSERT_OK(set_format_level(3));
  write_checkpoint(1);
  auto client = connect_drives(Slot::a, 1);
  drives_.label_gates[0].close();
  client.wait_for_status(client.submit_write(1, get_page_range(1), 'y'));
  const size_t checkpoint = client.submit_marker(1, 2);
  wait_for_operation(drives_.label_gates[0]);
  write_label(old_label);
  drives_.label_gates[0].open();
  client.wait_for_status(checkpoint);
  EXPECT_EQ(client.wait_for_status(client.submit_read(1, get_page_range(1))),
            DriveStatus::media_error);
  EXPECT_ERROR(try_start_enclosure(), "drive-00.img is an old copy");
}

TEST_F(Media, CommitNothingToAStoreThatIsOverwrittenWhileInUse) {
  const std::string old_store = read_store();
  write_checkpoint(1);
  const std::string current_store = read_store();
  write_bytes_at(store_path_, 0, old_store);
  store_.commit_gate.take_operation_count();
  const auto takeover = start_takeover();
  wait_for_commit_retry();
  store_.commit_gate.close();
  wait_for_operation(store_.commit_gate);
  EXPECT_TRUE(read_store().starts_with(old_store));
  write_bytes_at(store_path_, 0, current_store);
  store_.commit_gate.open();
  EXPECT_EQ(wait_for_reply(takeover)->reservations.at(1).marker, 1);
}

TEST_F(Media, WriteNothingToFilesThatAreReplacedWhileInUse) {
  auto client = connect_drives(Slot::a, 1);
  HeartbeatClient heartbeats(*loop_, get_access(Slot::a));
  const std::array paths{get_drive_path(directory_.get_path(), 0), store_path_};
  for (const std::string& path : paths) {
    ASSERT_EQ(::rename(path.c_str(), (path + ".own").c_str()), 0);
    ASSERT_OK(write_file(path, "copy"));
  }
  const auto wait_for_write_status = [&](DriveStatus expected_status) {
    wait_until([&] {
      EXPECT_OK(exchange_heartbeat(heartbeats));
      return client.wait_for_status(client.submit_write(1, get_page_range(1), 'x')) ==
             expected_status;
    });
  };
  wait_for_write_status(DriveStatus::media_error);
  EXPECT_EQ(client.read_data(1, get_page_range(1, 1)), make_page(0));
  store_.commit_gate.take_operation_count();
  const size_t checkpoint = client.submit_marker(1, 1);
  wait_for_commit_retry();
  EXPECT_FALSE(client.is_complete(checkpoint));

  for (const std::string& path : paths) {
    ASSERT_EQ(::rename((path + ".own").c_str(), path.c_str()), 0);
  }
  wait_for_write_status(DriveStatus::ok);
  EXPECT_EQ(client.wait_for_status(checkpoint), DriveStatus::ok);
}

TEST_F(Media, FailTheFirstWriteAfterADriveIsRenamedOver) {
  auto client = connect_drives(Slot::a, 1);
  ASSERT_OK(write_file_atomically(get_drive_path(directory_.get_path(), 0), "copy"));
  for (const auto durability : {Durability::volatile_cache, Durability::force_unit_access}) {
    EXPECT_EQ(client.wait_for_status(client.submit_write(1, get_page_range(1), 'x', durability)),
              DriveStatus::media_error);
  }
}

TEST_F(Media, AnswerATransactionOnceOneLabelRecordsIt) {
  ASSERT_OK(set_format_level(3));
  write_checkpoint(1);
  std::ranges::for_each(drives_.label_gates, &Gate::close);
  const auto takeover = start_transaction(*tool_, {2, {{1, make_reservation(1, 2, Slot::b)}}});
  Gate* hung_gate = nullptr;
  wait_until([&] {
    hung_gate = std::ranges::find_if(drives_.label_gates, &Gate::has_queued_operation);
    return hung_gate != drives_.label_gates.end();
  });
  cycle_reactors();
  EXPECT_FALSE(takeover->has_value());
  for (Gate& gate : drives_.label_gates) {
    if (&gate != hung_gate) {
      gate.open();
    }
  }
  EXPECT_OK(wait_for_reply(takeover));
}

// Firmware of release 1.3.0 can lower the format level.
TEST_F(Media, KeepVersion2AtALowerFormatLevel) {
  ASSERT_OK(set_format_level(3));
  write_checkpoint(1);
  const std::string old_label = read_label();
  ASSERT_OK(set_format_level(2));
  restart_enclosure();
  write_checkpoint(2);
  stop_enclosure();
  EXPECT_EQ(count_labels_with_version(2), drive_count);
  write_label(old_label);
  EXPECT_ERROR(try_start_enclosure(), "drive-00.img is an old copy");
}

TEST_F(Media, WaitForTheLockOfEachDrive) {
  stop_enclosure();
  ASSERT_OK_AND_ASSIGN(FileDescriptor drive,
                       open_file(get_drive_path(directory_.get_path(), 23), O_RDWR));
  ASSERT_EQ(::flock(drive.get(), LOCK_EX), 0);
  auto result =
      std::async(std::launch::async, [&] { return open_drive_directory(media_spec_).status(); });
  EXPECT_EQ(result.wait_for(100ms), std::future_status::timeout);
  ASSERT_EQ(::flock(drive.get(), LOCK_UN), 0);
  EXPECT_OK(result.get());
}

TEST_F(Media, StoreCacheSequencesWithoutOtherCommits) {
  HeartbeatClient client(*loop_, get_access(Slot::a));
  EXPECT_EQ(exchange_heartbeat(client, {7, 1})->durable_cache_sequence, 1);
  wait_until([&] { return exchange_heartbeat(client, {7, 41})->durable_cache_sequence == 41; });
}

}  // namespace
}  // namespace dyad::enclosure
