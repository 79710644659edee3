// Reads and checks X.509 certificates and private keys that an operator supplies.
#pragma once

#include <absl/time/time.h>
#include <openssl/types.h>

#include <memory>
#include <string>
#include <vector>

#include "common/base/status.h"

namespace dyad {

using Certificate = std::shared_ptr<X509>;
using CertificateChain = std::vector<Certificate>;
using PrivateKey = std::shared_ptr<EVP_PKEY>;

// The configuration stores a chain, so its size is limited.
constexpr size_t max_chain_pem_bytes = 32 * 1024;

// Both accept DER, and PEM in UTF-8 or UTF-16 with any line ends, among other text and other PEM
// blocks. The first also accepts PKCS #7, and its result is not empty.
StatusOr<CertificateChain> parse_certificates(std::string_view contents);
StatusOr<PrivateKey> parse_private_key(std::string_view contents);

std::string format_pem(const CertificateChain& chain);
std::string format_pem(const PrivateKey& key);

// Returns the subject as in RFC 2253, in printable ASCII.
std::string format_subject(const Certificate& certificate);
absl::Time get_expiry_time(const Certificate& certificate);
// Returns whether generate_credentials has made it.
bool is_built_in_certificate(X509* certificate);

// Checks that the first certificate is a server's and belongs to `key`, that each further one has
// issued its predecessor, and that all are valid at `now`.
Status check_server_chain(const CertificateChain& chain, const PrivateKey& key, absl::Time now);

}  // namespace dyad
