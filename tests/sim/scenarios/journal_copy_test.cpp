// A solo owner's cache corrupts records that the journal has yet to copy.
#include "sim/scenarios/slow_destage_scenario.h"

namespace dyad::sim {
namespace {

// The parameters are the format level, and the length of the write. Beside a small request, the
// larger write starts in slices.
class JournalCopy : public testing::TestWithParam<std::tuple<uint32_t, uint32_t>>,
                    protected SlowDestageScenario {
 protected:
  JournalCopy() : SlowDestageScenario(make_large_write_options()) {}

  static ArrayOptions make_large_write_options() {
    ArrayOptions options = make_options(std::get<0>(GetParam()), /*has_batteries=*/true);
    options.enclosure.write_bytes_per_second = 16 * mib;
    options.cache_bytes = 16 * mib;
    options.transfer_limit_bytes = 512 * kib;
    return options;
  }

  // The drives reject the first copy, so the journal makes another after the corruption.
  void SetUp() override {
    b.kill();
    ASSERT_OK(wait_for_mode(VolumeMode::solo));
    ASSERT_OK(array.run_for(1s));
    ASSERT_OK(array.write_block({1, 512}));
    array.get_enclosure().get_storage_faults().failing_extent = {0, simulated_drive_bytes};
    array.get_hosts()[0].submit_io(
        {.type = OperationType::write, .volume_id = 1, .length_bytes = std::get<1>(GetParam())},
        [this](history::WriteId completed_id) { write_id = completed_id; });
    const CacheImage old_cache = a.get_cache().copy_file();
    ASSERT_OK(array.run_for(5ms));
    ASSERT_FALSE(write_id);
    corrupt_new_data(old_cache);
    array.get_enclosure().get_storage_faults() = {};
    ASSERT_OK(array.wait_until([&] { return write_id.has_value(); }));
  }

  void TearDown() override { EXPECT_GT(array.get_simulation().count_messages("is corrupt"), 0); }

  // In a page of metadata, most words are 0.
  void corrupt_new_data(const CacheImage& old_cache) {
    CacheImage cache = a.get_cache().copy_file();
    for (size_t index = 0; index < cache.size(); ++index) {
      auto& words = cache[index].words;
      if (old_cache[index].words.back() == 0 && std::ranges::count(words, 0) < 16) {
        words.back() ^= 1;
      }
    }
    a.get_cache().overwrite_file(cache);
  }

  std::optional<history::WriteId> write_id;
};
INSTANTIATE_TEST_SUITE_P(Writes, JournalCopy,
                         testing::Combine(testing::Values(2U, 3U, store_format_level),
                                          testing::Values(page_bytes, 512 * kib)));

TEST_P(JournalCopy, OwnerServesTheAcknowledgedData) { expect_contents({}, write_id.value_or(0)); }

TEST_P(JournalCopy, ReplayFindsTheAcknowledgedData) {
  a.kill();
  b.start();
  ASSERT_OK(array.run_for(3s));
  expect_contents({}, write_id.value_or(0));
}

}  // namespace
}  // namespace dyad::sim
