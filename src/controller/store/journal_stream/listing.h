// A listing describes a group's records, as runs of consecutive LSNs. A summary repeats the
// listings of several groups of one segment, so that a replay need not read their data.
//
//   listing: | RunHeader | StoredRecord ... | RunHeader | ...
//   summary: | SummaryPointer | ListingHeader | listing | ListingHeader | ...
#pragma once

#include <string>
#include <vector>

#include "common/format/record.h"
#include "controller/store/cipher/family_cipher.h"
#include "controller/store/journal_stream/group_format.h"

namespace dyad::journal_stream {

// A run with no record is the evidence that an idle volume leaves of its last one.
struct RunHeader {
  VolumeId volume_id = 0;
  Epoch epoch = 0;
  Lsn first_lsn = 0;
  Lsn commit_lsn = 0;  // Of the volume, before the run was written.
  uint32_t record_count = 0;
  uint32_t reserved = 0;
};
static_assert(sizeof(RunHeader) == 32 && WireStruct<RunHeader>);

// It omits RecordDescriptor::checksum, which would reveal the argument.
struct StoredRecord {
  uint64_t page_index : 36 = 0;
  RecordKind kind : 4 = {};
  uint64_t first_sector : 4 = 0;
  uint64_t sector_count : 4 = 0;
  uint64_t commit_distance : 16 = 0;
  uint32_t encrypted_argument = 0;
  uint32_t payload_offset = 0;  // Of the data.
  uint64_t checksum = 0;        // Of the encrypted data, as in a BlockPointer.

  uint32_t get_payload_bytes() const {
    return kind == RecordKind::data ? sector_count * sector_bytes : 0;
  }
};
static_assert(sizeof(StoredRecord) == 24 && WireStruct<StoredRecord>);

// The payload of a group with one record of a whole page.
constexpr uint32_t max_record_payload_bytes = sizeof(RunHeader) + sizeof(StoredRecord) + page_bytes;

// Leaves `payload_offset` and `checksum` to the caller.
StoredRecord encode_descriptor(const RecordDescriptor& descriptor, FamilyCipher& cipher);
RecordDescriptor decode_descriptor(const StoredRecord& record, VolumeId volume_id, Epoch epoch,
                                   Lsn lsn, FamilyCipher& cipher);

struct ListedGroup {
  GroupLocation location;
  std::string listing;
  // It is aligned, has intact data, and this holder saw its completion. It is not stored.
  bool is_adoptable = false;
};

// Checks that the listing is a sequence of runs, whose data is within the group's payload.
bool is_well_formed_listing(const ListedGroup& group);

// A summary is the payload of a later group, in the same segment or another.
struct SummaryPointer {
  SegmentId segment_id = 0;  // 0 if there is no summary.
  uint32_t reserved = 0;
  GroupLocation location;
};
static_assert(sizeof(SummaryPointer) == 56 && WireStruct<SummaryPointer>);

struct ListingHeader {
  GroupLocation location;
  uint32_t listing_bytes = 0;
};

struct Summary {
  SummaryPointer previous;
  std::vector<ListedGroup> groups;  // Not empty, and by ascending group_index.
};

std::string encode_summary(const Summary& summary);
// `layout` is that of the summarized segment.
std::optional<Summary> decode_summary(Bytes input, const SegmentLayout& layout,
                                      const FragmentLimits& limits);

template <WireStruct T>
void append_struct(std::string& output, const T& value) {
  output.append(view_text(view_struct(value)));
}

}  // namespace dyad::journal_stream
