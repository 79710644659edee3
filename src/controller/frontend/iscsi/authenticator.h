#pragma once

#include "common/io/reactor.h"
#include "controller/frontend/common/catalog.h"
#include "controller/frontend/iscsi/text.h"

namespace dyad::iscsi {

// The security stage of one login: CHAP (RFC 7143, section 12.1.3) if the host has a secret, and
// otherwise none. The array answers the host's challenge only after it has verified the host.
class Authenticator {
 public:
  Authenticator(Reactor& reactor, const CatalogHost& host);

  bool is_authenticated() const { return step_ == Step::done; }
  // Takes the security keys out of `keys`, and appends the answers to `reply`.
  Status handle_keys(TextKeys& keys, std::string& reply);

 private:
  enum class Step : uint8_t { method, algorithm, response, done };

  Status select_method(const std::string& methods, std::string& reply);
  Status send_challenge(const std::string& algorithms, std::string& reply);
  Status verify_response(TextKeys& keys) const;
  Status answer_challenge(TextKeys& keys, std::string& reply) const;
  StatusOr<std::string> compute_response(uint8_t identifier, const std::string& secret,
                                         const std::string& challenge) const;

  Reactor& reactor_;
  const ChapCredentials host_credentials_;
  const ChapCredentials array_credentials_;
  Step step_;
  const char* digest_name_ = nullptr;
  uint8_t identifier_ = 0;
  std::string challenge_;
};

}  // namespace dyad::iscsi
