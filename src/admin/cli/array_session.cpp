#include "admin/cli/array_session.h"

#include "common/base/units.h"

namespace dyad::cli {
namespace {

std::string format_value(const Json& value) {
  if (value.is_string()) {
    return value.get<std::string>();
  }
  if (!value.is_array() && !value.is_null()) {
    return value.dump();
  }
  std::string text;
  for (const Json& element : value) {
    text += (text.empty() ? "" : ",") + format_value(element);
  }
  return text;
}

std::string format_body(const Json& body) {
  return body.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace

Status run_array_action(const GlobalOptions& options,
                        const std::function<Status(ArraySession&)>& action) {
  ASSIGN_OR_RETURN(Profile profile, load_profile(options.array));
  ASSIGN_OR_RETURN(api::Client client, api::Client::create(std::move(profile)));
  ArraySession session{.client = std::move(client), .json_output = options.json};
  try {
    return action(session);
  } catch (const Json::exception& error) {
    return make_error(StatusCode::kInternal, "the array sent an unexpected document: {}",
                      error.what());
  }
}

StatusOr<Json> ArraySession::post_change(const std::string& path, const Json& body) {
  return client.send_change("POST", path, format_body(body));
}

StatusOr<Json> ArraySession::send_forcible_change(const std::string& method,
                                                  const std::string& path, bool force,
                                                  const Json& body) {
  return force ? client.send_forced_change(method, path, format_body(body))
               : client.send_change(method, path, format_body(body));
}

Status ArraySession::print_result(const StatusOr<Json>& document,
                                  absl::FunctionRef<std::string(const Json&)> format_text) const {
  RETURN_IF_ERROR(document.status());
  const std::string text = json_output ? document->dump(2) + "\n" : format_text(*document);
  std::fputs(text.c_str(), stdout);
  return {};
}

void ArraySession::print_progress(const std::string& text) {
  if (!json_output && std::exchange(last_progress_text, text) != text) {
    std::fputs(text.c_str(), stdout);
    std::fflush(stdout);
  }
}

void set_array_action(const Command& command, std::function<Status(ArraySession&)> action) {
  command.set_action([action = std::move(action)](const GlobalOptions& options) {
    return run_array_action(options, action);
  });
}

std::string format_member(const Json& document, const char* key) {
  return format_value(document.at(key));
}

std::string format_size_member(const Json& document, const char* key) {
  const Json& value = document.at(key);
  return value.is_null() ? "unknown" : format_size(value.get<uint64_t>());
}

std::string format_later_deletion(const Json& document) {
  return fmt::format("The change was applied, and a later one has deleted {}.\n",
                     format_member(document, "name"));
}

StatusOr<Json> explain_timeout(StatusOr<Json> result, std::string_view pending_state) {
  if (absl::IsDeadlineExceeded(result.status())) {
    return make_error(StatusCode::kDeadlineExceeded, "{}; {}: see 'dyad status'",
                      get_message(result.status()), pending_state);
  }
  return result;
}

}  // namespace dyad::cli
