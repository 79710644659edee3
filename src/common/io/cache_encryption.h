// Encrypts a saved cache, from format level 4. docs/formats.md has the layout.
//
// The array has one X25519 key pair for this. The private key is among the configuration's sealed
// secrets, so it outlasts a rotation of the array secret. The public key is in the first page of
// each cache in use, so a save needs neither a secret nor the enclosure. Each save derives a new
// AES-256-XTS key from an ephemeral key pair.
//
// Invariants:
// - The cache's first page has no host data. It stays in clear text, so a boot can judge the file
//   before it decrypts the rest.
// - Damage to the ciphertext changes only the 16-byte blocks that it touches. The records'
//   checksums find it, as in a cache that is not encrypted.
#pragma once

#include <stop_token>
#include <string>

#include "common/base/bytes.h"
#include "common/base/file.h"

namespace dyad {

// Any bytes of this size are a valid private key.
constexpr size_t cache_private_key_bytes = 32;
// An encrypted file is this much larger than its cache.
constexpr size_t encryption_header_bytes = 4 * kib;

// Stores the public key of `private_key` in the first page of `cache`. An empty key removes it.
void set_cache_public_key(MutableBytes cache, std::string_view private_key);

bool is_encrypted_cache(Bytes file_contents);
// Returns the range that has the cache's size and first page, whether or not it is encrypted.
MutableBytes skip_encryption_header(MutableBytes file_contents);

// Replaces the contents of `file`, without a sync. It encrypts a cache that has a public key.
Status write_saved_cache(const FileDescriptor& file, const std::string& path, Bytes contents);

// Fails with kDataLoss if the header is corrupt or is for another key. `file_contents` must be
// encrypted, and `cache` must have the size of skip_encryption_header's result.
Status decrypt_cache(Bytes file_contents, std::string_view private_key, MutableBytes cache,
                     const std::stop_token& stop_token = {});

}  // namespace dyad
