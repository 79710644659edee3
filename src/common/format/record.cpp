#include "common/format/record.h"

#include "common/base/checksum.h"
#include "common/format/lsn_limit.h"

namespace dyad {
namespace {

uint32_t compute_checksum(const RecordDescriptor& descriptor) {
  return compute_crc32c(view_struct(descriptor).first(offsetof(RecordDescriptor, checksum)));
}

}  // namespace

void RecordDescriptor::update_checksum() { checksum = compute_checksum(*this); }

bool RecordDescriptor::is_well_formed() const {
  if (checksum != compute_checksum(*this) || commit_distance == 0 || commit_distance > lsn ||
      lsn >= lsn_limit) {
    return false;
  }
  if (has_sectors()) {
    return sector_count > 0 && get_data_offset() + get_data_bytes() <= page_bytes;
  }
  return first_sector == 0 && sector_count == 0 &&
         (is_barrier() ? page_index > 0 && argument > page_index : is_discard() && argument > 0);
}

bool RecordDescriptor::matches_data(Bytes data) const {
  return data.size() == get_payload_bytes() &&
         (kind != RecordKind::data || compute_crc32c(data) == argument);
}

}  // namespace dyad
