#include "sim/array/host_node.h"

namespace dyad::sim {
namespace {

// As in Linux, a request that has used its retries ends with the status of its last attempt, which
// can be a path error. A path error alone uses no retry.
bool has_media_error(const host::Request& request) {
  return (nvme::is_path_error(request.status) ? request.progress.last_error : request.status) ==
         nvme::CommandStatus::unrecovered_read_error;
}

}  // namespace

std::string describe_io(const HostIo& io) {
  return fmt::format("{} volume={} sectors={}+{}", to_string(io.type), io.volume_id,
                     io.offset_bytes / sector_bytes, io.length_bytes / sector_bytes);
}

HostNode::HostNode(Network& network, WriteBacklog& backlog, const host::InitiatorOptions& options)
    : simulation_(network.get_simulation()),
      backlog_(backlog),
      machine_(network.add_machine(fmt::format("host{}", options.host_index), 1h)),
      next_write_id_(history::min_write_id + options.host_index * history::max_writes_per_run),
      history_(machine_.name,
               {.clock_id = "sim", .first_write_id = next_write_id_, .has_zeroing_writes = true}),
      process_(network, machine_, {}),
      initiator_(process_.create_object<host::Initiator>(process_.get_reactor(0), options)) {}

VolumeKeys HostNode::get_keys(VolumeId volume_id) const {
  const auto keys = volume_keys_.find(volume_id);
  return keys != volume_keys_.end()
             ? keys->second
             : VolumeKeys{{volume_id, get_volume_name(volume_id)}, volume_id};
}

history::SectorAddress HostNode::get_first_sector(const HostIo& io) const {
  return {.volume_key = get_keys(io.volume_id).sector_key,
          .sector_index = io.offset_bytes / sector_bytes};
}

void HostNode::submit_io(const HostIo& io, OnComplete on_complete) {
  OutstandingRequest& request = requests_.emplace_back();
  request.node = this;
  request.io = io;
  request.issue_time = simulation_.get_time();
  request.callback = std::move(on_complete);
  if (io.type == OperationType::read || io.type == OperationType::write) {
    request.buffer.resize(io.length_bytes, std::byte{0xee});
  }
  if (io.type == OperationType::write) {
    request.write_id = next_write_id_++;
    history::generate_sectors(get_first_sector(io), request.write_id, request.buffer);
  }
  request.type = io.type;
  request.nsid = io.volume_id;
  request.offset_bytes = io.offset_bytes;
  request.length_bytes = io.length_bytes;
  request.data = request.buffer.data();
  request.queue_index = simulation_.get_random().draw_between(0, 1);
  request.first_path_index = io.path_index;
  request.on_complete = [](host::Request& completed) {
    auto& outstanding = static_cast<OutstandingRequest&>(completed);
    outstanding.node->complete_request(outstanding);
  };
  process_.get_reactor(0).post([this, &request] {
    simulation_.trace_detail("submit {} id={:x}", describe_io(request.io), request.write_id);
    // Later than the completion that prompted it: the checker takes equal times as concurrent.
    request.issue_time = simulation_.get_time();
    backlog_.record_submission(request.io);
    initiator_.submit(request);
  });
}

void HostNode::visit_outstanding_io(
    absl::FunctionRef<void(const HostIo&, const CommandTimes&)> visitor) const {
  for (const OutstandingRequest& request : requests_) {
    visitor(request.io,
            {request.advance_time.value_or(request.issue_time), request.last_unsent_time});
  }
}

void HostNode::update_waits(Duration failure_time) {
  for (OutstandingRequest& request : requests_) {
    if (std::exchange(request.polled_attempt_count, request.attempt_count) !=
        request.attempt_count) {
      request.last_attempt_time = simulation_.get_time();
    }
    if (request.progress.starts_attempt && request.last_attempt_time <= failure_time) {
      request.last_unsent_time = simulation_.get_time();
    }
    if (request.observed_bytes != request.progress.completed_bytes) {
      record_progress(request);
    }
  }
}

bool HostNode::has_been_served_since(const HostIo& io, Duration send_time, Duration time) const {
  if (send_time >= time) {
    return std::ranges::any_of(last_completion_times_,
                               [time](const auto& entry) { return entry.second >= time; });
  }
  const auto& times = io.is_write() ? last_write_times_ : last_completion_times_;
  return times.contains(io.volume_id) && times.at(io.volume_id) >= time;
}

void HostNode::record_progress(OutstandingRequest& request) {
  const Duration now = simulation_.get_time();
  const uint32_t completed_bytes = request.progress.completed_bytes;
  const uint32_t attempt_count =
      request.attempt_count - std::exchange(request.observed_attempt_count, request.attempt_count);
  backlog_.record_completion(request.io, std::exchange(request.observed_bytes, completed_bytes),
                             completed_bytes, now, std::max(attempt_count, 1U));
  request.advance_time = last_completion_times_[request.io.volume_id] = now;
  if (request.io.is_write()) {
    last_write_times_[request.io.volume_id] = now;
  }
}

void HostNode::complete_request(OutstandingRequest& request) {
  const HostIo& io = request.io;
  if (has_media_error(request) && io.type == OperationType::read && may_fail_read &&
      may_fail_read(io)) {
    finish_request(request, lost_contents);
    return;
  }
  const bool is_refused = accepts_full_pool && io.is_write() &&
                          request.status == nvme::CommandStatus::capacity_exceeded;
  refused_write_count += is_refused ? 1 : 0;
  if (is_refused && io.length_bytes <= page_bytes && request.attempt_count == 1) {
    finish_request(request, lost_contents);
    return;
  }
  if (request.status != nvme::CommandStatus::success && !is_refused) {
    simulation_.report_violation("host error: {} failed with status {:#x}", describe_io(io),
                                 static_cast<uint16_t>(request.status));
    return;
  }
  record_progress(request);
  std::vector<history::SectorRun>& contents = last_contents_ = {};
  if (io.type == OperationType::read) {
    history::identify_sectors(get_first_sector(io), request.buffer, contents);
  }
  history_.record_operation({
      .type = io.type,
      .outcome = is_refused ? history::Outcome::error : history::Outcome::success,
      .volume_index = history_.add_volume(get_keys(io.volume_id).identity),
      .first_sector = get_first_sector(io).sector_index,
      .sector_count = io.length_bytes / sector_bytes,
      .attempt_count = request.attempt_count,
      .scheduled_time = TimePoint(request.issue_time),
      .issue_time = TimePoint(request.issue_time),
      .completion_time = TimePoint(simulation_.get_time()),
      .write_id = request.write_id,
      .contents = contents,
  });
  const history::WriteId result = contents.empty() ? request.write_id : contents.front().write_id;
  simulation_.trace_detail("complete {} id={:x} attempt_count={}", describe_io(io), result,
                           request.attempt_count);
  finish_request(request, is_refused ? lost_contents : result);
}

void HostNode::finish_request(OutstandingRequest& request, history::WriteId result) {
  backlog_.remove_remainder(request.io, request.observed_bytes);
  OnComplete callback = std::move(request.callback);
  requests_.remove_if([&request](const OutstandingRequest& other) { return &other == &request; });
  callback(result);
}

}  // namespace dyad::sim
