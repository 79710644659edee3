#include "lab/array/cpu_plan.h"

#include <algorithm>

namespace dyad::lab {

CpuPlan::CpuPlan(const ArrayLayout& layout) : shared_cpus_(layout.cpus) {
  constexpr size_t reactor_node_count = all_slots.size() + 1;
  const CpuList& cpus = layout.cpus;
  const uint32_t core_count = layout.options.core_count;
  // The hosts and the control threads need a quarter of the CPUs.
  if (!layout.options.has_dedicated_cpus || cpus.size() < std::max(4 * core_count, 8U)) {
    return;
  }
  // `first_cpu` can only name consecutive CPUs, and the mask may have gaps.
  CpuList first_cpus;
  CpuList remaining_cpus;
  for (size_t index = 0; index < cpus.size();) {
    const size_t last_index = index + core_count - 1;
    if (first_cpus.size() < reactor_node_count && last_index < cpus.size() &&
        cpus[last_index] - cpus[index] == core_count - 1) {
      first_cpus.push_back(cpus[index]);
      index += core_count;
    } else {
      remaining_cpus.push_back(cpus[index++]);
    }
  }
  if (first_cpus.size() == reactor_node_count) {
    first_reactor_cpus_ = std::move(first_cpus);
    shared_cpus_ = std::move(remaining_cpus);
  }
}

std::optional<uint32_t> CpuPlan::get_first_reactor_cpu(Node node) const {
  return has_dedicated_cpus() ? std::optional(first_reactor_cpus_.at(static_cast<size_t>(node)))
                              : std::nullopt;
}

CpuList CpuPlan::get_service_cpus() const {
  CpuList cpus = shared_cpus_;
  if (has_dedicated_cpus()) {
    cpus.resize(get_service_cpu_count());
  }
  return cpus;
}

CpuList CpuPlan::get_host_cpus() const {
  const auto cpus =
      std::span(shared_cpus_).subspan(has_dedicated_cpus() ? get_service_cpu_count() : 0);
  return {cpus.begin(), cpus.end()};
}

CpuList CpuPlan::get_load_host_cpus(size_t host_index) const {
  const CpuList cpus = get_host_cpus();
  return has_dedicated_cpus() ? CpuList{cpus[host_index % cpus.size()]} : cpus;
}

}  // namespace dyad::lab
