#include "telemetry/io_meter.h"

namespace dyad::telemetry {
namespace {

// Returns whether the front end tells the host to retry.
bool is_refusal(IoStatus status) {
  return status == IoStatus::busy || status == IoStatus::path_unavailable ||
         status == IoStatus::aborted || status == IoStatus::no_such_volume ||
         status == IoStatus::out_of_range;
}

void count_request(IoCounters& counters, const IoRequest& request, Duration latency) {
  if (is_refusal(request.status)) {
    counters.retry_count += 1;
    return;
  }
  const bool is_read = request.operation == IoOperation::read;
  OperationCounters& operation = is_read ? counters.read : counters.write;
  operation.latency.add_sample(latency);
  operation.latency_sum_ns += static_cast<uint64_t>(latency.count());
  if (request.status == IoStatus::media_error) {
    counters.error_count += 1;
  } else if (request.status == IoStatus::ok &&
             (is_read || request.operation == IoOperation::write)) {
    operation.bytes += request.length_bytes;
  }
}

}  // namespace

void IoMeter::track_request(IoRequest& request) {
  request.metering = {
      .meter = this,
      .on_complete = request.on_complete,
      .start_time = request.start_time != TimePoint() ? request.start_time : reactor_.get_time()};
  request.on_complete = [](IoRequest& completed) {
    auto& meter = *static_cast<IoMeter*>(completed.metering.meter);
    meter.record_completion(completed, completed.metering.start_time, meter.reactor_.get_time());
    completed.on_complete = completed.metering.on_complete;
    completed.on_complete(completed);
  };
}

void IoMeter::record_completion(const IoRequest& request, TimePoint start_time, TimePoint now) {
  if (request.status == IoStatus::proof_required) {
    return;  // The front end submits it again, with the same start_time.
  }
  VolumeEntry& volume = volumes_[request.volume_id];
  HostEntry& host = hosts_[request.host_id];
  for (IoCounters* counters : {&total_, volume.counters.get(), host.counters.get()}) {
    count_request(*counters, request, now - start_time);
  }

  // A long stall appears as a run of refusals, each of which has a short latency.
  const bool is_retry = start_time - max_retry_delay <= volume.last_refusal_time;
  volume.stall_start_time = is_retry ? std::min(volume.stall_start_time, start_time) : start_time;
  const Duration pause = now - volume.stall_start_time;
  longest_pause_.add_sample(pause);
  if (is_refusal(request.status)) {
    volume.last_refusal_time = now;
    return;
  }
  volume.last_refusal_time = TimePoint::min();
  last_success_time_.store(now, std::memory_order_relaxed);
  if (probe_ != nullptr) {
    update_probe(request.volume_id, host, start_time, now, pause);
  }
}

void IoMeter::update_probe(VolumeId volume_id, HostEntry& host, TimePoint start_time, TimePoint now,
                           Duration pause) {
  const TimePoint resume_time = probe_->resume_time;
  if (now - resume_time > ResumeProbe::duration) {
    probe_.reset();
    return;
  }
  ResumeFigures& figures = *probe_->figures;
  if (host.resume_time < resume_time &&
      std::ranges::binary_search(probe_->moved_volume_ids, volume_id)) {
    host.resume_time = now;
    figures.host_retry.add_sample(start_time - resume_time);
  }
  if (start_time <= std::max(resume_time, host.resume_time)) {
    figures.backlog.add_sample(now - std::max(start_time, resume_time));
    figures.pause.add_sample(pause);
  }
}

void IoMeter::list_counters(CounterDirectory& directory) const {
  directory.totals.push_back(&total_);
  for (const auto& [volume_id, volume] : volumes_) {
    directory.volumes.emplace_back(volume_id, volume.counters);
  }
  for (const auto& [host_id, host] : hosts_) {
    directory.hosts.emplace_back(host_id, host.counters);
  }
}

void IoMeter::retain_counters(std::span<const VolumeId> volume_ids,
                              std::span<const HostId> host_ids) {
  const auto retain_entries = [](auto& entries, std::span<const uint32_t> ids) {
    absl::erase_if(
        entries, [&](const auto& entry) { return !std::ranges::binary_search(ids, entry.first); });
  };
  retain_entries(volumes_, volume_ids);
  retain_entries(hosts_, host_ids);
}

}  // namespace dyad::telemetry
