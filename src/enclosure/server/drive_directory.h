#pragma once

#include "common/base/file.h"
#include "common/io/event_loop.h"
#include "enclosure/server/drive_file.h"
#include "enclosure/server/storage.h"

namespace dyad::enclosure {

// The real enclosure's media. Destroy it after the reactors stop, and before they are destroyed.
struct DriveDirectory {
  FileDescriptor lock;
  std::unique_ptr<ReservationStore> store;
  std::unique_ptr<Drives> drives;
};

// The store of a stopped enclosure, whose drives may be missing.
struct LockedStore {
  FileDescriptor lock;
  std::unique_ptr<ReservationStore> store;
  MediaIdentity identity;
};

// Creates blank drives and an empty store. It does nothing if the directory has a store, refuses
// drives that hold data, and can be repeated after an interruption.
Status format_drive_directory(const MediaSpec& spec);

// Locks and opens the media, and never creates any. While all data is redundant, drives may be
// absent. While they have copies of the store, it may be lost. See make_file_drives for
// `ring_loops`.
StatusOr<DriveDirectory> open_drive_directory(const MediaSpec& spec,
                                              std::span<EventLoop* const> ring_loops = {});

// Locks the directory, and opens only its store.
StatusOr<LockedStore> open_locked_store(const MediaSpec& spec);

// Formats each drive whose file is missing or whose device is blank, with ones in
// `invalid_sectors`. Then it opens all drives, and durably removes `write-counts`. It can be
// repeated after an interruption.
StatusOr<std::vector<std::unique_ptr<DriveFile>>> replace_lost_drives(
    const MediaSpec& spec, const LockedStore& locked_store,
    std::span<const DriveRange> invalid_sectors);

}  // namespace dyad::enclosure
