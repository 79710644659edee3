#pragma once

#include <atomic>
#include <memory>
#include <optional>

#include "common/base/file.h"
#include "common/base/limits.h"
#include "common/base/time.h"
#include "enclosure/server/directory_entry.h"

namespace dyad::enclosure {

struct MediumOptions {
  Duration lock_timeout = 10s;
  std::optional<uint64_t> label_offset;  // Of its first drive. The default is its last page.
};

// An open file or block device that holds one or more drives.
struct Medium {
  // Opens `path` and locks it through the descriptor that all I/O uses. The kernel keeps such a
  // lock until a killed process's last asynchronous write has ended, so this waits for those
  // writes.
  static StatusOr<std::shared_ptr<Medium>> open(const std::string& path, bool is_device,
                                                const MediumOptions& options = {});
  // Returns a closed medium for a bay beside that of `sibling`.
  static StatusOr<std::shared_ptr<Medium>> make_closed(const std::string& path,
                                                       const Medium& sibling);

  // These two replace the file behind the descriptors, whose numbers stay. So other threads may use
  // them meanwhile, and their changes count as failed. All I/O of a closed medium fails.
  Status close();
  Status adopt(const Medium& opened);
  // Returns whether `path` no longer names it.
  bool has_left_bay() const;
  uint64_t get_size() const;

  std::string path;
  FileDescriptor file;
  // A drive file on a disk is also open without O_DIRECT, so that a sync need not read the disk to
  // check its sync_count. Linux writes back and drops a cached page before O_DIRECT accesses it.
  FileDescriptor cached_file;
  DirectoryEntry entry;
  bool is_device = false;  // It is one of `drive_devices`, and has a fixed size.
  bool is_in_memory = false;
  uint64_t device_number = 0;           // Of the block device, or of the file system.
  uint32_t block_bytes = sector_bytes;  // The alignment that O_DIRECT requires.
  // See Drives::sync. A device's drives share its write cache.
  std::atomic<uint64_t> sync_failure_count = 0;
  std::atomic<bool> is_closed = false;
};

// Makes a range of whole blocks read as zeros, and frees its space if the medium can.
Status zero_blocks(const Medium& medium, uint64_t offset, uint64_t length_bytes);

}  // namespace dyad::enclosure
