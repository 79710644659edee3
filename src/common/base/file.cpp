#include "common/base/file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <filesystem>
#include <utility>

namespace dyad {

void FileDescriptor::reset(int descriptor) {
  if (is_open()) {
    ::close(descriptor_);
  }
  descriptor_ = descriptor;
}

Status make_errno_error(std::string_view operation) {
  return absl::ErrnoToStatus(errno, {operation.data(), operation.size()});
}

StatusOr<FileDescriptor> open_file(const std::string& path, int flags, mode_t mode) {
  FileDescriptor file(::open(path.c_str(), flags | O_CLOEXEC, mode));
  if (!file.is_open()) {
    return make_errno_error("cannot open " + path);
  }
  return file;
}

StatusOr<FileDescriptor> lock_file(const std::string& path) {
  ASSIGN_OR_RETURN(FileDescriptor file, open_file(path, O_RDWR | O_CREAT));
  if (::flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
    return errno == EWOULDBLOCK
               ? make_error(StatusCode::kUnavailable, "{} is locked by another process", path)
               : make_errno_error("cannot lock " + path);
  }
  return file;
}

StatusOr<std::string> read_file(const std::string& path, size_t max_bytes) {
  ASSIGN_OR_RETURN(const FileDescriptor file, open_file(path, O_RDONLY));
  const auto make_size_error = [&] {
    return make_input_error("{} exceeds the limit of {} bytes", path, max_bytes);
  };
  // Pipes and files in /proc report no size, so the loop checks it too.
  if (struct stat attributes{}; ::fstat(file.get(), &attributes) == 0 &&
                                S_ISREG(attributes.st_mode) &&
                                std::cmp_greater(attributes.st_size, max_bytes)) {
    return make_size_error();
  }
  std::string contents;
  std::array<char, 65536> buffer;
  while (const ssize_t byte_count =
             TEMP_FAILURE_RETRY(::read(file.get(), buffer.data(), buffer.size()))) {
    if (byte_count < 0) {
      return make_errno_error("cannot read " + path);
    }
    contents.append(buffer.data(), byte_count);
    if (contents.size() > max_bytes) {
      return make_size_error();
    }
  }
  return contents;
}

Status write_file_atomically(const std::string& path, std::string_view contents, mode_t mode) {
  const std::string temporary_path = path + ".tmp";
  ::unlink(temporary_path.c_str());
  ASSIGN_OR_RETURN(const FileDescriptor file,
                   open_file(temporary_path, O_WRONLY | O_CREAT | O_EXCL, mode));
  while (!contents.empty()) {
    const ssize_t byte_count =
        TEMP_FAILURE_RETRY(::write(file.get(), contents.data(), contents.size()));
    if (byte_count < 0) {
      return make_errno_error("cannot write " + temporary_path);
    }
    contents.remove_prefix(byte_count);
  }
  if (::fsync(file.get()) != 0 || ::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return make_errno_error("cannot replace " + path);
  }
  return sync_parent_directory(path);
}

Status sync_parent_directory(const std::string& path) {
  const std::string parent_path = std::filesystem::absolute(path).parent_path();
  ASSIGN_OR_RETURN(const FileDescriptor directory, open_file(parent_path, O_RDONLY | O_DIRECTORY));
  return ::fsync(directory.get()) == 0 ? Status() : make_errno_error("cannot sync " + parent_path);
}

}  // namespace dyad
