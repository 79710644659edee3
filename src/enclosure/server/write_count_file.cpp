#include "enclosure/server/write_count_file.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>

#include "common/base/checksum.h"
#include "common/base/log.h"

namespace dyad::enclosure {
namespace {

struct StoredWriteCount {
  WriteCount count;
  uint64_t checksum = 0;
};

StoredWriteCount seal_write_count(const DriveFile& drive, const WriteCount& count) {
  return {count,
          compute_crc32c(view_struct(count), compute_crc32c(view_struct(drive.get_identity())))};
}

// Each drive has its own page, so that no sync waits for another's.
off_t get_write_count_offset(const DriveFile& drive) {
  return off_t{drive.get_index()} * page_bytes;
}

}  // namespace

WriteCountFile::WriteCountFile(const FileDescriptor& directory)
    : file_(::openat(directory.get(), file_name, O_RDWR | O_CREAT | O_CLOEXEC, 0600)) {
  // ENOSPC and EDQUOT mean that the file is absent, and a full file system must not stop reads.
  if (!file_.is_open() && errno != ENOSPC && errno != EDQUOT) {
    open_status_ = make_errno_error(std::string("cannot open ") + file_name);
  }
}

Status WriteCountFile::verify_drive(const DriveFile& drive) {
  if (!file_.is_open()) {
    return open_status_;
  }
  StoredWriteCount stored;
  const ssize_t read_bytes =
      ::pread(file_.get(), &stored, sizeof(stored), get_write_count_offset(drive));
  if (read_bytes < 0) {
    return make_errno_error(std::string("cannot read ") + file_name);
  }
  const WriteCount present = drive.get_initial_write_count();
  if (read_bytes != sizeof(stored) ||
      stored.checksum != seal_write_count(drive, stored.count).checksum ||
      present >= stored.count) {
    return {};
  }
  // Only the store can tell whether such a drive is old.
  if (!drive.is_initial_write_count_valid()) {
    store_count(drive, present);
    return {};
  }
  return make_error(StatusCode::kFailedPrecondition,
                    "{} is an old copy: it has change_count={} sync_count={}, but {} records {} "
                    "and {}; restore the current file",
                    drive.get_name(), present.change_count, present.sync_count, file_name,
                    stored.count.change_count, stored.count.sync_count);
}

void WriteCountFile::store_count(const DriveFile& drive, const WriteCount& count, bool is_durable) {
  StoredWriteCount stored = seal_write_count(drive, count);
  const iovec vector{&stored, sizeof(stored)};
  if (::pwritev2(file_.get(), &vector, 1, get_write_count_offset(drive),
                 is_durable ? RWF_DSYNC : 0) != sizeof(stored)) {
    const Status error = make_errno_error(std::string("cannot write ") + file_name);
    if (!has_failed_.exchange(true)) {
      log_warning("{}", get_message(error));
    }
  }
}

}  // namespace dyad::enclosure
