#include "controller/store/cipher/family_cipher.h"

#include <absl/strings/escaping.h>
#include <gtest/gtest.h>

#include "sim/runtime/random.h"

namespace dyad {
namespace {

FamilyKey draw_key(sim::Random& random) {
  FamilyKey key;
  random.fill_bytes(key);
  return key;
}

// IEEE 1619-2007, annex B, vector 10. It pins the stored format, including the tweak's byte order.
TEST(FamilyCipher, MatchesStandardTestVector) {
  const std::string key_bytes = absl::HexStringToBytes(
      "2718281828459045235360287471352662497757247093699959574966967627"
      "3141592653589793238462643383279502884197169399375105820974944592");
  FamilyKey key;
  std::ranges::copy(view_bytes(key_bytes), key.begin());
  std::array<std::byte, sector_bytes> data;
  for (size_t index = 0; index < data.size(); ++index) {
    data[index] = static_cast<std::byte>(index);
  }

  FamilyCipher(key).encrypt(0xff * sector_bytes, data, data);

  EXPECT_EQ(absl::BytesToHexString({reinterpret_cast<const char*>(data.data()), 16}),
            "1c3b3a102f770386e4836c99e370cf9b");
}

TEST(FamilyCipher, DecryptsOnlyWithSameKeyAndOffset) {
  sim::Random random(1);
  FamilyCipher cipher(draw_key(random));
  FamilyCipher other_cipher(draw_key(random));
  for (uint32_t sector_count = 1; sector_count <= page_bytes / sector_bytes; ++sector_count) {
    std::vector<std::byte> plaintext(sector_count * sector_bytes);
    random.fill_bytes(plaintext);
    std::vector<std::byte> ciphertext(plaintext.size());
    std::vector<std::byte> result(plaintext.size());
    const uint64_t offset_bytes = random.draw_index(max_volume_bytes / page_bytes) * page_bytes;

    cipher.encrypt(offset_bytes, plaintext, ciphertext);

    cipher.decrypt(offset_bytes + page_bytes, ciphertext, result);
    EXPECT_NE(result, plaintext);
    other_cipher.decrypt(offset_bytes, ciphertext, result);
    EXPECT_NE(result, plaintext);
    cipher.decrypt(offset_bytes, ciphertext, result);
    EXPECT_EQ(result, plaintext);
  }
}

TEST(FamilyCipher, HidesEqualArgumentsOfDifferentRecords) {
  sim::Random random(1);
  FamilyCipher cipher(draw_key(random));
  const uint32_t stored_argument = cipher.transform_argument(1, 2, 3, 77);

  EXPECT_EQ(cipher.transform_argument(1, 2, 3, stored_argument), 77U);
  EXPECT_NE(cipher.transform_argument(2, 2, 3, 77), stored_argument);
  EXPECT_NE(cipher.transform_argument(1, 3, 3, 77), stored_argument);
  EXPECT_NE(cipher.transform_argument(1, 2, 4, 77), stored_argument);
}

}  // namespace
}  // namespace dyad
