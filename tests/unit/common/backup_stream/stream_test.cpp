#include <absl/strings/str_join.h>
#include <gtest/gtest.h>

#include "common/base/crc64.h"
#include "common/base/fast_random.h"
#include "support/backup_streams.h"
#include "support/status_assertions.h"

namespace dyad::backup {
namespace {

using Parts = std::vector<std::string>;

// Returns the header, each record and the end record.
Parts build_stream_parts(const StreamHeader& header, std::string_view records) {
  Parts parts{std::string(view_text(view_struct(header)))};
  RecordSequence sequence(header);
  for (Bytes input = view_bytes(records); !input.empty();) {
    const Bytes start = input;
    EXPECT_OK(sequence.add_record(take_record(input).value().header));
    parts.emplace_back(view_text(start.first(start.size() - input.size())));
  }
  sequence.append_end_record(parts.emplace_back());
  return parts;
}

std::string join_parts(const Parts& parts) { return absl::StrJoin(parts, ""); }

Status apply_stream(std::string_view stream, std::string& image) {
  return visit_stream(stream, [&](const StreamHeader&, const Record& record) {
    const uint64_t length_bytes = record.header.length_bytes;
    image.replace(record.header.offset_bytes, length_bytes,
                  record.payload.empty() ? std::string(length_bytes, '\0')
                                         : std::string(view_text(record.payload)));
  });
}

// It has runs of zeros and of data, of any number of sectors.
std::string generate_image(FastRandom& random, uint64_t size_bytes, uint64_t max_run_sector_count) {
  std::string image;
  while (image.size() < size_bytes) {
    image.append(sector_bytes * (1 + random.draw_bits() % max_run_sector_count),
                 static_cast<char>(random.draw_bits() % 2 * random.draw_bits()));
  }
  image.resize(size_bytes);
  return image;
}

Parts build_small_stream(uint64_t seed) {
  FastRandom random(seed);
  std::string records;
  append_data(records, 0, view_bytes(generate_image(random, 64 * kib, 32)), true);
  return build_stream_parts(make_test_header(64 * kib, true), records);
}

bool is_accepted(std::string_view stream) {
  return visit_stream(stream, [](const StreamHeader&, const Record&) {}).ok();
}

TEST(BackupStream, ReproducesEverySeededImageWithoutItsZeroPages) {
  for (uint64_t seed = 1; seed <= 40; ++seed) {
    FastRandom random(seed);
    const uint64_t size_bytes = sector_bytes * (1 + random.draw_bits() % 8192);
    const std::string image = generate_image(random, size_bytes, seed % 4 == 0 ? 8192 : 64);
    const bool is_incremental = seed % 2 == 1;
    std::string records;
    append_data(records, 0, view_bytes(image), is_incremental);
    const std::string stream =
        join_parts(build_stream_parts(make_test_header(size_bytes, is_incremental), records));
    std::string copy(size_bytes, is_incremental ? 'x' : '\0');
    ASSERT_OK(apply_stream(stream, copy));
    ASSERT_TRUE(copy == image) << "seed=" << seed;
    ASSERT_EQ(stream.find(std::string(size_t{2} * page_bytes, '\0')), std::string::npos);
  }
}

TEST(BackupStream, RefusesEveryTruncationAndEveryChangedByte) {
  std::string records;
  append_record(records, RecordKind::data, 0, sector_bytes, view_bytes(std::string(512, 'd')));
  append_record(records, RecordKind::zeros, page_bytes, page_bytes);
  const std::string stream = join_parts(build_stream_parts(make_test_header(mib, true), records));
  ASSERT_TRUE(is_accepted(stream));
  EXPECT_FALSE(is_accepted(stream + '\0'));
  for (size_t offset = 0; offset < stream.size(); ++offset) {
    std::string changed = stream;
    changed[offset] = static_cast<char>(changed[offset] ^ 1 << offset % 8);
    ASSERT_FALSE(is_accepted(changed)) << "offset=" << offset;
    ASSERT_FALSE(is_accepted(stream.substr(0, offset))) << "offset=" << offset;
  }
}

TEST(BackupStream, RefusesMissingRepeatedAndForeignRecords) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const Parts parts = build_small_stream(seed);
    const Parts other_parts = build_small_stream(seed + 100);
    ASSERT_TRUE(is_accepted(join_parts(parts)));
    for (size_t index = 1; index < parts.size(); ++index) {
      for (const std::string& replacement :
           {std::string(), parts[index] + parts[index], other_parts[index % other_parts.size()]}) {
        Parts changed = parts;
        changed[index] = replacement;
        ASSERT_EQ(is_accepted(join_parts(changed)), changed == parts) << "seed=" << seed;
      }
    }
  }
}

TEST(BackupStream, IgnoresOptionalAdditionsAndRefusesRequiredOnes) {
  StreamHeader header = make_test_header(mib);
  header.spare.fill(std::byte{1});
  update_checksum(header);
  std::string records;
  append_record(records, RecordKind::first_optional, 7, 7, view_bytes("note"));
  EXPECT_TRUE(is_accepted(join_parts(build_stream_parts(header, records))));
  EXPECT_FALSE(RecordSequence(header).add_record({.kind = std::bit_cast<RecordKind>(4)}).ok());
  header.required_features = 1;
  update_checksum(header);
  EXPECT_NE(get_message(decode_stream_header(view_struct(header)).status()).find("later release"),
            std::string_view::npos);
}

// Every later release must read these bytes, so a change of either value is a new format.
TEST(BackupStream, KeepsTheEncodingOfVersion1) {
  std::string records;
  append_record(records, RecordKind::data, 0, sector_bytes, view_bytes(std::string(512, 'd')));
  append_record(records, RecordKind::zeros, page_bytes, page_bytes);
  const std::string stream = join_parts(build_stream_parts(make_test_header(mib, true), records));
  EXPECT_EQ(compute_crc64(view_bytes("123456789")), 0xDCF90FB7D3A994F3U);
  EXPECT_EQ(compute_crc64(view_bytes(stream)), 0xFDC9B736F494DC18U);
}

}  // namespace
}  // namespace dyad::backup
