#include "common/config/credentials.h"

#include <absl/strings/escaping.h>
#include <openssl/err.h>
#include <openssl/rand.h>
#include <openssl/sha.h>
#include <openssl/x509v3.h>

#include <array>
#include <memory>

#include "common/base/check.h"
#include "common/config/certificates.h"

namespace dyad {
namespace {

bool add_extension(X509* certificate, int nid, const std::string& value) {
  X509V3_CTX context{};
  X509V3_set_ctx(&context, certificate, certificate, nullptr, nullptr, 0);
  const std::unique_ptr<X509_EXTENSION, decltype(&X509_EXTENSION_free)> extension(
      X509V3_EXT_nconf_nid(nullptr, &context, nid, value.c_str()), X509_EXTENSION_free);
  return extension && X509_add_ext(certificate, extension.get(), -1) == 1;
}

// Clients pin the certificate, so it is valid at all times: neither expiry nor a wrong clock can
// lock the administrator out. RFC 5280, section 4.1.2.5, gives the value for "no expiration".
bool sign_certificate(X509* certificate, EVP_PKEY* key, const std::string& alternative_names) {
  uint64_t serial_number = 0;
  fill_secure_random(std::as_writable_bytes(std::span(&serial_number, 1)));
  X509_NAME* subject = X509_get_subject_name(certificate);
  // During a rotation a client trusts two certificates, which OpenSSL looks up by subject.
  const std::string unique_name = fmt::format("Dyad array {:016x}", serial_number);
  const auto* common_name = reinterpret_cast<const unsigned char*>(unique_name.c_str());
  return X509_set_version(certificate, X509_VERSION_3) == 1 &&
         ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number) == 1 &&
         ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19700101000000Z") == 1 &&
         ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z") == 1 &&
         X509_NAME_add_entry_by_txt(subject, "CN", MBSTRING_ASC, common_name, -1, -1, 0) == 1 &&
         X509_set_issuer_name(certificate, subject) == 1 &&
         X509_set_pubkey(certificate, key) == 1 &&
         add_extension(certificate, NID_basic_constraints, "critical,CA:FALSE") &&
         add_extension(certificate, NID_ext_key_usage, "serverAuth") &&
         add_extension(certificate, NID_subject_alt_name, alternative_names) &&
         X509_sign(certificate, key, EVP_sha256()) > 0;
}

Status make_certificate_error() {
  std::array<char, 256> cause{};
  ERR_error_string_n(ERR_get_error(), cause.data(), cause.size());
  return make_error(StatusCode::kInternal, "cannot generate the certificate: {}", cause.data());
}

}  // namespace

StatusOr<Credentials> generate_credentials(const std::vector<Endpoint>& management_addresses) {
  std::string alternative_names = "DNS:localhost";
  for (const Endpoint& address : management_addresses) {
    alternative_names += ",IP:" + address.host;
  }
  const PrivateKey key(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  const Certificate certificate(X509_new(), X509_free);
  if (!key || !certificate || !sign_certificate(certificate.get(), key.get(), alternative_names)) {
    return make_certificate_error();
  }
  Credentials credentials{.secret = generate_secret(), .admin_token = generate_secret()};
  credentials.access.set_certificate_pem(format_pem(CertificateChain{certificate}));
  credentials.access.set_private_key_pem(format_pem(key));
  credentials.access.set_admin_token_sha256(hash_token(credentials.admin_token));
  return credentials;
}

std::vector<Endpoint> list_management_addresses(const wire::ArrayConfig& config) {
  std::vector<Endpoint> addresses;
  for (const wire::SlotConfig& slot : config.slots()) {
    addresses.push_back(*parse_endpoint(slot.management_port().advertised_address()));
  }
  return addresses;
}

std::string generate_secret() {
  std::array<std::byte, 32> bytes{};
  fill_secure_random(bytes);
  return absl::BytesToHexString(std::string(view_text(bytes)));
}

std::string hash_token(std::string_view token) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  CHECK(SHA256(reinterpret_cast<const unsigned char*>(token.data()), token.size(), digest.data()));
  return {digest.begin(), digest.end()};
}

void fill_secure_random(MutableBytes output) {
  auto* buffer = reinterpret_cast<unsigned char*>(output.data());
  CHECK(RAND_bytes_ex(nullptr, buffer, output.size(), 0) == 1);
}

}  // namespace dyad
