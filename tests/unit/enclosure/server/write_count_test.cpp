// Faults and earlier enclosures that must not make a good drive look old.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <functional>

#include "enclosure/server/write_count_file.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace dyad::enclosure {
namespace {

thread_local std::function<void()> before_next_fdatasync;

class WriteCounts : public testing::Test {
 protected:
  static constexpr MediaIdentity identity{.enclosure_id = 1, .drive_bytes = mib};

  void SetUp() override {
    ASSERT_OK(DriveFile::create(path_, identity, 0));
    open_drive();
  }

  void open_drive() {
    drive_.reset();
    medium_.reset();
    medium_ = Medium::open(path_, /*is_device=*/false).value();
    medium_->is_in_memory = false;  // So it syncs.
    drive_ = DriveFile::open(medium_, 0, identity, 0).value();
  }

  void record_sync() { counts_.store_count(*drive_, drive_->sync_with_count().value()); }

  std::string read_label_page() const {
    std::string page(page_bytes, 0);
    EXPECT_EQ(::pread(open_file(path_, O_RDONLY)->get(), page.data(), page.size(), mib),
              page.size());
    return page;
  }

  void write_label_page(std::string_view prefix) const {
    EXPECT_EQ(::pwrite(open_file(path_, O_WRONLY)->get(), prefix.data(), prefix.size(), mib),
              prefix.size());
  }

  Status verify_drive_with_new_file() const {
    return WriteCountFile(open_file(directory_.get_path(), O_RDONLY | O_DIRECTORY).value())
        .verify_drive(*drive_);
  }

  const TemporaryDirectory directory_;
  const std::string counts_path_ = directory_.get_path(WriteCountFile::file_name);
  const std::string path_ = directory_.get_path("drive.img");
  WriteCountFile counts_{open_file(directory_.get_path(), O_RDONLY | O_DIRECTORY).value()};
  std::shared_ptr<Medium> medium_;
  std::unique_ptr<DriveFile> drive_;
};

TEST_F(WriteCounts, IgnoreACountThatAConcurrentSyncFailureHasDropped) {
  ASSERT_OK(drive_->write_label({.change_count = 1}));
  record_sync();
  // A label write receives the error, so the sync succeeds.
  before_next_fdatasync = [this, durable_page = read_label_page()] {
    write_label_page(durable_page);
    ++medium_->sync_failure_count;
  };
  EXPECT_FALSE(drive_->sync_with_count().has_value());
  EXPECT_OK(drive_->write_label({.change_count = 1}));
  EXPECT_OK(drive_->probe_medium());
}

TEST_F(WriteCounts, FailTheSyncOfADriveThatWasOverwritten) {
  uint64_t change_count = 0;
  for (const bool has_later_label : {false, true}) {
    SCOPED_TRACE(testing::Message() << "has_later_label=" << has_later_label);
    ASSERT_OK(drive_->write_label({.change_count = ++change_count}));
    const std::string old_page = read_label_page();
    record_sync();
    if (has_later_label) {
      ASSERT_OK(drive_->write_label({.change_count = ++change_count}));
    }
    const std::string current_page = read_label_page();
    const uint64_t failure_count = medium_->sync_failure_count;
    write_label_page(old_page);
    EXPECT_FALSE(drive_->sync_with_count().has_value());
    EXPECT_GT(medium_->sync_failure_count, failure_count);
    write_label_page(current_page);
    ASSERT_OK(drive_->probe_medium());
  }
}

TEST_F(WriteCounts, FailUnsyncedWritesOnceALabelWriteFindsAnOldCopy) {
  const std::string old_page = read_label_page();
  ASSERT_OK(drive_->write_label({.change_count = 1}));
  write_label_page(old_page);
  EXPECT_ERROR(drive_->write_label({.change_count = 2}), "was overwritten");
  EXPECT_GT(medium_->sync_failure_count, 0);
}

TEST_F(WriteCounts, AcceptADriveWhoseReturnToVersion1WasTorn) {
  ASSERT_OK(drive_->write_label({.change_count = 1}));
  record_sync();
  const std::string label = read_label_page().substr(0, sector_bytes);
  ASSERT_OK(drive_->write_label({}));
  write_label_page(label);
  open_drive();
  EXPECT_OK(counts_.verify_drive(*drive_));
}

// That enclosure counts from 1 again if it restarts between a rollback and the next activation.
TEST_F(WriteCounts, AcceptAChangeCountThatAnEarlierEnclosureHasRestarted) {
  ASSERT_OK(drive_->write_label({.change_count = 1}));
  const std::string restarted_label = read_label_page().substr(0, sector_bytes);
  ASSERT_OK(drive_->write_label({.change_count = 50}));
  record_sync();
  write_label_page(restarted_label);
  open_drive();
  EXPECT_OK(counts_.verify_drive(*drive_));

  ASSERT_OK(drive_->write_label({.change_count = 2}));
  open_drive();
  EXPECT_OK(counts_.verify_drive(*drive_));
}

TEST_F(WriteCounts, VerifyNoDriveIfTheirFileCannotBeOpened) {
  ASSERT_EQ(::unlink(counts_path_.c_str()), 0);
  ASSERT_EQ(::mkdir(counts_path_.c_str(), 0700), 0);
  EXPECT_ERROR(verify_drive_with_new_file(), "cannot open write-counts");
}

TEST_F(WriteCounts, VerifyNoDriveIfTheirFileCannotBeRead) {
  ASSERT_EQ(::unlink(counts_path_.c_str()), 0);
  ASSERT_EQ(::mkfifo(counts_path_.c_str(), 0600), 0);  // pread fails on it.
  EXPECT_ERROR(verify_drive_with_new_file(), "cannot read write-counts");
}

}  // namespace
}  // namespace dyad::enclosure

// It replaces the C library's function in this program.
extern "C" int fdatasync(int descriptor) {
  if (const auto hook = std::exchange(dyad::enclosure::before_next_fdatasync, nullptr)) {
    hook();
  }
  return static_cast<int>(::syscall(SYS_fdatasync, descriptor));
}
