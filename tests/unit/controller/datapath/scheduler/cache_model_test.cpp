// Shards with queues of writes, in a model of a cache whose destage frees frames in batches.
#include <gtest/gtest.h>

#include <deque>
#include <list>

#include "common/base/limits.h"
#include "controller/datapath/scheduler/resource_scheduler.h"

namespace dyad {
namespace {

constexpr uint64_t model_frame_count = 2'000'000;
constexpr uint64_t model_floor_count = 6000;
constexpr Duration step_duration = 100us;
constexpr Duration tick_interval = 10ms;
constexpr Duration batch_interval = 50ms;

// One host's writes on one shard.
struct Stream {
  size_t shard_index = 0;
  RequestClass request_class = RequestClass::small_write;
  uint64_t length_bytes = 16 * kib;
  double bytes_per_second = 0;  // Of an open loop.
  size_t depth = 0;             // Of a closed loop.
  bool is_journaling = false;
  VolumeLimiter* limiter = nullptr;

  std::deque<TimePoint> arrival_times;
  double due_bytes = 0;
  TimePoint service_time = TimePoint::min();
  double started_bytes_per_second = 0;  // These two cover the last call of run_for.
  Duration longest_wait{};
};

Stream make_restore(size_t shard_index, size_t depth) {
  return {.shard_index = shard_index,
          .request_class = RequestClass::large_write,
          .length_bytes = 512 * kib,
          .depth = depth};
}

class CacheModel : public testing::Test {
 protected:
  CacheModel() {
    for (size_t index = 0; index < samples_.size(); ++index) {
      shards_.emplace_back(totals_, model_frame_count, model_floor_count);
    }
  }

  Stream& add_stream(const Stream& stream) { return streams_.emplace_back(stream); }

  void run_for(Duration duration) {
    for (Stream& stream : streams_) {
      stream.started_bytes_per_second = 0;
      stream.longest_wait = {};
    }
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      advance_one_step();
      for (Stream& stream : streams_) {
        start_writes(stream, duration);
      }
    }
  }

  void advance_one_step() {
    now_ += step_duration;
    if (now_.time_since_epoch() % tick_interval == Duration()) {
      const uint64_t count = destage_bytes_per_second_ / page_bytes / (1s / tick_interval);
      samples_[0].written_record_count += count;
      batch_frame_count_ += count;
      for (size_t index = 0; index < samples_.size(); ++index) {
        shards_[index].tick(samples_[index], now_);
      }
    }
    if (now_.time_since_epoch() % batch_interval == Duration()) {
      free_frame_count_ =
          std::min(free_frame_count_ + std::exchange(batch_frame_count_, 0), model_frame_count);
      // A shard gives the pool only what exceeds its floor.
      for (uint64_t& local_count : local_frame_counts_) {
        const uint64_t count = std::min(free_frame_count_, model_floor_count / 3 - local_count);
        local_count += count;
        free_frame_count_ -= count;
      }
    }
  }

  void start_writes(Stream& stream, Duration run_duration) {
    const auto length_bytes = static_cast<double>(stream.length_bytes);
    stream.due_bytes += stream.bytes_per_second * Seconds(step_duration).count();
    for (; stream.due_bytes >= length_bytes; stream.due_bytes -= length_bytes) {
      stream.arrival_times.push_back(now_);
    }
    stream.arrival_times.resize(std::max(stream.arrival_times.size(), stream.depth), now_);

    ResourceScheduler& shard = shards_[stream.shard_index];
    uint64_t& local_count = local_frame_counts_[stream.shard_index];
    shard.begin_round(free_frame_count_ + 3 * local_count, now_);
    const uint64_t frame_count = stream.length_bytes / page_bytes;
    while (!stream.arrival_times.empty()) {
      const TimePoint arrival_time = stream.arrival_times.front();
      stream.longest_wait = std::max(stream.longest_wait, now_ - arrival_time);
      const Demand demand{.request_class = stream.request_class,
                          .byte_count = stream.length_bytes,
                          .age = now_ - arrival_time,
                          .priority = shard.compute_priority(
                              stream.request_class, 1, stream.length_bytes, now_ - arrival_time,
                              std::max(stream.service_time, arrival_time) - arrival_time),
                          .volume_record_count = 10'000,
                          .is_volume_journaling = stream.is_journaling,
                          .limiter = stream.limiter};
      if (shard.check_request(demand).must_wait() ||
          free_frame_count_ + local_count < frame_count) {
        return;
      }
      shard.charge_request(demand);
      local_count -= subtract_saturating(frame_count, free_frame_count_);
      free_frame_count_ = subtract_saturating(free_frame_count_, frame_count);
      stream.arrival_times.pop_front();
      stream.service_time = now_;
      stream.started_bytes_per_second += length_bytes / Seconds(run_duration).count();
    }
  }

  SchedulerTotals totals_;
  std::deque<ResourceScheduler> shards_;
  std::array<SchedulerSample, 3> samples_;
  std::list<Stream> streams_;
  uint64_t free_frame_count_ = model_frame_count / 12;
  std::array<uint64_t, 3> local_frame_counts_{};
  uint64_t batch_frame_count_ = 0;
  uint64_t destage_bytes_per_second_ = 600'000'000;
  TimePoint now_{1h};
};

TEST_F(CacheModel, DoesNotPaceACacheWithFreeSpace) {
  free_frame_count_ = model_frame_count;
  const Stream& restore = add_stream(make_restore(0, 1));
  run_for(1s);
  EXPECT_EQ(restore.longest_wait, Duration());
}

TEST_F(CacheModel, LargeWritesFollowDestageAndKeepFramesFree) {
  const Stream& restore = add_stream(make_restore(0, 4));
  for (const uint64_t rate : {600'000'000, 100'000'000}) {
    destage_bytes_per_second_ = rate;
    run_for(5s);
    run_for(2s);
    EXPECT_NEAR(restore.started_bytes_per_second, rate, 0.05 * static_cast<double>(rate));
    EXPECT_GT(free_frame_count_, model_frame_count * 3 / 100);
  }
}

TEST_F(CacheModel, OpenLoopBelowCapacityDoesNotWaitAndLargeWritesGetTheRest) {
  for (const RequestClass request_class : {RequestClass::small_write, RequestClass::excess_write}) {
    streams_.clear();
    const Stream& small = add_stream({.request_class = request_class, .bytes_per_second = 480e6});
    const Stream& first = add_stream(make_restore(1, 4));
    const Stream& second = add_stream(make_restore(2, 4));
    run_for(4s);
    run_for(2s);
    EXPECT_LT(small.longest_wait, 1ms);
    EXPECT_GT(first.started_bytes_per_second + second.started_bytes_per_second, 0.9 * 120e6);
  }
}

TEST_F(CacheModel, BacklogDrainsAtTheExpenseOfLargeWritesOnOtherShards) {
  Stream& small =
      add_stream({.request_class = RequestClass::excess_write, .bytes_per_second = 240e6});
  const Stream& restore = add_stream(make_restore(1, 2));
  run_for(2s);
  small.due_bytes = 1440e6;  // The spare capacity of 4 s.
  run_for(5s);
  EXPECT_TRUE(small.arrival_times.empty());
  EXPECT_LT(restore.longest_wait, 600ms);
}

TEST_F(CacheModel, FloodLeavesItsShareToLargeWritesAndNoWaitToALightHost) {
  const Stream& light = add_stream({.bytes_per_second = 10e6});
  const Stream& flood = add_stream({.request_class = RequestClass::excess_write, .depth = 256});
  const Stream& restore = add_stream(make_restore(1, 4));
  run_for(3s);
  run_for(2s);
  EXPECT_EQ(light.longest_wait, Duration());
  EXPECT_GT(flood.started_bytes_per_second, 0.9 * 590e6);
  EXPECT_GT(restore.started_bytes_per_second, flood.started_bytes_per_second / 64);
  EXPECT_LT(restore.longest_wait, 200ms);
}

TEST_F(CacheModel, ThreeTimesTheCapacityCompletesAllOfItAndStarvesNoClass) {
  const Stream& small = add_stream({.bytes_per_second = 900e6});
  const Stream& excess = add_stream(
      {.shard_index = 1, .request_class = RequestClass::excess_write, .bytes_per_second = 900e6});
  const Stream& restore = add_stream(make_restore(2, 1));
  run_for(3s);
  run_for(2s);
  EXPECT_NEAR(small.started_bytes_per_second + excess.started_bytes_per_second, 600e6, 30e6);
  EXPECT_GT(excess.started_bytes_per_second, 30e6);
  EXPECT_LT(restore.longest_wait, 500ms);
}

TEST_F(CacheModel, DeepQueueDoesNotSetTheWaitOfAnotherShard) {
  destage_bytes_per_second_ = 50'000'000;
  add_stream(make_restore(0, 256));
  const Stream& other = add_stream(make_restore(1, 1));
  run_for(10s);
  run_for(2s);
  EXPECT_LT(other.longest_wait, 200ms);
}

TEST_F(CacheModel, BacklogOnABusyCoreSlowsLargeWritesOnEveryShard) {
  free_frame_count_ = model_frame_count;
  add_stream({.bytes_per_second = 320e6});
  const Stream& restore = add_stream(make_restore(1, 1));
  samples_[0].small_write_wait = 30ms;
  run_for(1s);
  run_for(2s);
  EXPECT_LT(restore.started_bytes_per_second, 20e6);
  EXPECT_LT(restore.longest_wait, 400ms);
  samples_[0].small_write_wait = {};
  run_for(100ms);
  EXPECT_GT(restore.started_bytes_per_second, 1e9);
}

TEST_F(CacheModel, UrgentDestageKeepsTwoThirdsOfTheDrivesUpToAPriority) {
  free_frame_count_ = model_frame_count;
  samples_[0].is_destage_urgent = true;
  Stream& restore = add_stream(make_restore(1, 1));
  restore.is_journaling = true;
  run_for(2s);
  run_for(1s);
  EXPECT_NEAR(restore.started_bytes_per_second, 300e6, 10e6);
  restore.depth = 0;
  restore.bytes_per_second = 450e6;
  run_for(3s);
  EXPECT_LE(restore.longest_wait, 101ms);
}

TEST_F(CacheModel, VolumeLimitHoldsForOldWritesAndLetsSmallOnesPassTheirDebt) {
  free_frame_count_ = model_frame_count;
  VolumeLimiter limiter(0, mib);
  Stream& restore = add_stream(make_restore(0, 2));
  Stream& small = add_stream({.bytes_per_second = 64 * kib, .limiter = &limiter});
  restore.limiter = &limiter;
  run_for(1s);
  run_for(10s);
  EXPECT_NEAR(restore.started_bytes_per_second + small.started_bytes_per_second, mib, 64 * kib);
  EXPECT_EQ(small.longest_wait, Duration());
}

}  // namespace
}  // namespace dyad
