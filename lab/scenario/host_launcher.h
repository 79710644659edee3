// Starts dyad-host processes: the scenario's load, and the auxiliary runs that write the volumes,
// fill the cache and read everything back.
#pragma once

#include "lab/history/history_reader.h"
#include "lab/scenario/child_group.h"
#include "lab/scenario/scenario.h"

namespace dyad::scenario {

struct HistoryPaths {
  std::vector<std::string> load;       // The pause limits apply to these.
  std::vector<std::string> auxiliary;  // These are checked only for their data.

  std::vector<std::string> list_all() const;
};

enum class PassKind : uint8_t {
  prefill,    // Writes every volume sequentially.
  overwrite,  // Writes as many pages as each volume has, at independent random addresses.
  read_back,  // Reads all of small or prefilled volumes, and else what has been written.
};
std::string_view to_string(PassKind kind);

// A host that could not start has no history. The step that started it has failed already.
StatusOr<history::HistoryFiles> open_histories(std::vector<std::string> paths);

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

  // These three run until SIGTERM.
  Status start_neighbors(ChildGroup& group);
  Status start_load(ChildGroup& group);
  Status start_cache_fill(ChildGroup& group);
  uint64_t get_fill_bytes_per_second() const;
  Status start_pass(ChildGroup& group, PassKind kind);

  // These three refer to the hosts that were started last.
  uint64_t get_pass_bytes() const { return pass_bytes_; }
  bool have_all_begun() const;
  // Fails unless the finished pass transferred as many bytes as it should cover.
  Status check_pass_coverage() const;

 private:
  struct HostRun {
    std::string name;
    std::string job_path;  // If it is empty, job_text is written to a file.
    std::string job_text;
    // Of the load's first host. Auxiliary hosts follow the load's main hosts.
    std::optional<uint32_t> first_load_index;
    std::vector<std::string> variables;  // One host is started for each.
    std::vector<std::string> own_flags;  // Empty, or one for each host.
    double load_scale = 1;
  };

  Status restrict_to_written(std::span<const lab::VolumeSize> volumes, HostRun& run);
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
