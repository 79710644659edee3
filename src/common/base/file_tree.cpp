#include "common/base/file_tree.h"

#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>

namespace dyad {
namespace {

namespace fs = std::filesystem;

Status to_status(const std::error_code& error, const std::string& operation) {
  return absl::ErrnoToStatus(error.value(), operation);
}

fs::path get_program_directory() { return fs::path(read_symlink("/proc/self/exe")).parent_path(); }

}  // namespace

bool path_exists(const std::string& path) {
  std::error_code error;
  return fs::symlink_status(path, error).type() != fs::file_type::not_found;
}

StatusOr<std::string> create_directories(const std::string& path) {
  std::error_code error;
  fs::create_directories(path, error);
  RETURN_IF_ERROR(to_status(error, "cannot create directory " + path));
  return get_canonical_path(path);
}

StatusOr<std::string> create_unique_directory(const std::string& parent_directory) {
  ASSIGN_OR_RETURN(std::string path, create_directories(parent_directory));
  path += "/dyad-lab-XXXXXX";
  if (::mkdtemp(path.data()) == nullptr) {
    return make_errno_error("cannot create a directory in " + parent_directory);
  }
  return path;
}

StatusOr<std::string> get_canonical_path(const std::string& path) {
  if (path.empty()) {
    return make_input_error("expected a non-empty path");
  }
  std::error_code error;
  std::string canonical_path = fs::weakly_canonical(fs::absolute(path, error), error);
  RETURN_IF_ERROR(to_status(error, "cannot resolve " + path));
  return canonical_path;
}

std::string read_symlink(const std::string& path) {
  std::error_code error;
  return fs::read_symlink(path, error);
}

std::vector<std::string> list_directory(const std::string& path) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(path, error), end; entry != end; entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  return names;
}

Status write_file(const std::string& path, std::string_view contents) {
  std::ofstream file(path);
  return file << contents << std::flush ? Status() : make_errno_error("cannot write " + path);
}

Status copy_file(const std::string& source_path, const std::string& destination_path) {
  std::error_code error;
  fs::copy_file(source_path, destination_path, error);
  return to_status(error, fmt::format("cannot copy {} to {}", source_path, destination_path));
}

Status remove_tree(const std::string& path) {
  std::error_code error;
  fs::remove_all(path, error);
  return to_status(error, "cannot remove " + path);
}

StatusOr<FileDescriptor> lock_directory(const std::string& path) {
  ASSIGN_OR_RETURN(FileDescriptor directory, open_file(path, O_RDONLY | O_DIRECTORY));
  if (TEMP_FAILURE_RETRY(::flock(directory.get(), LOCK_EX)) != 0) {
    return make_errno_error("cannot lock " + path);
  }
  return directory;
}

std::string get_program_path(std::string_view name) { return get_program_directory() / name; }

std::string get_firmware_path(std::string_view name) {
  return get_program_directory().parent_path() / "firmware" / name;
}

}  // namespace dyad
