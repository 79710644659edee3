#pragma once

#include "common/base/file.h"
#include "enclosure/server/storage.h"

namespace dyad::enclosure {

// The real enclosure's media. Destroy it after the reactors stop, and before they are destroyed.
struct DriveDirectory {
  FileDescriptor lock;
  std::unique_ptr<ReservationStore> store;
  std::unique_ptr<Drives> drives;
};

// Locks the directory at `path` and opens its files, or creates them if it has none. It never
// replaces a missing file of an enclosure that has been used.
StatusOr<DriveDirectory> open_drive_directory(const std::string& path, uint64_t drive_bytes);

std::string get_drive_path(const std::string& directory_path, uint32_t drive_index);

}  // namespace dyad::enclosure
