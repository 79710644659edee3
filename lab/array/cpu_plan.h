// Divides a lab's CPUs among its processes. Real hosts have machines of their own, so where the
// reactors have dedicated CPUs, the others are divided between the hosts and everything else.
//
// Invariants:
// - Every list is a subset of the lab's CPUs, and none is empty.
// - A dedicated CPU is in no list.
#pragma once

#include <optional>

#include "lab/array/array_layout.h"

namespace dyad::lab {

class CpuPlan {
 public:
  explicit CpuPlan(const ArrayLayout& layout);

  bool has_dedicated_cpus() const { return !first_reactor_cpus_.empty(); }
  // Returns the `first_cpu` of a controller or of the enclosure.
  std::optional<uint32_t> get_first_reactor_cpu(Node node) const;
  // For the link proxy.
  const CpuList& get_shared_cpus() const { return shared_cpus_; }
  // For a scenario's runner, and for its array's threads other than the reactors.
  CpuList get_service_cpus() const;
  // The exit of a host process on a service CPU would delay a takeover that follows it.
  CpuList get_host_cpus() const;
  // A fixed CPU keeps a scheduler that packs tasks from queueing the hosts behind each other.
  CpuList get_load_host_cpus(size_t host_index) const;

 private:
  size_t get_service_cpu_count() const { return (shared_cpus_.size() + 4) / 5; }

  CpuList first_reactor_cpus_;  // By Node.
  CpuList shared_cpus_;
};

}  // namespace dyad::lab
