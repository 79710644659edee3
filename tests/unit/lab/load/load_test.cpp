#include <sys/eventfd.h>

#include <fstream>
#include <set>

#include "common/base/file.h"
#include "lab/history/checker.h"
#include "lab/history/history_reader.h"
#include "lab/load/access_pattern.h"
#include "lab/load/load_run.h"
#include "support/status_assertions.h"
#include "support/temporary_directory.h"
#include "unit/lab/initiator/scripted_target.h"

namespace dyad::load {
namespace {

using history::ViolationKind;

TEST(JobFile, InheritsGlobalOptionsWithABomAndCrlf) {
  ASSERT_OK_AND_ASSIGN(
      const auto jobs,
      parse_job_file("\xEF\xBB\xBF[global]\r\nbs = ,8k ; writes\r\n\r\n[a]\r\n[b]\r\nbs=1m", "f"));
  ASSERT_EQ(jobs.size(), 2);
  EXPECT_EQ(jobs[0].get_min_bytes(read_direction), 4 * kib);
  EXPECT_EQ(jobs[0].get_min_bytes(write_direction), 8 * kib);
  EXPECT_EQ(jobs[1].get_min_bytes(write_direction), mib);
}

TEST(JobFile, NamesTheLineAndCauseOfAnError) {
  for (const auto& [text, expected] :
       {std::pair("[a]\n\nzonemode=1", "f:3: unsupported option 'zonemode'"),
        {"[a]\nthinktime=1",
         "f: job a: thinktime and thinktime_iotime are supported only together"},
        {"[a]\nhot_set_period=1", "f: job a: hot_set_period needs file_service_type=zipf"},
        {"bs=4k", "f:1: option 'bs' is outside a section"},
        {"[a]\niodepth=0", "f:2: unsupported value '0' for option 'iodepth': expected 1 to 65536"},
        {"[a]\nnumjobs=4096\n[b]", "f: the sum of numjobs exceeds the limit of 4096"},
        {"[a]\n; comment\rrw=write\r", "f:2: a line ends in CR: expected LF or CRLF"},
        {"[global]", "f has no job section"}}) {
    EXPECT_EQ(get_message(parse_job_file(text, "f").status()), expected);
  }
}

TEST(JobFile, IncludesAFileRelativeToTheIncludingFileAndRefusesACycle) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path("job.fio");
  std::ofstream(directory.get_path("shared.fio")) << "iodepth=7\ncontinue_on_error=verify\n";
  ASSERT_OK_AND_ASSIGN(const auto jobs, parse_job_file("[a]\nnew_group\ninclude shared.fio", path));
  EXPECT_EQ(jobs[0].depth, 7);
  EXPECT_FALSE(jobs[0].continues_on_error);

  std::ofstream(path) << "include job.fio\n";
  EXPECT_TRUE(get_message(parse_job_file("[a]\ninclude job.fio", path).status())
                  .ends_with("includes are nested more than 8 deep"));
}

TEST(JobFile, ArrivalsSkipTheThinkTime) {
  ASSERT_OK_AND_ASSIGN(const auto jobs,
                       parse_job_file("[a]\nthinktime=800000\nthinktime_iotime=200ms", "f"));
  const TimePoint origin(7s);
  EXPECT_EQ(jobs[0].add_burst_time(origin + 50ms, 100ms), origin + 150ms);
  EXPECT_EQ(jobs[0].add_burst_time(origin + 150ms, 100ms), origin + 1050ms);
  EXPECT_EQ(jobs[0].add_burst_time(origin + 600ms, 0s), origin + 1s);
  EXPECT_EQ(jobs[0].add_burst_time(origin, 450ms), origin + 2050ms);
}

TEST(JobFile, ScalesTheRateOfAnOpenLoopAndTheDepthOfAClosedOne) {
  ASSERT_OK_AND_ASSIGN(auto jobs,
                       parse_job_file("[global]\niodepth=8\n[a]\nrate_iops=100\n[b]", "f"));
  for (JobSpec& job : jobs) {
    job.scale_load(0.25);
  }
  EXPECT_EQ(std::pair(jobs[0].rates[read_direction], jobs[0].depth), std::pair(25UL, 8UL));
  EXPECT_EQ(std::pair(jobs[1].rates[read_direction], jobs[1].depth), std::pair(0UL, 2UL));
}

TEST(AccessPattern, HostsAgreeOnTheHotVolumeOfEachPeriod) {
  ASSERT_OK_AND_ASSIGN(const auto jobs,
                       parse_job_file("[a]\nfile_service_type=zipf:10\nhot_set_period=2", "f"));
  const std::vector<TargetVolume> volumes(16, {.identity{.size_bytes = mib, .block_bytes = 512}});
  ASSERT_OK_AND_ASSIGN(auto first, AccessPattern::create(jobs[0], 0, volumes, {5, 1}));
  ASSERT_OK_AND_ASSIGN(auto second, AccessPattern::create(jobs[0], 0, volumes, {5, 2}));
  std::set<const TargetVolume*> hot_volumes;
  for (TimePoint time; time < TimePoint(20s); time += 2s) {
    const TargetVolume* volume = first.draw_range(read_direction, time).volume;
    EXPECT_EQ(second.draw_range(read_direction, time + 1999ms).volume, volume);
    hot_volumes.insert(volume);
  }
  EXPECT_GE(hot_volumes.size(), 4);
}

TEST(Distributions, ZipfFrequenciesFollowThePowerLaw) {
  constexpr int draw_count = 200'000;
  const ZipfDistribution distribution(96, 0.99);
  FastRandom random(1);
  std::array<double, 96> counts{};
  for (int draw = 0; draw < draw_count; ++draw) {
    ++counts.at(distribution.draw_rank(random));
  }
  double total_weight = 0;
  for (size_t rank = 1; rank <= counts.size(); ++rank) {
    total_weight += std::pow(rank, -0.99);
  }
  for (size_t rank = 1; rank <= counts.size(); ++rank) {
    const double expected = draw_count * std::pow(rank, -0.99) / total_weight;
    EXPECT_NEAR(counts[rank - 1], expected, 5 * std::sqrt(expected));
  }
}

TEST(AccessPattern, AlternatingReadsAndWritesEachReachEveryVolume) {
  ASSERT_OK_AND_ASSIGN(const auto jobs, parse_job_file("[a]\nrw=randrw", "f"));
  std::array<TargetVolume, 4> volumes{};
  for (TargetVolume& volume : volumes) {
    volume.identity.size_bytes = mib;
    volume.identity.block_bytes = 512;
  }
  ASSERT_OK_AND_ASSIGN(auto pattern, AccessPattern::create(jobs[0], 0, volumes, {}));
  std::set<std::pair<Direction, const TargetVolume*>> accesses;
  for (size_t index = 0; index < volumes.size(); ++index) {
    for (const Direction direction : {read_direction, write_direction}) {
      accesses.emplace(direction, pattern.draw_range(direction, {}).volume);
    }
  }
  EXPECT_EQ(accesses.size(), 2 * volumes.size());
}

class LoadTest : public ::testing::Test {
 protected:
  StatusOr<LoadResult> try_job(const std::string& job_text) {
    ASSIGN_OR_RETURN(options_.jobs, parse_job_file("[job]\nrandseed=1\n" + job_text, "job"));
    return run_load(*loop_, options_);
  }

  LoadTotals run_job(const std::string& job_text) { return try_job(job_text).value().totals; }

  history::CheckResult check_history() const {
    const auto files = history::HistoryFiles::open({options_.history_path});
    return check_histories(files.value().get_sources()).value();
  }

  // The command with index `command_index` gets `reply`.
  void script_reply(size_t command_index, const host::ScriptedReply& reply) {
    port_.choose_reply = [=, this](const nvme::Command&) {
      return port_.io_command_count == command_index + 1 ? reply : host::ScriptedReply();
    };
  }

  const TemporaryDirectory directory_;
  const FileDescriptor idle_descriptor_{::eventfd(0, EFD_CLOEXEC)};
  const std::unique_ptr<EventLoop> loop_ = create_event_loop().value();
  std::vector<std::byte> storage_ = std::vector<std::byte>(400 * kib);
  host::ScriptedPort port_{*loop_, storage_};
  LoadOptions options_{.initiator = {.host_nqn = "nqn.host",
                                     .subsystem_nqn = "nqn.subsystem",
                                     .portals = {port_.get_portal()},
                                     .io_timeout = 1h},
                       .history_path = directory_.get_path("history"),
                       .signal_descriptor = idle_descriptor_.get()};
};

TEST_F(LoadTest, RandomMapWritesEachBlockOfTheRegionOnce) {
  std::set<uint64_t> blocks;
  port_.choose_reply = [&](const nvme::Command& command) {
    blocks.insert(command.get_first_block());
    return host::ScriptedReply();
  };
  EXPECT_EQ(run_job("rw=randwrite\noffset=10%\nsize=75%\niodepth=4").write_count, 75);
  EXPECT_EQ(blocks.size(), 75);
  EXPECT_EQ(*blocks.begin(), 10 * 8);
  EXPECT_EQ(*blocks.rbegin(), 84 * 8);
}

TEST_F(LoadTest, OverlappingJobsPassOnACorrectTarget) {
  const LoadTotals totals = run_job(
      "rw=randrw\nbsrange=512-64k\niodepth=16\nnumjobs=2\nio_size=20m\nfsync=9\n"
      "[trim]\nrw=randtrim\nloops=3\nrandseed=2");
  EXPECT_EQ(totals.verification_failure_count, 0);
  EXPECT_TRUE(check_history().has_passed());
  EXPECT_EQ(check_history().operation_count, totals.waits.get_count());
}

TEST_F(LoadTest, FindsALostWriteInsideALargerRead) {
  script_reply(103, {.omits_data = true});
  EXPECT_EQ(run_job("rw=write\nloops=2\n[read]\nstonewall\nbs=16k\nrandseed=1")
                .verification_failure_count,
            1);
  EXPECT_EQ(check_history().get_count(ViolationKind::lost_write), 1);
}

TEST_F(LoadTest, VerifyReadsBackAndFindsCorruption) {
  script_reply(150, {.corrupts_data = true});
  EXPECT_EQ(run_job("rw=randwrite\nverify=crc32c").verification_failure_count, 1);
  EXPECT_EQ(check_history().get_count(ViolationKind::corrupt_data), 1);
}

TEST_F(LoadTest, IoThatNeverCompletesIsAHostError) {
  options_.drain_timeout = 10ms;
  script_reply(0, {.is_withheld = true});
  EXPECT_EQ(run_job("number_ios=1").host_error_count, 1);
  EXPECT_EQ(check_history().get_count(ViolationKind::host_error), 1);
}

TEST_F(LoadTest, JobWithoutRuntimeEndsWhenItsQueueIsStuck) {
  options_.drain_timeout = 10ms;
  script_reply(0, {.is_withheld = true});
  EXPECT_EQ(run_job("number_ios=5").host_error_count, 1);
}

TEST_F(LoadTest, UnreachableRateEndsAtTheRuntimeWithoutErrors) {
  const LoadTotals totals = run_job("rate_iops=90m\ntime_based\nruntime=200ms");
  EXPECT_EQ(totals.host_error_count, 0);
  // The wait includes the time behind schedule, which is nearly the whole run.
  EXPECT_GT(totals.waits.get_maximum(), (totals.last_time - totals.first_time) / 2);
}

TEST_F(LoadTest, ReadOnlyMixWritesNothingDespiteARate) {
  EXPECT_EQ(run_job("rw=randrw\nrwmixread=100\nrate_iops=100k").write_count, 0);
}

TEST_F(LoadTest, UnknownVolumeKeepsTheOlderHistory) {
  run_job("rw=read");
  EXPECT_FALSE(try_job("filename=missing").ok());
  EXPECT_EQ(check_history().read_count, 100);
}

}  // namespace
}  // namespace dyad::load
