#include "controller/datapath/journal/ring_reader.h"

#include "controller/datapath/journal/ring_format.h"

namespace dyad {
namespace {

constexpr uint64_t descriptor_read_tag = 0;  // No record has this LSN.
constexpr uint64_t chunk_entry_count = 2048;
// A scan ends after this many positions with no record: the 1,024 that a RingWriter can have in
// flight, and 96 KiB of destroyed descriptors.
constexpr uint64_t max_gap_entry_count = 4096;

}  // namespace

void RingReader::start_scan(Lsn first_lsn, JournalEvidence evidence) {
  evidence_.emplace(std::move(evidence));
  entries_.clear();
  first_entry_lsn_ = round_down(first_lsn, descriptors_per_sector);
  last_intact_lsn_ = first_entry_lsn_;
}

JournalReader::DescriptorLookup RingReader::find_descriptor(Lsn lsn) {
  for (; first_entry_lsn_ < lsn && !entries_.empty(); ++first_entry_lsn_) {
    entries_.pop_front();
  }
  const uint64_t gap_entry_count =
      std::min(max_gap_entry_count, port_.get_layout().journal_record_capacity);
  if (get_scan_lsn() >= std::max(last_intact_lsn_, evidence_->get_commit_lsn()) + gap_entry_count) {
    return entries_.empty() ? DescriptorLookup() : entries_.front();
  }
  if (!entries_.empty() &&
      (entries_.front().finding != Finding::absent || evidence_->is_committed(lsn))) {
    return entries_.front();
  }
  read_descriptors();
  return {.finding = Finding::pending};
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
  const Lsn first_lsn = get_scan_lsn();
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
  if (submitted_lsn_ == get_scan_lsn()) {
    add_entries(status, data);
  }
  submitted_lsn_.reset();
}

void RingReader::add_entries(DriveStatus status, Bytes data) {
  if (status == DriveStatus::ok) {
    while (const auto entry = take_struct<RecordDescriptor>(data)) {
      entries_.push_back({.finding = classify_entry(*entry, get_scan_lsn()), .descriptor = *entry});
    }
  } else if (status != DriveStatus::media_error) {
    retry_time_ = port_.get_time() + drive_retry_delay;
  } else if (get_scan_lsn() < single_sector_end_lsn_) {
    entries_.insert(entries_.end(), descriptors_per_sector, {.finding = Finding::corrupt});
  } else {
    single_sector_end_lsn_ = get_scan_lsn() + chunk_entry_count;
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
