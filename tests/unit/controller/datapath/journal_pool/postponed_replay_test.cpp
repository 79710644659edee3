// A replay that finds the cache full frees cached records before it starts over.
#include <gtest/gtest.h>

#include "common/base/checksum.h"
#include "controller/datapath/cache/cache_scan.h"
#include "controller/datapath/cache/volume_log.h"
#include "fuzz/shard_fixture.h"

namespace dyad {
namespace {

constexpr Lsn cached_lsn = 2;

// Returns a record of one blank sector. Only those up to cached_lsn are ever committed.
RecordDescriptor make_blank_sector_descriptor(Lsn lsn) {
  RecordDescriptor descriptor{.lsn = lsn,
                              .volume_id = fuzz::test_volume_id,
                              .epoch = first_epoch,
                              .page_index = lsn % fuzz::volume_page_count,
                              .kind = RecordKind::data,
                              .sector_count = 1,
                              .commit_distance = lsn - std::min(lsn - 1, cached_lsn),
                              .argument = compute_crc32c(view_bytes(std::string(sector_bytes, 0)))};
  descriptor.update_checksum();
  return descriptor;
}

void store_cached_record(fuzz::ShardFixture& fixture) {
  const FrameBudget budget(fuzz::volume_bytes);
  FramePool frame_pool(fuzz::cache_frame_count);
  ShardCache cache{CacheFile::open(*fixture.medium, fixture.medium->open().value()).value(),
                   frame_pool, budget, 1};
  CacheScan scan(cache.file, frame_pool, budget, 1, {});
  scan.scan_part(0);
  scan.release_free_frames(0, cache.frames);
  ASSERT_TRUE(cache.frames.ensure_available(1));
  VolumeLog log(cache, fuzz::test_volume_id, 0);
  log.insert(make_blank_sector_descriptor(cached_lsn), view_bytes(std::string(sector_bytes, 0)));
}

TEST(PostponedReplay, KeepsTheCachedRecordThatTheJournalLacks) {
  fuzz::ShardFixture fixture(VolumeMode::solo);
  store_cached_record(fixture);
  const VolumeLayout& ring = fixture.assignment.target.layout;
  std::vector<RecordDescriptor> descriptors(ring.journal_record_capacity);
  ASSERT_GT(descriptors.size(), fuzz::cache_frame_count);
  for (Lsn lsn = 1; lsn < descriptors.size(); ++lsn) {
    descriptors[lsn] = lsn == cached_lsn ? RecordDescriptor() : make_blank_sector_descriptor(lsn);
  }
  const Bytes bytes = std::as_bytes(std::span(descriptors));
  ASSERT_TRUE(fixture.enclosure.write(ring.map_prefix(0, bytes.size()), bytes).ok());

  ASSERT_TRUE(fixture.boot_shard());
  ASSERT_FALSE(fixture.take_over_volume());
  EXPECT_EQ(fixture.get_progress().damaged_journal_lsn, 0);
  EXPECT_EQ(fixture.get_progress().last_lsn, cached_lsn);
}

}  // namespace
}  // namespace dyad
