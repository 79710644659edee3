#include "controller/management/upgrade/level_requirements.h"

#include <absl/strings/str_join.h>

#include "common/base/units.h"
#include "common/format/features.h"

namespace dyad::upgrade {
namespace {

// In units of cache_bytes. The enclosure's reserve and the preallocation of each half of the pool
// take one each. The rest is for the pool's indexes, the checksums and the reserve's margin.
constexpr uint64_t activation_cache_multiple = 4;

constexpr const char* package_remedy =
    "install the new package with `dyad upgrade package`, or `dyad fleet upgrade --package`";

}  // namespace

Obstacles check_level_requirements(const ArrayFacts& facts, uint32_t level) {
  const auto adds_feature = [&](Feature feature) {
    return has_feature(level, feature) && !has_feature(facts.format_level, feature);
  };
  Obstacles obstacles;
  if (adds_feature(Feature::enclosure_counters) && facts.has_enclosure_protocol_1) {
    obstacles.push_back(
        {outdated_package_code,
         fmt::format(
             "the enclosure runs release 1.2.0 or older, which cannot protect format level {}",
             level),
         package_remedy});
  }
  const uint64_t required_bytes = activation_cache_multiple * facts.cache_bytes;
  if (adds_feature(Feature::journal_pool) && facts.free_bytes &&
      *facts.free_bytes < required_bytes) {
    obstacles.push_back(
        {low_drive_space_code,
         fmt::format("format level {} needs {} on the drives' file system, for the "
                     "journal pool and the reserve, but {} is free",
                     level, format_size(required_bytes), format_size(*facts.free_bytes)),
         "free space there, or grow it"});
  }
  // An older `dyad node commit-secret` would drop the volumes' keys.
  if (adds_feature(Feature::store) && !(facts.outdated_nodes && facts.outdated_nodes->empty())) {
    obstacles.push_back(
        {facts.outdated_nodes ? outdated_package_code : unconfirmed_package_code,
         fmt::format("format level {} needs the package of release 2.0.0 on every machine, {}",
                     level,
                     facts.outdated_nodes
                         ? "but these lack it: " + absl::StrJoin(*facts.outdated_nodes, ", ")
                         : "which the running firmware cannot confirm"),
         package_remedy});
  }
  return obstacles;
}

}  // namespace dyad::upgrade
