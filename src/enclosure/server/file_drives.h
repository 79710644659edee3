#pragma once

#include "common/io/event_loop.h"
#include "enclosure/server/drive_file.h"

namespace dyad::enclosure {

// Implements Drives on drive_count files. Reads and writes take one of three paths:
//
// - On tmpfs, they run on the calling reactor.
// - With a label of version 2, those of `ring_loops` use io_uring, if the kernel permits it.
// - Otherwise they are blocking calls on worker threads. These cannot outlive the process, which
//   release 1.2.0 relies on when it opens drives of version 1 without locking them.
//
// A FUA write is then passed to DriveSyncer. With RWF_DSYNC, a file system would sync once for each
// write (journal/decisions/group-sync.md).
//
// It fails if WriteCountFile shows a drive to be an old copy, unless drives `may_be_absent`. Then
// that one is, as is one with an injected fault that would have kept it from being opened.
StatusOr<std::unique_ptr<Drives>> make_file_drives(const MediaSpec& spec,
                                                   std::vector<std::unique_ptr<DriveFile>> files,
                                                   bool may_be_absent,
                                                   std::span<EventLoop* const> ring_loops);

}  // namespace dyad::enclosure
