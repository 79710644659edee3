#include "enclosure/server/space_reserve.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "common/base/bytes.h"
#include "common/base/check.h"
#include "common/base/log.h"

namespace dyad::enclosure {
namespace {

constexpr const char* reserve_file_name = "reserve";
// This file has the reserve's length and no blocks, so it outlasts the release of the reserve.
constexpr const char* size_file_name = "reserve-size";
// Destage of one block can also allocate a block of the checksum table and two of the map.
constexpr uint64_t full_reserve_multiple = 4;

uint64_t read_reserve_size(const FileDescriptor& directory) {
  struct stat attributes{};
  return ::fstatat(directory.get(), size_file_name, &attributes, 0) == 0 ? attributes.st_size : 0;
}

void store_reserve_size(const FileDescriptor& directory, uint64_t size_bytes) {
  const FileDescriptor file(
      ::openat(directory.get(), size_file_name, O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  if (::ftruncate(file.get(), static_cast<off_t>(size_bytes)) != 0) {
    log_warning("cannot set the length of {} to {} bytes", size_file_name, size_bytes);
  }
}

}  // namespace

SpaceReserve::SpaceReserve(FileDescriptor directory)
    : directory_(std::move(directory)),
      file_(::openat(directory_.get(), reserve_file_name, O_RDWR | O_CLOEXEC)),
      allocated_bytes_(std::max<off_t>(::lseek(file_.get(), 0, SEEK_END), 0)),
      released_bytes_(read_reserve_size(directory_)),
      is_exhausted_(file_.is_open() && allocated_bytes_ == 0) {}

FileSystemSpace SpaceReserve::update_reserve(uint64_t reserve_bytes, TimePoint now) {
  DEBUG_ONLY(check_invariants());
  struct statvfs statistics{};
  if (::fstatvfs(directory_.get(), &statistics) != 0) {
    return {.is_exhausted = is_exhausted_};
  }
  const uint64_t free_bytes = statistics.f_bavail * statistics.f_frsize;
  const uint64_t min_free_bytes = std::clamp(reserve_bytes / 16, mib, 64 * mib);
  if (reserve_bytes == 0) {
    if (file_.is_open()) {
      ::unlinkat(directory_.get(), reserve_file_name, 0);
      ::unlinkat(directory_.get(), size_file_name, 0);
    }
    file_.reset();
    allocated_bytes_ = released_bytes_ = 0;
    is_exhausted_ = false;
  } else if (allocated_bytes_ == 0) {
    const uint64_t required_bytes = std::max(reserve_bytes, is_exhausted_ ? released_bytes_ : 0);
    if (free_bytes >= required_bytes + 2 * min_free_bytes) {
      allocate_file(required_bytes);
    }
  } else if (is_exhausted_) {
    if (now >= release_time_) {
      free_file();
    }
  } else if (free_bytes < min_free_bytes) {
    log_error("the drives' file system is full: new writes wait until {} bytes are free",
              allocated_bytes_ + 2 * min_free_bytes);
    is_exhausted_ = true;
    release_time_ = now + release_delay;
  } else if (const uint64_t full_bytes = full_reserve_multiple * reserve_bytes;
             allocated_bytes_ < full_bytes && free_bytes + allocated_bytes_ >= 2 * full_bytes) {
    allocate_file(full_bytes);
  }
  if (allocated_bytes_ > 0 && allocated_bytes_ != released_bytes_) {
    released_bytes_ = allocated_bytes_;
    store_reserve_size(directory_, allocated_bytes_);
  }
  return {.free_bytes = free_bytes,
          .total_bytes = statistics.f_blocks * statistics.f_frsize,
          .is_exhausted = is_exhausted_};
}

FileSystemSpace SpaceReserve::update_without_file(uint64_t reserve_bytes) {
  FileSystemSpace space = update_reserve(0, {});
  // Destage also writes parity and metadata.
  const uint64_t min_free_bytes = std::min(reserve_bytes * 3 / 2, space.total_bytes / 4);
  space.is_exhausted =
      space.free_bytes < min_free_bytes + (is_short_without_file_ ? min_free_bytes / 8 : 0);
  if (std::exchange(is_short_without_file_, space.is_exhausted) != space.is_exhausted) {
    log_warning("the drives' file system has free_bytes={}, so new writes {}", space.free_bytes,
                space.is_exhausted ? "wait" : "continue");
  }
  return space;
}

void SpaceReserve::allocate_file(uint64_t reserve_bytes) {
  file_.reset(::openat(directory_.get(), reserve_file_name, O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (::fallocate(file_.get(), 0, 0, static_cast<off_t>(reserve_bytes)) == 0) {
    allocated_bytes_ = reserve_bytes;
  } else if (allocated_bytes_ == 0) {
    // With enough free space, the file system or a quota does not allow a reserve.
    file_.reset();
    ::unlinkat(directory_.get(), reserve_file_name, 0);
  }
  if (is_exhausted_) {
    log_info("the drives' file system has space again");
    is_exhausted_ = false;
  }
}

void SpaceReserve::free_file() {
  if (::ftruncate(file_.get(), 0) == 0) {
    allocated_bytes_ = 0;
  }
}

void SpaceReserve::check_invariants() const {
  DCHECK_EQ(file_.is_open(), allocated_bytes_ > 0 || is_exhausted_);
}

}  // namespace dyad::enclosure
