#pragma once

#include "common/config/access_edits.h"
#include "controller/control_plane/control_plane.h"
#include "controller/management/api/https_server.h"

namespace dyad::api {

// The current tokens and certificate, for the server's threads. It is thread-safe.
class AccessControl {
 public:
  void set_config(std::shared_ptr<const wire::ArrayConfig> config);

  // Fails unless the request has one of the array's tokens.
  StatusOr<wire::TokenConfig> authenticate_request(const Request& request) const;
  // Returns the context of the latest valid certificate, and fails only if there has been none.
  StatusOr<TlsContext> get_tls_context();

 private:
  std::shared_ptr<const wire::ArrayConfig> get_config() const;

  mutable std::mutex config_mutex_;  // The control reactor takes it, so it is held only briefly.
  std::shared_ptr<const wire::ArrayConfig> config_;

  std::mutex tls_mutex_;
  std::string certificate_pems_;  // The built-in certificate and the imported chain.
  TlsContext tls_context_;
};

// Returns the SHA-256 of the request's token, or an empty string if it has none.
std::string hash_request_token(const Request& request);
// Returns the token whose SHA-256 is `hash`. Fails with kUnauthenticated if there is none, or if it
// has expired.
StatusOr<wire::TokenConfig> find_token(const wire::AccessConfig& access, std::string_view hash);

// Replies spell out the role "admin".
inline std::string_view get_role_name(const wire::TokenConfig& token) {
  return get_role(token) == Role::admin ? "administrator" : to_string(get_role(token));
}

}  // namespace dyad::api
