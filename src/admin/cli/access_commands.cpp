#include <absl/strings/escaping.h>
#include <unistd.h>

#include "admin/cli/administration_commands.h"
#include "admin/cli/array_session.h"
#include "admin/cli/member_table.h"
#include "admin/provision/secret_files.h"
#include "common/base/file.h"
#include "common/config/credentials.h"
#include "common/config/names.h"
#include "common/config/secret_watcher.h"

namespace dyad::cli {
namespace {

std::string format_token_hash(const std::string& token) {
  return absl::BytesToHexString(hash_token(token));
}

std::string format_tokens(const Json& list) {
  return format_member_table(list.at("tokens"), {{"NAME", "name"}, {"ROLE", "role"}});
}

void add_create_token_command(const Command& parent) {
  const Command command = parent.add_subcommand("create", "Create a token, and write it to a file");
  const std::string& name = command.add_argument("NAME", "The token's name in the audit log");
  const std::string& path = command.add_argument("--output", "A new file for the token");
  const bool& is_read_only = command.add_flag("--read-only", "Permit queries but no changes");
  set_array_action(command, [&](ArraySession& session) -> Status {
    ASSIGN_OR_RETURN(const std::string token, generate_secret_file(path));
    const StatusOr<Json> result = session.post_change(
        "/v1/tokens",
        {{"name", name}, {"read_only", is_read_only}, {"secret_sha256", format_token_hash(token)}});
    if (!result.ok() && !absl::IsUnknown(result.status())) {
      ::unlink(path.c_str());
    }
    return session.print_result(result, format_tokens);
  });
}

// The new token is durable before the array learns it, and replaces the profile's only once it
// works. So an interrupted rotation loses nothing, and repeating the command completes it.
Status rotate_own_token(ArraySession& session) {
  const std::string& token_path = session.client.get_profile().token_file;
  Profile new_profile = session.client.get_profile();
  new_profile.token_file = get_staged_secret_path(token_path);
  ASSIGN_OR_RETURN(const std::string token, load_or_generate_secret(new_profile.token_file));
  ASSIGN_OR_RETURN(api::Client new_client, api::Client::create(new_profile));

  StatusOr<Json> reply = session.client.get_document("/v1/ping");
  if (reply.ok()) {
    const std::string name = reply->value("token", "admin");
    reply = session.post_change(fmt::format("/v1/tokens/{}/rotate", name),
                                {{"secret_sha256", format_token_hash(token)}});
  }
  const StatusOr<Json> tokens = new_client.get_document("/v1/tokens");
  if (!tokens.ok()) {
    return reply.ok() ? tokens.status() : reply.status();
  }
  RETURN_IF_ERROR(rename_file(new_profile.token_file, token_path));
  return session.print_result(tokens, [&](const Json&) {
    return fmt::format("{} has the new token. Copies of the old one are refused.\n", token_path);
  });
}

void add_token_commands(const Command& program) {
  const Command parent = program.add_subcommand("token", "Control who may manage the array");
  add_create_token_command(parent);
  set_array_action(parent.add_subcommand("list", "List the tokens"), [](ArraySession& session) {
    return session.print_result(session.client.get_document("/v1/tokens"), format_tokens);
  });
  set_array_action(parent.add_subcommand("rotate", "Replace the profile's token, and its file"),
                   rotate_own_token);

  const Command revoke = parent.add_subcommand("revoke", "End a token's access");
  const std::string& name = revoke.add_argument("NAME", "The token");
  set_array_action(revoke, [&](ArraySession& session) -> Status {
    RETURN_IF_ERROR(validate_name("token", name));
    return session.print_result(
        session.client.send_change("DELETE", "/v1/tokens/" + name),
        [&](const Json&) { return fmt::format("Revoked token {}.\n", name); });
  });
}

// Makes the profile trust exactly the current and the staged certificate of `reply`.
Status save_certificates(const ArraySession& session, const StatusOr<Json>& reply) {
  RETURN_IF_ERROR(reply.status());
  const std::string& path = session.client.get_profile().certificate_file;
  const std::string staged_pem = format_member(*reply, "staged");
  RETURN_IF_ERROR(write_file_atomically(path, format_member(*reply, "current") + staged_pem, 0644));
  return session.print_result(reply, [&](const Json&) {
    return staged_pem.empty()
               ? fmt::format("{} has the array's current certificate.\n", path)
               : fmt::format(
                     "{} has the current and the staged certificate. Give it to every "
                     "client, then run 'dyad certificate commit'.\n",
                     path);
  });
}

Status fetch_certificates(ArraySession& session) {
  return save_certificates(session, session.client.get_document("/v1/certificate"));
}

Status stage_certificate(ArraySession& session) {
  return save_certificates(session, session.post_change("/v1/certificate/stage"));
}

Status commit_certificate(ArraySession& session) {
  const std::string& path = session.client.get_profile().certificate_file;
  ASSIGN_OR_RETURN(const Json certificates, session.client.get_document("/v1/certificate"));
  ASSIGN_OR_RETURN(const std::string trusted_pems, read_file(path, mib));
  if (trusted_pems.find(format_member(certificates, "staged")) == std::string::npos) {
    return make_error(StatusCode::kFailedPrecondition,
                      "{} lacks the staged certificate: run 'dyad certificate fetch' first", path);
  }
  return save_certificates(session, session.post_change("/v1/certificate/commit"));
}

void add_certificate_commands(const Command& program) {
  const Command parent = program.add_subcommand("certificate", "Rotate the API's TLS certificate");
  set_array_action(parent.add_subcommand("stage", "Generate the next certificate, and trust it"),
                   stage_certificate);
  set_array_action(parent.add_subcommand("fetch", "Trust the current and the staged certificate"),
                   fetch_certificates);
  set_array_action(parent.add_subcommand("commit", "Present the staged certificate to clients"),
                   commit_certificate);
}

std::string format_audit_log(const Json& log) {
  return format_member_table(log.at("entries"), {{"SEQUENCE", "sequence"},
                                                 {"TIME", "time"},
                                                 {"TOKEN", "token"},
                                                 {"CLIENT", "client_address"},
                                                 {"REQUEST", "request"}});
}

}  // namespace

void add_access_commands(const Command& program) {
  add_token_commands(program);
  add_certificate_commands(program);
  const Command audit =
      program.add_subcommand("audit", "List the latest changes and who made them");
  set_array_action(audit, [](ArraySession& session) {
    return session.print_result(session.client.get_document("/v1/audit"), format_audit_log);
  });
}

}  // namespace dyad::cli
