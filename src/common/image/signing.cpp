#include "common/image/signing.h"

#include <absl/strings/escaping.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <memory>

#include "common/base/bytes.h"
#include "common/base/check.h"
#include "common/base/file.h"

namespace dyad::image {
namespace {

constexpr size_t max_key_file_bytes = 16 * kib;

struct OpenSslDeleter {
  void operator()(BIO* buffer) const { BIO_free(buffer); }
  void operator()(EVP_MD_CTX* context) const { EVP_MD_CTX_free(context); }
  void operator()(EVP_PKEY* key) const { EVP_PKEY_free(key); }
};

template <typename T>
using Handle = std::unique_ptr<T, OpenSslDeleter>;

template <typename T>
Handle<T> make_handle(T* pointer) {
  CHECK(pointer != nullptr);
  return Handle<T>(pointer);
}

const uint8_t* get_data(std::string_view text) {
  return reinterpret_cast<const uint8_t*>(text.data());
}

Handle<EVP_PKEY> import_key(const PrivateKey& key) {
  return make_handle(
      EVP_PKEY_new_raw_private_key(EVP_PKEY_ED25519, nullptr, key.bytes.data(), key.bytes.size()));
}

Handle<EVP_PKEY> import_key(const PublicKey& key) {
  return make_handle(
      EVP_PKEY_new_raw_public_key(EVP_PKEY_ED25519, nullptr, key.bytes.data(), key.bytes.size()));
}

template <typename Key>
StatusOr<Key> load_key(const std::string& path, std::string_view kind,
                       decltype(PEM_read_bio_PUBKEY)* read_pem,
                       decltype(EVP_PKEY_get_raw_public_key)* export_key) {
  ASSIGN_OR_RETURN(const std::string pem, read_file(path, max_key_file_bytes));
  const auto buffer = make_handle(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
  const auto refuse_passphrase = [](char*, int, int, void*) { return -1; };
  const Handle<EVP_PKEY> parsed(read_pem(buffer.get(), nullptr, refuse_passphrase, nullptr));
  ERR_clear_error();
  Key key;
  size_t byte_count = key.bytes.size();
  if (!parsed || EVP_PKEY_get_id(parsed.get()) != EVP_PKEY_ED25519 ||
      export_key(parsed.get(), key.bytes.data(), &byte_count) != 1) {
    return make_input_error("{} is not an unencrypted Ed25519 {} key in PEM format", path, kind);
  }
  return key;
}

Status save_buffer(const std::string& path, BIO& buffer, mode_t mode) {
  char* data = nullptr;
  const auto byte_count = static_cast<size_t>(BIO_get_mem_data(&buffer, &data));
  return write_file_atomically(path, {data, byte_count}, mode);
}

}  // namespace

PrivateKey generate_private_key() {
  PrivateKey key;
  CHECK(RAND_priv_bytes(key.bytes.data(), static_cast<int>(key.bytes.size())) == 1);
  return key;
}

PublicKey derive_public_key(const PrivateKey& key) {
  PublicKey result;
  size_t byte_count = result.bytes.size();
  CHECK(EVP_PKEY_get_raw_public_key(import_key(key).get(), result.bytes.data(), &byte_count) == 1);
  return result;
}

StatusOr<PrivateKey> load_private_key(const std::string& path) {
  return load_key<PrivateKey>(path, "private", PEM_read_bio_PrivateKey,
                              EVP_PKEY_get_raw_private_key);
}

StatusOr<TrustedKeys> load_trusted_keys(const std::vector<std::string>& paths) {
  TrustedKeys keys;
  for (const std::string& path : paths) {
    ASSIGN_OR_RETURN(keys.emplace_back(), load_key<PublicKey>(path, "public", PEM_read_bio_PUBKEY,
                                                              EVP_PKEY_get_raw_public_key));
  }
  return keys;
}

Status save_private_key(const std::string& path, const PrivateKey& key) {
  const auto buffer = make_handle(BIO_new(BIO_s_mem()));
  CHECK(PEM_write_bio_PrivateKey(buffer.get(), import_key(key).get(), nullptr, nullptr, 0, nullptr,
                                 nullptr) == 1);
  return save_buffer(path, *buffer, 0600);
}

Status save_public_key(const std::string& path, const PublicKey& key) {
  const auto buffer = make_handle(BIO_new(BIO_s_mem()));
  CHECK(PEM_write_bio_PUBKEY(buffer.get(), import_key(key).get()) == 1);
  return save_buffer(path, *buffer, 0644);
}

Signature sign_message(std::string_view message, const PrivateKey& key) {
  const auto imported_key = import_key(key);
  const auto context = make_handle(EVP_MD_CTX_new());
  Signature signature;
  size_t byte_count = signature.size();
  CHECK(EVP_DigestSignInit(context.get(), nullptr, nullptr, nullptr, imported_key.get()) == 1);
  CHECK(EVP_DigestSign(context.get(), signature.data(), &byte_count, get_data(message),
                       message.size()) == 1);
  return signature;
}

bool is_signed_by(std::string_view message, const Signature& signature, const PublicKey& key) {
  const auto imported_key = import_key(key);
  const auto context = make_handle(EVP_MD_CTX_new());
  CHECK(EVP_DigestVerifyInit(context.get(), nullptr, nullptr, nullptr, imported_key.get()) == 1);
  return EVP_DigestVerify(context.get(), signature.data(), signature.size(), get_data(message),
                          message.size()) == 1;
}

std::string compute_sha256(std::string_view data) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  CHECK(SHA256(get_data(data), data.size(), reinterpret_cast<uint8_t*>(digest.data())) != nullptr);
  return absl::BytesToHexString(digest);
}

}  // namespace dyad::image
