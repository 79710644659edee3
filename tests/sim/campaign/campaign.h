#pragma once

#include "sim/campaign/seed_run.h"

namespace dyad::sim {

struct CampaignOptions {
  uint64_t first_seed = 1;
  uint64_t last_seed = 1;
  uint32_t job_count = 1;
  TraceLevel trace_level = TraceLevel::none;
  // Each seed that is a multiple of this runs twice, and must give the same digest. 0 means none.
  uint64_t determinism_interval = 50;
  bool requires_coverage = false;
  SeedKind seed_kind;
};

constexpr uint32_t max_job_count = 256;

// Runs the seeds in worker processes, so that a crash or an endless loop fails only its seed.
// Prints each failure and a summary, and returns whether the campaign passed.
bool run_campaign(const CampaignOptions& options);

}  // namespace dyad::sim
