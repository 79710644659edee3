#include "controller/store/journal_stream/listing.h"

#include "common/format/lsn_limit.h"

namespace dyad::journal_stream {

StoredRecord encode_descriptor(const RecordDescriptor& descriptor, FamilyCipher& cipher) {
  return {.page_index = descriptor.page_index,
          .kind = descriptor.kind,
          .first_sector = descriptor.first_sector,
          .sector_count = descriptor.sector_count,
          .commit_distance = descriptor.commit_distance,
          .encrypted_argument = cipher.transform_argument(descriptor.volume_id, descriptor.epoch,
                                                          descriptor.lsn, descriptor.argument)};
}

RecordDescriptor decode_descriptor(const StoredRecord& record, VolumeId volume_id, Epoch epoch,
                                   Lsn lsn, FamilyCipher& cipher) {
  RecordDescriptor descriptor{
      .lsn = lsn,
      .volume_id = volume_id,
      .epoch = epoch,
      .page_index = record.page_index,
      .kind = record.kind,
      .first_sector = record.first_sector,
      .sector_count = record.sector_count,
      .commit_distance = record.commit_distance,
      .argument = cipher.transform_argument(volume_id, epoch, lsn, record.encrypted_argument)};
  descriptor.update_checksum();
  return descriptor;
}

bool is_well_formed_listing(const ListedGroup& group) {
  Bytes input = view_bytes(group.listing);
  while (const auto run = take_struct<RunHeader>(input)) {
    if (run->first_lsn == 0 || run->first_lsn >= lsn_limit || run->commit_lsn >= lsn_limit) {
      return false;
    }
    for (uint32_t index = 0; index < run->record_count; ++index) {
      const auto record = take_struct<StoredRecord>(input);
      if (!record || record->sector_count > sectors_per_page ||
          uint64_t{record->payload_offset} + record->get_payload_bytes() >
              group.location.payload_bytes) {
        return false;
      }
    }
  }
  return input.empty();
}

std::string encode_summary(const Summary& summary) {
  std::string output;
  append_struct(output, summary.previous);
  for (const ListedGroup& group : summary.groups) {
    append_struct(output,
                  ListingHeader{group.location, static_cast<uint32_t>(group.listing.size())});
    output.append(group.listing);
  }
  return output;
}

std::optional<Summary> decode_summary(Bytes input, const SegmentLayout& layout,
                                      const FragmentLimits& limits) {
  const auto previous = take_struct<SummaryPointer>(input);
  if (!previous) {
    return std::nullopt;
  }
  Summary summary{.previous = *previous};
  while (const auto header = take_struct<ListingHeader>(input)) {
    if (header->listing_bytes > input.size() || !header->location.is_well_formed(layout, limits) ||
        (!summary.groups.empty() &&
         header->location.group_index <= summary.groups.back().location.group_index)) {
      return std::nullopt;
    }
    summary.groups.push_back(
        {header->location, std::string(view_text(input.first(header->listing_bytes)))});
    input = input.subspan(header->listing_bytes);
    if (!is_well_formed_listing(summary.groups.back())) {
      return std::nullopt;
    }
  }
  return input.empty() && !summary.groups.empty() ? std::optional(std::move(summary))
                                                  : std::nullopt;
}

}  // namespace dyad::journal_stream
