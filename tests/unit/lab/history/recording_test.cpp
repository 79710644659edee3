// Sector data, history files and statistics.
#include <gtest/gtest.h>

#include <fstream>
#include <set>

#include "common/base/file.h"
#include "common/base/limits.h"
#include "lab/history/history_format.h"
#include "lab/history/history_reader.h"
#include "lab/history/history_writer.h"
#include "lab/history/sector_data.h"
#include "lab/history/statistics.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"
#include "unit/lab/history/history_builder.h"

namespace dyad::history {
namespace {

using Runs = std::vector<SectorRun>;
constexpr WriteId write_id = make_write_id(0, 5);

Runs identify_contents(SectorAddress address, Bytes data, bool allow_foreign_data = false) {
  Runs contents;
  identify_sectors(address, data, contents, allow_foreign_data);
  return contents;
}

TEST(SectorData, IdentifiesRunsOfWritesAndZeros) {
  std::vector<std::byte> data(4 * sector_bytes);
  generate_sectors({7, 100}, write_id, std::span(data).first(2 * sector_bytes));
  generate_sectors({7, 103}, write_id + 1, std::span(data).last(sector_bytes));
  EXPECT_EQ(identify_contents({7, 100}, data),
            (Runs{{2, write_id}, {1, zero_contents}, {1, write_id + 1}}));
}

TEST(SectorData, DetectsEveryFlippedBit) {
  std::vector<std::byte> data(sector_bytes);
  generate_sectors({7, 100}, write_id, data);
  for (size_t bit = 0; bit < 8 * sector_bytes; ++bit) {
    std::vector<std::byte> damaged_data = data;
    damaged_data[bit / 8] ^= std::byte{1} << bit % 8;
    ASSERT_EQ(identify_contents({7, 100}, damaged_data), (Runs{{1, corrupt_contents}})) << bit;
  }
}

TEST(SectorData, DetectsAnotherSectorOrVolume) {
  std::vector<std::byte> data(sector_bytes);
  generate_sectors({7, 100}, write_id, data);
  EXPECT_EQ(identify_contents({7, 101}, data), (Runs{{1, misdirected_contents}}));
  EXPECT_EQ(identify_contents({8, 100}, data), (Runs{{1, misdirected_contents}}));
}

TEST(SectorData, RepeatsOnlyTheVolumeKeyAndWriteId) {
  constexpr size_t sector_count = 128;
  std::vector<uint64_t> words(sector_count * sector_bytes / sizeof(uint64_t));
  generate_sectors({7, 100}, write_id, std::as_writable_bytes(std::span(words)));
  EXPECT_EQ(std::set(words.begin(), words.end()).size(), words.size() - 2 * (sector_count - 1));
}

TEST(SectorData, DistinguishesForeignDataOnlyOnRequest) {
  const std::vector first(sector_bytes, std::byte{1});
  const std::vector second(sector_bytes, std::byte{2});
  EXPECT_EQ(identify_contents({7, 0}, first), (Runs{{1, corrupt_contents}}));
  EXPECT_NE(identify_contents({7, 0}, first, true), identify_contents({7, 0}, second, true));
}

std::string format_operations(const HistorySource& source) {
  std::string text;
  EXPECT_OK(source.read_operations([&](const Operation& operation) {
    text += fmt::format("\n{} {} {} {} {} {} {}", to_string(operation.type),
                        static_cast<int>(operation.outcome), operation.nvme_status,
                        operation.first_sector, operation.sector_count, operation.attempt_count,
                        operation.write_id);
    for (const TimePoint time :
         {operation.scheduled_time, operation.issue_time, operation.completion_time}) {
      text += fmt::format(" {}", time.time_since_epoch().count());
    }
    for (const SectorRun& run : operation.contents) {
      text += fmt::format(" {}x{}", run.sector_count, run.write_id);
    }
  }));
  return text;
}

class HistoryFileTest : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_OK_AND_ASSIGN(const auto sink, create_history_file(path_, header_));
    record_operations(*sink);
    record_operations(expected_);
    contents_ = read_file(path_, mib).value();
  }

  static void record_operations(HistorySink& sink) {
    record_step(sink, {OperationType::write, write_id, 1, 2, 3, Outcome::success, 1ULL << 36, 8});
    EXPECT_OK(sink.advance_watermark(make_time(2)));
    const Runs contents{{3, write_id}, {5, zero_contents}};
    sink.record_operation({.sector_count = 8,
                           .scheduled_time = make_time(1),
                           .issue_time = make_time(3),
                           .completion_time = make_time(4),
                           .contents = contents});
    sink.record_operation(
        {.outcome = Outcome::error, .nvme_status = 0x281, .completion_time = make_time(5)});
    EXPECT_OK(sink.advance_watermark(final_watermark));
  }

  StatusOr<CheckResult> check_contents(const std::string& contents) const {
    std::ofstream(path_, std::ios::binary) << contents;
    ASSIGN_OR_RETURN(const HistoryFiles files, HistoryFiles::open({path_}));
    return check_histories(files.get_sources());
  }

  const TemporaryDirectory directory_;
  const std::string path_ = directory_.get_path("history");
  const HistoryHeader header_{"boot", write_id, true, {{7, "ledger"}, {8, "archive"}}};
  MemoryHistory expected_{"expected", header_};
  std::string contents_;
};

TEST_F(HistoryFileTest, ReturnsWhatWasRecorded) {
  ASSERT_OK_AND_ASSIGN(const HistoryFiles files, HistoryFiles::open({path_}));
  const HistorySource& source = *files.get_sources()[0];
  EXPECT_EQ(source.get_header(), header_);
  EXPECT_EQ(source.get_watermark(), final_watermark);
  EXPECT_EQ(format_operations(source), format_operations(expected_));
}

TEST_F(HistoryFileTest, IsCorruptWithoutAnInnerBlock) {
  const auto get_block_bytes = [&](size_t offset) {
    Bytes remainder = view_bytes(contents_).subspan(offset);
    return sizeof(BlockHeader) + take_struct<BlockHeader>(remainder).value().body_bytes;
  };
  const size_t offset = history_magic.size() + get_block_bytes(history_magic.size());
  contents_.erase(offset, get_block_bytes(offset));
  EXPECT_ERROR(check_contents(contents_).status(), "block 1 of the history is corrupt");
}

TEST_F(HistoryFileTest, IsCheckableWhenTruncatedAfterItsHeader) {
  size_t length = contents_.size() - 1;
  for (uint64_t operation_count = 1; operation_count > 0; --length) {
    ASSERT_OK_AND_ASSIGN(const CheckResult result, check_contents(contents_.substr(0, length)));
    EXPECT_EQ(result.unfinished_histories.size(), 1);
    operation_count = result.operation_count;
  }
}

TEST_F(HistoryFileTest, RefusesEveryCorruptByte) {
  for (size_t offset = 0; offset < contents_.size(); ++offset) {
    std::string damaged_contents = contents_;
    damaged_contents[offset] ^= 0x10;
    EXPECT_FALSE(check_contents(damaged_contents).ok()) << "offset=" << offset;
  }
}

TEST_F(HistoryFileTest, ReplacesOnlyAHistoryThatIsNotInUse) {
  ASSERT_OK_AND_ASSIGN(const auto sink, create_history_file(path_, header_));
  EXPECT_FALSE(create_history_file(path_, header_).ok());

  const std::string job_path = directory_.get_path("job.fio");
  ASSERT_OK(write_file_atomically(job_path, "[job]"));
  EXPECT_FALSE(create_history_file(job_path, header_).ok());
  EXPECT_EQ(read_file(job_path, kib).value(), "[job]");
}

TEST(Statistics, RoundsPercentilesUpByLessThanOneBucket) {
  WaitHistogram histogram;
  for (Duration wait = 1us; wait <= 100ms; wait += 1us) {
    histogram.add_wait(wait);
  }
  for (const double percentile : {0.1, 50.0, 99.0, 99.9}) {
    EXPECT_GE(to_milliseconds(histogram.get_percentile(percentile)), percentile);
    EXPECT_LT(to_milliseconds(histogram.get_percentile(percentile)), percentile * 1.016);
  }
  EXPECT_EQ(histogram.get_percentile(100), 100ms);
}

TEST(Statistics, CountsAWaitInEveryWindowThatItOverlaps) {
  HistoryBuilder builder;
  builder.add_host({{OperationType::read, 0, 1, 2}, {OperationType::read, 0, 5, 25}});
  std::vector<TimeWindow> windows = split_window({make_time(0), make_time(40)}, 10us);
  windows.push_back({make_time(0), make_time(40)});
  ASSERT_OK_AND_ASSIGN(const auto results,
                       compute_window_statistics(builder.get_sources(), windows));

  using Rows = std::vector<std::tuple<uint64_t, uint64_t, Duration>>;
  Rows rows;
  for (const WindowStatistics& result : results) {
    rows.emplace_back(result.completed_count, result.waits.get_count(), result.waits.get_maximum());
  }
  EXPECT_EQ(rows, (Rows{{1, 2, 20us}, {0, 1, 20us}, {1, 1, 20us}, {0, 0, 0us}, {2, 2, 20us}}));
}

}  // namespace
}  // namespace dyad::history
