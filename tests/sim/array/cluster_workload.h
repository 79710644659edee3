// A cluster of hosts that share one volume under a Write Exclusive, Registrants Only reservation.
// An arbiter fences random members. Each member writes a block of its own, and increments a common
// counter by compare-and-write. The run fails if:
//
// - a fenced member's block changes, or a command that it sends while fenced succeeds;
// - a registered member gets a conflict, or loses an acknowledged write;
// - the counter is not linearizable.
#pragma once

#include "sim/array/cluster_host.h"

namespace dyad::sim {

class ClusterWorkload {
 public:
  // It uses the array's last volume, which has 512-byte blocks and no other user.
  ClusterWorkload(SimulatedArray& array, Duration max_think_time);

  // Waits for an increment, a miscompare, a refused write and a whole fencing round. In a large
  // cluster, two hosts must also race for the counter.
  Status wait_for_progress();

 private:
  struct Block {
    uint64_t value = 0;
    uint64_t attempt_id = 0;  // Of the compare-and-write that stored it.
    std::array<std::byte, sector_bytes - 16> padding{};
  };

  enum class Membership : uint8_t { joining, registered, being_fenced, fenced };

  struct Member {
    Member(SimulatedArray& array, uint32_t host_index, VolumeId volume_id, uint32_t block)
        : host(array, host_index, volume_id), block_index(block) {}

    ClusterHost host;
    const uint32_t block_index;
    Membership membership = Membership::joining;
    uint64_t key = 0;  // A new one for each registration.
    uint64_t sent_value = 0;
    uint64_t acknowledged_value = 0;
  };

  dyad::Task<> run_arbiter(Member& arbiter);
  dyad::Task<> fence_member(Member& arbiter, Member& victim);
  dyad::Task<> run_member(Member& member);
  dyad::Task<> register_member(Member& member);
  dyad::Task<nvme::CommandStatus> write_own_block(Member& member);
  dyad::Task<nvme::CommandStatus> increment_counter(Member& member);
  dyad::Task<Block> read_block(Member& member, uint32_t block_index);
  void observe_counter(const Block& block, uint64_t min_value);

  SimulatedArray& array_;
  Simulation& simulation_;
  const VolumeId volume_id_;
  const Duration max_think_time_;
  std::deque<Member> members_;  // The first is the arbiter.
  std::deque<dyad::Task<>> tasks_;

  std::vector<uint64_t> values_by_attempt_{0};  // UINT64_MAX: the attempt was refused.
  std::map<uint64_t, uint64_t> attempts_by_value_;
  uint64_t min_counter_value_ = 0;  // What completed commands imply.
  struct Counts {
    uint64_t increments = 0;
    uint64_t miscompares = 0;
    uint64_t races = 0;  // Miscompares of a value that the host had just read.
    uint64_t conflicts = 0;
    uint64_t fencing_rounds = 0;
  } counts_;
};

}  // namespace dyad::sim
