#include "controller/management/telemetry/io_meter.h"

#include "common/format/volume_shard.h"
#include "controller/management/upgrade/load_check.h"

namespace dyad::telemetry {
namespace {

// Returns whether the front end tells the host to retry.
bool is_refusal(IoStatus status) {
  return status == IoStatus::busy || status == IoStatus::path_unavailable ||
         status == IoStatus::aborted || status == IoStatus::no_such_volume ||
         status == IoStatus::out_of_range;
}

uint64_t get_data_bytes(const Completion& completion) {
  const bool has_data =
      completion.operation == IoOperation::read || completion.operation == IoOperation::write;
  return has_data && completion.status == IoStatus::ok ? completion.length_bytes : 0;
}

uint64_t estimate_work_ps(const Completion& completion) {
  const uint64_t byte_count = get_data_bytes(completion);
  return completion.operation == IoOperation::read
             ? upgrade::estimate_solo_work_ps(1, byte_count, 0)
             : upgrade::estimate_solo_work_ps(1, 0, byte_count);
}

void count_completion(const std::array<IoCounters*, 3>& scopes, const Completion& completion,
                      Duration latency) {
  if (completion.status != IoStatus::ok) [[unlikely]] {
    for (IoCounters* counters : scopes) {
      counters->retry_count += is_refusal(completion.status) ? 1 : 0;
      counters->error_count += is_storage_error(completion.status) ? 1 : 0;
    }
    if (is_refusal(completion.status)) {
      return;
    }
  }
  const bool is_read = is_read_operation(completion.operation);
  const uint64_t byte_count = get_data_bytes(completion);
  const auto member = is_read ? &IoCounters::read : &IoCounters::write;
  for (IoCounters* counters : scopes) {
    OperationCounters& operation = counters->*member;
    operation.bytes += byte_count;
    operation.latency_sum_ns += static_cast<uint64_t>(latency.count());
    operation.latency.add_sample(latency);
  }
}

}  // namespace

IoMeter::IoMeter(Reactor& reactor)
    : reactor_(reactor), record_call_(reactor.create_deferred_call([this] { record_batch(); })) {}

void IoMeter::track_request(IoRequest& request) {
  request.metering = {
      .meter = this,
      .on_complete = request.on_complete,
      .start_time = request.start_time != TimePoint() ? request.start_time : reactor_.get_time()};
  request.on_complete = [](IoRequest& completed) {
    static_cast<IoMeter*>(completed.metering.meter)->enqueue_completion(completed);
    completed.on_complete = completed.metering.on_complete;
    completed.on_complete(completed);
  };
}

void IoMeter::enqueue_completion(const IoRequest& request) {
  batch_[batch_size_++] = {.start_time = request.metering.start_time,
                           .length_bytes = request.length_bytes,
                           .volume_id = request.volume_id,
                           .host_id = request.host_id,
                           .operation = request.operation,
                           .status = request.status};
  if (batch_size_ == 1) {
    record_call_->schedule();
  } else if (batch_size_ == batch_.size()) {
    record_batch();
  }
}

void IoMeter::record_batch() {
  const TimePoint now = reactor_.get_time();
  for (const Completion& completion : std::span(batch_).first(std::exchange(batch_size_, 0))) {
    record_completion(completion, now);
  }
}

void IoMeter::record_completion(const Completion& completion, TimePoint now) {
  if (completion.status == IoStatus::proof_required) {
    return;  // The front end submits it again, with the same start_time.
  }
  VolumeEntry& volume = volumes_[completion.volume_id];
  HostEntry& host = hosts_[completion.host_id];
  const TimePoint start_time = completion.start_time;
  count_completion({&total_, volume.counters.get(), host.counters.get()}, completion,
                   now - start_time);

  // A long stall appears as a run of refusals, each of which has a short latency.
  const bool is_retry = start_time - max_retry_delay <= volume.last_refusal_time;
  volume.stall_start_time = is_retry ? std::min(volume.stall_start_time, start_time) : start_time;
  const Duration pause = now - volume.stall_start_time;
  longest_pause_.add_sample(pause);
  if (is_refusal(completion.status)) {
    volume.last_refusal_time = now;
    return;
  }
  volume.last_refusal_time = TimePoint::min();
  const uint64_t work_ps = estimate_work_ps(completion);
  solo_work_ps_[get_volume_shard_index(completion.volume_id, shard_count_)] += work_ps;
  volume.untaken_work_ps += work_ps;
  if (completion.status == IoStatus::ok && completion.operation == IoOperation::write) {
    last_write_start_time_.store(std::max(start_time, get_last_write_start_time()),
                                 std::memory_order_relaxed);
  }
  if (probe_ != nullptr) {
    update_probe(completion, host, now, pause);
  }
}

void IoMeter::update_probe(const Completion& completion, HostEntry& host, TimePoint now,
                           Duration pause) {
  const TimePoint start_time = completion.start_time;
  const TimePoint resume_time = probe_->resume_time;
  if (now - resume_time > ResumeProbe::duration) {
    probe_.reset();
    return;
  }
  ResumeFigures& figures = *probe_->figures;
  if (host.resume_time < resume_time &&
      std::ranges::binary_search(probe_->moved_volume_ids, completion.volume_id)) {
    host.resume_time = now;
    if (figures.claim_first_request(completion.host_id)) {
      figures.host_retry.add_sample(start_time - resume_time);
    }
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

void IoMeter::take_volume_work(VolumeWork& work) {
  constexpr uint64_t ps_per_ns = 1000;
  for (auto& [volume_id, volume] : volumes_) {
    if (volume.untaken_work_ps > 0) {
      work[volume_id] += Duration(std::exchange(volume.untaken_work_ps, 0) / ps_per_ns);
    }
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
