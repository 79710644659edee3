// Declares the commands of `dyad`. Only command.cpp includes CLI11, which compiles slowly.
//
//   const Command command = parent.add_subcommand("down", "Stop a lab");
//   const std::string& directory = command.add_argument("DIR", "The lab directory");
//   command.set_action([&directory](const GlobalOptions&) { return stop_lab(directory); });
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "common/base/status.h"

namespace CLI {
class App;
}

namespace dyad::cli {

// The options that are accepted before or after any subcommand.
struct GlobalOptions {
  std::string array;  // For load_profile, which reads DYAD_ARRAY if this is empty.
  bool json = false;
};

// A handle to the program or a subcommand. The references that it returns stay valid until the
// action has finished, and hold the parsed values when it starts.
class Command {
 public:
  struct Storage;
  using Action = std::function<Status(const GlobalOptions&)>;

  Command(CLI::App& app, Storage& storage) : app_(&app), storage_(&storage) {}

  Command add_subcommand(const std::string& name, const std::string& description) const;

  // A required value: positional if `name` is like "DIR", an option if it is like "--size".
  const std::string& add_argument(const std::string& name, const std::string& description) const;
  const std::string& add_option(const std::string& name, const std::string& description,
                                const std::string& default_value = "") const;
  // The remaining positional values, or an option that can be repeated.
  const std::vector<std::string>& add_list(const std::string& name, const std::string& description,
                                           bool required = false) const;
  const bool& add_flag(const std::string& name, const std::string& description) const;

  // A command without an action requires a subcommand.
  void set_action(Action action) const;

 private:
  CLI::App* app_;
  Storage* storage_;
};

// Runs the command that the arguments name. Returns the exit code: 0, 1 if its action fails, or 2
// for invalid usage. An error is printed to standard error.
int run_command_line(int argc, const char* const* argv, void (*add_commands)(const Command&));

}  // namespace dyad::cli
