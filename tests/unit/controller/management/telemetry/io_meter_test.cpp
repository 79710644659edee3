#include "controller/management/telemetry/io_meter.h"

#include <gtest/gtest.h>

#include "common/io/event_loop.h"
#include "controller/management/telemetry/io_window.h"

namespace dyad::telemetry {
namespace {

constexpr TimePoint meter_start_time(1h);

class IoMeterTest : public ::testing::Test {
 protected:
  void complete_write(Duration start, Duration end, IoStatus status = IoStatus::ok,
                      VolumeId volume_id = 1, HostId host_id = 1) {
    meter_.record_completion({.start_time = meter_start_time + start,
                              .length_bytes = 4096,
                              .volume_id = volume_id,
                              .host_id = host_id,
                              .operation = IoOperation::write,
                              .status = status},
                             meter_start_time + end);
  }

  IoStatistics get_statistics() const {
    CounterDirectory directory;
    meter_.list_counters(directory);
    return read_statistics(directory, meter_start_time);
  }

  std::unique_ptr<EventLoop> loop_ = *create_event_loop(IoBackend::epoll);
  IoMeter meter_{*loop_};
};

TEST(LatencyHistogram, BucketsAreContiguous) {
  for (size_t index = 1; index < LatencyHistogram::bucket_count; ++index) {
    const uint64_t bound_us = LatencyHistogram::get_lower_bound_us(index);
    EXPECT_EQ(LatencyHistogram::get_bucket_index(bound_us), index);
    EXPECT_EQ(LatencyHistogram::get_bucket_index(bound_us - 1), index - 1);
  }
  EXPECT_EQ(LatencyHistogram::get_bucket_index(UINT64_MAX), LatencyHistogram::bucket_count - 1);
}

TEST(LatencyHistogram, EstimatesTheQuantilesOfAUniformDistribution) {
  LatencyHistogram histogram;
  EXPECT_EQ(histogram.estimate_quantile_ms(0.5), std::nullopt);
  for (int latency_us = 0; latency_us < 8192; ++latency_us) {
    histogram.add_sample(latency_us * 1us);
  }
  EXPECT_NEAR(*histogram.estimate_quantile_ms(0.5), 4.096, 0.001);
  EXPECT_NEAR(*histogram.estimate_quantile_ms(0.99), 8.110, 0.001);
}

TEST_F(IoMeterTest, CountsOnlyWhatTheHostSees) {
  for (const IoStatus status :
       {IoStatus::ok, IoStatus::busy, IoStatus::proof_required, IoStatus::media_error}) {
    complete_write(0ms, 1ms, status, 7, 9);
  }
  const IoStatistics statistics = get_statistics();
  for (const IoCounters* counters :
       {&statistics.total, &statistics.volumes.at(7), &statistics.hosts.at(9)}) {
    EXPECT_EQ(counters->write.latency.count_samples(), 2U);
    EXPECT_EQ(counters->write.bytes.get_value(), 4096U);
    EXPECT_EQ(counters->retry_count.get_value(), 1U);
    EXPECT_EQ(counters->error_count.get_value(), 1U);
  }
}

TEST_F(IoMeterTest, AddsTheWorkOfCompletedRequestsToTheirVolumesShard) {
  meter_.set_shard_count(2);
  for (const VolumeId volume_id : {1, 2, 3}) {
    complete_write(0ms, 1ms, IoStatus::ok, volume_id);
  }
  complete_write(0ms, 1ms, IoStatus::busy, 1);
  EXPECT_GT(meter_.get_solo_work_ps(0), 0U);
  EXPECT_EQ(meter_.get_solo_work_ps(1), 2 * meter_.get_solo_work_ps(0));
}

TEST_F(IoMeterTest, APauseSpansRefusalsAndTheirRetries) {
  complete_write(0ms, 150ms, IoStatus::busy);
  complete_write(151ms, 301ms, IoStatus::busy);
  complete_write(302ms, 400ms);
  EXPECT_EQ(meter_.get_longest_pause().take_value(), 400ms);
  complete_write(401ms, 402ms);
  EXPECT_EQ(meter_.get_longest_pause().take_value(), 1ms);
}

TEST_F(IoMeterTest, ARefusalThatIsRetriedElsewhereStartsNoPause) {
  complete_write(0ms, 1ms, IoStatus::path_unavailable);
  complete_write(5000ms, 5002ms);
  EXPECT_EQ(meter_.get_longest_pause().get_value(), 2ms);
}

TEST_F(IoMeterTest, ALateCompletionDoesNotProveThatThePartnerStillWorks) {
  complete_write(5ms, 6ms);
  complete_write(4ms, 60ms);
  EXPECT_EQ(meter_.get_last_write_start_time(), meter_start_time + 5ms);
}

TEST_F(IoMeterTest, TheProbeWaitsForTheLastHostAndIgnoresLaterRequests) {
  const auto figures = std::make_shared<ResumeFigures>();
  meter_.start_probe(std::make_shared<ResumeProbe>(ResumeProbe{
      .resume_time = meter_start_time + 10ms, .moved_volume_ids = {2}, .figures = figures}));
  complete_write(1ms, 13ms, IoStatus::ok, 1, 1);  // It waited through the takeover.
  complete_write(12ms, 14ms, IoStatus::ok, 2, 1);
  complete_write(40ms, 45ms, IoStatus::ok, 2, 2);
  complete_write(60ms, 160ms, IoStatus::ok, 2, 1);     // Its host had resumed.
  complete_write(2000ms, 2001ms, IoStatus::ok, 2, 3);  // The probe has ended.

  EXPECT_EQ(figures->host_retry.get_value(), 30ms);
  EXPECT_EQ(figures->backlog.get_value(), 5ms);
  EXPECT_EQ(figures->pause.get_value(), 12ms);
}

TEST_F(IoMeterTest, AHostThatLaterChangesToAnotherReactorHasRetriedOnlyOnce) {
  const auto figures = std::make_shared<ResumeFigures>();
  const auto probe = std::make_shared<ResumeProbe>(
      ResumeProbe{.resume_time = meter_start_time, .moved_volume_ids = {1}, .figures = figures});
  IoMeter other_meter(*loop_);
  other_meter.start_probe(probe);
  meter_.start_probe(probe);
  other_meter.record_completion(
      {.start_time = meter_start_time + 5ms, .volume_id = 1, .host_id = 1}, meter_start_time + 6ms);
  complete_write(970ms, 971ms);

  EXPECT_EQ(figures->host_retry.get_value(), 5ms);
}

TEST_F(IoMeterTest, TheTotalKeepsTheRequestsOfDeletedVolumesAndHosts) {
  complete_write(0ms, 1ms, IoStatus::ok, 1, 1);
  complete_write(0ms, 1ms, IoStatus::ok, 2, 1);
  meter_.retain_counters(std::array{2U}, {});

  const IoStatistics statistics = get_statistics();
  EXPECT_EQ(statistics.total.write.latency.count_samples(), 2U);
  EXPECT_EQ(statistics.volumes.size(), 1U);
  EXPECT_TRUE(statistics.hosts.empty());
}

TEST_F(IoMeterTest, RatesOfWindowsWithDifferentDurationsAddUp) {
  complete_write(0ms, 1ms);
  const IoCounters start = meter_.get_total();
  complete_write(0ms, 1ms);
  IoSummary summary;
  summary.add_window(make_io_window(start, meter_.get_total(), 500ms));
  summary.add_window(make_io_window({}, meter_.get_total(), 4s));
  EXPECT_DOUBLE_EQ(summary.writes_per_second, 2.5);
}

}  // namespace
}  // namespace dyad::telemetry
