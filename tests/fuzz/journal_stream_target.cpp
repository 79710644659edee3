#include "common/base/check.h"
#include "controller/store/journal_stream/column_allocator.h"
#include "controller/store/journal_stream/segment_list.h"
#include "fuzz/targets.h"

namespace dyad::fuzz {
namespace {

namespace stream = journal_stream;

struct StreamSegment {
  stream::SegmentIdentity identity{.layout = {.id = 1, .data_width = 3, .parity_count = 2},
                                   .nonce = 7};
  stream::FragmentLimits limits{{.unit_bytes = 64 * kib}};
  stream::ColumnAllocator columns{identity.layout, limits};
};

stream::ListedGroup generate_listed_group(Input& input, StreamSegment& segment) {
  const uint32_t record_count = input.take_index(4);
  std::string listing;
  stream::append_struct(listing,
                        stream::RunHeader{.first_lsn = input.mutate_number(Lsn{1}),
                                          .commit_lsn = input.mutate_number(Lsn{0}),
                                          .record_count = input.mutate_number(record_count)});
  uint32_t payload_bytes = listing.size() + record_count * sizeof(stream::StoredRecord);
  for (uint32_t index = 0; index < record_count; ++index) {
    const stream::StoredRecord record{.kind = RecordKind::data,
                                      .sector_count = 1 + input.take_index(sectors_per_page),
                                      .payload_offset = payload_bytes};
    payload_bytes += record.get_payload_bytes();
    stream::append_struct(listing, input.mutate_struct(record));
  }
  return {segment.columns.allocate_group(payload_bytes, input.take_index(16) * kib), listing};
}

void check_indexed_ranges(const stream::ListedGroup& group, const stream::FragmentLimits& limits) {
  CHECK_LE(group.location.get_end_offset_bytes(), limits.unit_bytes);
  stream::JournalSegment segment;
  segment.index_group(group);
  stream::GroupImage image;
  image.reset(group.location);
  std::array<std::byte, page_bytes> page;
  for (const auto& [volume_id, runs] : segment.runs) {
    for (const stream::RecordRun& run : runs) {
      for (const auto& [stored, location_index, is_adoptable] : run.records) {
        CHECK_LE(stored.get_payload_bytes(), page.size());
        image.read_payload(stored.payload_offset,
                           std::span(page).first(stored.get_payload_bytes()));
      }
    }
  }
}

// A mutated header gets a matching checksum. Returns whether every fragment was accepted.
bool parse_stream_group(Input& input, const StreamSegment& segment,
                        const stream::ListedGroup& group) {
  const stream::GroupLocation& location = group.location;
  stream::GroupImage image;
  image.reset(location);
  image.write_payload(0, view_bytes(group.listing));
  image.seal(segment.identity.nonce, group.listing.size());
  ColumnSet valid_fragments;
  for (uint32_t index = 0; index < location.get_fragment_count(); ++index) {
    const MutableBytes fragment = image.get_fragment(index);
    input.mutate_bytes(fragment.first(sizeof(stream::FragmentHeader)));
    const uint64_t checksum =
        compute_store_checksum(fragment.subspan(sizeof(stream::FragmentHeader::checksum)));
    std::ranges::copy(view_struct(checksum), fragment.begin());
    const auto header =
        parse_fragment(fragment, segment.identity, segment.limits, location.column_indexes[index],
                       location.get_offset_bytes(index));
    CHECK(!header || header->location.get_fragment_bytes() <= fragment.size());
    valid_fragments[index] = header.has_value();
  }
  if (valid_fragments.count() < location.get_fragment_count()) {
    return false;
  }
  for (uint32_t count = 0; count < max_parity_count; ++count) {
    const uint32_t index = input.take_index(location.get_fragment_count());
    valid_fragments.reset(index);
    std::ranges::fill(image.get_fragment(index), std::byte{0xff});
  }
  CHECK(image.reconstruct(valid_fragments));
  std::string listing(group.listing.size(), 0);
  image.read_payload(0, std::as_writable_bytes(std::span(listing)));
  CHECK(listing == group.listing);
  return true;
}

}  // namespace

bool fuzz_journal_stream(Input& input) {
  StreamSegment segment;
  stream::Summary summary;
  bool is_accepted = true;
  for (uint32_t count = 1 + input.take_index(3); count > 0; --count) {
    summary.groups.push_back(generate_listed_group(input, segment));
    is_accepted &= parse_stream_group(input, segment, summary.groups.back());
  }
  const std::string encoded = input.mutate_message(encode_summary(summary));
  const auto decoded = decode_summary(view_bytes(encoded), segment.identity.layout, segment.limits);
  if (decoded) {
    CHECK(encode_summary(*decoded) == encoded);
    for (const stream::ListedGroup& group : decoded->groups) {
      check_indexed_ranges(group, segment.limits);
    }
  }
  std::string section;
  stream::append_struct(section, stream::StoredSegment{.nonce = 1, .id = 1});
  stream::append_struct(section,
                        stream::StoredSegment{.nonce = 2, .id = input.mutate_number(SegmentId{2})});
  const auto entries = stream::decode_journal_section(view_bytes(input.mutate_message(section)));
  is_accepted &= decoded && entries;
  CHECK(is_accepted || input.get_mutation_count() > 0);
  return is_accepted;
}

}  // namespace dyad::fuzz
