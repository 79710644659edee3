#include <set>

#include "common/base/fast_random.h"
#include "support/saved_cache.h"
#include "support/status_assertions.h"

namespace dyad {
namespace {

TEST(CacheEncryption, RestoresCachesOfAnySizeAndRepeatsNoCiphertextBlock) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    FastRandom random(seed);
    const std::string key(cache_private_key_bytes, static_cast<char>(random.draw_bits()));
    const std::string cache = make_cache_contents(4 * kib * (1 + random.draw_below(800)), key);
    std::set<std::string> samples;
    for (const std::string& file : {save_to_string(cache), save_to_string(cache)}) {
      EXPECT_TRUE(load_from_string(file, key).value() == cache) << seed;
      for (size_t offset = 8 * kib; offset < file.size(); offset += 4 * kib) {
        ASSERT_TRUE(samples.insert(file.substr(offset, 16)).second) << seed;
      }
    }
  }
}

TEST(CacheEncryption, RefusesAnotherKey) {
  const std::string file =
      save_to_string(make_cache_contents(8 * kib, std::string(cache_private_key_bytes, 'a')));
  for (const std::string& key : {std::string(), std::string(cache_private_key_bytes, 'b')}) {
    EXPECT_TRUE(absl::IsDataLoss(load_from_string(file, key).status()));
  }
}

TEST(CacheEncryption, SavesACacheUnchangedOnceItsKeyIsRemoved) {
  std::string cache = make_cache_contents(8 * kib, std::string(cache_private_key_bytes, 'a'));
  set_cache_public_key(view_mutable_bytes(cache), "");
  EXPECT_TRUE(save_to_string(cache) == make_cache_contents(8 * kib, ""));
}

}  // namespace
}  // namespace dyad
