#pragma once

#include "common/base/file.h"
#include "common/base/time.h"
#include "common/protocol/enclosure_status.h"

namespace dyad::enclosure {

// Keeps space for the caches' dirty data in a file beside sparse drives. When the file system is
// nearly full, it reports exhaustion, so that controllers hold new writes, and then frees that
// space. So destage can finish, and reach the discards that end the shortage.
//
// An empty file records the exhaustion. A reserve that never fitted holds no write.
// One thread at a time uses it, and its calls block.
class SpaceReserve {
 public:
  // Controllers learn of the exhaustion within this time, so no new write can use up the reserve.
  static constexpr Duration release_delay = 200ms;

  explicit SpaceReserve(FileDescriptor directory);

  // Measures the free space, and allocates, frees or removes the reserve as that requires.
  // It begins with `reserve_bytes`, and grows to cover metadata if that takes at most half the
  // space.
  FileSystemSpace update_reserve(uint64_t reserve_bytes, TimePoint now);
  // For a tmpfs, where a file would take as much memory as another cache. It reports exhaustion
  // while the free space itself is too small for `reserve_bytes`.
  FileSystemSpace update_without_file(uint64_t reserve_bytes);

 private:
  void allocate_file(uint64_t reserve_bytes);
  void free_file();
  void check_invariants() const;

  const FileDescriptor directory_;
  FileDescriptor file_;
  uint64_t allocated_bytes_ = 0;
  // Writes resume only once this much fits again, or they would use up what was freed for destage.
  uint64_t released_bytes_ = 0;
  bool is_exhausted_ = false;
  bool is_short_without_file_ = false;
  TimePoint release_time_;
};

}  // namespace dyad::enclosure
