#pragma once

#include "enclosure/server/drive_file.h"
#include "enclosure/server/storage.h"

namespace dyad::enclosure {

// Implements Drives on drive_count files, with worker threads for the calls that may block.
std::unique_ptr<Drives> make_file_drives(std::vector<std::unique_ptr<DriveFile>> files);

}  // namespace dyad::enclosure
