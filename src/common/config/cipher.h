// AES-256-GCM. An encrypted message is the nonce, the ciphertext and the tag.
#pragma once

#include <optional>
#include <string>

#include "common/config/array_config.h"

namespace dyad {

constexpr size_t cipher_key_bytes = 32;

// Returns HMAC-SHA256(secret, context). `secret` must be random, not a password.
std::string derive_cipher_key(std::string_view secret, std::string_view context);

std::string encrypt_message(std::string_view key, std::string_view plaintext,
                            RandomSource fill_random);
// Returns nullopt if `key` is wrong or `message` was changed.
std::optional<std::string> decrypt_message(std::string_view key, std::string_view message);

}  // namespace dyad
