#include "sim/array/workload.h"

namespace dyad::sim {
namespace {

// One full queue of dyad-host. No array could absorb an unbounded backlog within the pause limit.
constexpr size_t max_outage_request_count = 128;

size_t count_outstanding_requests(SimulatedArray& array) {
  size_t request_count = 0;
  for (const HostNode& host : array.get_hosts()) {
    host.visit_outstanding_io([&](const HostIo&, const CommandTimes&) { ++request_count; });
  }
  return request_count;
}

bool is_outage_backlog_full(SimulatedArray& array) {
  return !array.is_service_expected() &&
         count_outstanding_requests(array) >= max_outage_request_count;
}

}  // namespace

Workload::Workload(SimulatedArray& array, const WorkloadOptions& options)
    : array_(array),
      simulation_(array.get_simulation()),
      random_(simulation_.get_random()),
      options_(options) {
  for (const VolumeOptions& volume : array.get_options().volumes) {
    set_volume(static_cast<VolumeId>(volumes_.size() + 1), volume);
  }
  if (array.get_options().cluster_host_count > 0) {
    volumes_.erase(std::prev(volumes_.end()));
  }
  run_background_stream();
}

void Workload::start() { is_running_ = true; }

void Workload::start_burst(uint32_t request_count) {
  if (!is_running_) {
    return;
  }
  remaining_burst_count_ = std::max(remaining_burst_count_, request_count);
  while (remaining_burst_count_ > 0 && burst_stream_count_ < options_.burst_depth) {
    ++burst_stream_count_;
    run_burst_stream();
  }
}

void Workload::stop() {
  is_running_ = false;
  remaining_burst_count_ = 0;
}

Status Workload::access_all_volumes(OperationType type) {
  HostNode& host = random_.choose_element(array_.get_hosts());
  for (const auto& [volume_id, volume] : volumes_) {
    if (const uint64_t size_bytes = get_usable_bytes(host, volume_id); size_bytes > 0) {
      host.submit_io({type, volume_id, volume.unused_bytes, static_cast<uint32_t>(size_bytes)},
                     [](history::WriteId) {});
    }
  }
  // In a full pool each write may wait for the collector, so the timeout applies to the next one.
  Status status;
  size_t request_count = 0;
  do {
    request_count = count_outstanding_requests(array_);
    status = array_.wait_until(
        [this] { return std::ranges::all_of(array_.get_hosts(), &HostNode::is_idle); }, 10s);
  } while (absl::IsDeadlineExceeded(status) && host.accepts_full_pool &&
           count_outstanding_requests(array_) < request_count);
  if (absl::IsDeadlineExceeded(status)) {
    simulation_.report_violation("host requests do not complete");
  }
  return simulation_.get_verdict();
}

Status Workload::stop_and_verify() {
  stop();
  RETURN_IF_ERROR(read_all_volumes());
  return array_.check_history();
}

bool Workload::remove_volume(VolumeId volume_id) {
  bool is_in_use = volumes_.size() == 1;
  for (const HostNode& host : array_.get_hosts()) {
    host.visit_outstanding_io(
        [&](const HostIo& io, const CommandTimes&) { is_in_use |= io.volume_id == volume_id; });
  }
  return !is_in_use && volumes_.erase(volume_id) > 0;
}

uint64_t Workload::get_usable_bytes(const HostNode& host, VolumeId volume_id) const {
  const host::Namespace* discovered = host.get_initiator().find_namespace(volume_id);
  const VolumeOptions& volume = volumes_.at(volume_id);
  return discovered != nullptr
             ? std::min(discovered->size_bytes, volume.size_bytes) - volume.unused_bytes
             : 0;
}

OperationType Workload::draw_operation_type() {
  if (random_.draw_percent(options_.read_percent)) {
    return OperationType::read;
  }
  if (random_.draw_percent(options_.zeroing_percent)) {
    return random_.choose_value({OperationType::write_zeroes, OperationType::deallocate});
  }
  return random_.draw_percent(1) ? OperationType::flush : OperationType::write;
}

HostIo Workload::draw_io(VolumeId volume_id, uint64_t size_bytes) {
  HostIo io{.type = draw_operation_type(), .volume_id = volume_id, .length_bytes = 0};
  if (random_.draw_percent(options_.random_path_percent)) {
    io.path_index = random_.draw_index(all_slots.size() * nvme_ports.size());
  }
  if (io.type == OperationType::flush) {
    return io;
  }
  const uint64_t alignment_bytes =
      random_.draw_percent(40) ? page_bytes : volumes_.at(volume_id).block_bytes;
  const uint64_t region_bytes =
      random_.draw_percent(options_.hot_percent)
          ? std::min(size_bytes, uint64_t{options_.hot_page_count} * page_bytes)
          : size_bytes;
  io.offset_bytes = round_down(random_.draw_index(region_bytes), alignment_bytes);
  uint64_t max_bytes = random_.draw_percent(60) ? page_bytes : options_.max_length_bytes;
  if (io.type == OperationType::deallocate &&
      random_.draw_percent(options_.long_deallocation_percent)) {
    max_bytes = size_bytes;
  }
  io.length_bytes = static_cast<uint32_t>(std::min(
      size_bytes - io.offset_bytes, round_up(1 + random_.draw_index(max_bytes), alignment_bytes)));
  io.offset_bytes += volumes_.at(volume_id).unused_bytes;
  return io;
}

void Workload::submit_random_io(HostNode::OnComplete on_complete) {
  if (is_outage_backlog_full(array_)) {
    return;
  }
  HostNode& host = random_.choose_element(array_.get_hosts());
  const VolumeId volume_id =
      random_.draw_percent(30) ? volumes_.begin()->first : random_.choose_element(volumes_).first;
  if (const uint64_t size_bytes = get_usable_bytes(host, volume_id); size_bytes > 0) {
    host.submit_io(draw_io(volume_id, size_bytes), std::move(on_complete));
  } else {
    on_complete(history::zero_contents);
  }
}

void Workload::run_background_stream() {
  if (is_running_) {
    submit_random_io([](history::WriteId) {});
  }
  simulation_.schedule_event(random_.draw_duration(5ms, 80ms), [this] { run_background_stream(); });
}

void Workload::run_burst_stream() {
  if (remaining_burst_count_ == 0) {
    --burst_stream_count_;
    return;
  }
  --remaining_burst_count_;
  // The stream also continues if the request stalls, so that one offline volume does not stop the
  // load on the others.
  const auto continue_stream = [this, has_continued = std::make_shared<bool>(false)] {
    if (!std::exchange(*has_continued, true)) {
      run_burst_stream();
    }
  };
  simulation_.schedule_event(random_.draw_duration(2ms, 200ms), continue_stream);
  submit_random_io([this, continue_stream](history::WriteId) {
    simulation_.schedule_event(random_.draw_duration(1us, options_.max_think_time),
                               continue_stream);
  });
}

}  // namespace dyad::sim
