#include "admin/cli/declaration_commands.h"

#include "admin/cli/array_session.h"
#include "admin/cli/inventory_selection.h"
#include "admin/fleet/fleet_client.h"
#include "common/base/file.h"
#include "common/declaration/declaration_file.h"
#include "common/declaration/declaration_json.h"

namespace dyad::cli {
namespace {

constexpr const char* configuration_path = "/v1/configuration";

// The references are those of Command.
struct ApplyArguments {
  explicit ApplyArguments(const Command& command)
      : path(
            command.add_argument("FILE", "A TOML file as 'dyad export' prints it, or - for stdin")),
        is_dry_run(command.add_flag("--dry-run", "Print the plan, and change nothing")),
        should_prune(command.add_flag("--prune", "Also unmap and delete what the file lacks")),
        force(command.add_flag("--force",
                               "Even if a connected host loses access, or a recently "
                               "released LUN or NSID is reused")) {}

  const std::string& path;
  const bool& is_dry_run;
  const bool& should_prune;
  const bool& force;
};

// Returns the request's body.
StatusOr<std::string> load_declaration(const std::string& path) {
  const std::string file_path = path == "-" ? "/dev/stdin" : path;
  ASSIGN_OR_RETURN(const std::string text, read_file(file_path, max_declaration_bytes));
  ASSIGN_OR_RETURN(const Declaration declaration, parse_declaration(text, file_path));
  return encode_declaration(declaration);
}

StatusOr<Json> explain_missing_route(StatusOr<Json> reply) {
  return get_message(reply.status()).starts_with("no route for")
             ? absl::FailedPreconditionError("the array needs firmware 2.0.0 or later")
             : std::move(reply);
}

StatusOr<Json> send_declaration(api::Client& client, const ApplyArguments& arguments,
                                std::string_view body, bool is_dry_run) {
  const std::string path = fmt::format("{}?dry_run={}&prune={}&force={}", configuration_path,
                                       is_dry_run, arguments.should_prune, arguments.force);
  return explain_missing_route(client.send_change("POST", path, body));
}

std::string format_changes(const Json& changes, std::string_view prefix) {
  std::string text;
  for (const Json& change : changes) {
    const std::string detail = format_member(change, "detail");
    text += fmt::format("{}{} {} {}{}{}\n", prefix, format_member(change, "action"),
                        format_member(change, "kind"), format_member(change, "name"),
                        detail.empty() ? "" : ": ", detail);
  }
  return text;
}

std::string summarize_outcome(const Json& reply) {
  const std::string outcome = format_member(reply, "outcome");
  if (outcome == "unchanged") {
    return "No changes.";
  }
  if (outcome == "repeated") {
    return "Applied, by an attempt whose reply was lost.";
  }
  return fmt::format("{} change(s) {}.", reply.at("changes").size(), outcome);
}

std::string format_plan(const Json& reply, const std::string& prefix) {
  return format_changes(reply.at("changes"), prefix) +
         format_changes(reply.at("prunable"), prefix + "only with --prune: ") + prefix +
         summarize_outcome(reply) + "\n";
}

Status print_export(ArraySession& session) {
  ASSIGN_OR_RETURN(const Json document,
                   explain_missing_route(session.client.get_document(configuration_path)));
  ASSIGN_OR_RETURN(const Declaration declaration, decode_declaration(document.dump()));
  RETURN_IF_ERROR(
      session.print_result(document, [&](const Json&) { return format_declaration(declaration); }));
  // --prune would delete what a truncated file lacks.
  return std::fflush(stdout) == 0 && std::ferror(stdout) == 0
             ? Status()
             : make_errno_error("cannot write the export");
}

// Returns each array's reply with its name. A failure has the outcome "failed" and an "error".
Json send_to_fleet(fleet::FleetClient& fleet, const ApplyArguments& arguments,
                   std::string_view body, bool is_dry_run) {
  Json::array_t replies(fleet.get_inventory().size());
  fleet.visit_arrays([&](size_t index) {
    const StatusOr<api::Client*> client = fleet.get_client(index);
    const StatusOr<Json> reply =
        client.ok() ? send_declaration(**client, arguments, body, is_dry_run) : client.status();
    replies[index] = reply.ok() && reply->is_object()
                         ? *reply
                         : Json{{"outcome", "failed"}, {"error", get_message(reply.status())}};
    replies[index]["name"] = fleet.get_inventory()[index].name;
  });
  return replies;
}

size_t count_failures(const Json& replies) {
  return std::count_if(replies.begin(), replies.end(),
                       [](const Json& reply) { return reply.contains("error"); });
}

Status apply_to_fleet(fleet::FleetClient& fleet, const ApplyArguments& arguments,
                      bool as_json) try {
  ASSIGN_OR_RETURN(const std::string body, load_declaration(arguments.path));
  Json replies = send_to_fleet(fleet, arguments, body, /*is_dry_run=*/true);
  const bool should_apply = !arguments.is_dry_run && count_failures(replies) == 0;
  if (should_apply) {
    replies = send_to_fleet(fleet, arguments, body, /*is_dry_run=*/false);
  }
  std::string text;
  for (const Json& reply : replies) {
    const std::string prefix = format_member(reply, "name") + ": ";
    text += reply.contains("error") ? prefix + "failed: " + format_member(reply, "error") + "\n"
                                    : format_plan(reply, prefix);
  }
  const Json document{{"arrays", replies}};
  fmt::print("{}",
             as_json ? document.dump(2, ' ', false, Json::error_handler_t::replace) + "\n" : text);
  if (const size_t failure_count = count_failures(replies); failure_count > 0) {
    return make_error(StatusCode::kFailedPrecondition, "{} array(s) failed, {}", failure_count,
                      should_apply ? "and the others have the file: correct that, and rerun"
                                   : "so none was changed: correct that, or use --exclude");
  }
  return {};
} catch (const Json::exception& error) {
  return make_error(StatusCode::kInternal, "an array sent an unexpected plan: {}", error.what());
}

}  // namespace

void add_declaration_commands(const Command& program) {
  set_array_action(
      program.add_subcommand("export", "Print the volumes, hosts, mappings and schedules as TOML"),
      print_export);
  const Command apply =
      program.add_subcommand("apply", "Make the array match a configuration file");
  set_array_action(apply, [arguments = ApplyArguments(apply)](ArraySession& session) -> Status {
    ASSIGN_OR_RETURN(const std::string body, load_declaration(arguments.path));
    return session.print_result(
        send_declaration(session.client, arguments, body, arguments.is_dry_run),
        [](const Json& reply) { return format_plan(reply, ""); });
  });
}

void set_fleet_apply_action(const Command& command, const std::string& inventory_path) {
  const ApplyArguments arguments(command);
  const InventorySelection selection(command, inventory_path);
  command.set_action([arguments, selection](const GlobalOptions& global) -> Status {
    ASSIGN_OR_RETURN(fleet::Inventory inventory, selection.load_arrays());
    fleet::FleetClient fleet(std::move(inventory));
    return apply_to_fleet(fleet, arguments, global.json);
  });
}

}  // namespace dyad::cli
