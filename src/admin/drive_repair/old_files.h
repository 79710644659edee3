// `dyad-enclosure --accept-data-loss`. This module edits the controllers' stored formats on the
// media of a stopped enclosure, whose server does not know them.
//
// The drives are repaired durably before the store's one commit, and each step can be repeated
// after an interruption.
#pragma once

#include "enclosure/server/drive_directory.h"

namespace dyad::drive_repair {

// Makes the store agree with the labels, so that a server accepts an old copy of either. It
// first formats the drives whose files are missing or whose devices are blank. At format level 4,
// it accepts only drives, and only while a volume is outside the partitions.
Status accept_old_files(const enclosure::MediaSpec& spec);

}  // namespace dyad::drive_repair
