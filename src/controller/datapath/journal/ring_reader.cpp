#include "controller/datapath/journal/ring_reader.h"

#include "controller/datapath/journal/ring_format.h"

namespace dyad {
namespace {

constexpr uint64_t descriptor_read_tag = 0;  // No record has this LSN.
constexpr uint64_t chunk_entry_count = 2048;
// A scan ends after this many positions with no record, if one of them has a commit mark. They
// include the 1,024 that a RingWriter can have in flight.
constexpr uint64_t max_gap_entry_count = 4096;
// Without a mark, a scan crosses eight drives. Earlier firmware leaves none, and reading the whole
// ring would take too long for a takeover from it.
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
}

JournalReader::DescriptorLookup RingReader::find_descriptor(Lsn lsn) {
  while (!entries_.empty() && entries_.front().descriptor.lsn < lsn) {
    entries_.pop_front();
  }
  if (!entries_.empty() && entries_.front().descriptor.lsn == lsn) {
    return entries_.front();
  }
  if (scan_lsn_ >= get_scan_end_lsn() || (lsn < scan_lsn_ && evidence_->is_committed(lsn))) {
    return {.finding = Finding::absent};
  }
  read_descriptors();
  return {.finding = Finding::pending};
}

// Descriptors overwrite each mark that the log reaches, so a remaining one is past its end.
Lsn RingReader::get_scan_end_lsn() const {
  const Lsn last_lsn = std::max(last_intact_lsn_, evidence_->get_commit_lsn());
  uint64_t entry_count = max_gap_entry_count;
  if (last_mark_position_ <= last_lsn) {
    entry_count = last_intact_lsn_ == 0 ? unused_entry_count : max_unmarked_gap_entry_count;
  }
  return last_lsn + std::min(entry_count, port_.get_layout().journal_record_capacity);
}

JournalReader::CopyLocation RingReader::locate_copy(const RecordDescriptor& descriptor,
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
  const Lsn first_lsn = scan_lsn_;
  const uint64_t count_before_wrap =
      layout.journal_record_capacity - first_lsn % layout.journal_record_capacity;
  const uint64_t entry_count = first_lsn < single_sector_end_lsn_
                                   ? descriptors_per_sector
                                   : std::min(chunk_entry_count, count_before_wrap);
  submitted_lsn_ = first_lsn;
  port_.read(layout.get_descriptor_address(first_lsn), entry_count * descriptor_bytes,
             descriptor_read_tag);
}

void RingReader::on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) {
  if (tag != descriptor_read_tag) {
    JournalReader::on_drive_completion(tag, status, data);
    return;
  }
  // The positions differ if start_scan was called during the read.
  if (submitted_lsn_ == scan_lsn_) {
    add_entries(status, data);
  }
  submitted_lsn_.reset();
}

void RingReader::add_entries(DriveStatus status, Bytes data) {
  if (status == DriveStatus::ok) {
    while (const auto entry = take_struct<RecordDescriptor>(data)) {
      add_entry(classify_entry(*entry, scan_lsn_), *entry);
    }
  } else if (status != DriveStatus::media_error) {
    retry_time_ = port_.get_time() + drive_retry_delay;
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
