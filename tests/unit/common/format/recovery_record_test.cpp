#include "common/format/recovery_record.h"

#include <gtest/gtest.h>

#include <random>

#include "support/status_assertions.h"

namespace dyad {
namespace {

RecoveryRecord generate_recovery_record(std::mt19937_64& random) {
  const std::array<uint64_t, 3> cursors{0, 1 + random() % 1000, conversion_end_cursor};
  RecoveryRecord record{.mode = static_cast<VolumeMode>(1 + random() % 3),
                        .cache_ids = {random(), random()},
                        .session_id = random(),
                        .journal_start_lsn = 1 + random() % 1000,
                        .has_home_map = random() % 2 == 0,
                        .conversion_cursor = cursors[random() % cursors.size()]};
  record.uses_journal_pool = record.has_journal() && random() % 2 == 0;
  const uint64_t last_epoch = first_epoch + random() % 6;
  for (uint64_t epoch = first_epoch; epoch <= last_epoch; ++epoch) {
    record.epoch_starts.push_back({epoch, 10 * epoch - 9});
  }
  return record;
}

TEST(RecoveryRecord, SurvivesItsEncodingAndNeedsLevel4OnlyForACursor) {
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const RecoveryRecord record = generate_recovery_record(random);
    const std::string encoded = encode_recovery_record(record);

    const StatusOr<RecoveryRecord> decoded = decode_recovery_record(encoded);
    ASSERT_OK(decoded);
    EXPECT_EQ(*decoded, record);
    EXPECT_EQ(record.get_format_level() == 4, record.conversion_cursor != 0);
    EXPECT_FALSE(decode_recovery_record(encoded.substr(0, encoded.size() - sizeof(uint64_t))).ok());
  }
}

}  // namespace
}  // namespace dyad
