#include "admin/cli/command.h"

#include <CLI/CLI.hpp>
#include <deque>
#include <map>

#include "common/base/version.h"

namespace dyad::cli {

// A deque keeps references to its elements valid as it grows.
struct Command::Storage {
  std::deque<std::string> strings;
  std::deque<std::vector<std::string>> lists;
  std::deque<bool> flags;
  std::map<const CLI::App*, Action> actions;
};

namespace {

constexpr int failure_exit_code = 1;
constexpr int usage_exit_code = 2;

// An empty value, as from an unset shell variable, must not select an option's default.
std::string check_not_empty(const std::string& value) {
  return value.empty() ? "the value is empty" : "";
}

const CLI::App& find_selected_command(const CLI::App& app) {
  const std::vector<CLI::App*> subcommands = app.get_subcommands();
  return subcommands.empty() ? app : find_selected_command(*subcommands.front());
}

// Returns a text such as "dyad volume create".
std::string get_full_name(const CLI::App& command) {
  const CLI::App* parent = command.get_parent();
  return parent == nullptr ? command.get_name() : get_full_name(*parent) + " " + command.get_name();
}

int report_usage_error(const CLI::App& app, std::string_view cause) {
  fmt::print(stderr, "dyad: {}\nRun '{} --help' for usage.\n", cause,
             get_full_name(find_selected_command(app)));
  return usage_exit_code;
}

}  // namespace

Command Command::add_subcommand(const std::string& name, const std::string& description) const {
  CLI::App* subcommand = app_->add_subcommand(name, description);
  subcommand->footer("--array and --json are accepted here too: see 'dyad --help'.");
  return {*subcommand, *storage_};
}

const std::string& Command::add_argument(const std::string& name,
                                         const std::string& description) const {
  std::string& value = storage_->strings.emplace_back();
  app_->add_option(name, value, description)->required();
  return value;
}

const std::string& Command::add_option(const std::string& name, const std::string& description,
                                       const std::string& default_value) const {
  std::string& value = storage_->strings.emplace_back(default_value);
  app_->add_option(name, value, description)->default_str(default_value)->check(check_not_empty);
  return value;
}

const std::vector<std::string>& Command::add_list(const std::string& name,
                                                  const std::string& description,
                                                  bool required) const {
  std::vector<std::string>& values = storage_->lists.emplace_back();
  CLI::Option* option = app_->add_option(name, values, description)->required(required);
  // Otherwise a repeated option would also take the positional values that follow it.
  option->allow_extra_args(option->get_positional());
  return values;
}

const bool& Command::add_flag(const std::string& name, const std::string& description) const {
  bool& value = storage_->flags.emplace_back(false);
  app_->add_flag(name, value, description);
  return value;
}

void Command::set_action(Action action) const { storage_->actions[app_] = std::move(action); }

int run_command_line(int argc, const char* const* argv, void (*add_commands)(const Command&)) {
  GlobalOptions options;
  Command::Storage storage;
  CLI::App app("Manages Dyad dual-controller storage arrays.", "dyad");
  app.fallthrough()->require_subcommand(0, 1);  // Subcommands inherit both.
  app.set_version_flag("--version", fmt::format("dyad {}", get_firmware_version()));
  app.add_option("--array", options.array,
                 "A lab directory or a connection profile (default: $DYAD_ARRAY)")
      ->check(check_not_empty);
  app.add_flag("--json", options.json, "Print the result as JSON");
  add_commands(Command(app, storage));
  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& request) {
    return app.exit(request);
  } catch (const CLI::Error& error) {
    const std::vector<std::string> extras = app.remaining(/*recurse=*/true);
    return report_usage_error(
        app, extras.empty() ? error.what() : fmt::format("unexpected argument '{}'", extras[0]));
  }

  const auto action = storage.actions.find(&find_selected_command(app));
  if (action == storage.actions.end()) {
    fmt::print(stderr, "dyad: a subcommand is required\n\n{}", app.help());
    return usage_exit_code;
  }
  Status status = action->second(options);
  if (std::fflush(stdout) != 0 || std::ferror(stdout) != 0) {
    status.Update(absl::InternalError("cannot write to standard output"));
  }
  if (status.ok()) {
    return 0;
  }
  fmt::print(stderr, "dyad: {}\n", get_message(status));
  return absl::IsInvalidArgument(status) ? usage_exit_code : failure_exit_code;
}

}  // namespace dyad::cli
