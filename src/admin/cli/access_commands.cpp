#include <absl/strings/escaping.h>
#include <unistd.h>

#include "admin/cli/administration_commands.h"
#include "admin/cli/array_session.h"
#include "admin/cli/member_table.h"
#include "admin/provision/secret_files.h"
#include "common/base/file.h"
#include "common/base/units.h"
#include "common/config/access_edits.h"
#include "common/config/certificates.h"
#include "common/config/credentials.h"
#include "common/config/field_checks.h"
#include "common/config/names.h"
#include "common/config/node_config.h"
#include "common/config/secret_watcher.h"

namespace dyad::cli {
namespace {

std::string format_token_hash(const std::string& token) {
  return absl::BytesToHexString(hash_token(token));
}

std::string format_tokens(const Json& list) {
  Json tokens = list.at("tokens");
  for (Json& token : tokens) {
    const std::string expiry = token.contains("expires") ? format_member(token, "expires") : "";
    token["expires"] = expiry + (token.value("expired", false) ? " (expired)" : "");
  }
  return format_member_table(tokens, {{"NAME", "name"}, {"ROLE", "role"}, {"EXPIRES", "expires"}});
}

// It has the fields of release 1.3.0 where those suffice.
StatusOr<Json> build_token_fields(const std::string& role_name, bool is_read_only,
                                  const std::string& lifetime_text) {
  Role role = is_read_only ? Role::read_only : Role::admin;
  if (!role_name.empty()) {
    ASSIGN_OR_RETURN(role, parse_role(role_name));
  }
  if (is_read_only && role != Role::read_only) {
    return make_input_error("--read-only contradicts --role {}", role_name);
  }
  Json fields = role == Role::provisioner ? Json{{"role", to_string(role)}}
                                          : Json{{"read_only", role == Role::read_only}};
  if (lifetime_text != "never") {
    const StatusOr<Duration> lifetime = parse_duration(lifetime_text);
    RETURN_IF_ERROR(add_context("--expires", lifetime.status()));
    fields["lifetime_seconds"] = std::chrono::ceil<std::chrono::seconds>(*lifetime).count();
  }
  return fields;
}

void add_create_token_command(const Command& parent) {
  const Command command = parent.add_subcommand("create", "Create a token, and write it to a file");
  const std::string& name = command.add_argument("NAME", "The token's name in the audit log");
  const std::string& output =
      command.add_option("--output", "A new file for the token. The default is NAME.token");
  const std::string& role =
      command.add_option("--role", "read-only, provisioner or admin, which is the default");
  const bool& is_read_only = command.add_flag("--read-only", "The same as --role read-only");
  const std::string& lifetime =
      command.add_option("--expires", "The token's lifetime, such as 90d", "never");
  set_array_action(command, [&](ArraySession& session) -> Status {
    RETURN_IF_ERROR(validate_name("token", name));
    ASSIGN_OR_RETURN(Json fields, build_token_fields(role, is_read_only, lifetime));
    const std::string path = output.empty() ? name + ".token" : output;
    ASSIGN_OR_RETURN(const std::string token, generate_secret_file(path));
    fields["name"] = name;
    fields["secret_sha256"] = format_token_hash(token);
    StatusOr<Json> result = session.post_change("/v1/tokens", fields);
    if (!result.ok() && !absl::IsUnknown(result.status())) {
      ::unlink(path.c_str());
    }
    RETURN_IF_ERROR(result.status());
    (*result)["token_file"] = path;
    return session.print_result(result, [&](const Json& list) {
      return format_tokens(list) +
             (output.empty() ? fmt::format("\n{} has the token.\n", path) : "");
    });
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

// Makes the profile trust exactly the certificates of `reply`.
Status save_certificates(const ArraySession& session, const StatusOr<Json>& reply) {
  RETURN_IF_ERROR(reply.status());
  const std::string& path = session.client.get_profile().certificate_file;
  const std::string staged_pem = format_member(*reply, "staged");
  const Json imported = reply->value("imported", Json());
  const std::string chain_pem = imported.is_null() ? "" : format_member(imported, "chain");
  RETURN_IF_ERROR(
      write_file_atomically(path, format_member(*reply, "current") + staged_pem + chain_pem, 0644));
  return session.print_result(reply, [&](const Json&) {
    const std::string import_text =
        imported.is_null()
            ? ""
            : fmt::format("The array presents '{}', which is valid until {}.\n",
                          format_member(imported, "subject"), format_member(imported, "expires"));
    return import_text +
           (staged_pem.empty()
                ? fmt::format("{} has the array's current certificate.\n", path)
                : fmt::format("{} has the current and the staged certificate. Give it to every "
                              "client, then run 'dyad certificate commit'.\n",
                              path));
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

// The array gets PEM, and no part of the files besides the certificates and the key.
Status import_certificate(ArraySession& session, const std::string& chain_path,
                          const std::string& key_path) {
  ASSIGN_OR_RETURN(const std::string chain_contents, read_file(chain_path, mib));
  const StatusOr<CertificateChain> chain = parse_certificates(chain_contents);
  RETURN_IF_ERROR(add_context("CHAIN " + chain_path, chain.status()));
  ASSIGN_OR_RETURN(const std::string key_contents, read_private_file(key_path, mib));
  const StatusOr<PrivateKey> key = parse_private_key(key_contents);
  RETURN_IF_ERROR(add_context("KEY " + key_path, key.status()));
  return save_certificates(
      session, session.post_change("/v1/certificate/imported", {{"chain", format_pem(*chain)},
                                                                {"secret_key", format_pem(*key)}}));
}

void add_import_commands(const Command& parent) {
  const Command command =
      parent.add_subcommand("import", "Present your own certificate to browsers and other clients");
  const std::string& chain_path =
      command.add_argument("CHAIN", "The server's certificate, followed by its issuers");
  const std::string& key_path = command.add_argument("KEY", "Its private key, not encrypted");
  set_array_action(command, [&](ArraySession& session) {
    return import_certificate(session, chain_path, key_path);
  });
  set_array_action(parent.add_subcommand("remove", "Remove the imported certificate and its key"),
                   [](ArraySession& session) {
                     return save_certificates(
                         session, session.client.send_change("DELETE", "/v1/certificate/imported"));
                   });
}

void add_certificate_commands(const Command& program) {
  const Command parent = program.add_subcommand("certificate", "Replace the API's TLS certificate");
  add_import_commands(parent);
  set_array_action(parent.add_subcommand("stage", "Generate the next certificate, and trust it"),
                   stage_certificate);
  set_array_action(parent.add_subcommand("fetch", "Trust the current and the staged certificate"),
                   fetch_certificates);
  set_array_action(parent.add_subcommand("commit", "Present the staged certificate to clients"),
                   commit_certificate);
}

}  // namespace

void add_access_commands(const Command& program) {
  add_token_commands(program);
  add_certificate_commands(program);
  add_audit_command(program);
}

}  // namespace dyad::cli
