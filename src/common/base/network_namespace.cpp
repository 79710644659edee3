#include "common/base/network_namespace.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/stat.h>

#include "common/base/file.h"

namespace dyad {
namespace {

constexpr const char* current_namespace_path = "/proc/thread-self/ns/net";

bool is_current_namespace(const std::string& path) {
  struct stat target{};
  struct stat current{};
  return path.empty() ||
         (::stat(path.c_str(), &target) == 0 && ::stat(current_namespace_path, &current) == 0 &&
          target.st_dev == current.st_dev && target.st_ino == current.st_ino);
}

}  // namespace

Status enter_network_namespace(const std::string& path) {
  if (is_current_namespace(path)) {
    return {};
  }
  ASSIGN_OR_RETURN(const FileDescriptor target, open_file(path, O_RDONLY));
  return ::setns(target.get(), CLONE_NEWNET) == 0
             ? Status()
             : make_errno_error("cannot enter network namespace " + path);
}

Status run_in_network_namespace(const std::string& path, absl::FunctionRef<Status()> action) {
  if (is_current_namespace(path)) {
    return action();
  }
  ASSIGN_OR_RETURN(const FileDescriptor origin, open_file(current_namespace_path, O_RDONLY));
  RETURN_IF_ERROR(enter_network_namespace(path));
  Status status = action();
  if (::setns(origin.get(), CLONE_NEWNET) != 0) {
    return make_errno_error("cannot leave network namespace " + path);
  }
  return status;
}

}  // namespace dyad
