// dyad-firmware: the program of a firmware image. It contains the programs of all components, and
// the shared libraries whose ABI changes between releases of the distribution, which a stored image
// outlives. It executes the program that component_variable names, or else dyad-controller.
#include <unistd.h>

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>
#include <string_view>
#include <vector>

#include "common/boot/environment.h"
#include "common/boot/memory_file.h"

// The programs and then the libraries. Each follows the names of the programs that use it, as a C
// string like "<dyad-portals><dyad-enclosure>", and its size in 8 bytes. "" ends the list.
extern "C" const char dyad_bundled_files[];

namespace dyad {
namespace {

[[noreturn]] void exit_with_errno(const char* message) {
  std::perror(message);
  ::_exit(EXIT_FAILURE);
}

// Returns the program and then its libraries, or nothing if there is no such program.
std::vector<std::string_view> list_files(const std::string& program_name) {
  std::vector<std::string_view> files;
  for (const char* position = dyad_bundled_files; *position != '\0';) {
    const std::string_view user_names(position);
    position += user_names.size() + 1;
    uint64_t size_bytes = 0;
    std::memcpy(&size_bytes, position, sizeof(size_bytes));
    position += sizeof(size_bytes);
    if (user_names.find("<" + program_name + ">") != std::string_view::npos) {
      files.emplace_back(position, size_bytes);
    }
    position += size_bytes;
  }
  return files;
}

int copy_to_memory_file(const char* name, unsigned flags, std::string_view contents) {
  const int descriptor = create_executable_memory_file(name, flags);
  if (descriptor < 0 ||
      ::write(descriptor, contents.data(), contents.size()) != std::ssize(contents)) {
    exit_with_errno("dyad-firmware: cannot copy a bundled file to a memory file");
  }
  return descriptor;
}

[[noreturn]] void execute_program(char** arguments) {
  const char* component = std::getenv(component_variable);
  const std::string name = component != nullptr ? component : controller_program_name;
  const std::vector<std::string_view> files = list_files(name);
  if (files.empty()) {
    errno = ENOENT;
    exit_with_errno(("dyad-firmware: cannot execute " + name).c_str());
  }
  const int program = copy_to_memory_file(name.c_str(), MFD_CLOEXEC, files.front());
  // The dynamic linker does not search for a library whose soname a preloaded one has.
  const char* inherited_paths = std::getenv("LD_PRELOAD");
  std::string paths = inherited_paths != nullptr ? inherited_paths : "";
  for (size_t index = 1; index < files.size(); ++index) {
    const int descriptor = copy_to_memory_file("dyad-library", /*flags=*/0, files[index]);
    paths.append(":").append(bundled_library_prefix).append(std::to_string(descriptor));
  }
  ::setenv("LD_PRELOAD", paths.c_str(), /*replace=*/1);
  ::setenv(bundle_variable, "1", /*replace=*/1);
  ::fexecve(program, arguments, environ);
  exit_with_errno(("dyad-firmware: cannot execute " + name).c_str());
}

}  // namespace
}  // namespace dyad

int main(int /*argc*/, char** argv) { dyad::execute_program(argv); }
