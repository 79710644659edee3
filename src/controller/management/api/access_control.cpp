#include "controller/management/api/access_control.h"

#include <absl/strings/match.h>
#include <openssl/crypto.h>

#include "common/base/units.h"
#include "common/config/credentials.h"

namespace dyad::api {
namespace {

StatusOr<TlsContext> create_array_tls_context(const wire::AccessConfig& access) {
  ASSIGN_OR_RETURN(TlsContext built_in_context,
                   create_tls_context(access.certificate_pem(), access.private_key_pem()));
  // Firmware that cannot read the format level has no imported key.
  const StatusOr<TlsContext> imported_context =
      create_tls_context(access.imported_chain_pem(), access.imported_private_key_pem());
  return imported_context.ok() ? combine_tls_contexts(*imported_context, built_in_context)
                               : built_in_context;
}

}  // namespace

void AccessControl::set_config(std::shared_ptr<const wire::ArrayConfig> config) {
  const std::lock_guard lock(config_mutex_);
  config_.swap(config);
}

std::shared_ptr<const wire::ArrayConfig> AccessControl::get_config() const {
  const std::lock_guard lock(config_mutex_);
  return config_;
}

std::string hash_request_token(const Request& request) {
  const std::string scheme = "Bearer ";
  const bool has_token = absl::StartsWithIgnoreCase(request.authorization, scheme);
  return has_token ? hash_token(request.authorization.substr(scheme.size())) : "";
}

StatusOr<wire::TokenConfig> AccessControl::authenticate_request(const Request& request) const {
  return find_token(get_config()->access(), hash_request_token(request));
}

StatusOr<TlsContext> AccessControl::get_tls_context() {
  const std::lock_guard lock(tls_mutex_);
  const std::shared_ptr<const wire::ArrayConfig> config = get_config();
  const wire::AccessConfig& access = config->access();
  const std::string certificate_pems = access.certificate_pem() + access.imported_chain_pem();
  if (tls_context_ == nullptr || certificate_pems != certificate_pems_) {
    StatusOr<TlsContext> context = create_array_tls_context(access);
    if (!context.ok() && tls_context_ == nullptr) {
      return context;
    }
    tls_context_ = context.value_or(tls_context_);
    certificate_pems_ = certificate_pems;
  }
  return tls_context_;
}

StatusOr<wire::TokenConfig> find_token(const wire::AccessConfig& access, std::string_view hash) {
  for (const wire::TokenConfig& token : list_tokens(access)) {
    if (!hash.empty() && hash.size() == token.sha256().size() &&
        CRYPTO_memcmp(hash.data(), token.sha256().data(), hash.size()) == 0) {
      if (has_expired(token, get_unix_time_ms())) {
        return make_error(StatusCode::kUnauthenticated, "token '{}' expired at {}", token.name(),
                          format_unix_time(token.expiry_unix_time_ms()));
      }
      return token;
    }
  }
  return make_error(StatusCode::kUnauthenticated, "the token is missing, or is not this array's");
}

}  // namespace dyad::api
