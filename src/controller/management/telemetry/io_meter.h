#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>

#include "common/config/array_config.h"
#include "controller/frontend/common/io_request.h"
#include "controller/management/telemetry/measurements.h"

namespace dyad::telemetry {

// What the meter keeps of a request after its front end has it back.
struct Completion {
  TimePoint start_time;
  uint64_t length_bytes = 0;
  VolumeId volume_id = 0;
  HostId host_id = 0;
  IoOperation operation = IoOperation::read;
  IoStatus status = IoStatus::ok;
};

// Measures the requests that one I/O reactor submits. It allocates only for the first request of a
// volume or a host. Unless noted, its functions run on that reactor.
//
// It records completions in batches, with one clock read, just before their replies are sent.
class alignas(64) IoMeter {
 public:
  // A request that arrives within this time after a refusal on its volume counts as the retry.
  static constexpr Duration max_retry_delay = 20ms;

  explicit IoMeter(Reactor& reactor);

  // Intercepts the next completion of `request`.
  void track_request(IoRequest& request);
  void record_completion(const Completion& completion, TimePoint now);

  // Replaces any earlier probe.
  void start_probe(std::shared_ptr<const ResumeProbe> probe) { probe_ = std::move(probe); }
  void list_counters(CounterDirectory& directory) const;
  // Adds the work since the last call.
  void take_volume_work(VolumeWork& work);
  // Drops the counters of every other volume and host. Both arguments ascend.
  void retain_counters(std::span<const VolumeId> volume_ids, std::span<const HostId> host_ids);

  // Any thread may call these five.
  void set_shard_count(uint32_t shard_count) { shard_count_ = shard_count; }
  // Returns the total of upgrade::estimate_solo_work_ps for the shard's requests. It may wrap.
  uint64_t get_solo_work_ps(uint32_t shard_index) const {
    return solo_work_ps_.at(shard_index).get_value();
  }
  const IoCounters& get_total() const { return total_; }
  TimePoint get_last_write_start_time() const { return last_write_start_time_; }
  LongestDuration& get_longest_pause() { return longest_pause_; }

 private:
  struct VolumeEntry {
    std::shared_ptr<IoCounters> counters = std::make_shared<IoCounters>();
    // The current run of refused requests: the first one's arrival, and the last one's completion.
    TimePoint stall_start_time;
    TimePoint last_refusal_time = TimePoint::min();
    uint64_t untaken_work_ps = 0;
  };
  struct HostEntry {
    std::shared_ptr<IoCounters> counters = std::make_shared<IoCounters>();
    // When its first request for one of a probe's moved volumes completed.
    TimePoint resume_time = TimePoint::min();
  };

  void enqueue_completion(const IoRequest& request);
  void record_batch();
  void update_probe(const Completion& completion, HostEntry& host, TimePoint now, Duration pause);

  Reactor& reactor_;
  size_t batch_size_ = 0;
  std::unique_ptr<DeferredCall> record_call_;
  absl::flat_hash_map<VolumeId, VolumeEntry> volumes_;
  absl::flat_hash_map<HostId, HostEntry> hosts_;
  std::shared_ptr<const ResumeProbe> probe_;
  std::atomic<TimePoint> last_write_start_time_ = TimePoint::min();
  LongestDuration longest_pause_;
  std::array<Completion, 32> batch_;
  IoCounters total_;
  std::atomic<uint32_t> shard_count_ = 1;
  std::array<Counter, max_shard_count> solo_work_ps_;
};

}  // namespace dyad::telemetry
