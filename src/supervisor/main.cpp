// dyad-supervisor: the boot loader and watchdog of one controller.
#include <CLI/CLI.hpp>

#include "common/base/crash_policy.h"
#include "common/base/log_relay.h"
#include "common/base/version.h"
#include "common/boot/firmware_directory.h"
#include "common/boot/supervisor_link.h"
#include "common/config/node_config.h"
#include "supervisor/supervisor.h"

namespace dyad::supervisor {
namespace {

// Returns the exit code.
StatusOr<int> run_command(const std::string& config_path, const std::string& factory_image_path) {
  close_bundled_libraries();
  ASSIGN_OR_RETURN(const ControllerConfig config, load_controller_config(config_path));
  if (config.firmware_directory.empty() || config.trusted_key_files.empty()) {
    return make_input_error("{} must set firmware_directory and trusted_key_files", config_path);
  }
  if (!factory_image_path.empty()) {
    RETURN_IF_ERROR(install_factory_image(config.firmware_directory, factory_image_path,
                                          config.trusted_key_files));
    return EXIT_SUCCESS;
  }
  apply_crash_policy();
  RETURN_IF_ERROR(start_log_relay());
  return run_supervisor({.firmware_directory = config.firmware_directory,
                         .trusted_key_paths = config.trusted_key_files,
                         .program_arguments = {"--config", config_path}});
}

}  // namespace
}  // namespace dyad::supervisor

int main(int argc, char** argv) {
  std::string config_path;
  std::string factory_image_path;
  CLI::App app("Verifies, boots and watches one Dyad controller.", "dyad-supervisor");
  app.set_version_flag("--version", std::string(dyad::get_firmware_version()));
  app.add_option("--config", config_path, "The controller's configuration file")->required();
  app.add_option("--install", factory_image_path,
                 "Install this image into an empty firmware directory, and exit");
  CLI11_PARSE(app, argc, argv);

  const auto exit_code = dyad::supervisor::run_command(config_path, factory_image_path);
  if (!exit_code.ok()) {
    fmt::print(stderr, "dyad-supervisor: {}\n", dyad::get_message(exit_code.status()));
  }
  return exit_code.value_or(EXIT_FAILURE);
}
