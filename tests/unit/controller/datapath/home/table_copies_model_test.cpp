// Runs sequences of table writes by this firmware and by the first firmware of format level 3.
#include <gtest/gtest.h>

#include <random>

#include "common/base/checksum.h"
#include "common/format/checksum_table.h"

namespace dyad {
namespace {

// The stored copies of one table sector. Two of its pages alternate between two versions, so a
// write can restore an earlier sector bit for bit.
class TableCopiesModel {
 public:
  // Six updates by this firmware with three outcomes each, and four by earlier firmware.
  static constexpr uint32_t operation_count = 22;

  // Unless `is_sealed`, only earlier firmware has written the sector.
  explicit TableCopiesModel(bool is_sealed) {
    for (uint32_t page = 0; page < page_count; ++page) {
      write_legacy_entry(page, 0);
    }
    if (is_sealed) {
      run_update(scrub_update, both_copies);
    }
  }

  void run_operation(uint32_t operation) {
    if (operation < write_count) {
      write_legacy_entry(operation / version_count, operation % version_count);
    } else {
      run_update((operation - write_count) / 3, (operation - write_count) % 3 + 1);
    }
  }

  // Returns whether both firmwares find an allowed version of each page. After a write of both
  // copies, this firmware must also find it in each copy alone.
  bool is_consistent() const {
    return has_allowed_versions(copies_[0]) && has_allowed_versions(merge_copies(copies_).sector) &&
           (!is_redundant_ || (has_allowed_versions(merge_copies({copies_[0], {}}).sector) &&
                               has_allowed_versions(merge_copies({{{}, copies_[1]}}).sector)));
  }

 private:
  static constexpr uint32_t page_count = 2;
  static constexpr uint32_t version_count = 2;
  static constexpr uint32_t write_count = page_count * version_count;
  static constexpr uint32_t scrub_update = write_count;  // The next one only rewrites the sector.
  static constexpr uint32_t both_copies = 3;
  static constexpr uint32_t seed = 0x1234;
  static constexpr uint64_t address = 100 * sector_bytes;
  // Their entries have one bit of the seal's CRC32C, and the lowest bit of its sequence.
  static constexpr std::array<uint64_t, page_count> page_indices{3, 32};

  static TableVersion merge_copies(const TableCopies& copies) {
    return PageChecksums(seed).merge_copies(address, copies);
  }

  static Bytes get_data(uint32_t version) {
    static const std::array<PageBuffer, version_count> versions{{{std::byte{1}}, {std::byte{2}}}};
    return versions.at(version);
  }

  // Follows the first firmware of format level 3, whose two masks have 16 bits.
  static PageEntry make_legacy_entry(uint32_t page, uint32_t version, uint32_t masks) {
    static const std::array crcs{compute_crc32c(get_data(0)), compute_crc32c(get_data(1))};
    const std::array<uint64_t, 2> binding{page_indices[page], masks};
    return std::bit_cast<PageEntry>(uint64_t{masks} << 32 |
                                    (crcs[version] ^ compute_crc32c(view_struct(binding), seed)));
  }

  // Returns version_count if the page's entry matches no version.
  static uint32_t find_version(const TableSector& sector, uint32_t page) {
    const PageEntry entry = sector.entries[page_indices[page]];
    const auto masks = static_cast<uint32_t>(std::bit_cast<uint64_t>(entry) >> 32);
    uint32_t version = 0;
    while (version < version_count && entry != make_legacy_entry(page, version, masks)) {
      ++version;
    }
    return version;
  }

  bool has_allowed_versions(const TableSector& sector) const {
    return (allowed_versions_[0] >> find_version(sector, 0) &
            allowed_versions_[1] >> find_version(sector, 1) & 1) != 0;
  }

  // That firmware changes one entry of the first copy, and keeps the other entries' bits.
  void write_legacy_entry(uint32_t page, uint32_t version) {
    copies_[0].entries[page_indices[page]] = make_legacy_entry(page, version, 0);
    allowed_versions_[page] = 1U << version;
    is_redundant_ = false;
  }

  // Bit i of `written_copies` is set if the write reaches copy i. A write that misses the first
  // copy has been interrupted, so the page's previous version stays allowed.
  void run_update(uint32_t update, uint32_t written_copies) {
    TableVersion table = merge_copies(copies_);
    for (uint32_t page = 0; page < page_count; ++page) {
      const bool is_written = update / version_count == page;
      const uint32_t version =
          is_written ? update % version_count : find_version(table.sector, page);
      if (is_written || update == scrub_update) {
        table.sector.entries[page_indices[page]] =
            PageChecksums(seed).make_entry(page_indices[page], get_data(version), 0, 0);
      }
      allowed_versions_[page] =
          1U << version | ((written_copies & 1) != 0 ? 0 : allowed_versions_[page]);
    }
    table.sequence = get_next_table_sequence(table.sequence);
    for (uint32_t copy_index = 0; copy_index < table_copy_count; ++copy_index) {
      if ((written_copies >> copy_index & 1) != 0) {
        copies_[copy_index] = PageChecksums(seed).seal_sector(address, table);
      }
    }
    is_redundant_ = written_copies == both_copies;
  }

  TableCopies copies_{};
  std::array<uint32_t, page_count> allowed_versions_{};  // Bit i is set if version i is allowed.
  bool is_redundant_ = false;
};

// Fails with the operations, last one first, of a sequence that leaves the copies inconsistent.
testing::AssertionResult check_all_sequences(const TableCopiesModel& model, uint32_t length) {
  if (!model.is_consistent()) {
    return testing::AssertionFailure();
  }
  for (uint32_t operation = 0; length > 0 && operation < TableCopiesModel::operation_count;
       ++operation) {
    TableCopiesModel next = model;
    next.run_operation(operation);
    if (auto result = check_all_sequences(next, length - 1); !result) {
      return result << " " << operation;
    }
  }
  return testing::AssertionSuccess();
}

TEST(TableCopiesModelTest, NoSequenceOfFourWritesLosesAnEntry) {
  for (const bool is_sealed : {false, true}) {
    EXPECT_TRUE(check_all_sequences(TableCopiesModel(is_sealed), 4)) << "is_sealed=" << is_sealed;
  }
}

TEST(TableCopiesModelTest, NoLongRandomSequenceLosesAnEntry) {
  for (uint32_t seed = 0; seed < 1000; ++seed) {
    std::mt19937 random(seed);
    TableCopiesModel model(seed % 2 == 0);
    for (uint32_t step = 0; step < 100; ++step) {
      model.run_operation(random() % TableCopiesModel::operation_count);
      ASSERT_TRUE(model.is_consistent()) << "seed=" << seed << " step=" << step;
    }
  }
}

}  // namespace
}  // namespace dyad
