// The step `restore-snapshot`. A restore of one of the load's volumes would look like lost writes,
// so a further host writes a volume of its own, takes a snapshot, overwrites the volume and
// restores it. Its reads must then agree with the first writes alone.
#pragma once

#include <string>
#include <vector>

#include "common/base/status.h"

namespace dyad::scenario {

using CommandLine = std::vector<std::string>;

// Writes the jobs into a new directory below `output_directory`. Returns the commands to run in
// turn, each of which must exit with 0. The last ones remove the host, the snapshots and the
// volume.
StatusOr<std::vector<CommandLine>> prepare_restore_probe(const std::string& lab_directory,
                                                         const std::string& output_directory);

}  // namespace dyad::scenario
