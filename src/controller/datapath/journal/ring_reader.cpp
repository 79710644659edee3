#include "controller/datapath/journal/ring_reader.h"

#include "controller/datapath/journal/ring_format.h"

namespace dyad {
namespace {

constexpr uint64_t descriptor_read_tag = 0;  // No record has this LSN.
constexpr uint64_t find_hole_tag = UINT64_MAX;
constexpr uint64_t chunk_entry_count = 2048;
// A scan ends after this many positions with no record, if one of them has a commit mark. They
// include the 1,024 that a RingWriter can have in flight.
constexpr uint64_t max_gap_entry_count = 4096;
// Without a mark, a scan reads all of the ring that is allocated. If the drives report no holes, it
// crosses eight drives instead: earlier firmware leaves no mark, and reading the whole ring would
// take too long for a takeover from it.
constexpr uint64_t max_unmarked_gap_entry_count = 8 * stripe_unit_bytes / descriptor_bytes;
// An unused ring has neither a record nor a mark. Its scan reaches the next drive.
constexpr uint64_t unused_entry_count = stripe_unit_bytes / descriptor_bytes + max_gap_entry_count;

}  // namespace

void RingReader::start_scan(Lsn first_lsn, JournalEvidence evidence) {
  evidence_.emplace(std::move(evidence));
  entries_.clear();
  scan_lsn_ = round_down(first_lsn, descriptors_per_sector);
  last_intact_lsn_ = 0;
  last_mark_position_ = 0;
  can_find_holes_ = port_.can_find_holes();
  holes_ = {};
}

JournalReader::DescriptorLookup RingReader::find_descriptor(Lsn lsn) {
  while (!entries_.empty() && entries_.front().descriptor.lsn < lsn) {
    entries_.pop_front();
  }
  if (!entries_.empty() && entries_.front().descriptor.lsn == lsn) {
    return entries_.front();
  }
  skip_known_holes();
  if (scan_lsn_ >= get_scan_end_lsn() || (lsn < scan_lsn_ && evidence_->is_committed(lsn))) {
    return {.finding = Finding::absent};
  }
  read_descriptors();
  return {.finding = Finding::pending};
}

// Descriptors overwrite each mark that the log reaches, so a remaining one is past its end.
Lsn RingReader::get_scan_end_lsn() const {
  const Lsn last_lsn = get_last_known_lsn();
  const uint64_t capacity = port_.get_layout().journal_record_capacity;
  uint64_t entry_count = last_intact_lsn_ == 0 ? unused_entry_count : max_unmarked_gap_entry_count;
  if (last_mark_position_ > last_lsn) {
    entry_count = max_gap_entry_count;
  } else if (can_find_holes_) {
    entry_count = capacity;
  }
  return last_lsn + std::min(entry_count, capacity);
}

bool RingReader::is_skipping_holes() const {
  return can_find_holes_ && scan_lsn_ >= get_last_known_lsn() + max_gap_entry_count &&
         scan_lsn_ >= single_sector_end_lsn_ && scan_lsn_ < get_scan_end_lsn();
}

DriveRange RingReader::map_next_entries() const {
  const VolumeLayout& layout = port_.get_layout();
  const uint64_t address = layout.get_descriptor_address(scan_lsn_);
  return layout.map_prefix(address, layout.journal_record_capacity * descriptor_bytes - address);
}

void RingReader::skip_known_holes() {
  while (!submitted_lsn_ && is_skipping_holes()) {
    const DriveRange range = map_next_entries();
    const Extent hole = holes_[range.drive_index].value_or(Extent());
    const uint64_t offset_in_hole = range.offset_bytes - hole.offset_bytes;
    if (range.offset_bytes < hole.offset_bytes || offset_in_hole >= hole.length_bytes) {
      return;
    }
    scan_lsn_ +=
        std::min(range.length_bytes, hole.length_bytes - offset_in_hole) / descriptor_bytes;
  }
}

CopyReader::CopyLocation RingReader::locate_copy(const RecordDescriptor& descriptor,
                                                 size_t copy_index) {
  return {.finding = copy_index == 0 ? Finding::intact : Finding::absent,
          .port = &port_,
          .address = port_.get_layout().get_journal_page_address(descriptor.lsn)};
}

void RingReader::read_descriptors() {
  if (submitted_lsn_ || !port_.can_submit(1) || port_.get_time() < retry_time_) {
    return;
  }
  const VolumeLayout& layout = port_.get_layout();
  const uint64_t address = layout.get_descriptor_address(scan_lsn_);
  const DriveRange range = map_next_entries();
  const std::optional<Extent>& hole = holes_[range.drive_index];
  submitted_lsn_ = scan_lsn_;
  if (is_skipping_holes() &&
      (!hole || hole->offset_bytes + hole->length_bytes != range.offset_bytes)) {
    port_.find_hole(address, find_hole_tag);
    return;
  }
  const uint64_t entry_count =
      scan_lsn_ < single_sector_end_lsn_ ? descriptors_per_sector : chunk_entry_count;
  port_.read(address, std::min(entry_count * descriptor_bytes, range.length_bytes),
             descriptor_read_tag);
}

void RingReader::on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) {
  if (tag != descriptor_read_tag && tag != find_hole_tag) {
    CopyReader::on_drive_completion(tag, status, data);
    return;
  }
  // The positions differ if start_scan was called during the command.
  if (std::exchange(submitted_lsn_, std::nullopt) != scan_lsn_) {
    return;
  }
  if (status != DriveStatus::ok && status != DriveStatus::media_error) {
    retry_time_ = port_.get_time() + drive_retry_delay;
  } else if (tag == find_hole_tag) {
    add_hole(status, data);
  } else {
    add_entries(status, data);
  }
}

// A failed drive gives no evidence, so it is skipped too.
void RingReader::add_hole(DriveStatus status, Bytes result) {
  const DriveRange range = map_next_entries();
  holes_[range.drive_index] =
      Extent{range.offset_bytes, status == DriveStatus::ok ? DrivePort::count_hole_bytes(result)
                                                           : UINT64_MAX - range.offset_bytes};
}

void RingReader::add_entries(DriveStatus status, Bytes data) {
  if (status == DriveStatus::ok) {
    while (const auto entry = take_struct<RecordDescriptor>(data)) {
      add_entry(classify_entry(*entry, scan_lsn_), *entry);
    }
  } else if (scan_lsn_ < single_sector_end_lsn_) {
    for (uint32_t index = 0; index < descriptors_per_sector; ++index) {
      add_entry(Finding::corrupt, {});
    }
  } else {
    single_sector_end_lsn_ = scan_lsn_ + chunk_entry_count;
  }
}

void RingReader::add_entry(Finding finding, RecordDescriptor descriptor) {
  descriptor.lsn = scan_lsn_++;
  if (finding != Finding::absent) {
    entries_.push_back({.finding = finding, .descriptor = descriptor});
  }
}

Finding RingReader::classify_entry(const RecordDescriptor& entry, Lsn position) {
  const VolumeId volume_id = port_.get_target().volume_id;
  if (entry.lsn != position) {
    RecordDescriptor corrected = entry;
    corrected.lsn = position;
    const bool has_corrupt_lsn = entry.volume_id == volume_id && corrected.is_well_formed();
    return has_corrupt_lsn ? Finding::corrupt : Finding::absent;
  }
  if (is_commit_mark(entry, volume_id, position)) {
    evidence_->add_commit_mark(entry.epoch, entry.get_known_commit_lsn());
    last_mark_position_ = position;
    return Finding::absent;
  }
  // A sector is written atomically, so a descriptor with a wrong checksum is never torn.
  if (entry.volume_id != volume_id || !entry.is_well_formed()) {
    return Finding::corrupt;
  }
  if (!evidence_->add_descriptor(entry)) {
    return Finding::absent;
  }
  last_intact_lsn_ = position;
  return Finding::intact;
}

}  // namespace dyad
