#include "common/io/file_erasure.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

#include "common/base/log.h"
#include "common/io/mapped_file.h"

namespace dyad {
namespace {

constexpr off_t erasure_step_bytes = 8 * mib;

}  // namespace

FileEraser::FileEraser(std::string path) : path_(std::move(path)) {
  StatusOr<FileDescriptor> file = open_file(path_, O_WRONLY | O_NOFOLLOW | O_NONBLOCK);
  struct stat metadata{};
  if (file.ok() && ::fstat(file->get(), &metadata) == 0 && S_ISREG(metadata.st_mode) &&
      metadata.st_nlink == 1 && !is_on_tmpfs(*file)) {
    file_ = *std::move(file);
  }
}

bool FileEraser::erase_next_range() {
  const off_t start_bytes = ::lseek(file_.get(), offset_bytes_, SEEK_DATA);
  const off_t end_bytes = start_bytes < 0 ? -1 : ::lseek(file_.get(), start_bytes, SEEK_HOLE);
  if (end_bytes <= start_bytes) {
    file_.reset();
    return false;
  }
  const std::string zeros(std::min(end_bytes - start_bytes, erasure_step_bytes), '\0');
  const ssize_t byte_count = ::pwrite(file_.get(), zeros.data(), zeros.size(), start_bytes);
  if (byte_count <= 0 || ::fdatasync(file_.get()) != 0) {
    log_warning("{}", get_message(make_errno_error("cannot overwrite " + path_)));
    file_.reset();
    return false;
  }
  // The range stays allocated, and SEEK_DATA skips it in a later erasure.
  ::fallocate(file_.get(), FALLOC_FL_ZERO_RANGE | FALLOC_FL_KEEP_SIZE, start_bytes, byte_count);
  offset_bytes_ = start_bytes + byte_count;
  return true;
}

bool FileEraser::erase_all_ranges(const std::stop_token& stop_token) {
  while (erase_next_range()) {
    if (stop_token.stop_requested()) {
      return false;
    }
  }
  return true;
}

}  // namespace dyad
