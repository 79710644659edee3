#pragma once

#include <map>

#include "common/io/event_loop.h"
#include "lab/load/verifying_issuer.h"

namespace dyad::load {

struct LoadOptions {
  host::InitiatorOptions initiator;
  VerificationOptions verification;
  std::vector<JobSpec> jobs;                     // Each has its seed.
  std::map<uint32_t, std::string> volume_names;  // By nsid, where known.
  uint64_t host_seed = 0;  // Makes this host's sequences differ from other hosts'.
  std::optional<history::WrittenVolumes> written_volumes;  // The jobs cover only these sectors.
  std::string history_path;
  std::string ready_path;
  Duration connect_timeout = 15s;
  Duration drain_timeout = 30s;
  int signal_descriptor = -1;
};

struct LoadResult {
  LoadTotals totals;
  std::vector<host::PathStatus> paths;
};

// Identifies this boot of this machine, and with it the monotonic clock.
StatusOr<std::string> read_boot_id();

// Connects, runs the jobs to their end or until a signal, and finishes the history.
StatusOr<LoadResult> run_load(EventLoop& loop, const LoadOptions& options);

}  // namespace dyad::load
