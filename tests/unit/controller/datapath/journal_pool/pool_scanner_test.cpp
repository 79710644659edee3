// Scans of one shard's segments in the pool of an 8 GiB cache, nearly all of which are blank.
#include "controller/datapath/journal_pool/pool_scanner.h"

#include <gtest/gtest.h>

#include <set>

#include "enclosure/client/enclosure_witness.h"
#include "fuzz/memory_enclosure.h"

namespace dyad {
namespace {

class PoolScannerTest : public testing::Test, private PoolScanHandler {
 protected:
  static constexpr JournalPoolLayout layout = JournalPoolLayout::choose(8 * gib, 8);
  static constexpr BootId boot_id = 7;
  static constexpr uint64_t nonce = 77;

  PoolScannerTest() {
    const Extent extent{0, layout.get_extent_bytes()};
    assignment_.halves.fill(
        {.volume_id = get_pool_half_id(Slot::a), .epoch = 1, .layout = {.extents = {extent}}});
    enclosure_.store_reservation(get_pool_half_id(Slot::a),
                                 {.epoch = 1, .holder_boot_id = boot_id, .extents = {extent}});
    access_.witness = std::make_shared<EnclosureWitness>();
  }

  void use_files() { access_.witness->record_space({.free_bytes = tib, .total_bytes = tib}); }

  void store_bytes(uint64_t address, Bytes bytes) {
    const VolumeLayout& half = assignment_.halves[0].layout;
    ASSERT_TRUE(enclosure_.write(half.map_prefix(address, bytes.size()), bytes).ok());
  }

  void store_free_header(uint32_t index) {
    SegmentHeader header{.half_epoch = 1, .sequence = 1};
    update_checksum(header);
    const SegmentLocation location(layout, Slot::a, 0, index);
    store_bytes(location.get_segment_address(0), view_struct(header));
    store_bytes(location.get_index_address(0), view_struct(header));
  }

  // The group begins the segment's second chunk.
  void store_group_without_headers(uint32_t index) {
    RecordDescriptor descriptor{.lsn = 1,
                                .volume_id = 1,
                                .epoch = 1,
                                .kind = RecordKind::zero_range,
                                .commit_distance = 1,
                                .argument = 1};
    descriptor.update_checksum();
    GroupHeader group{.record_count = 1, .descriptors = {descriptor}};
    update_checksum(group, nonce, layout.get_chunk_bytes());
    const SegmentLocation location(layout, Slot::a, 0, index);
    store_bytes(location.get_segment_address(layout.get_chunk_bytes()), view_struct(group));
  }

  void scan_pool() {
    std::vector<PoolSegmentId> segments;
    for (const Slot slot : all_slots) {
      for (uint32_t index = 0; index < layout.segments_per_shard; ++index) {
        segments.push_back({slot, index});
      }
    }
    Reactor& reactor = environment_.get_reactor();
    const auto on_activity = reactor.create_deferred_call([] {});
    DriveQueue queue(reactor, access_, 0, DrivePriority::foreground, *on_activity);
    PoolScanHandler& handler = *this;
    PoolScanner scanner(queue, assignment_, 0, segments, handler);
    for (int step = 0; step < 5000 && scanner.poll(); ++step) {
      environment_.run_for(fuzz::round_trip_duration);
    }
    ASSERT_EQ(usable_segment_count_, segments.size());
  }

  fuzz::Environment environment_;
  fuzz::MemoryEnclosure enclosure_{environment_, layout.get_extent_bytes()};
  std::set<uint32_t> indexes_with_entries_;

 private:
  void on_entry(const PoolEntry& entry) override {
    indexes_with_entries_.insert(entry.segment.index);
  }
  void on_segment_scanned(PoolSegmentId /*segment*/, const SegmentScanResult& result) override {
    usable_segment_count_ += result.header ? 1 : 0;
  }

  EnclosureAccess access_ = enclosure_.get_access(boot_id);
  PoolAssignment assignment_{.layout = layout};
  size_t usable_segment_count_ = 0;
};

TEST_F(PoolScannerTest, UnusedSegmentsAreNotReadOnBlockDevices) {
  enclosure_.reports_holes = false;
  scan_pool();
  EXPECT_LT(enclosure_.read_byte_count, 20 * mib);
}

TEST_F(PoolScannerTest, UnusedSegmentsAreNotReadInFilesWithoutHoles) {
  use_files();
  enclosure_.reports_holes = false;
  scan_pool();
  EXPECT_LT(enclosure_.read_byte_count, 20 * mib);
}

TEST_F(PoolScannerTest, EveryBlankSegmentIsSearchedInSparseFiles) {
  use_files();
  store_group_without_headers(100);
  scan_pool();
  EXPECT_EQ(indexes_with_entries_, std::set<uint32_t>{100});
  EXPECT_LT(enclosure_.read_byte_count, 20 * mib);
}

TEST_F(PoolScannerTest, BlankSegmentAmongUsedOnesIsSearchedOnBlockDevices) {
  enclosure_.reports_holes = false;
  for (const uint32_t index : {0U, 1U, 188U, 190U, 191U}) {
    store_free_header(index);
  }
  store_group_without_headers(189);
  scan_pool();
  EXPECT_EQ(indexes_with_entries_, std::set<uint32_t>{189});
}

TEST_F(PoolScannerTest, DataInOneBlankSegmentExtendsTheSearchToAll) {
  enclosure_.reports_holes = false;
  for (uint32_t index = 10; index < layout.segments_per_shard; ++index) {
    store_free_header(index);
  }
  store_group_without_headers(5);
  store_group_without_headers(9);
  scan_pool();
  EXPECT_EQ(indexes_with_entries_, (std::set<uint32_t>{5, 9}));
}

}  // namespace
}  // namespace dyad
