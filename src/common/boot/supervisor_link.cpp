#include "common/boot/supervisor_link.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cstdlib>

#include "common/boot/environment.h"
#include "common/boot/firmware_directory.h"
#include "common/boot/memory_file.h"

namespace dyad::supervisor {
namespace {

StatusOr<int> get_progress_descriptor() {
  const std::string text(absl::NullSafeStringView(std::getenv(progress_descriptor_variable)));
  if (int descriptor = -1; absl::SimpleAtoi(text, &descriptor)) {
    return descriptor;
  }
  return make_input_error("{}={} is not a file descriptor", progress_descriptor_variable, text);
}

StatusOr<wire::BootState> receive_boot_state(int flags) {
  ASSIGN_OR_RETURN(const int descriptor, get_progress_descriptor());
  std::string message(max_boot_state_bytes, '\0');
  const ssize_t byte_count =
      ::recv(descriptor, message.data(), message.size(), MSG_DONTWAIT | flags);
  if (byte_count < 0) {
    return make_errno_error("cannot receive the boot state from the supervisor");
  }
  message.resize(byte_count);
  wire::BootState state;
  if (!state.ParseFromString(message) || state.primary().id().empty()) {
    return make_input_error("the supervisor sent an invalid boot state");
  }
  return state;
}

}  // namespace

bool is_supervised() { return std::getenv(progress_descriptor_variable) != nullptr; }

std::optional<wire::BootState> peek_boot_state() {
  StatusOr<wire::BootState> state = receive_boot_state(MSG_PEEK);
  return state.ok() ? std::optional(*std::move(state)) : std::nullopt;
}

void close_bundled_libraries() {
  std::vector<std::string> other_paths;
  const absl::string_view paths = absl::NullSafeStringView(std::getenv("LD_PRELOAD"));
  for (const absl::string_view path : absl::StrSplit(paths, ':', absl::SkipEmpty())) {
    absl::string_view number = path;
    if (int descriptor = -1; absl::ConsumePrefix(&number, bundled_library_prefix) &&
                             absl::SimpleAtoi(number, &descriptor)) {
      ::close(descriptor);
    } else {
      other_paths.emplace_back(path);
    }
  }
  ::setenv("LD_PRELOAD", absl::StrJoin(other_paths, ":").c_str(), /*replace=*/1);
}

StatusOr<SupervisorLink> SupervisorLink::open(const char* program_name) {
  SupervisorLink link;
  ASSIGN_OR_RETURN(link.boot_state_, receive_boot_state(/*flags=*/0));
  link.socket_ = FileDescriptor(*get_progress_descriptor());
  ::fcntl(link.socket_.get(), F_SETFD, FD_CLOEXEC);
  ::prctl(PR_SET_NAME, program_name);
  return link;
}

void SupervisorLink::report_progress(Progress progress) const {
  // A full socket means that the supervisor is stopped, and has reports to read when it resumes.
  ::send(socket_.get(), &progress, sizeof(progress), MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace dyad::supervisor
