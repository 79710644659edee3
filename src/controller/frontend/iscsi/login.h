// The login phase (RFC 7143, section 6.3), as requests in and responses out.
//
// Invariant: a login leaves the security stage only once its host is known and authenticated.
#pragma once

#include "controller/frontend/iscsi/authenticator.h"
#include "controller/frontend/iscsi/parameters.h"

namespace dyad::iscsi {

// The status class, then the status detail.
enum class LoginStatus : uint16_t {
  initiator_error = 0x0200,
  authentication_failure = 0x0201,
  authorization_failure = 0x0202,
  target_not_found = 0x0203,
  unsupported_version = 0x0205,
  missing_parameter = 0x0207,
  unsupported_session_type = 0x0209,
  no_such_session = 0x020A,
  service_unavailable = 0x0301,
  out_of_resources = 0x0302,
};

struct LoginRefusal {
  LoginStatus status = LoginStatus::initiator_error;
  std::string cause;
};

struct LoginResponse {
  ResponseHeader header;
  std::string text;

  void set_refusal(LoginStatus status);
};

// What a login has established.
struct LoginResult {
  HostId host_id = 0;
  std::string host_iqn;
  uint64_t isid = 0;
  bool is_discovery = false;
  SessionParameters parameters;
  // The host's credentials in the catalog that the login began with.
  ChapCredentials chap;
  ChapCredentials mutual_chap;

  // Returns whether a login that began with `catalog` would have had the same outcome.
  bool matches_catalog(const Catalog& catalog) const;
};

class Login {
 public:
  Login(Reactor& reactor, uint32_t portal_group_tag)
      : reactor_(reactor), portal_group_tag_(portal_group_tag) {}

  // Fills `response`. A refusal ends the login.
  std::optional<LoginRefusal> handle_request(const Pdu& request, const Catalog& catalog,
                                             LoginResponse& response);

  bool is_complete() const { return stage_ == Stage::full_feature; }
  const LoginResult& get_result() const { return result_; }

 private:
  enum class Stage : uint8_t { security, operational, reserved, full_feature };

  std::optional<LoginRefusal> accept_header(const RequestHeader& header);
  std::optional<LoginRefusal> handle_text(const Catalog& catalog, std::string& reply);
  std::optional<LoginRefusal> identify_host(TextKeys& keys, const Catalog& catalog);

  Reactor& reactor_;
  const uint32_t portal_group_tag_;
  std::optional<Stage> stage_;
  std::string pending_text_;  // Of requests with the continue bit.
  size_t received_bytes_ = 0;
  uint32_t stat_sn_ = 0;
  std::optional<Authenticator> authenticator_;
  bool has_declared_segment_limit_ = false;
  LoginResult result_;
};

}  // namespace dyad::iscsi
