#include "lab/scenario/workloads.h"

#include <array>

namespace dyad::scenario {
namespace {

constexpr std::string_view restore_job =
    "[restore] rw=randwrite bs=512k file_service_type=random:64";
constexpr std::string_view sequential_restore_job =
    "[restore] rw=write bs=256k file_service_type=random:1024";

// The closed-loop requests of each workload total at most 32 MiB at scale 1.
constexpr auto workloads = std::to_array<Workload>({
    {.name = "reference"},
    {.name = "restore", .host_jobs = restore_job},
    {.name = "restore-round-robin", .host_jobs = restore_job, .path_policy = "round-robin"},
    {.name = "restore-all-paths", .host_jobs = restore_job, .path_policy = "all-paths"},
    {.name = "restore-sequential", .neighbor_jobs = sequential_restore_job, .neighbor_count = 8},
    {.name = "restore-hot-volumes",
     .neighbor_jobs = "[restore] rw=write bs=1m filename=ns1:ns2",
     .neighbor_count = 2,
     .neighbor_depth = 16,
     .volume_distribution = "zipf:1.3"},
    {.name = "flood",
     .neighbor_jobs = "[flood] rw=randwrite bs=4k iodepth=128 filename=ns3:ns4",
     .neighbor_count = 4},
    {.name = "backup", .host_jobs = "[backup] rw=read bs=512k file_service_type=random:64"},
    {.name = "discard",
     .neighbor_jobs =
         "[discard] rw=randtrim bs=1m rate_iops=500 iodepth=8 file_service_type=random",
     .neighbor_count = 2},
    {.name = "misaligned",
     .host_jobs = "[sectors] rw=randwrite bssplit=512/50:3584/25:8704/25 blockalign=512 "
                  "rate_iops=200 iodepth=8 file_service_type=random",
     .neighbor_jobs = "[restore] rw=randwrite bs=300k blockalign=512",
     .neighbor_count = 4,
     .block_bytes = sector_bytes},
    {.name = "logs",
     .host_jobs = "[log] rw=write bs=8k rate_iops=200 file_service_type=random:1000",
     .neighbor_jobs = sequential_restore_job,
     .neighbor_count = 4},
});

}  // namespace

std::string list_workload_names() {
  std::string names;
  for (const Workload& workload : workloads) {
    names.append(names.empty() ? "" : ", ").append(workload.name);
  }
  return names;
}

StatusOr<Workload> find_workload(const std::string& name) {
  for (const Workload& workload : workloads) {
    if (workload.name == name) {
      return workload;
    }
  }
  return make_input_error("unknown workload '{}': expected one of {}", name, list_workload_names());
}

}  // namespace dyad::scenario
