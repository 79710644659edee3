#include "admin/api_client/client.h"

#include "admin/api_client/json_parser.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <thread>

#include "admin/api_client/transfer_group.h"
#include "common/base/file.h"
#include "common/base/file_tree.h"
#include "common/config/array_config.h"
#include "common/config/credentials.h"
#include "common/config/node_config.h"
#include "common/config/secret_watcher.h"

namespace dyad::api {
namespace {

// The second controller is asked too if the first has not answered after this delay.
constexpr Duration hedge_delay = 50ms;
// With an outdated answer in hand, a query waits this long for a current one.
constexpr Duration current_answer_timeout = 500ms;
// A change whose outcome is unknown is retried for this long.
constexpr Duration unknown_outcome_timeout = 30s;
// A controller that has not answered a request for data is pinged at this interval.
constexpr Duration ping_interval = 1s;
constexpr Duration ping_timeout = 2s;
constexpr Duration token_rotation_timeout = 2s;
constexpr Duration min_poll_interval = 2ms;
constexpr Duration max_poll_interval = 100ms;
constexpr size_t max_data_bytes = 8 * mib;  // The reply for which exchange_data allows time.
constexpr size_t max_certificate_bytes = 64 * kib;

TimePoint get_time() { return std::chrono::steady_clock::now(); }

bool is_transient(const Status& status) {
  return absl::IsUnavailable(status) || absl::IsUnknown(status);
}

StatusOr<Json> decode_reply(const HttpReply& reply) {
  try {
    Json document = parse_document(reply.body);
    if (reply.http_status == 200 && !document.is_discarded()) {
      return document;
    }
    const Json& error = document.at("error");
    const auto* kind =
        std::ranges::find(error_kinds, error.at("code").get<std::string>(), &ErrorKind::name);
    return Status(kind != error_kinds.end() ? kind->code : StatusCode::kInternal,
                  error.at("message").get<std::string>());
  } catch (const Json::exception&) {
    return make_error(StatusCode::kInternal,
                      "controller {} sent HTTP status {} without a valid JSON document",
                      to_string(reply.slot), reply.http_status);
  }
}

// Returns the first answer that is not 503, or any answer, or else an error that names each
// failure. That error is transient if either failure is: a spare with old firmware has an untrusted
// certificate until its partner is back.
StatusOr<HttpReply> choose_fallback(const std::vector<StatusOr<HttpReply>>& results) {
  StatusCode code = results.empty() ? StatusCode::kUnavailable : results.front().status().code();
  std::string causes;
  for (const StatusOr<HttpReply>& result : results) {
    if (result.ok()) {
      const bool is_last_better = result->http_status == 503 && results.back().ok();
      return is_last_better ? results.back() : result;
    }
    code = is_transient(result.status()) ? StatusCode::kUnavailable : code;
    causes += fmt::format("{}{}", causes.empty() ? "" : "; ", get_message(result.status()));
  }
  return make_error(code, "cannot reach the array: {}", causes);
}

}  // namespace

StatusOr<Client> Client::create(Profile profile, const ClientOptions& options) {
  Client client;
  ASSIGN_OR_RETURN(client.certificate_pem_,
                   read_file(profile.certificate_file, max_certificate_bytes));
  ASSIGN_OR_RETURN(client.token_, read_secret_file(profile.token_file));
  client.profile_ = std::move(profile);
  client.options_ = options;
  client.preferred_slot_ = options.slot.value_or(Slot::a);
  return client;
}

HttpRequest Client::build_request(Slot slot, const std::string& method,
                                  const std::string& path) const {
  return {.slot = slot,
          .endpoint = profile_.management_addresses[to_index(slot)],
          .network_namespace = profile_.network_namespace,
          .certificate_pem = certificate_pem_,
          .method = method,
          .path = path,
          .header_lines = {"Authorization: Bearer " + token_}};
}

bool Client::accept_if_current(const HttpReply& reply) {
  if (!reply.generation || *reply.generation < latest_generation_) {
    return false;
  }
  latest_generation_ = *reply.generation;
  preferred_slot_ = reply.slot;
  return true;
}

// A rotation renames the staged file only after the array has replaced the token.
bool Client::reload_token() {
  const TimePoint deadline = get_time() + token_rotation_timeout;
  while (path_exists(get_staged_secret_path(profile_.token_file)) && get_time() < deadline) {
    std::this_thread::sleep_for(max_poll_interval);
  }
  const std::string token = read_secret_file(profile_.token_file).value_or(token_);
  return std::exchange(token_, token) != token;
}

StatusOr<HttpReply> Client::query_controllers(const std::string& path) {
  StatusOr<HttpReply> reply = send_hedged_query(path);
  if (reply.ok() && reply->http_status == 401 && reload_token()) {
    return send_hedged_query(path);
  }
  return reply;
}

StatusOr<HttpReply> Client::send_hedged_query(const std::string& path) {
  const std::array slots{preferred_slot_, get_partner(preferred_slot_)};
  const size_t slot_count = options_.slot ? 1 : slots.size();
  TransferGroup transfers;
  size_t started_count = 0;
  std::vector<StatusOr<HttpReply>> results;
  TimePoint deadline = TimePoint::max();
  while (results.size() < slot_count && get_time() < deadline) {
    if (started_count < slot_count) {
      transfers.start_request(build_request(slots[started_count++], "GET", path), options_.timeout);
    }
    std::optional<StatusOr<HttpReply>> result =
        transfers.wait_for_result(started_count < slot_count ? get_time() + hedge_delay : deadline);
    if (!result) {
      continue;
    }
    if (result->ok()) {
      if (accept_if_current(**result)) {
        return *std::move(result);
      }
      deadline = get_time() + current_answer_timeout;
    }
    results.push_back(*std::move(result));
  }
  return choose_fallback(results);
}

StatusOr<Json> Client::get_document(const std::string& path) {
  ASSIGN_OR_RETURN(const HttpReply reply, query_controllers(path));
  return decode_reply(reply);
}

bool Client::is_any_controller_answering() { return send_hedged_query("/v1/ping").ok(); }

StatusOr<HttpReply> Client::get_current_reply(const std::string& path) {
  ASSIGN_OR_RETURN(HttpReply reply, query_controllers(path));
  if (accept_if_current(reply)) {
    return reply;
  }
  if (Status error = decode_reply(reply).status(); absl::IsUnauthenticated(error)) {
    return error;
  }
  return make_error(StatusCode::kUnavailable,
                    "controller {} is booting or cannot reach the enclosure",
                    to_string(reply.slot));
}

StatusOr<Json> Client::wait_until(const std::string& path,
                                  absl::FunctionRef<StatusOr<bool>(const Json&)> is_done,
                                  Duration timeout) {
  const TimePoint deadline = get_time() + timeout;
  for (Duration interval = min_poll_interval;;
       interval = std::min(2 * interval, max_poll_interval)) {
    const StatusOr<HttpReply> reply = get_current_reply(path);
    StatusOr<Json> document = reply.ok() ? decode_reply(*reply) : reply.status();
    if (document.ok()) {
      ASSIGN_OR_RETURN(const bool done, is_done(*document));
      if (done) {
        return document;
      }
    } else if (!is_transient(document.status())) {
      return document;
    }
    if (get_time() >= deadline) {
      return make_error(StatusCode::kDeadlineExceeded, "timed out after {:g} s{}{}",
                        to_milliseconds(timeout) / 1000, document.ok() ? "" : ": ",
                        get_message(document.status()));
    }
    std::this_thread::sleep_for(interval);
  }
}

// A query selects the controller, so that a change is not sent to one that is paused or isolated.
StatusOr<Json> Client::attempt_change(const std::string& method, const std::string& path,
                                      std::string_view body, const std::string& request_id) {
  ASSIGN_OR_RETURN(const HttpReply ping_reply, get_current_reply("/v1/ping"));
  HttpRequest request = build_request(ping_reply.slot, method, path);
  request.header_lines.push_back(fmt::format("{}: {}", request_id_header, request_id));
  request.body = body;
  TransferGroup transfers;
  transfers.start_request(request, get_request_timeout(body.size()) + 1s);
  ASSIGN_OR_RETURN(const HttpReply reply, *transfers.wait_for_result());
  accept_if_current(reply);
  return decode_reply(reply);
}

StatusOr<Json> Client::send_change(const std::string& method, const std::string& path,
                                   std::string_view body) {
  const std::string request_id = format_uuid(generate_uuid(fill_secure_random));
  TimePoint deadline = get_time() + options_.timeout;
  bool may_be_applied = false;
  while (true) {
    StatusOr<Json> result = attempt_change(method, path, body, request_id);
    if (absl::IsUnauthenticated(result.status()) && reload_token()) {
      continue;
    }
    if (!is_transient(result.status())) {
      return result;
    }
    if (absl::IsUnknown(result.status()) && !std::exchange(may_be_applied, true)) {
      deadline = get_time() + unknown_outcome_timeout;
    }
    if (get_time() >= deadline) {
      const std::string_view cause = get_message(result.status());
      return may_be_applied
                 ? make_error(StatusCode::kUnknown, "the change may have been applied: {}", cause)
                 : make_error(StatusCode::kUnavailable, "nothing was changed: {}", cause);
    }
    std::this_thread::sleep_for(max_poll_interval);
  }
}

bool Client::is_answering(Slot slot) const {
  TransferGroup transfers;
  transfers.start_request(build_request(slot, "GET", "/v1/ping"), ping_timeout);
  const std::optional<StatusOr<HttpReply>> result = transfers.wait_for_result();
  return result && result->ok();
}

// A slow request is not sent to the partner too, because that would add to the load that delays it.
StatusOr<HttpReply> Client::send_data_request(const HttpRequest& request) const {
  TransferGroup transfers;
  const size_t data_bytes = request.body.empty() ? max_data_bytes : request.body.size();
  transfers.start_request(request, get_request_timeout(data_bytes) + 1s);
  while (true) {
    if (auto result = transfers.wait_for_result(get_time() + ping_interval)) {
      return *std::move(result);
    }
    if (!options_.slot && !is_answering(request.slot) && is_answering(get_partner(request.slot))) {
      return make_error(StatusCode::kUnknown, "controller {} has stopped answering",
                        to_string(request.slot));
    }
  }
}

StatusOr<std::string> Client::exchange_data(const std::string& method, const std::string& path,
                                            std::string_view body, std::atomic<Slot>& slot,
                                            Duration timeout) const {
  const TimePoint deadline = get_time() + timeout;
  Client client = *this;  // Its token can change.
  for (Slot next_slot = slot;; next_slot = get_partner(next_slot)) {
    HttpRequest request = client.build_request(options_.slot.value_or(next_slot), method, path);
    request.body = body;
    StatusOr<HttpReply> reply = client.send_data_request(request);
    if (reply.ok() && reply->http_status == 200) {
      slot = next_slot;
      return std::move(reply->body);
    }
    Status error = reply.ok() ? decode_reply(*reply).status() : reply.status();
    // A spare with old firmware has an untrusted certificate.
    const bool may_retry = !reply.ok() || is_transient(error) ||
                           (absl::IsUnauthenticated(error) && client.reload_token());
    if (!may_retry || get_time() >= deadline) {
      return error;
    }
    std::this_thread::sleep_for(next_slot == slot ? min_poll_interval : max_poll_interval);
  }
}

// Firmware that refuses the field does not make the check that it overrides.
StatusOr<Json> Client::send_forced_change(const std::string& method, const std::string& path,
                                          std::string_view body) {
  StatusOr<Json> reply = send_change(method, path + "?force=true", body);
  if (get_message(reply.status()) == "unknown field 'force'") {
    return send_change(method, path, body);
  }
  return reply;
}

}  // namespace dyad::api
