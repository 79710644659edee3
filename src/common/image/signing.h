// Ed25519 keys and signatures. Key files are PEM, as `openssl genpkey -algorithm ed25519` and
// `openssl pkey -pubout` write them.
#pragma once

#include <array>
#include <bit>
#include <string>
#include <string_view>
#include <vector>

#include "common/base/status.h"

namespace dyad::image {

struct PublicKey {
  std::array<uint8_t, 32> bytes{};
};

struct PrivateKey {
  std::array<uint8_t, 32> bytes{};
};

// Returns a short, nonzero identifier, for diagnoses. Trust never depends on it.
inline uint64_t get_key_id(const PublicKey& key) {
  return std::bit_cast<std::array<uint64_t, 4>>(key.bytes).front() | 1;
}

using Signature = std::array<uint8_t, 64>;
using TrustedKeys = std::vector<PublicKey>;

// The build writes its public key under this name, beside its images.
constexpr std::string_view public_key_file_name = "signing-key.pub";

PrivateKey generate_private_key();
PublicKey derive_public_key(const PrivateKey& key);

StatusOr<PrivateKey> load_private_key(const std::string& path);
// Reads one public key from each file.
StatusOr<TrustedKeys> load_trusted_keys(const std::vector<std::string>& paths);
Status save_private_key(const std::string& path, const PrivateKey& key);
Status save_public_key(const std::string& path, const PublicKey& key);

Signature sign_message(std::string_view message, const PrivateKey& key);
bool is_signed_by(std::string_view message, const Signature& signature, const PublicKey& key);

// Returns 64 hexadecimal digits.
std::string compute_sha256(std::string_view data);

}  // namespace dyad::image
