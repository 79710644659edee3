// Starts dyad-host processes: the scenario's load, and the auxiliary runs that write the volumes,
// fill the cache and read everything back.
#pragma once

#include "lab/scenario/child_group.h"
#include "lab/scenario/scenario.h"

namespace dyad::scenario {

struct HistoryPaths {
  std::vector<std::string> load;       // The pause limits apply to these.
  std::vector<std::string> auxiliary;  // These are checked only for their data.
};

// Returns the hosts that the array must know.
std::vector<std::string> list_host_nqns(const Load& load);

class HostLauncher {
 public:
  // Jobs, logs and histories go to `output_directory`. `histories` gets each history's path.
  HostLauncher(const lab::ArrayLayout& layout, const Load& load, std::string output_directory,
               uint64_t seed, HistoryPaths& histories)
      : layout_(layout),
        load_(load),
        output_directory_(std::move(output_directory)),
        next_seed_(seed),
        histories_(histories) {}

  // These two run until SIGTERM.
  Status start_load(ChildGroup& group);
  Status start_cache_fill(ChildGroup& group);
  uint64_t get_fill_bytes_per_second() const;
  // Covers every volume once. `direction` is "read" or "write".
  Status start_sequential_pass(ChildGroup& group, std::string_view direction);

  // These two refer to the hosts that were started last.
  bool have_all_begun() const;
  // Fails unless the finished sequential pass transferred as many bytes as the volumes hold.
  Status check_pass_coverage() const;

 private:
  struct HostRun {
    std::string name;
    std::string job_path;  // If it is empty, job_text is written to a file.
    std::string job_text;
    // Of the load's first host. Auxiliary hosts follow the load's main hosts.
    std::optional<uint32_t> first_load_index;
    std::vector<std::string> variables;  // One host is started for each.
  };

  Status start_hosts(ChildGroup& group, const HostRun& run);

  const lab::ArrayLayout& layout_;
  const Load& load_;
  std::string output_directory_;
  uint64_t next_seed_;
  HistoryPaths& histories_;
  uint32_t run_count_ = 0;
  std::vector<std::string> last_path_stems_;
  uint64_t pass_bytes_ = 0;
};

}  // namespace dyad::scenario
