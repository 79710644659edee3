// Real hosts have machines of their own. So where the reactors have dedicated CPUs, a run divides
// the other CPUs between the hosts and everything else.
#pragma once

#include "common/base/process_setup.h"
#include "lab/array/array_options.h"

namespace dyad::scenario {

// All ranges are empty if the reactors have no dedicated CPUs.
struct CpuPlan {
  explicit CpuPlan(const lab::ArrayOptions& options) {
    if (const uint32_t first_cpu = options.get_dedicated_cpu_count(); first_cpu > 0) {
      auxiliary_hosts = {first_cpu, std::thread::hardware_concurrency() - first_cpu};
      services = {first_cpu, (auxiliary_hosts.cpu_count + 4) / 5};
      load_hosts = {first_cpu + services.cpu_count, auxiliary_hosts.cpu_count - services.cpu_count};
    }
  }

  // A fixed CPU keeps a scheduler that packs tasks from queueing the hosts behind each other.
  CpuRange get_load_host_cpus(uint32_t host_index) const {
    return load_hosts.cpu_count == 0
               ? CpuRange()
               : CpuRange{load_hosts.first_cpu + host_index % load_hosts.cpu_count, 1};
  }

  CpuRange services;  // The runner, and the array's threads other than its reactors.
  CpuRange load_hosts;
  CpuRange auxiliary_hosts;
};

}  // namespace dyad::scenario
