#include "admin/cli/stream_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "common/base/file.h"

namespace dyad::cli {

void StreamFile::Closer::operator()(std::FILE* file) const {
  std::fclose(file);
  if (!partial_path.empty()) {
    ::unlink(partial_path.c_str());
  }
}

StatusOr<StreamFile> StreamFile::open_path(const std::string& path, int flags, bool is_partial) {
  const bool is_input = flags == O_RDONLY;
  const std::string partial_path = is_partial ? path + ".partial" : "";
  FileDescriptor descriptor;
  if (path == "-") {
    descriptor.reset(::dup(is_input ? STDIN_FILENO : STDOUT_FILENO));
  } else {
    ASSIGN_OR_RETURN(descriptor, open_file(is_partial ? partial_path : path, flags));
  }
  if (::isatty(descriptor.get()) != 0) {
    return make_input_error("'{}' is a terminal: name a file, or use a pipe", path);
  }
  StreamFile stream;
  stream.path_ = path;
  stream.file_ = {::fdopen(descriptor.get(), is_input ? "r" : "w"), Closer{partial_path}};
  if (stream.file_ == nullptr) {
    return make_errno_error("cannot open " + path);
  }
  descriptor.release();
  return stream;
}

StatusOr<StreamFile> StreamFile::open_input(const std::string& path) {
  return open_path(path, O_RDONLY, /*is_partial=*/false);
}

StatusOr<StreamFile> StreamFile::open_output(const std::string& path) {
  std::error_code error;
  const std::filesystem::file_status status = std::filesystem::symlink_status(path, error);
  const bool is_partial = path != "-" && (!exists(status) || is_regular_file(status));
  return open_path(path, O_WRONLY | O_CREAT | O_TRUNC | (is_partial ? O_NOFOLLOW : 0), is_partial);
}

StatusOr<size_t> StreamFile::read_bytes(MutableBytes output) {
  const size_t byte_count = std::fread(output.data(), 1, output.size(), file_.get());
  if (std::ferror(file_.get()) != 0) {
    return make_errno_error("cannot read " + path_);
  }
  return byte_count;
}

bool StreamFile::is_standard_output() const {
  struct stat own{};
  struct stat standard{};
  return ::fstat(::fileno(file_.get()), &own) == 0 && ::fstat(STDOUT_FILENO, &standard) == 0 &&
         own.st_dev == standard.st_dev && own.st_ino == standard.st_ino;
}

Status StreamFile::write_bytes(Bytes bytes) {
  return std::fwrite(bytes.data(), 1, bytes.size(), file_.get()) == bytes.size()
             ? Status()
             : make_errno_error("cannot write " + path_);
}

Status StreamFile::finish_output() {
  // A pipe cannot be synced.
  if (std::fflush(file_.get()) != 0 || (::fsync(::fileno(file_.get())) != 0 && errno != EINVAL)) {
    return make_errno_error("cannot write " + path_);
  }
  std::string& partial_path = file_.get_deleter().partial_path;
  if (partial_path.empty()) {
    return {};
  }
  if (std::rename(partial_path.c_str(), path_.c_str()) != 0) {
    return make_errno_error("cannot rename " + partial_path);
  }
  partial_path.clear();
  return sync_parent_directory(path_);
}

}  // namespace dyad::cli
