// Random overlapping I/O from every host. A low background rate keeps the pause limits under test,
// and bursts spend the CPU time where the faults are.
#pragma once

#include "sim/array/simulated_array.h"

namespace dyad::sim {

struct WorkloadOptions {
  uint32_t read_percent = 40;
  uint32_t zeroing_percent = 10;            // Of the writes.
  uint32_t long_deallocation_percent = 20;  // Of the deallocations. They may cover the volume.
  uint32_t hot_percent = 50;  // The share of requests that start in a volume's hot pages.
  uint32_t hot_page_count = 3;
  uint32_t max_length_bytes = 16 * kib;
  uint32_t random_path_percent = 20;
  uint32_t burst_depth = 6;
  Duration max_think_time = 300us;
};

class Workload {
 public:
  // The simulation must not run after the workload is destroyed.
  explicit Workload(SimulatedArray& array, const WorkloadOptions& options = {});

  // Starts the background rate, and allows bursts.
  void start();
  // Issues the next `request_count` requests in a closed loop.
  void start_burst(uint32_t request_count);
  void stop();
  bool is_running() const { return is_running_; }
  // These two access every sector, and wait until no request is outstanding.
  Status read_all_volumes() { return access_all_volumes(OperationType::read); }
  Status write_all_volumes() { return access_all_volumes(OperationType::write); }
  // Stops, reads every sector and checks the history.
  Status stop_and_verify();

  // Adds or grows a volume. A host uses it once it has discovered the new size.
  void set_volume(VolumeId volume_id, const VolumeOptions& volume) { volumes_[volume_id] = volume; }
  // Returns false, and keeps the volume, if it is the last one or has outstanding requests.
  bool remove_volume(VolumeId volume_id);
  const std::map<VolumeId, VolumeOptions>& get_volumes() const { return volumes_; }

 private:
  Status access_all_volumes(OperationType type);
  uint64_t get_usable_bytes(const HostNode& host, VolumeId volume_id) const;
  OperationType draw_operation_type();
  HostIo draw_io(VolumeId volume_id, uint64_t size_bytes);
  void submit_random_io(HostNode::OnComplete on_complete);
  void run_background_stream();
  void run_burst_stream();

  SimulatedArray& array_;
  Simulation& simulation_;
  Random& random_;
  WorkloadOptions options_;
  std::map<VolumeId, VolumeOptions> volumes_;
  bool is_running_ = false;
  uint32_t remaining_burst_count_ = 0;
  uint32_t burst_stream_count_ = 0;
};

}  // namespace dyad::sim
