// The bundle holds only replies to GET requests, which a read-only token may make and which never
// contain a secret. It reads no local file but the connection profile.
#include <absl/time/clock.h>
#include <sys/stat.h>

#include "admin/cli/controller_clients.h"
#include "admin/cli/monitoring_commands.h"
#include "common/base/file.h"
#include "common/base/version.h"

namespace dyad::cli {
namespace {

constexpr int bundle_format_version = 1;

// Appends each failure to `errors`.
Json collect_documents(ControllerClients& clients, Slot slot, Json& errors) {
  Json documents = Json::object();
  for (const std::string name :
       {"status", "hosts", "events", "audit", "statistics", "timeline", "log"}) {
    StatusOr<Json> document = clients.query_controller(slot, "/v1/" + name);
    if (document.ok()) {
      documents[name] = *std::move(document);
      continue;
    }
    errors.push_back(get_message(document.status()));
    if (documents.empty()) {
      break;  // Each further query would wait for its timeout too.
    }
  }
  return documents;
}

std::string format_summary(const Json& summary) {
  std::string text = fmt::format("Wrote {}.\n", format_member(summary, "file"));
  for (const Json& error : summary.at("errors")) {
    text += fmt::format("Not included: {}\n", error.get<std::string>());
  }
  return text;
}

Status write_bundle(ArraySession& session, const std::string& path) {
  if (struct stat attributes{}; ::lstat(path.c_str(), &attributes) == 0) {
    return make_error(StatusCode::kAlreadyExists, "{} already exists", path);
  }
  ASSIGN_OR_RETURN(auto clients, ControllerClients::create(session.client.get_profile()));
  RETURN_IF_ERROR(session.client.get_document("/v1/ping").status());
  Json bundle{{"format_version", bundle_format_version},
              {"time_ms", absl::ToUnixMillis(absl::Now())},
              {"client_version", get_firmware_version()}};
  Json errors = Json::array();
  for (const Slot slot : all_slots) {
    bundle["controllers"][to_string(slot)] = collect_documents(clients, slot, errors);
  }
  bundle["errors"] = errors;
  RETURN_IF_ERROR(write_file_atomically(path, bundle.dump(1) + "\n"));
  return session.print_result(Json{{"file", path}, {"errors", errors}}, format_summary);
}

}  // namespace

void add_support_bundle_command(const Command& program) {
  const Command command = program.add_subcommand(
      "support-bundle", "Save both controllers' state, events and logs, without secrets");
  const std::string& path = command.add_argument("FILE", "The JSON file to create");
  set_array_action(command, [&](ArraySession& session) { return write_bundle(session, path); });
}

}  // namespace dyad::cli
