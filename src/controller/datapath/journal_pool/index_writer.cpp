#include "controller/datapath/journal_pool/index_writer.h"

#include "common/base/check.h"
#include "controller/datapath/journal_pool/pool_format.h"

namespace dyad {

bool IndexWriter::has_space(const Segment& segment, size_t entry_count) const {
  // The write in flight and the next one can each end with a partly filled block. The third spare
  // block is for a seal with no entry.
  constexpr uint64_t spare_block_count = 3;
  const uint64_t block_count = divide_round_up(
      segment.unindexed_entries.size() + segment.appends.uncounted_record_count + entry_count,
      IndexBlock::max_entry_count);
  return segment.appends.index_offset + (block_count + spare_block_count) * sector_bytes <=
         index_bytes_;
}

bool IndexWriter::write_indexes(bool repeats_failed_writes) {
  bool has_work = false;
  for (Segment& segment : segments_) {
    const Segment::Appends& appends = segment.appends;
    const bool is_closed = segment.state == Segment::State::closed;
    if (is_closed ? !appends.needs_seal : segment.unindexed_entries.empty()) {
      continue;
    }
    has_work = true;
    const bool is_final = is_closed && appends.uncounted_record_count == 0;
    if (appends.submitted_block_count == 0 && port_.can_submit(1) &&
        (repeats_failed_writes || !appends.has_index_write_failed) &&
        (is_final || has_space(segment, 0))) {
      write_index(segment);
    }
  }
  return has_work;
}

void IndexWriter::write_index(Segment& segment) {
  Segment::Appends& appends = segment.appends;
  std::span<const IndexEntry> entries = segment.unindexed_entries;
  if (appends.has_index_write_failed) {
    // A power loss can leave blocks of both attempts, so each block must list the same entries.
    entries = entries.first(appends.submitted_entry_count);
  }
  appends.submitted_entry_count = 0;
  const uint64_t block_count =
      std::max<uint64_t>(divide_round_up(entries.size(), IndexBlock::max_entry_count), 1);
  CHECK_LE(appends.index_offset + block_count * sector_bytes, index_bytes_);
  // The buffer ends with the stripe unit. The next write takes the remaining entries.
  MutableBytes output = port_.begin_write(segment.location.get_index_address(appends.index_offset),
                                          block_count * sector_bytes, Durability::force_unit_access,
                                          &segment - segments_.data());
  for (; !output.empty(); output = output.subspan(sector_bytes)) {
    IndexBlock block;
    for (; block.entry_count < IndexBlock::max_entry_count && !entries.empty();
         ++block.entry_count) {
      block.descriptors[block.entry_count] = entries.front().descriptor;
      block.data_offsets[block.entry_count] = entries.front().data_offset;
      block.digests.set_digest(block.entry_count, entries.front().digest);
      entries = entries.subspan(1);
    }
    appends.submitted_entry_count += block.entry_count;
    appends.is_seal_submitted = segment.state == Segment::State::closed &&
                                appends.uncounted_record_count == 0 &&
                                appends.submitted_entry_count == segment.unindexed_entries.size();
    block.is_seal = appends.is_seal_submitted ? 1 : 0;
    update_checksum(block, segment.nonce,
                    appends.index_offset + appends.submitted_block_count * sector_bytes);
    std::memcpy(output.data(), &block, sizeof(block));
    ++appends.submitted_block_count;
  }
}

void IndexWriter::on_drive_completion(uint64_t segment_index, DriveStatus status, Bytes /*data*/) {
  Segment& segment = segments_[segment_index];
  Segment::Appends& appends = segment.appends;
  std::vector<IndexEntry>& entries = segment.unindexed_entries;
  appends.has_index_write_failed = status != DriveStatus::ok;
  // A failure also holds up the entries that follow the submitted ones.
  on_write_(segment,
            std::span(entries).first(status == DriveStatus::ok ? appends.submitted_entry_count
                                                               : entries.size()),
            status);
  if (status == DriveStatus::ok) {
    entries.erase(entries.begin(), entries.begin() + appends.submitted_entry_count);
    appends.index_offset += appends.submitted_block_count * sector_bytes;
    appends.needs_seal = !appends.is_seal_submitted;
  }
  appends.submitted_block_count = 0;
}

}  // namespace dyad
