#include "controller/store/cipher/family_cipher.h"

#include <openssl/evp.h>

#include "common/base/check.h"
#include "common/base/work_meter.h"

namespace dyad {
namespace {

constexpr Duration sector_cipher_cost = 100ns;

struct Tweak {
  uint64_t sector_index = 0;
  uint64_t is_argument = 0;
};

void transform_unit(EVP_CIPHER_CTX* context, const Tweak& tweak, Bytes input, MutableBytes output) {
  DCHECK(input.size() == output.size() && input.size() <= page_bytes);
  int output_bytes = 0;
  CHECK(EVP_CipherInit_ex2(context, nullptr, nullptr, reinterpret_cast<const uint8_t*>(&tweak), -1,
                           nullptr) == 1);
  CHECK(EVP_CipherUpdate(context, reinterpret_cast<uint8_t*>(output.data()), &output_bytes,
                         reinterpret_cast<const uint8_t*>(input.data()),
                         static_cast<int>(input.size())) == 1);
  charge_work(sector_cipher_cost * divide_round_up(input.size(), sector_bytes));
}

}  // namespace

FamilyCipher::FamilyCipher(const FamilyKey& key)
    : encryption_(create_context(key, /*is_encryption=*/true)),
      decryption_(create_context(key, /*is_encryption=*/false)) {}

FamilyCipher::Context FamilyCipher::create_context(const FamilyKey& key, bool is_encryption) {
  Context context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  CHECK(context != nullptr && EVP_CipherInit_ex2(context.get(), EVP_aes_256_xts(),
                                                 reinterpret_cast<const uint8_t*>(key.data()),
                                                 nullptr, is_encryption ? 1 : 0, nullptr) == 1);
  return context;
}

void FamilyCipher::encrypt(uint64_t volume_offset_bytes, Bytes plaintext, MutableBytes ciphertext) {
  transform_unit(encryption_.get(), {volume_offset_bytes / sector_bytes}, plaintext, ciphertext);
}

void FamilyCipher::decrypt(uint64_t volume_offset_bytes, Bytes ciphertext, MutableBytes plaintext) {
  transform_unit(decryption_.get(), {volume_offset_bytes / sector_bytes}, ciphertext, plaintext);
}

uint32_t FamilyCipher::transform_argument(VolumeId volume_id, Epoch epoch, Lsn lsn,
                                          uint32_t argument) {
  std::array<uint64_t, 2> block{lsn, uint64_t{volume_id} << 32 | epoch};
  const MutableBytes bytes = std::as_writable_bytes(std::span(block));
  transform_unit(encryption_.get(), {.is_argument = 1}, bytes, bytes);
  return argument ^ static_cast<uint32_t>(block[0]);
}

}  // namespace dyad
