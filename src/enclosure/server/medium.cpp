#include "enclosure/server/medium.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include "common/base/polling.h"
#include "common/io/mapped_file.h"
#include "enclosure/server/transfer_buffers.h"

namespace dyad::enclosure {
namespace {

// Switches to O_DIRECT, and returns the alignment that it needs. Without support for one of at
// most page_bytes, the medium stays in the page cache, and has no need of alignment.
uint32_t enable_direct_io(const FileDescriptor& file, std::optional<uint64_t> known_offset) {
  const int flags = ::fcntl(file.get(), F_GETFL);
  const auto label_offset = static_cast<off_t>(
      known_offset.value_or(round_up(::lseek(file.get(), 0, SEEK_END), sector_bytes) - page_bytes));
  if (::fcntl(file.get(), F_SETFL, flags | O_DIRECT) == 0) {
    // The probe reads the label, because a read of a hole succeeds with any alignment.
    AlignedPage page;
    for (const uint32_t block_bytes : {sector_bytes, page_bytes}) {
      if (::pread(file.get(), &page, block_bytes, label_offset) >= 0) {
        return block_bytes;
      }
    }
    ::fcntl(file.get(), F_SETFL, flags);
  }
  return sector_bytes;
}

// It is empty, and fails writes and syncs.
StatusOr<FileDescriptor> open_placeholder() { return open_file("/dev/null", O_RDONLY); }

Status replace_descriptors(Medium& medium, const FileDescriptor& file,
                           const FileDescriptor& cached_file) {
  ++medium.sync_failure_count;
  const bool has_succeeded = ::dup3(file.get(), medium.file.get(), O_CLOEXEC) >= 0 &&
                             (!medium.cached_file.is_open() ||
                              ::dup3(cached_file.get(), medium.cached_file.get(), O_CLOEXEC) >= 0);
  return has_succeeded ? Status() : make_errno_error("cannot reopen " + medium.path);
}

}  // namespace

StatusOr<std::shared_ptr<Medium>> Medium::open(const std::string& path, bool is_device,
                                               const MediumOptions& options) {
  auto medium = std::make_shared<Medium>();
  medium->path = path;
  medium->is_device = is_device;
  const auto try_lock = [&]() -> StatusOr<bool> {
    // On a block device, O_EXCL excludes mounts and other exclusive users, such as md.
    medium->file.reset();
    medium->file.reset(::open(path.c_str(), O_RDWR | O_CLOEXEC | (is_device ? O_EXCL : 0)));
    if (medium->file.is_open() && ::flock(medium->file.get(), LOCK_EX | LOCK_NB) == 0) {
      return true;
    }
    if (errno == EBUSY || errno == EWOULDBLOCK) {
      return false;
    }
    return make_errno_error("cannot open " + path);
  };
  RETURN_IF_ERROR(wait_until(path + ", which is mounted or in use by another process",
                             options.lock_timeout, try_lock));
  ASSIGN_OR_RETURN(medium->entry, DirectoryEntry::open(path));
  // This saves an inode update per read. It fails, harmlessly, unless this user owns the file.
  ::fcntl(medium->file.get(), F_SETFL, O_NOATIME);
  struct stat attributes{};
  if (::fstat(medium->file.get(), &attributes) != 0) {
    return make_errno_error("cannot stat " + path);
  }
  medium->device_number = S_ISBLK(attributes.st_mode) ? attributes.st_rdev : attributes.st_dev;
  // The nodes of block devices are on a tmpfs.
  medium->is_in_memory = !is_device && is_on_tmpfs(medium->file);
  if (!medium->is_in_memory) {
    medium->block_bytes = enable_direct_io(medium->file, options.label_offset);
  }
  if (!medium->is_in_memory && !is_device) {
    ASSIGN_OR_RETURN(medium->cached_file,
                     open_file(fmt::format("/proc/self/fd/{}", medium->file.get()), O_RDWR));
    ::fcntl(medium->cached_file.get(), F_SETFL, O_NOATIME);
    ::posix_fadvise(medium->cached_file.get(), 0, 0, POSIX_FADV_RANDOM);
  }
  return medium;
}

StatusOr<std::shared_ptr<Medium>> Medium::make_closed(const std::string& path,
                                                      const Medium& sibling) {
  auto medium = std::make_shared<Medium>();
  medium->path = path;
  medium->is_device = sibling.is_device;
  medium->is_in_memory = sibling.is_in_memory;
  medium->block_bytes = sibling.block_bytes;
  medium->is_closed = true;
  ASSIGN_OR_RETURN(medium->file, open_placeholder());
  if (sibling.cached_file.is_open()) {
    ASSIGN_OR_RETURN(medium->cached_file, open_placeholder());
  }
  if (sibling.is_device) {
    medium->device_number = std::hash<std::string>()(path);
  } else {
    medium->device_number = sibling.device_number;
    ASSIGN_OR_RETURN(medium->entry, DirectoryEntry::open_name(path));
  }
  return medium;
}

Status Medium::close() {
  ASSIGN_OR_RETURN(const FileDescriptor placeholder, open_placeholder());
  is_closed = true;
  return replace_descriptors(*this, placeholder, placeholder);
}

Status Medium::adopt(const Medium& opened) {
  if (opened.block_bytes > block_bytes || opened.is_in_memory != is_in_memory) {
    return make_error(StatusCode::kFailedPrecondition,
                      "{} has block_bytes={} is_in_memory={}, expected at most {} and {} until the "
                      "enclosure restarts",
                      path, opened.block_bytes, opened.is_in_memory, block_bytes, is_in_memory);
  }
  RETURN_IF_ERROR(replace_descriptors(*this, opened.file, opened.cached_file));
  entry.adopt_inode(opened.entry);
  is_closed = false;
  return {};
}

// A device that still has a size has lost only its name, as while udev recreates a link.
bool Medium::has_left_bay() const {
  if (!is_device) {
    return entry.is_replaced();
  }
  struct stat named{};
  struct stat opened{};
  if (::stat(path.c_str(), &named) != 0 || ::fstat(file.get(), &opened) != 0) {
    return get_size() == 0;
  }
  return named.st_rdev != opened.st_rdev || named.st_ino != opened.st_ino;
}

uint64_t Medium::get_size() const { return std::max<off_t>(::lseek(file.get(), 0, SEEK_END), 0); }

Status zero_blocks(const Medium& medium, uint64_t offset, uint64_t length_bytes) {
  // A block device refuses the first mode unless it has a command that writes zeros.
  for (const int mode : {FALLOC_FL_PUNCH_HOLE, FALLOC_FL_ZERO_RANGE}) {
    if (TEMP_FAILURE_RETRY(::fallocate(medium.file.get(), mode | FALLOC_FL_KEEP_SIZE,
                                       static_cast<off_t>(offset),
                                       static_cast<off_t>(length_bytes))) == 0) {
      return {};
    }
    if (errno != EOPNOTSUPP) {
      break;
    }
  }
  return make_errno_error("cannot punch a hole in " + medium.path);
}

}  // namespace dyad::enclosure
