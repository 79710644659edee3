#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <optional>

#include "common/base/ids.h"
#include "common/base/time.h"
#include "common/config/profile.h"
#include "common/protocol/management.h"

namespace dyad::api {

struct HttpRequest;
struct HttpReply;

struct ClientOptions {
  std::optional<Slot> slot;  // If set, only this controller is asked.
  Duration timeout = 3s;     // For a query that no controller answers.
};

// A blocking client of one array's management API (docs/api.md). It asks the controller that
// answered last, and the other one too unless a current answer arrives at once. An answer is
// current if its controller is serving, reaches the enclosure, and knows the latest generation
// that this client has seen. One thread at a time may use a client.
class Client {
 public:
  // Reads the profile's certificate and token. It does not connect.
  static StatusOr<Client> create(Profile profile, const ClientOptions& options = {});

  const Profile& get_profile() const { return profile_; }

  // Queries a path such as "/v1/status". It returns an answer that is not current if there is no
  // other, and fails with kUnavailable if there is none.
  StatusOr<Json> get_document(const std::string& path);
  // An answer with an error counts too.
  bool is_any_controller_answering();

  // Polls `path`, through controller restarts, until `is_done` returns true or an error for a
  // current answer. Fails with kDeadlineExceeded after `timeout`.
  StatusOr<Json> wait_until(const std::string& path,
                            absl::FunctionRef<StatusOr<bool>(const Json&)> is_done,
                            Duration timeout);

  // Sends a change, and retries it on either controller under one request ID, so that it is applied
  // at most once. Fails with kUnknown if it may have been applied.
  StatusOr<Json> send_change(const std::string& method, const std::string& path,
                             std::string_view body = {});
  // Sends a change with the field "force". `path` has no query.
  StatusOr<Json> send_forced_change(const std::string& method, const std::string& path,
                                    std::string_view body = {});

  // Sends a request that can be repeated without harm, and returns the reply's body. It asks `slot`
  // first, and sets that to the controller that has answered. Unlike the other functions, several
  // threads may call it at once. It gives up after `timeout` without an answer.
  StatusOr<std::string> exchange_data(const std::string& method, const std::string& path,
                                      std::string_view body, std::atomic<Slot>& slot,
                                      Duration timeout) const;

 private:
  Client() = default;

  HttpRequest build_request(Slot slot, const std::string& method, const std::string& path) const;
  // If `reply` is current, remembers its controller and its generation, and returns true.
  bool accept_if_current(const HttpReply& reply);
  // Reads the token file again, as after `dyad token rotate`. Returns whether the token changed.
  bool reload_token();
  StatusOr<HttpReply> send_hedged_query(const std::string& path);
  StatusOr<HttpReply> query_controllers(const std::string& path);
  StatusOr<HttpReply> get_current_reply(const std::string& path);
  StatusOr<Json> attempt_change(const std::string& method, const std::string& path,
                                std::string_view body, const std::string& request_id);
  bool is_answering(Slot slot) const;
  // Fails before the request's timeout if its controller answers no ping, and the partner does.
  StatusOr<HttpReply> send_data_request(const HttpRequest& request) const;

  Profile profile_;
  ClientOptions options_;
  std::string certificate_pem_;
  std::string token_;
  Slot preferred_slot_ = Slot::a;
  uint64_t latest_generation_ = 0;
};

}  // namespace dyad::api
