#include "lab/scenario/restore_probe.h"

#include "common/base/file_tree.h"

namespace dyad::scenario {

StatusOr<std::vector<CommandLine>> prepare_restore_probe(const std::string& lab_directory,
                                                         const std::string& output_directory) {
  const std::string name = "restore-probe";
  const std::string nqn = "nqn.2025-01.example.dyad:" + name;
  ASSIGN_OR_RETURN(const std::string directory, create_unique_directory(output_directory));
  for (const char* mode : {"write", "read"}) {
    RETURN_IF_ERROR(write_file(fmt::format("{}/{}.fio", directory, mode),
                               fmt::format("[{0}]\nrw={0}\nbs=64k\nfilename={1}\n", mode, name)));
  }
  const auto build_command = [&](CommandLine arguments) {
    arguments.insert(arguments.begin(), {get_program_path("dyad"), "--array", lab_directory});
    return arguments;
  };
  const auto build_job = [&](const char* mode, const char* history_name) {
    return CommandLine{get_program_path("dyad-host"), "--array=" + lab_directory,
                       "--host-nqn=" + nqn, fmt::format("--history={}/{}", directory, history_name),
                       fmt::format("{}/{}.fio", directory, mode)};
  };
  return std::vector{
      build_command({"volume", "create", name, "--size=2MiB"}),
      build_command({"host", "add", name, "--nqn", nqn}),
      build_command({"host", "map", name, name}),
      build_job("write", "saved"),
      build_command({"snapshot", "create", name, name}),
      build_job("write", "discarded"),
      build_command({"snapshot", "restore", name, "--force"}),
      build_job("read", "restored"),
      CommandLine{get_program_path("dyad"), "check", directory + "/saved", directory + "/restored"},
      build_command({"host", "remove", name, "--force"}),
      build_command({"volume", "delete", name, "--force", "--now"})};
}

}  // namespace dyad::scenario
