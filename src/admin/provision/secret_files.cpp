#include "admin/provision/secret_files.h"

#include <sys/stat.h>

#include "common/base/file.h"
#include "common/config/credentials.h"
#include "common/config/node_config.h"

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
  if (::rename(source_path.c_str(), destination_path.c_str()) != 0) {
    return make_errno_error("cannot replace " + destination_path);
  }
  return sync_parent_directory(destination_path);
}

}  // namespace dyad
