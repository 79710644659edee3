#include "admin/provision/secret_files.h"

#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>

#include "common/base/file.h"
#include "common/config/credentials.h"
#include "common/config/node_config.h"
#include "common/io/file_erasure.h"

namespace dyad {

StatusOr<std::string> generate_secret_file(const std::string& path) {
  if (struct stat attributes{}; ::lstat(path.c_str(), &attributes) == 0) {
    return make_error(StatusCode::kAlreadyExists, "{} already exists", path);
  }
  std::string secret = generate_secret();
  RETURN_IF_ERROR(write_file_atomically(path, secret));
  return secret;
}

StatusOr<std::string> load_or_generate_secret(const std::string& path) {
  StatusOr<std::string> secret = read_secret_file(path);
  return absl::IsNotFound(secret.status()) ? generate_secret_file(path) : std::move(secret);
}

Status rename_file(const std::string& source_path, const std::string& destination_path) {
  FileEraser eraser(destination_path);
  if (::rename(source_path.c_str(), destination_path.c_str()) != 0) {
    return make_errno_error("cannot replace " + destination_path);
  }
  RETURN_IF_ERROR(sync_parent_directory(destination_path));
  eraser.erase_all_ranges();
  return {};
}

Status remove_secret_file(const std::string& path) {
  FileEraser eraser(path);
  if (::unlink(path.c_str()) != 0 && errno != ENOENT) {
    return make_errno_error("cannot remove " + path);
  }
  RETURN_IF_ERROR(sync_parent_directory(path));
  eraser.erase_all_ranges();
  return {};
}

}  // namespace dyad
