// The store learns a drive's change_count up to a second late. So at file version 2, each sync
// first advances a count on the drive, and then records it in this file. A copy of the drive that
// lacks an acknowledged FUA write or flush has a lower count.
#pragma once

#include "enclosure/server/drive_file.h"

namespace dyad::enclosure {

// Its calls block. One thread at a time calls them for each drive.
class WriteCountFile {
 public:
  static constexpr const char* file_name = "write-counts";

  explicit WriteCountFile(const FileDescriptor& directory);

  // Fails with kFailedPrecondition if `drive`, which has just been opened, is an old copy. If its
  // counts cannot show that, it lowers the record to them. It also fails if this file is
  // unreadable.
  Status verify_drive(const DriveFile& drive);
  // Stores a `count` that `drive` durably has. After a failure, which it logs, only the store can
  // show the drive to be old. So it is after a power loss, unless `is_durable`, which costs a sync.
  void store_count(const DriveFile& drive, const WriteCount& count, bool is_durable = true);

 private:
  FileDescriptor file_;
  Status open_status_;
  std::atomic<bool> has_failed_ = false;
};

}  // namespace dyad::enclosure
