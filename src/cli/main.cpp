#include "cli/command.h"

namespace dyad::cli {
namespace {

void add_commands([[maybe_unused]] const Command& program) {
  // Commands that operate an array.

  // Commands that test one.
}

}  // namespace
}  // namespace dyad::cli

int main(int argc, char** argv) {
  return dyad::cli::run_command_line(argc, argv, dyad::cli::add_commands);
}
