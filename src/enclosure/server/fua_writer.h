#pragma once

#include <list>
#include <mutex>

#include "enclosure/server/storage.h"

namespace dyad::enclosure {

// Executes each FUA write as a plain write and then a sync of its drive, which concurrent writes
// share. With RWF_DSYNC, a file system syncs once for each write, and those syncs take turns to
// write the file's inode (journal/decisions/group-sync.md). It is thread-safe.
class FuaWriter {
 public:
  // As Drives::submit, for an `operation` with the opcode write_fua.
  void submit_write(Drives& drives, DriveOperation& operation);

 private:
  struct PlainWrite : DriveOperation {
    FuaWriter* writer = nullptr;
    Drives* drives = nullptr;
    DriveOperation* fua_write = nullptr;
    uint64_t initial_failure_count = 0;
    std::list<PlainWrite>::iterator position;
  };

  static void finish_plain_write(Job& job);

  std::mutex mutex_;
  std::list<PlainWrite> plain_writes_;  // In flight.
};

}  // namespace dyad::enclosure
