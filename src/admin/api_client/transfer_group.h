#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/base/ids.h"
#include "common/base/time.h"
#include "common/io/endpoint.h"

namespace dyad::api {

// The viewed strings outlive the TransferGroup.
struct HttpRequest {
  Slot slot = Slot::a;
  Endpoint endpoint;
  std::string network_namespace;     // As in Profile.
  std::string_view certificate_pem;  // The contents of the profile's certificate_file.
  std::string method;
  std::string path;
  std::vector<std::string> header_lines;
  std::string_view body;
};

struct HttpReply {
  Slot slot = Slot::a;
  int64_t http_status = 0;
  std::optional<uint64_t> generation;
  std::string body;
};

// Concurrent HTTPS requests on the calling thread. Destroying the group cancels them.
class TransferGroup {
 public:
  TransferGroup();
  ~TransferGroup();

  void start_request(const HttpRequest& request, Duration timeout);

  // Returns the result of a finished request, or nullopt at `deadline`. A request fails with
  // kUnauthenticated for a wrong certificate, kUnavailable if it was not sent, and else kUnknown.
  std::optional<StatusOr<HttpReply>> wait_for_result(TimePoint deadline = TimePoint::max());

 private:
  class Transfer;

  void* multi_handle_;
  std::vector<std::unique_ptr<Transfer>> transfers_;
};

}  // namespace dyad::api
