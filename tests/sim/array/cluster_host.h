#pragma once

#include <deque>

#include "lab/initiator/raw_path.h"
#include "sim/array/simulated_array.h"

namespace dyad::sim {

// A host that sends single NVMe commands to one volume, each through a random controller. It never
// retries: a path error means that the command's outcome is unknown.
class ClusterHost {
 public:
  ClusterHost(SimulatedArray& array, uint32_t host_index, VolumeId volume_id);

  // Sets the command's NSID.
  dyad::Task<nvme::CommandStatus> execute_command(nvme::Command command, MutableBytes data);
  // `opcode` is a read or a write of one block.
  dyad::Task<nvme::CommandStatus> transfer_block(nvme::IoOpcode opcode, uint32_t block_index,
                                                 MutableBytes data);
  // Returns the status of the Compare command.
  dyad::Task<nvme::CommandStatus> compare_and_write(uint32_t block_index, MutableBytes expected,
                                                    MutableBytes data);

  // Sleeps for a random time of up to `max_duration`.
  dyad::Task<> sleep(Duration max_duration);
  void interrupt_sleep();

  Reactor& get_reactor() { return process_.get_reactor(0); }
  // Queue 0 is the admin queue, and 1 the I/O queue. Returns null while the path is down.
  host::QueuePair* find_queue(Slot slot, size_t queue_id) const {
    return paths_[to_index(slot)].find_queue(queue_id);
  }

 private:
  dyad::Task<host::QueuePair*> select_queue();

  Simulation& simulation_;
  const VolumeId volume_id_;
  const host::InitiatorOptions options_;
  Process process_;
  std::deque<host::RawPath> paths_;
  std::unique_ptr<Timer> sleep_timer_;
  Callback<void()> resume_;
};

}  // namespace dyad::sim
