#include "admin/cli/array_commands.h"
#include "admin/cli/array_session.h"

namespace dyad::cli {
namespace {

void add_pool_set_command(const Command& parent) {
  const Command command = parent.add_subcommand("set", "Change its settings, and print them");
  const std::string& overcommit = command.add_option(
      "--overcommit", "on or off: whether the volumes' sizes may exceed the usable capacity");
  set_array_action(command, [&](ArraySession& session) -> Status {
    if (!overcommit.empty() && overcommit != "on" && overcommit != "off") {
      return make_input_error("--overcommit: expected on or off, not '{}'", overcommit);
    }
    return session.print_result(
        overcommit.empty() ? session.client.get_document("/v1/pool")
                           : session.post_change("/v1/pool", {{"overcommit", overcommit == "on"}}),
        [](const Json& pool) { return fmt::format("pool: {}\n", summarize_pool(pool)); });
  });
}

}  // namespace

std::string summarize_pool(const Json& pool) {
  return fmt::format(
      "{} used and {} provisioned of {} usable, overcommitment {}, tolerates {} drive failures",
      format_size_member(pool, "used_bytes"), format_size_member(pool, "provisioned_bytes"),
      format_size_member(pool, "usable_bytes"), pool.at("overcommit") == true ? "on" : "off",
      format_member(pool, "tolerated_drive_failures"));
}

void add_pool_commands(const Command& program) {
  add_pool_set_command(program.add_subcommand("pool", "Manage the capacity of format level 4"));
}

}  // namespace dyad::cli
