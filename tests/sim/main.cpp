// dyad-sim: runs the production code of a whole array on simulated time, network and storage.
#include <absl/strings/numbers.h>
#include <malloc.h>

#include <CLI/CLI.hpp>

#include "common/base/check.h"
#include "sim/array/array_options.h"
#include "sim/campaign/campaign.h"

namespace {

// Parses "7" or "1..1000".
bool parse_seed_range(const std::string& text, dyad::sim::CampaignOptions& options) {
  const size_t separator_index = text.find("..");
  const std::string last =
      separator_index == std::string::npos ? text : text.substr(separator_index + 2);
  return absl::SimpleAtoi(text.substr(0, separator_index), &options.first_seed) &&
         absl::SimpleAtoi(last, &options.last_seed) && options.first_seed <= options.last_seed;
}

}  // namespace

int main(int argc, char** argv) {
  using dyad::sim::TraceLevel;
  dyad::are_debug_checks_enabled = true;
  CLI::App app("Tests a Dyad array under random faults. One seed gives one run.", "dyad-sim");
  dyad::sim::CampaignOptions options;
  std::string seeds;
  app.add_option("--seeds,--seed", seeds, "One seed, or an inclusive range such as 1..1000")
      ->required();
  app.add_option("--jobs", options.job_count, "The number of worker processes")
      ->check(CLI::Range(1U, dyad::sim::max_job_count));
  app.add_flag_callback(
      "--trace", [&] { options.trace_level = TraceLevel::events; },
      "Print faults, log messages and reservation changes");
  app.add_flag_callback(
      "--trace-io", [&] { options.trace_level = TraceLevel::details; },
      "Also print host requests, checkpoints and connections");
  app.add_option("--determinism-interval", options.determinism_interval,
                 "Run each multiple of this seed twice and compare the runs; 0 for none")
      ->capture_default_str();
  app.add_flag("--require-coverage", options.requires_coverage,
               "List the rare states, and fail if no seed reaches one of them");
  app.add_flag("--mixed-traffic", options.seed_kind.has_mixed_traffic,
               "Add large requests and floods, with larger caches and volumes");
  app.add_option_function<uint32_t>(
         "--format-level", [&](uint32_t /*level*/) { options.seed_kind.has_store = true; },
         "Run every seed at format level 4, instead of the levels 1 to 3 that it draws")
      ->check(CLI::IsMember({dyad::sim::store_format_level}));
  app.add_flag_callback(
      "--conversion",
      [&] { options.seed_kind.has_store = options.seed_kind.has_conversion = true; },
      "Convert each array from format level 2 or 3 to level 4 and back, during the faults");
  CLI11_PARSE(app, argc, argv);
  if (!parse_seed_range(seeds, options)) {
    return app.exit(CLI::ValidationError("--seeds", "expected N or FIRST..LAST, got " + seeds));
  }

  // Each simulated boot would otherwise map its memory and fault it in again.
  ::mallopt(M_MMAP_THRESHOLD, 32 * dyad::mib);
  ::mallopt(M_TRIM_THRESHOLD, 256 * dyad::mib);
  return dyad::sim::run_campaign(options) ? EXIT_SUCCESS : EXIT_FAILURE;
}
