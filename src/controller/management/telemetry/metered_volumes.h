#pragma once

#include "controller/frontend/common/io_request.h"
#include "controller/management/telemetry/measurements.h"

namespace dyad::telemetry {

class IoMeter;

// Stands between the front ends and the volume layer, with one meter for each I/O reactor. Except
// for submit, its functions run on the control reactor.
class MeteredVolumes final : public VolumeService {
 public:
  explicit MeteredVolumes(std::vector<Reactor*> io_reactors);
  ~MeteredVolumes() override;

  void set_volumes(VolumeService* volumes) { volumes_ = volumes; }
  void submit(IoRequest& request) override;

  void set_shard_count(uint32_t shard_count);
  IoCounters sum_totals() const;
  // Returns the sum of IoMeter::get_solo_work_ps for each shard.
  std::vector<uint64_t> sum_solo_work_ps() const;
  // Returns the latest arrival of a write that succeeded.
  TimePoint get_last_write_start_time() const;
  // Both cover the time since the last call of take_longest_pause.
  Duration get_longest_pause() const;
  Duration take_longest_pause();

  // Each meter has the probe before its reactor runs anything that the caller posts later.
  void start_probe(ResumeProbe probe);
  // Drops the counters of every other volume and host.
  void retain_counters(std::vector<VolumeId> volume_ids, std::vector<HostId> host_ids);
  // These two visit each I/O reactor, and `on_done` runs on the last one.
  void list_counters(CounterDirectory directory, Callback<void(CounterDirectory)> on_done);
  void take_volume_work(Callback<void(VolumeWork)> on_done);

 private:
  template <typename Result, typename Visit>
  void visit_meters(Result result, Visit visit, Callback<void(Result)> on_done,
                    size_t first_index = 0);

  const std::vector<Reactor*> io_reactors_;
  std::vector<std::unique_ptr<IoMeter>> meters_;
  VolumeService* volumes_ = nullptr;
  uint32_t shard_count_ = 1;
};

}  // namespace dyad::telemetry
