#include "enclosure/server/drive_file.h"

#include <fcntl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <cerrno>

#include "common/base/limits.h"
#include "common/base/log.h"
#include "common/io/mapped_file.h"

namespace dyad::enclosure {
namespace {

struct DriveLabel {
  std::array<char, 8> magic{'D', 'Y', 'A', 'D', 'D', 'R', 'I', 'V'};
  uint32_t version = 1;
  uint32_t drive_index = 0;
  MediaIdentity identity;
};

Status check_label(const std::string& path, const FileDescriptor& file,
                   const DriveLabel& expected) {
  DriveLabel label;
  const ssize_t byte_count =
      ::pread(file.get(), &label, sizeof(label), static_cast<off_t>(expected.identity.drive_bytes));
  if (byte_count < 0) {
    return make_errno_error("cannot read the label of " + path);
  }
  if (byte_count != sizeof(label) || label.magic != expected.magic) {
    return make_input_error("{} has no drive label: it is truncated or not a drive file", path);
  }
  if (label.version != expected.version) {
    return make_input_error("{} has the unsupported format version {}", path, label.version);
  }
  if (label.identity.enclosure_id != expected.identity.enclosure_id) {
    return make_input_error("{} belongs to another enclosure", path);
  }
  if (label.drive_index != expected.drive_index) {
    return make_input_error("{} is labelled drive_index={}, expected {}", path, label.drive_index,
                            expected.drive_index);
  }
  return {};
}

}  // namespace

DriveFile::DriveFile(std::string path, FileDescriptor file, uint64_t drive_bytes)
    : path_(std::move(path)),
      file_(std::move(file)),
      drive_bytes_(drive_bytes),
      is_in_memory_(is_on_tmpfs(file_)) {}

Status DriveFile::create(const std::string& path, const MediaIdentity& identity,
                         uint32_t drive_index) {
  const std::string temporary_path = path + ".tmp";
  ASSIGN_OR_RETURN(const FileDescriptor file,
                   open_file(temporary_path, O_WRONLY | O_CREAT | O_TRUNC));
  const DriveLabel label{.drive_index = drive_index, .identity = identity};
  const auto label_offset = static_cast<off_t>(identity.drive_bytes);
  if (::ftruncate(file.get(), label_offset + page_bytes) != 0 ||
      ::pwrite(file.get(), &label, sizeof(label), label_offset) != sizeof(label) ||
      ::fsync(file.get()) != 0 || ::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_errno_error(
        fmt::format("cannot create {} with drive_bytes={}", path, identity.drive_bytes));
  }
  return {};
}

StatusOr<std::unique_ptr<DriveFile>> DriveFile::open(const std::string& path,
                                                     const MediaIdentity& identity,
                                                     uint32_t drive_index) {
  ASSIGN_OR_RETURN(FileDescriptor file, open_file(path, O_RDWR));
  RETURN_IF_ERROR(check_label(path, file, {.drive_index = drive_index, .identity = identity}));
  // This saves an inode update per read. It fails, harmlessly, unless this user owns the file.
  ::fcntl(file.get(), F_SETFL, O_NOATIME);
  std::unique_ptr<DriveFile> drive(new DriveFile(path, std::move(file), identity.drive_bytes));
  RETURN_IF_ERROR(drive->sync());
  return drive;
}

std::mutex& DriveFile::get_range_mutex(uint64_t offset_bytes) {
  return range_mutexes_[offset_bytes / lock_unit_bytes % range_mutexes_.size()];
}

// Calls transfer(part, offset), which acts like pread or pwrite, until `buffer` is done. Returns
// false with errno set if it fails.
template <typename Buffer, typename Transfer>
bool DriveFile::transfer_under_locks(uint64_t offset_bytes, Buffer buffer,
                                     const Transfer& transfer) {
  while (!buffer.empty()) {
    const size_t part_bytes =
        std::min(buffer.size(), lock_unit_bytes - offset_bytes % lock_unit_bytes);
    const std::lock_guard lock(get_range_mutex(offset_bytes));
    const ssize_t byte_count =
        TEMP_FAILURE_RETRY(transfer(buffer.first(part_bytes), static_cast<off_t>(offset_bytes)));
    if (byte_count <= 0) {
      errno = byte_count == 0 ? ENODATA : errno;
      return false;
    }
    offset_bytes += byte_count;
    buffer = buffer.subspan(byte_count);
  }
  return true;
}

bool DriveFile::try_read(uint64_t offset_bytes, MutableBytes output) {
  const auto read_cached = [this](MutableBytes part, off_t offset) {
    const iovec vector{part.data(), part.size()};
    // tmpfs refuses RWF_NOWAIT.
    return ::preadv2(file_.get(), &vector, 1, offset, is_in_memory_ ? 0 : RWF_NOWAIT);
  };
  return check_size().ok() && transfer_under_locks(offset_bytes, output, read_cached);
}

Status DriveFile::read(uint64_t offset_bytes, MutableBytes output) {
  RETURN_IF_ERROR(check_size());
  const auto read_part = [this](MutableBytes part, off_t offset) {
    return ::pread(file_.get(), part.data(), part.size(), offset);
  };
  // The first read fills the page cache, so that no range mutex is held while the disk works.
  if (TEMP_FAILURE_RETRY(read_part(output, static_cast<off_t>(offset_bytes))) < 0 ||
      !transfer_under_locks(offset_bytes, output, read_part)) {
    return report_error(make_errno_error("cannot read " + path_));
  }
  return {};
}

Status DriveFile::write(uint64_t offset_bytes, Bytes data) {
  RETURN_IF_ERROR(check_size());
  const auto write_part = [this](Bytes part, off_t offset) {
    return ::pwrite(file_.get(), part.data(), part.size(), offset);
  };
  if (!transfer_under_locks(offset_bytes, data, write_part)) {
    return report_error(make_errno_error("cannot write " + path_));
  }
  return {};
}

StatusOr<uint64_t> DriveFile::deallocate_prefix(uint64_t offset_bytes, uint64_t length_bytes) {
  RETURN_IF_ERROR(check_size());
  // The label is data, so this finds an offset.
  const off_t data_offset = ::lseek(file_.get(), static_cast<off_t>(offset_bytes), SEEK_DATA);
  if (data_offset < 0) {
    return report_error(make_errno_error("cannot seek in " + path_));
  }
  const auto start = static_cast<uint64_t>(data_offset);
  const uint64_t end = std::min(offset_bytes + length_bytes, round_up(start + 1, lock_unit_bytes));
  if (start < end) {
    const std::lock_guard lock(get_range_mutex(start));
    if (TEMP_FAILURE_RETRY(::fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                                       data_offset, static_cast<off_t>(end - start))) != 0) {
      return report_error(make_errno_error("cannot punch a hole in " + path_));
    }
  }
  return end - offset_bytes;
}

Status DriveFile::sync() {
  if (TEMP_FAILURE_RETRY(::fdatasync(file_.get())) == 0) {
    return {};
  }
  const Status error = make_errno_error("cannot sync " + path_);
  // Pages whose writeback failed stay cached and clean. Drop them, so that reads show the disk.
  ::posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
  return report_error(error);
}

Status DriveFile::check_size() {
  const off_t file_bytes = ::lseek(file_.get(), 0, SEEK_END);
  if (file_bytes == static_cast<off_t>(drive_bytes_ + page_bytes)) {
    return {};
  }
  return report_error(make_error(StatusCode::kDataLoss, "{} has {} bytes, expected {}", path_,
                                 file_bytes, drive_bytes_ + page_bytes));
}

Status DriveFile::report_error(Status error) {
  const TimePoint now = std::chrono::steady_clock::now();
  if (now >= next_log_time_.load()) {
    next_log_time_ = now + 1s;
    log_error("{}", get_message(error));
  }
  return error;
}

}  // namespace dyad::enclosure
