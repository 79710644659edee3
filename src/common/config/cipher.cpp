#include "common/config/cipher.h"

#include <openssl/evp.h>
#include <openssl/hmac.h>

#include "common/base/check.h"

namespace dyad {
namespace {

constexpr size_t nonce_bytes = 12;
constexpr size_t tag_bytes = 16;

const uint8_t* to_input(std::string_view text) {
  return reinterpret_cast<const uint8_t*>(text.data());
}
uint8_t* to_output(std::string& text) { return reinterpret_cast<uint8_t*>(text.data()); }

// Transforms `data` in place. An encryption writes `tag`, and a decryption verifies it.
bool run_cipher(bool is_encryption, std::string_view key, std::string_view nonce, std::string& data,
                std::string& tag) {
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> owner(EVP_CIPHER_CTX_new(),
                                                                              EVP_CIPHER_CTX_free);
  EVP_CIPHER_CTX* context = owner.get();
  int output_bytes = 0;
  return key.size() == cipher_key_bytes && context != nullptr &&
         EVP_CipherInit_ex(context, EVP_aes_256_gcm(), nullptr, to_input(key), to_input(nonce),
                           is_encryption ? 1 : 0) == 1 &&
         EVP_CipherUpdate(context, to_output(data), &output_bytes, to_input(data),
                          static_cast<int>(data.size())) == 1 &&
         (is_encryption ||
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, tag_bytes, tag.data()) == 1) &&
         EVP_CipherFinal_ex(context, to_output(data) + output_bytes, &output_bytes) == 1 &&
         (!is_encryption ||
          EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, tag_bytes, tag.data()) == 1);
}

}  // namespace

std::string derive_cipher_key(std::string_view secret, std::string_view context) {
  std::string key(cipher_key_bytes, '\0');
  CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()), to_input(context),
             context.size(), to_output(key), nullptr) != nullptr);
  return key;
}

std::string encrypt_message(std::string_view key, std::string_view plaintext,
                            RandomSource fill_random) {
  std::string nonce(nonce_bytes, '\0');
  fill_random(std::as_writable_bytes(std::span(nonce)));
  std::string data(plaintext);
  std::string tag(tag_bytes, '\0');
  CHECK(run_cipher(/*is_encryption=*/true, key, nonce, data, tag));
  return nonce + data + tag;
}

std::optional<std::string> decrypt_message(std::string_view key, std::string_view message) {
  if (message.size() < nonce_bytes + tag_bytes) {
    return std::nullopt;
  }
  std::string data(message.substr(nonce_bytes, message.size() - nonce_bytes - tag_bytes));
  std::string tag(message.substr(message.size() - tag_bytes));
  if (!run_cipher(/*is_encryption=*/false, key, message.substr(0, nonce_bytes), data, tag)) {
    return std::nullopt;
  }
  return data;
}

}  // namespace dyad
