#include "common/io/mapped_cache_medium.h"

#include <fcntl.h>
#include <glob.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include "common/base/file.h"
#include "common/base/file_tree.h"
#include "support/run_until.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace dyad {
namespace {

class MappedCacheMediumTest : public ::testing::Test {
 protected:
  MappedCacheMediumTest() { restart_medium(); }

  void restart_medium(bool is_battery_backed = false) {
    medium_.reset();
    medium_ = create_mapped_cache_medium(*loop_, path_, is_battery_backed).value();
  }

  StatusOr<MutableBytes> create_file(uint64_t size_bytes, const std::string& prefix) {
    std::optional<StatusOr<MutableBytes>> result;
    medium_->create(size_bytes, prefix,
                    [&](const StatusOr<MutableBytes>& bytes) { result = bytes; });
    RETURN_IF_ERROR(run_until(*loop_, [&] { return result.has_value(); }));
    return *result;
  }

  StatusOr<MutableBytes> use_existing_file() {
    RETURN_IF_ERROR(medium_->open().status());
    std::optional<StatusOr<MutableBytes>> result;
    medium_->start_use([&](const StatusOr<MutableBytes>& bytes) { result = bytes; });
    RETURN_IF_ERROR(run_until(*loop_, [&] { return result.has_value(); }));
    return *result;
  }

  std::vector<std::string> find_files(std::string_view pattern) const {
    glob_t matches{};
    ::glob(directory_.get_path(pattern).c_str(), 0, nullptr, &matches);
    std::vector<std::string> paths(matches.gl_pathv, matches.gl_pathv + matches.gl_pathc);
    ::globfree(&matches);
    return paths;
  }

  uint64_t get_allocated_bytes() const {
    struct stat metadata{};
    ::stat(path_.c_str(), &metadata);
    return metadata.st_blocks * S_BLKSIZE;
  }

  TemporaryDirectory directory_;
  std::string path_ = directory_.get_path("cache");
  std::unique_ptr<EventLoop> loop_ = create_event_loop().value();
  std::unique_ptr<MappedCacheMedium> medium_;
};

TEST_F(MappedCacheMediumTest, ReportsMissingFileAsNotFound) {
  EXPECT_TRUE(absl::IsNotFound(medium_->open().status()));
}

TEST_F(MappedCacheMediumTest, CreatesAllocatedFileOfPrefixAndZeros) {
  ASSERT_OK_AND_ASSIGN(const MutableBytes bytes, create_file(5 * mib, "head"));
  EXPECT_GE(get_allocated_bytes(), 5 * mib);
  EXPECT_TRUE(view_text(bytes) == "head" + std::string(5 * mib - 4, '\0'));
}

TEST_F(MappedCacheMediumTest, KeepsStoresAcrossRestart) {
  ASSERT_OK_AND_ASSIGN(MutableBytes bytes, create_file(mib, "head"));
  bytes.back() = std::byte{'z'};
  EXPECT_OK(medium_->sync());
  restart_medium();
  ASSERT_OK_AND_ASSIGN(bytes, medium_->open());
  EXPECT_EQ(view_text(bytes).substr(mib - 1), "z");
}

TEST_F(MappedCacheMediumTest, AllocatesSparseFileOnOpen) {
  ASSERT_OK(write_file_atomically(path_, "head"));
  ASSERT_EQ(::truncate(path_.c_str(), 4 * mib), 0);
  ASSERT_OK(medium_->open());
  EXPECT_GE(get_allocated_bytes(), 4 * mib);
}

TEST_F(MappedCacheMediumTest, OpensEmptyFile) {
  ASSERT_OK(write_file_atomically(path_, ""));
  EXPECT_TRUE(medium_->open().value().empty());
}

TEST_F(MappedCacheMediumTest, KeepsReplacedFileUntilItsRemovalIsRequested) {
  ASSERT_OK(write_file_atomically(path_, "old"));
  ASSERT_OK(medium_->open());
  ASSERT_OK(create_file(mib, "new"));
  restart_medium();
  EXPECT_EQ(read_file(find_files("cache.quarantined-*").at(0), kib).value(), "old");
  medium_->remove_quarantined_files();
  ASSERT_OK(run_until(*loop_, [&] { return find_files("cache.quarantined-*").empty(); }));
  EXPECT_TRUE(view_text(medium_->open().value()).starts_with("new"));
}

TEST_F(MappedCacheMediumTest, KeepsExistingFileWhenThereIsNoSpace) {
  ASSERT_OK(write_file_atomically(path_, "old"));
  struct statvfs file_system{};
  ASSERT_EQ(::statvfs(path_.c_str(), &file_system), 0);
  const Status status = create_file(file_system.f_blocks * file_system.f_bsize + mib, "").status();
  EXPECT_TRUE(absl::IsResourceExhausted(status)) << status;
  EXPECT_EQ(view_text(medium_->open().value()), "old");
  EXPECT_TRUE(find_files("cache.new").empty());
}

TEST_F(MappedCacheMediumTest, ReplacesPartialFileOfKilledPredecessor) {
  ASSERT_OK(write_file_atomically(path_ + ".new", "partial"));
  ASSERT_OK_AND_ASSIGN(const MutableBytes bytes, create_file(kib, ""));
  EXPECT_EQ(view_text(bytes), std::string(kib, '\0'));
}

TEST_F(MappedCacheMediumTest, DropsCallbackWhenDestroyedDuringCreation) {
  bool was_called = false;
  medium_->create(16 * mib, "", [&](const StatusOr<MutableBytes>&) { was_called = true; });
  medium_.reset();
  loop_->stop();
  loop_->run();
  EXPECT_FALSE(was_called);
}

TEST_F(MappedCacheMediumTest, RefusesSecondUserOfOneFile) {
  EXPECT_TRUE(absl::IsUnavailable(create_mapped_cache_medium(*loop_, path_, false).status()));
}

TEST_F(MappedCacheMediumTest, HasStableRetentionIdUnlessBatteryBacked) {
  const uint64_t retention_id = medium_->get_retention_id();
  EXPECT_NE(retention_id, 0);
  restart_medium();
  EXPECT_EQ(medium_->get_retention_id(), retention_id);
  restart_medium(/*is_battery_backed=*/true);
  EXPECT_EQ(medium_->get_retention_id(), 0);
}

TEST_F(MappedCacheMediumTest, SurvivesTheTruncationOfItsMappedFile) {
  ASSERT_OK(write_file_atomically(path_, std::string(mib, 'x')));
  ASSERT_OK_AND_ASSIGN(const MutableBytes bytes, medium_->open());
  ASSERT_EQ(::truncate(path_.c_str(), 8 * kib), 0);
  EXPECT_TRUE(view_text(bytes) == std::string(8 * kib, 'x') + std::string(mib - 8 * kib, '\0'));
}

TEST_F(MappedCacheMediumTest, SavesAFileThatAnotherHasReplaced) {
  bool is_displaced = false;
  medium_->on_displaced = [&] { is_displaced = true; };
  ASSERT_OK(create_file(4, "ours"));
  ASSERT_OK(write_file_atomically(path_, "other"));
  ASSERT_OK(run_until(*loop_, [&] { return is_displaced; }));

  ASSERT_OK(medium_->save_cache());
  EXPECT_EQ(read_file(path_, kib).value(), "ours");
  EXPECT_EQ(read_file(find_files("cache.quarantined-*").at(0), kib).value(), "other");
}

class LiveCacheTest : public MappedCacheMediumTest {
 protected:
  void SetUp() override {
    if (is_on_tmpfs(open_file(path_ + ".lock", O_RDONLY).value())) {
      GTEST_SKIP() << "the temporary directory is not on a disk";
    }
    restart_with_live_cache();
  }
  void TearDown() override { medium_->get_storage().remove_data_files(); }

  void restart_with_live_cache() {
    restart_medium(/*is_battery_backed=*/true);
    medium_->set_live_cache_enabled(true);
  }

  void reboot_machine() {
    restart_with_live_cache();
    ::unlink(read_symlink(path_).c_str());
  }

  static bool is_overwritten(const FileDescriptor& file) {
    char first_byte = 1;
    return ::pread(file.get(), &first_byte, 1, 0) == 1 && first_byte == 0;
  }
};

TEST_F(LiveCacheTest, EncryptedSaveLoadsIntoMemoryAndOntoTheDisk) {
  const std::string key(cache_private_key_bytes, 'k');
  const std::string host_data = "cardholder data";
  medium_->set_encryption(key, /*is_enabled=*/true);
  ASSERT_OK(create_file(mib, std::string(4 * kib, '\0') + host_data).status());
  for (const bool is_live : {true, false}) {
    restart_with_live_cache();  // It saves without the private key.
    ASSERT_OK(medium_->open().status());
    ASSERT_OK(medium_->save_cache());
    EXPECT_EQ(read_file(path_, 2 * mib)->find(host_data), std::string::npos);

    restart_with_live_cache();
    EXPECT_TRUE(absl::IsDataLoss(use_existing_file().status()));
    medium_->set_live_cache_enabled(is_live);
    medium_->set_encryption(key, /*is_enabled=*/true);
    const Bytes cache = use_existing_file().value();
    EXPECT_EQ(cache.size(), mib);
    EXPECT_TRUE(view_text(cache.subspan(4 * kib)).starts_with(host_data));
    EXPECT_EQ(medium_->is_live(), is_live);
  }
}

TEST_F(LiveCacheTest, SurvivesAKillButNotARebootDespiteTheBattery) {
  ASSERT_OK(create_file(4, "live"));
  EXPECT_TRUE(is_on_tmpfs(open_file(path_, O_RDONLY).value()));
  restart_with_live_cache();
  EXPECT_EQ(view_text(use_existing_file().value()), "live");
  reboot_machine();
  EXPECT_TRUE(absl::IsNotFound(medium_->open().status()));
}

TEST_F(LiveCacheTest, SavedCopySurvivesOnlyTheRebootBeforeItsLoad) {
  ASSERT_OK(create_file(5, "saved"));
  const std::string live_path = read_symlink(path_);
  ASSERT_OK(medium_->save_cache());
  EXPECT_FALSE(path_exists(live_path));

  reboot_machine();
  EXPECT_EQ(view_text(use_existing_file().value()), "saved");
  EXPECT_TRUE(medium_->is_live());
  reboot_machine();
  EXPECT_TRUE(absl::IsNotFound(medium_->open().status()));
}

TEST_F(LiveCacheTest, OverwritesTheSavedCopyAfterItsLoadAndSavesAgain) {
  ASSERT_OK(create_file(5, "saved"));
  ASSERT_OK(medium_->save_cache());
  const FileDescriptor saved_file = open_file(path_, O_RDONLY).value();
  reboot_machine();
  ASSERT_OK(use_existing_file());
  ASSERT_OK(run_until(*loop_, [&] { return is_overwritten(saved_file); }));

  ASSERT_OK(medium_->save_cache());
  EXPECT_EQ(read_file(path_, kib).value(), "saved");
}

TEST_F(LiveCacheTest, KeepsAHardLinkToTheSavedCopy) {
  ASSERT_OK(create_file(5, "saved"));
  ASSERT_OK(medium_->save_cache());
  const std::string backup_path = directory_.get_path("backup");
  ASSERT_EQ(::link(path_.c_str(), backup_path.c_str()), 0);
  reboot_machine();
  use_existing_file().value()[0] = std::byte{'S'};
  ASSERT_OK(medium_->save_cache());
  EXPECT_EQ(read_file(backup_path, kib).value(), "saved");
}

TEST_F(LiveCacheTest, OverwritesAQuarantinedCacheBeforeItsRemoval) {
  ASSERT_OK(create_file(5, "saved"));
  ASSERT_OK(medium_->save_cache());
  const FileDescriptor saved_file = open_file(path_, O_RDONLY).value();
  ASSERT_OK(create_file(5, "blank"));
  medium_->remove_quarantined_files();
  ASSERT_OK(run_until(*loop_, [&] { return find_files("cache.quarantined-*").empty(); }));
  EXPECT_TRUE(is_overwritten(saved_file));
}

TEST_F(LiveCacheTest, FailedSaveKeepsTheLiveCacheForARetry) {
  ASSERT_OK(create_file(4, "live"));
  restart_with_live_cache();  // A cache that is in use would reserve its space again.
  ASSERT_OK(medium_->open());
  const std::string reserve_path = path_ + ".reserve";
  ASSERT_OK(remove_tree(reserve_path));
  ASSERT_OK(create_directories(reserve_path));
  EXPECT_FALSE(medium_->save_cache().ok());
  EXPECT_TRUE(medium_->get_storage().is_live());

  ASSERT_OK(remove_tree(reserve_path));
  ASSERT_OK(write_file(reserve_path, "an interrupted save"));
  ASSERT_OK(medium_->save_cache());
  reboot_machine();
  EXPECT_EQ(view_text(medium_->open().value()), "live");
}

TEST_F(LiveCacheTest, UsesTheBatteryOnlyWithSpaceForTheSave) {
  ASSERT_OK(create_file(4, "live"));
  EXPECT_TRUE(medium_->can_use_battery());
  restart_with_live_cache();
  const std::string reserve_path = path_ + ".reserve";
  ASSERT_OK(remove_tree(reserve_path));
  ASSERT_OK(create_directories(reserve_path));
  ASSERT_OK(use_existing_file());
  EXPECT_FALSE(medium_->can_use_battery());

  ASSERT_OK(remove_tree(reserve_path));
  ASSERT_OK(run_until(*loop_, [&] { return medium_->can_use_battery(); }));
  EXPECT_TRUE(path_exists(reserve_path));
}

TEST_F(LiveCacheTest, IsSavedAndRemovedAfterTheLossOfItsLinkOrDirectory) {
  for (const std::string& removed_path : {path_, directory_.get_path()}) {
    restart_with_live_cache();
    bool is_displaced = false;
    medium_->on_displaced = [&] { is_displaced = true; };
    ASSERT_OK(create_file(4, "live"));
    const std::string live_path = read_symlink(path_);
    const TemporaryDirectory destination;
    ASSERT_EQ(::rename(removed_path.c_str(), destination.get_path("removed").c_str()), 0);
    ASSERT_OK(run_until(*loop_, [&] { return is_displaced; }));

    ASSERT_OK(medium_->save_cache());
    EXPECT_EQ(read_file(path_, kib).value(), "live");
    EXPECT_FALSE(path_exists(live_path));
  }
}

TEST_F(LiveCacheTest, ReturnsToItsDirectoryAtALowerFormatLevel) {
  ASSERT_OK(create_file(4, "live"));
  restart_medium();
  EXPECT_EQ(view_text(use_existing_file().value()), "live");
  EXPECT_EQ(find_files("cache*"), (std::vector{path_, path_ + ".lock"}));
  EXPECT_EQ(read_symlink(path_), "");
}

}  // namespace
}  // namespace dyad
