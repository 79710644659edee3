// Tests of the parts that need no running server.
#include <unistd.h>

#include <bitset>
#include <random>

#include "enclosure/server/cache_registry.h"
#include "enclosure/server/drive_directory.h"
#include "enclosure/server/drive_file.h"
#include "enclosure/server/extent_set.h"
#include "enclosure/server/write_audit_file.h"
#include "enclosure/server/write_rate_limiter.h"
#include "support/run_until.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"

namespace dyad::enclosure {
namespace {

#define EXPECT_FAILED_RESULT(expression, text) EXPECT_ERROR((expression).status(), text)

TEST(ExtentSet, AgreesWithABitmap) {
  using Bitmap = std::bitset<80>;
  std::mt19937 random(1);
  const auto draw_extent = [&] { return Extent{random() % 64, 1 + random() % 16}; };
  const auto to_bitmap = [](const Extent& extent) {
    return Bitmap((1U << extent.length_bytes) - 1) << extent.offset_bytes;
  };
  ExtentSet set;
  Bitmap expected;
  for (int step = 0; step < 20'000; ++step) {
    const Extent extent = draw_extent();
    if (random() % 2 == 0) {
      set.add_extent(extent);
      expected |= to_bitmap(extent);
    } else {
      set.remove_extent(extent);
      expected &= ~to_bitmap(extent);
    }
    const Extent query = draw_extent();
    ASSERT_EQ(set.contains(query), (to_bitmap(query) & ~expected).none());
    ASSERT_EQ(set.overlaps(query), (to_bitmap(query) & expected).any());
  }
}

TEST(CacheRegistry, ForgetsOnlyTheLeastRecentlyUsedId) {
  StoredState state;
  const auto store_changes = [&](CacheRegistry& registry) {
    StateUpdate update;
    registry.take_changes(update);
    apply_update(update, state);
  };
  CacheRegistry registry({});
  for (CacheId cache_id = 1; cache_id <= CacheRegistry::max_cache_count; ++cache_id) {
    registry.record_sequence(cache_id, 5);
  }
  registry.record_sequence(1, 6);
  store_changes(registry);
  CacheRegistry reloaded_registry(state.caches);
  reloaded_registry.record_sequence(5000, 0);
  reloaded_registry.record_sequence(5001, 1);
  store_changes(reloaded_registry);
  EXPECT_EQ(state.caches.size(), CacheRegistry::max_cache_count);
  EXPECT_FALSE(state.caches.contains(2));
  EXPECT_FALSE(state.caches.contains(5000));
}

// A connection in virtual time. It offers `demand` times the cap, in pages at a constant rate.
struct Writer {
  ConnectionKind kind;
  double demand;
  TimePoint next_time;
  uint64_t written_bytes = 0;
  Duration max_wait{};
  double share = 0;  // The fraction of the cap that it got.
};

std::vector<Writer> simulate_writers(uint64_t rate, std::vector<Writer> writers) {
  constexpr double duration_seconds = 2;
  WriteRateLimiter limiter;
  limiter.set_rate(rate);
  while (true) {
    Writer& writer = *std::ranges::min_element(writers, {}, &Writer::next_time);
    const TimePoint now = writer.next_time;
    const double seconds = to_milliseconds(now.time_since_epoch()) / 1000;
    if (seconds >= duration_seconds) {
      return writers;
    }
    const auto offered_bytes =
        static_cast<uint64_t>(writer.demand * seconds * static_cast<double>(rate));
    const uint64_t backlog_bytes = round_up(offered_bytes, page_bytes) - writer.written_bytes;
    if (backlog_bytes == 0) {
      writer.next_time += 100us;
      continue;
    }
    const auto grant = limiter.reserve_bandwidth(writer.kind, backlog_bytes, now);
    writer.written_bytes += grant.byte_count;
    writer.share =
        static_cast<double>(writer.written_bytes) / static_cast<double>(rate) / duration_seconds;
    writer.max_wait = std::max(writer.max_wait, grant.start_time - now);
    writer.next_time = std::max(now, grant.start_time);
  }
}

using enum ConnectionKind;
using RateLimiter = ::testing::TestWithParam<uint64_t>;
INSTANTIATE_TEST_SUITE_P(Rates, RateLimiter,
                         ::testing::Values(1'000'000, 1'000'000'000, 5'000'000'000));

TEST_P(RateLimiter, SplitsWhatTheForegroundLeavesEqually) {
  const auto writers = simulate_writers(
      GetParam(), {{foreground, 0.37}, {background, 1}, {background, 5}, {background, 50}});
  EXPECT_NEAR(writers[0].share, 0.37, 0.01);
  for (size_t index = 1; index < writers.size(); ++index) {
    EXPECT_NEAR(writers[index].share, 0.21, 0.01);
  }
}

TEST_P(RateLimiter, DoesNotDelayAForegroundBelowItsShare) {
  EXPECT_EQ(simulate_writers(GetParam(), {{foreground, 0.7}, {background, 50}})[0].max_wait, 0ns);
}

TEST_P(RateLimiter, LeavesAFifthToTheBackground) {
  const auto writers =
      simulate_writers(GetParam(), {{foreground, 9}, {foreground, 9}, {background, 9}});
  EXPECT_NEAR(writers[0].share + writers[1].share, 0.8, 0.01);
  EXPECT_NEAR(writers[2].share, 0.2, 0.01);
}

TEST_P(RateLimiter, GivesTheForegroundWhatTheBackgroundDoesNotUse) {
  const auto writers = simulate_writers(GetParam(), {{foreground, 9}, {background, 0.05}});
  EXPECT_NEAR(writers[0].share, 0.95, 0.01);
  EXPECT_NEAR(writers[1].share, 0.05, 0.01);
}

// A directory whose store has committed one reservation.
class UsedDirectory : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK_AND_ASSIGN(const auto loop, create_event_loop());
    ASSERT_OK(format_drive_directory({directory_.get_path(), gib}));
    ASSERT_OK_AND_ASSIGN(const DriveDirectory media, open_directory());
    const StateUpdate update{.generation = 1, .reservations = {{1, {.value = "stored value"}}}};
    bool is_committed = false;
    media.store->commit_update(std::make_shared<StateUpdate>(update), *loop,
                               [&](const Status& status) { is_committed = status.ok(); });
    ASSERT_OK(run_until(*loop, [&] { return is_committed; }));
  }

  StatusOr<DriveDirectory> open_directory(uint64_t drive_bytes = gib) {
    return open_drive_directory({directory_.get_path(), drive_bytes});
  }

  TemporaryDirectory directory_;
  const std::string drive_path_ = get_drive_path(directory_.get_path(), 3);
  const std::string store_path_ = directory_.get_path("reservations.mdb");
};

TEST_F(UsedDirectory, RefusesASecondEnclosure) {
  ASSERT_OK_AND_ASSIGN(const DriveDirectory first, open_directory());
  EXPECT_FAILED_RESULT(open_directory(), "locked by another process");
}

TEST_F(UsedDirectory, RefusesAChangedDriveSize) {
  EXPECT_FAILED_RESULT(open_directory(2 * gib), "drive_size=");
}

TEST_F(UsedDirectory, RefusesAMissingDrive) {
  ASSERT_EQ(::unlink(drive_path_.c_str()), 0);
  EXPECT_FAILED_RESULT(open_directory(), "drive-03.img");
}

TEST_F(UsedDirectory, RefusesAMisplacedDrive) {
  ASSERT_EQ(::rename(get_drive_path(directory_.get_path(), 4).c_str(), drive_path_.c_str()), 0);
  EXPECT_FAILED_RESULT(open_directory(), "drive_index=4");
}

TEST_F(UsedDirectory, RefusesAnotherEnclosuresDrive) {
  ASSERT_OK(DriveFile::create(drive_path_, {.enclosure_id = 1, .drive_bytes = gib}, 3));
  EXPECT_FAILED_RESULT(open_directory(), "another enclosure");
}

TEST_F(UsedDirectory, RefusesAMissingStoreOnEveryStart) {
  ASSERT_EQ(::unlink(store_path_.c_str()), 0);
  EXPECT_FAILED_RESULT(open_directory(), "reservations.mdb is missing");
  EXPECT_FAILED_RESULT(open_directory(), "reservations.mdb is missing");
}

TEST_F(UsedDirectory, RefusesACorruptRecord) {
  ASSERT_OK_AND_ASSIGN(std::string contents, read_file(store_path_, gib));
  contents.at(contents.find("stored value")) = 'X';
  ASSERT_OK(write_file_atomically(store_path_, contents));
  EXPECT_FAILED_RESULT(open_directory(), "wrong checksum");
}

class WriteAuditFile : public ::testing::Test {
 protected:
  StatusOr<uint64_t> record_and_check(const std::vector<VolumeWriter>& writers) {
    ASSIGN_OR_RETURN(const auto audit, open_write_audit_file(path_));
    for (const VolumeWriter& writer : writers) {
      audit->record_write(writer);
    }
    return check_write_audit_file(path_);
  }

  void append_text(const std::string& text) {
    ASSERT_OK(write_file_atomically(path_, read_file(path_, mib).value() + text));
  }

  TemporaryDirectory directory_;
  const std::string path_ = directory_.get_path("audit");
};

TEST_F(WriteAuditFile, RecordsOnlyChangesOfWriter) {
  const VolumeWriter first{1, 1, Slot::a, UINT64_MAX};
  EXPECT_EQ(record_and_check({first, {2, 9, Slot::b, 2}, first, {1, 2, Slot::b, 2}}).value(), 3);
}

TEST_F(WriteAuditFile, ReportsAnOlderEpochAfterANewerOne) {
  EXPECT_FAILED_RESULT(
      record_and_check({{1, 1, Slot::a, 1}, {1, 2, Slot::b, 2}, {1, 1, Slot::a, 1}}),
      "audit:4: single-writer violation");
}

TEST_F(WriteAuditFile, ReportsTwoBootsInOneEpochAcrossRestart) {
  ASSERT_OK(record_and_check({{1, 1, Slot::a, 1}}));
  EXPECT_FAILED_RESULT(record_and_check({{1, 1, Slot::a, 2}}), "single-writer violation");
}

TEST_F(WriteAuditFile, DropsAnInterruptedLastLine) {
  ASSERT_OK(record_and_check({{1, 1, Slot::a, 1}}));
  append_text("volume=1 epo");
  EXPECT_EQ(record_and_check({{1, 2, Slot::b, 2}}).value(), 2);
}

TEST_F(WriteAuditFile, ReportsAMalformedLine) {
  ASSERT_OK(record_and_check({}));
  append_text("volume=1 epoch=x\n");
  EXPECT_FAILED_RESULT(check_write_audit_file(path_), "audit:2: malformed");
}

}  // namespace
}  // namespace dyad::enclosure
