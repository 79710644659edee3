#include "sim/campaign/full_pool_episode.h"

namespace dyad::sim {
namespace {

constexpr uint64_t max_small_drive_bytes = 5 * mib / 2;
constexpr uint32_t filler_depth = 8;
constexpr uint32_t filler_request_bytes = 32 * kib;
constexpr Duration progress_timeout = 10s;

class Filler {
 public:
  Filler(SimulatedArray& array, VolumeId volume_id)
      : array_(array), host_(array.get_hosts().front()), volume_id_(volume_id) {}

  // Overwrites of single blocks leave dead pages in old segments.
  Status write_until_refused() {
    Random& random = array_.get_simulation().get_random();
    const uint32_t overwrite_percent = random.choose_value({0U, 50U, 80U});
    while (!has_been_refused_) {
      const bool overwrites = end_offset_ > 0 && random.draw_percent(overwrite_percent);
      RETURN_IF_ERROR(submit_io(
          overwrites ? HostIo{OperationType::write, volume_id_,
                              round_down(random.draw_index(end_offset_), page_bytes)}
                     : HostIo{OperationType::write, volume_id_,
                              std::exchange(end_offset_, end_offset_ + filler_request_bytes),
                              filler_request_bytes}));
    }
    return wait_for_requests(0);
  }

  Status read_all() {
    for (uint64_t offset = 0; offset < end_offset_; offset += filler_request_bytes) {
      RETURN_IF_ERROR(submit_io({OperationType::read, volume_id_, offset, filler_request_bytes}));
    }
    return wait_for_requests(0);
  }

  Status discard_all() {
    RETURN_IF_ERROR(
        submit_io({OperationType::deallocate, volume_id_, 0, static_cast<uint32_t>(end_offset_)}));
    return wait_for_requests(0);
  }

  uint64_t get_written_bytes() const { return end_offset_; }

 private:
  Status submit_io(const HostIo& io) {
    ++request_count_;
    host_.submit_io(io, [this, is_write = io.type == OperationType::write](history::WriteId id) {
      --request_count_;
      has_been_refused_ |= is_write && id == lost_contents;
    });
    return wait_for_requests(filler_depth - 1);
  }

  Status wait_for_requests(uint32_t max_count) {
    Simulation& simulation = array_.get_simulation();
    if (absl::IsDeadlineExceeded(
            array_.wait_until([&] { return request_count_ <= max_count; }, progress_timeout))) {
      simulation.report_violation("requests in a full pool do not complete");
    }
    return simulation.get_verdict();
  }

  SimulatedArray& array_;
  HostNode& host_;
  const VolumeId volume_id_;
  uint64_t end_offset_ = 0;
  uint32_t request_count_ = 0;
  bool has_been_refused_ = false;
};

StatusOr<VolumeId> create_filler_volume(SimulatedArray& array, Workload& workload,
                                        Administrator& administrator) {
  RETURN_IF_ERROR(administrator.wait_for_result(
      administrator.create_volume({.size_bytes = gib, .block_bytes = page_bytes})));
  const VolumeId volume_id = workload.get_volumes().rbegin()->first;
  workload.remove_volume(volume_id);
  RETURN_IF_ERROR(array.wait_until([&] {
    return array.get_hosts().front().get_initiator().find_namespace(volume_id) != nullptr;
  }));
  return volume_id;
}

// Space returns in the background, so the first writes may still be refused.
Status wait_until_writable(SimulatedArray& array, Workload& workload) {
  Simulation& simulation = array.get_simulation();
  const Duration deadline = simulation.get_time() + progress_timeout;
  while (simulation.get_time() < deadline) {
    RETURN_IF_ERROR(array.run_for(500ms));
    const uint64_t refusal_count = array.count_refused_writes();
    RETURN_IF_ERROR(workload.write_all_volumes());
    if (array.count_refused_writes() == refusal_count) {
      return {};
    }
  }
  simulation.report_violation("writes are refused {} s after the pool was emptied",
                              progress_timeout / 1s);
  return simulation.get_verdict();
}

}  // namespace

bool can_fill_pool(const SimulatedArray& array) {
  return array.get_stored_config().store().drive_bytes() <= max_small_drive_bytes &&
         std::ranges::all_of(array.get_options().controllers, [](const auto& controller) {
           return controller.tuning.map.step_leaf_count == Tuning().map.step_leaf_count;
         });
}

Status run_full_pool_episode(SimulatedArray& array, Workload& workload,
                             Administrator& administrator, absl::FunctionRef<Status()> run_faults) {
  Simulation& simulation = array.get_simulation();
  workload.stop();
  RETURN_IF_ERROR(array.run_for(250ms));
  RETURN_IF_ERROR(array.wait_until_settled());
  ASSIGN_OR_RETURN(const VolumeId volume_id, create_filler_volume(array, workload, administrator));
  Filler filler(array, volume_id);
  array.set_pool_may_fill(true);
  RETURN_IF_ERROR(filler.write_until_refused());
  simulation.trace_event("the pool is full after {} bytes", filler.get_written_bytes());

  RETURN_IF_ERROR(run_faults());
  RETURN_IF_ERROR(filler.read_all());
  if (simulation.get_random().draw_percent(50)) {
    RETURN_IF_ERROR(filler.discard_all());
  } else {
    RETURN_IF_ERROR(administrator.wait_for_result(administrator.delete_volume(volume_id)));
  }
  RETURN_IF_ERROR(wait_until_writable(array, workload));
  array.set_pool_may_fill(false);
  return {};
}

}  // namespace dyad::sim
