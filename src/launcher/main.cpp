// dyad-firmware: the program of a firmware image. It contains dyad-controller and the shared
// libraries whose ABI changes between releases of the distribution, which a stored image outlives.
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>
#include <string_view>

#include "common/boot/memory_file.h"

// The program and then its libraries, each after its size in 8 bytes. A size of 0 ends the list.
extern "C" const char dyad_bundled_files[];

namespace dyad {
namespace {

[[noreturn]] void exit_with_errno(const char* message) {
  std::perror(message);
  ::_exit(EXIT_FAILURE);
}

std::string_view take_file(const char*& position) {
  uint64_t size_bytes = 0;
  std::memcpy(&size_bytes, position, sizeof(size_bytes));
  const std::string_view contents(position + sizeof(size_bytes), size_bytes);
  position += sizeof(size_bytes) + size_bytes;
  return contents;
}

int copy_to_memory_file(const char* name, unsigned flags, std::string_view contents) {
  const int descriptor = create_executable_memory_file(name, flags);
  if (descriptor < 0 ||
      ::write(descriptor, contents.data(), contents.size()) != std::ssize(contents)) {
    exit_with_errno("dyad-firmware: cannot copy a bundled file to a memory file");
  }
  return descriptor;
}

[[noreturn]] void execute_controller(char** arguments) {
  const char* position = dyad_bundled_files;
  const int program = copy_to_memory_file("dyad-controller", MFD_CLOEXEC, take_file(position));
  // The dynamic linker does not search for a library whose soname a preloaded one has.
  const char* inherited_paths = std::getenv("LD_PRELOAD");
  std::string paths = inherited_paths != nullptr ? inherited_paths : "";
  for (auto library = take_file(position); !library.empty(); library = take_file(position)) {
    const int descriptor = copy_to_memory_file("dyad-library", /*flags=*/0, library);
    paths.append(":").append(bundled_library_prefix).append(std::to_string(descriptor));
  }
  ::setenv("LD_PRELOAD", paths.c_str(), /*replace=*/1);
  ::fexecve(program, arguments, environ);
  exit_with_errno("dyad-firmware: cannot execute dyad-controller");
}

}  // namespace
}  // namespace dyad

int main(int /*argc*/, char** argv) { dyad::execute_controller(argv); }
