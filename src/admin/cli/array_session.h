#pragma once

#include <nlohmann/json.hpp>

#include "admin/api_client/client.h"
#include "admin/cli/command.h"

namespace dyad::cli {

using api::Json;

// What a command that operates an array works with.
struct ArraySession {
  StatusOr<Json> post_change(const std::string& path, const Json& body = Json::object());
  // Sends a change for which firmware since 1.3.0 has the field "force".
  StatusOr<Json> send_forcible_change(const std::string& method, const std::string& path,
                                      bool force, const Json& body = Json::object());

  // Prints the document: as JSON with --json, else with `format_text`. Returns its error, if any.
  Status print_result(const StatusOr<Json>& document,
                      absl::FunctionRef<std::string(const Json&)> format_text) const;
  // Prints `text` at once, unless it repeats the previous one or the output is JSON.
  void print_progress(const std::string& text);

  api::Client client;
  bool json_output = false;
  std::string last_progress_text;
};

// Loads the profile of `options.array`, and runs `action`.
Status run_array_action(const GlobalOptions& options,
                        const std::function<Status(ArraySession&)>& action);
// Makes that the command's action.
void set_array_action(const Command& command, std::function<Status(ArraySession&)> action);

// Return a member of `document` as text. Null is empty, and an array is joined with commas.
std::string format_member(const Json& document, const char* key);
std::string format_size_member(const Json& document, const char* key);
// For the reply to a change, if it has the member "deleted" instead of the changed object.
std::string format_later_deletion(const Json& document);

// Adds `pending_state`, such as "the drain continues", to an error of Client::wait_until.
StatusOr<Json> explain_timeout(StatusOr<Json> result, std::string_view pending_state);

}  // namespace dyad::cli
