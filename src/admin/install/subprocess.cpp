#include "admin/install/subprocess.h"

#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>

#include <sys/mman.h>
#include "common/base/bytes.h"
#include "common/base/file.h"
#include "common/base/pointer_array.h"

namespace dyad::install {
namespace {

// Returns the read end of a pipe that holds `input`.
StatusOr<FileDescriptor> create_input_pipe(std::string_view input) {
  std::array<int, 2> descriptors{};
  if (::pipe2(descriptors.data(), O_CLOEXEC | O_NONBLOCK) != 0) {
    return make_errno_error("cannot create a pipe");
  }
  FileDescriptor read_end(descriptors[0]);
  const FileDescriptor write_end(descriptors[1]);
  if (::write(write_end.get(), input.data(), input.size()) != std::ssize(input)) {
    return make_input_error("input_bytes={} exceeds the capacity of a pipe", input.size());
  }
  return read_end;
}

Status spawn_and_wait(const std::vector<std::string>& arguments,
                      const StatusOr<FileDescriptor>& input, int output_descriptor) {
  RETURN_IF_ERROR(input.status());
  posix_spawn_file_actions_t actions;
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, input->get(), STDIN_FILENO);
  ::posix_spawn_file_actions_adddup2(&actions, output_descriptor, STDOUT_FILENO);
  pid_t process_id = 0;
  const int error_number = ::posix_spawnp(&process_id, arguments.front().c_str(), &actions, nullptr,
                                          make_pointer_array(arguments).data(), environ);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) {
    return absl::ErrnoToStatus(error_number, "cannot run " + arguments.front());
  }
  int wait_status = 0;
  if (TEMP_FAILURE_RETRY(::waitpid(process_id, &wait_status, 0)) < 0 || wait_status != 0) {
    return make_error(StatusCode::kAborted, "'{}' failed", absl::StrJoin(arguments, " "));
  }
  return {};
}

}  // namespace

Status run_program(const std::vector<std::string>& arguments, std::string_view input) {
  return spawn_and_wait(arguments, create_input_pipe(input), STDERR_FILENO);
}

Status run_program_on_file(const std::vector<std::string>& arguments,
                           const std::string& input_path) {
  return spawn_and_wait(arguments, open_file(input_path, O_RDONLY), STDERR_FILENO);
}

StatusOr<std::string> read_program_output(const std::vector<std::string>& arguments) {
  const FileDescriptor output(::memfd_create("output", MFD_CLOEXEC));
  if (!output.is_open()) {
    return make_errno_error("cannot create a memory file");
  }
  RETURN_IF_ERROR(spawn_and_wait(arguments, create_input_pipe({}), output.get()));
  return read_file(fmt::format("/proc/self/fd/{}", output.get()), 64 * kib);
}

}  // namespace dyad::install
