#include "controller/management/telemetry/metered_volumes.h"

#include "controller/management/telemetry/io_meter.h"

namespace dyad::telemetry {

MeteredVolumes::MeteredVolumes(std::vector<Reactor*> io_reactors)
    : io_reactors_(std::move(io_reactors)) {
  meters_.reserve(io_reactors_.size());
  for (Reactor* reactor : io_reactors_) {
    meters_.push_back(std::make_unique<IoMeter>(*reactor));
  }
}

MeteredVolumes::~MeteredVolumes() = default;

void MeteredVolumes::submit(IoRequest& request) {
  const auto reactor = std::ranges::find(io_reactors_, request.origin);
  if (reactor != io_reactors_.end()) {
    meters_[reactor - io_reactors_.begin()]->track_request(request);
  }
  volumes_->submit(request);
}

void MeteredVolumes::set_shard_count(uint32_t shard_count) {
  shard_count_ = shard_count;
  for (const auto& meter : meters_) {
    meter->set_shard_count(shard_count);
  }
}

std::vector<uint64_t> MeteredVolumes::sum_solo_work_ps() const {
  std::vector<uint64_t> sums(shard_count_);
  for (const auto& meter : meters_) {
    for (uint32_t index = 0; index < shard_count_; ++index) {
      sums[index] += meter->get_solo_work_ps(index);
    }
  }
  return sums;
}

IoCounters MeteredVolumes::sum_totals() const {
  IoCounters sum;
  for (const auto& meter : meters_) {
    sum.accumulate(meter->get_total());
  }
  return sum;
}

TimePoint MeteredVolumes::get_last_write_start_time() const {
  TimePoint time = TimePoint::min();
  for (const auto& meter : meters_) {
    time = std::max(time, meter->get_last_write_start_time());
  }
  return time;
}

Duration MeteredVolumes::get_longest_pause() const {
  Duration pause{};
  for (const auto& meter : meters_) {
    pause = std::max(pause, meter->get_longest_pause().get_value());
  }
  return pause;
}

Duration MeteredVolumes::take_longest_pause() {
  Duration pause{};
  for (const auto& meter : meters_) {
    pause = std::max(pause, meter->get_longest_pause().take_value());
  }
  return pause;
}

void MeteredVolumes::start_probe(ResumeProbe probe) {
  const auto shared_probe = std::make_shared<const ResumeProbe>(std::move(probe));
  for (size_t index = 0; index < meters_.size(); ++index) {
    io_reactors_[index]->post(
        [&meter = *meters_[index], shared_probe] { meter.start_probe(shared_probe); });
  }
}

void MeteredVolumes::retain_counters(std::vector<VolumeId> volume_ids,
                                     std::vector<HostId> host_ids) {
  std::ranges::sort(volume_ids);
  std::ranges::sort(host_ids);
  for (size_t index = 0; index < meters_.size(); ++index) {
    io_reactors_[index]->post([&meter = *meters_[index], volume_ids, host_ids] {
      meter.retain_counters(volume_ids, host_ids);
    });
  }
}

template <typename Result, typename Visit>
void MeteredVolumes::visit_meters(Result result, Visit visit, Callback<void(Result)> on_done,
                                  size_t first_index) {
  if (first_index == meters_.size()) {
    on_done(std::move(result));
    return;
  }
  io_reactors_[first_index]->post([this, visit, first_index, result = std::move(result),
                                   on_done = std::move(on_done)]() mutable {
    std::invoke(visit, *meters_[first_index], result);
    visit_meters(std::move(result), visit, std::move(on_done), first_index + 1);
  });
}

void MeteredVolumes::list_counters(CounterDirectory directory,
                                   Callback<void(CounterDirectory)> on_done) {
  visit_meters(std::move(directory), &IoMeter::list_counters, std::move(on_done));
}

void MeteredVolumes::take_volume_work(Callback<void(VolumeWork)> on_done) {
  visit_meters(VolumeWork(), &IoMeter::take_volume_work, std::move(on_done));
}

}  // namespace dyad::telemetry
