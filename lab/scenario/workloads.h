// The benchmark's workloads: the reference load, and the traffic that runs beside it.
#pragma once

#include <string>
#include <string_view>

#include "common/base/limits.h"
#include "common/base/status.h"

namespace dyad::scenario {

// Jobs are fio sections, with spaces in place of line breaks.
struct Workload {
  std::string_view name;
  std::string_view host_jobs;      // Each host of the reference load also runs these.
  std::string_view neighbor_jobs;  // Further hosts run only these.
  uint32_t neighbor_count = 0;     // At scale 1.
  uint32_t neighbor_depth = 8;     // At scale 1, for the jobs that set no iodepth.
  std::string_view volume_distribution = "zipf:0.99";
  std::string_view path_policy = "sticky";
  uint32_t block_bytes = page_bytes;
};

std::string list_workload_names();
StatusOr<Workload> find_workload(const std::string& name);

}  // namespace dyad::scenario
