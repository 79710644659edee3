#include "controller/datapath/journal/ring_writer.h"

#include "common/base/log.h"

namespace dyad {
namespace {

void add_descriptor(DescriptorSector& sector, const RecordDescriptor& descriptor) {
  const size_t index = descriptor.lsn % descriptors_per_sector;
  if (index == 0) {
    sector = {};
  }
  sector[index] = descriptor;
}

}  // namespace

RingWriter::RingWriter(VolumeLog& log, DriveQueue& queue, const DriveTarget& target,
                       RingSpace& space, Lsn journal_start_lsn, Callback<void()> on_progress)
    : log_(log),
      port_(queue, target, *this),
      space_(space),
      journal_start_lsn_(journal_start_lsn),
      on_progress_(std::move(on_progress)),
      submitted_(log, log.get_commit_lsn()),
      durable_(log, log.get_commit_lsn()),
      durable_lsn_(log.get_commit_lsn()) {
  if (durable_lsn_ >= std::max(journal_start_lsn, log.get_checkpoint_lsn() + 1) &&
      (durable_lsn_ + 1) % descriptors_per_sector != 0) {
    first_sector_ = FirstSector::unread;
  }
}

bool RingWriter::poll() {
  space_.mark_used();
  if (retry_time_ && port_.get_time() >= *retry_time_) {
    retry_time_.reset();
  }
  if (first_sector_ == FirstSector::unread && !retry_time_ && port_.can_submit(1)) {
    first_sector_ = FirstSector::being_read;
    const Lsn sector_lsn = round_down(durable_lsn_ + 1, descriptors_per_sector);
    port_.read(port_.get_layout().get_descriptor_address(sector_lsn), sector_bytes,
               first_sector_tag);
  }
  if (first_sector_ != FirstSector::known) {
    return true;
  }
  // The limit is a multiple of descriptors_per_sector, so no batch crosses it.
  const Lsn limit_lsn = get_limit_lsn();
  while (log_.is_journalable(submitted_.get_next()) &&
         submitted_.get_next()->descriptor.lsn < limit_lsn && !retry_time_ &&
         port_.can_submit(descriptors_per_sector + 1) &&
         submitted_batch_count_ - durable_batch_count_ < batches_.size()) {
    submit_batch();
  }
  return submitted_.get_next() != nullptr || marked_lsn_ < durable_lsn_ || retry_time_;
}

void RingWriter::receive_first_sector(DriveStatus status, Bytes data) {
  if (status == DriveStatus::ok) {
    const size_t committed_count = (durable_lsn_ + 1) % descriptors_per_sector;
    std::memcpy(durable_sector_.data(), data.data(), committed_count * descriptor_bytes);
  } else if (status != DriveStatus::media_error || !rebuild_first_sector()) {
    first_sector_ = FirstSector::unread;
    note_failure(status);
    return;
  }
  first_sector_ = FirstSector::known;
  submitted_sector_ = durable_sector_;
}

// Copies the sector's live descriptors from the cache. Returns false if the cache has freed one as
// superseded: the sector is then unknown until a read succeeds or the checkpoint passes that LSN.
bool RingWriter::rebuild_first_sector() {
  const Lsn sector_lsn = round_down(durable_lsn_ + 1, descriptors_per_sector);
  for (Lsn lsn = std::max<Lsn>({sector_lsn, journal_start_lsn_, log_.get_checkpoint_lsn() + 1});
       lsn <= durable_lsn_; ++lsn) {
    const CachedRecord* record = log_.find_record(lsn);
    if (record == nullptr) {
      return false;
    }
    add_descriptor(durable_sector_, record->descriptor);
  }
  return true;
}

void RingWriter::write_commit_mark() {
  if (submitted_mark_lsn_ ||
      (marked_lsn_ == durable_lsn_ &&
       (!needs_initial_mark_ ||
        durable_lsn_ < std::max(journal_start_lsn_, log_.get_checkpoint_lsn() + 1))) ||
      retry_time_ || !port_.can_submit(1)) {
    return;
  }
  const VolumeLayout& layout = port_.get_layout();
  const Lsn position =
      std::min(get_commit_mark_position(log_.get_last_lsn(), layout.journal_record_capacity),
               get_limit_lsn() - 1);
  const Lsn sector_lsn = round_down(position, descriptors_per_sector);
  if (sector_lsn <= log_.get_last_lsn()) {
    // Inherited records fill the ring, and only their checkpoint can free a sector.
    marked_lsn_ = durable_lsn_;
    return;
  }
  DescriptorSector sector{};
  sector.back() =
      make_commit_mark(log_.get_volume_id(), port_.get_target().epoch, position, durable_lsn_);
  port_.write(layout.get_descriptor_address(sector_lsn), view_struct(sector),
              Durability::force_unit_access, commit_mark_tag);
  submitted_mark_lsn_ = durable_lsn_;
}

void RingWriter::complete_commit_mark(DriveStatus status) {
  const Lsn lsn = *std::exchange(submitted_mark_lsn_, std::nullopt);
  if (status == DriveStatus::ok) {
    marked_lsn_ = lsn;
    needs_initial_mark_ = false;
  } else {
    note_failure(status);
  }
}

void RingWriter::note_failure(DriveStatus status) {
  if (status == DriveStatus::media_error &&
      std::exchange(failed_lsn_, marked_lsn_ + 1) <= marked_lsn_) {
    log_error("volume {}: cannot journal lsn={}: writes wait for the drive", log_.get_volume_id(),
              failed_lsn_);
  }
  retry_time_ = port_.get_time() + drive_retry_delay;
}

void RingWriter::check_invariants() const {
  DCHECK_LE(log_.get_commit_lsn(), durable_lsn_);
  DCHECK_LE(marked_lsn_, durable_lsn_);
  DCHECK_LE(durable_lsn_, log_.get_last_lsn());
  DCHECK_LE(submitted_batch_count_ - durable_batch_count_, batches_.size());
}

void RingWriter::submit_batch() {
  const VolumeLayout& layout = port_.get_layout();
  const uint64_t sequence = submitted_batch_count_++;
  Batch batch;
  do {
    batch.last_lsn = submit_adjacent_records(sequence, batch.command_count);
  } while (log_.is_journalable(submitted_.get_next()) &&
           (batch.last_lsn + 1) % descriptors_per_sector != 0);

  const Lsn sector_lsn = round_down(batch.last_lsn, descriptors_per_sector);
  batch.command_count +=
      port_.write(layout.get_descriptor_address(sector_lsn), view_struct(submitted_sector_),
                  Durability::force_unit_access, sequence);
  get_batch(sequence) = batch;
}

// Writes the next record together with those whose data continues it, within its stripe unit and
// its descriptor sector. Returns the LSN of the last.
Lsn RingWriter::submit_adjacent_records(uint64_t batch_sequence, uint32_t& command_count) {
  const CachedRecord* last = submitted_.get_next();
  const uint64_t address = port_.get_layout().get_journal_page_address(last->descriptor.lsn);
  uint64_t length_bytes = last->descriptor.get_payload_bytes();
  while (last->descriptor.get_payload_bytes() == page_bytes && log_.is_journalable(last->next) &&
         last->next->descriptor.lsn % descriptors_per_sector != 0 &&
         (address + length_bytes) % stripe_unit_bytes != 0) {
    last = last->next;
    length_bytes += last->descriptor.get_payload_bytes();
  }

  std::byte* output = nullptr;
  if (length_bytes > 0) {
    output = port_.begin_write(address, length_bytes, Durability::force_unit_access, batch_sequence)
                 .data();
    ++command_count;
  }
  for (; submitted_.get_previous() != last; submitted_.advance()) {
    CachedRecord& record = *submitted_.get_next();
    log_.copy_uncommitted_data(record, [output](Bytes data) { std::ranges::copy(data, output); });
    output += record.descriptor.get_payload_bytes();
    add_descriptor(submitted_sector_, record.descriptor);
  }
  return last->descriptor.lsn;
}

void RingWriter::on_drive_completion(uint64_t tag, DriveStatus status, Bytes data) {
  if (tag == commit_mark_tag) {
    complete_commit_mark(status);
  } else if (tag == first_sector_tag) {
    receive_first_sector(status, data);
  } else {
    complete_batch_command(tag, status);
  }
  on_progress_();
}

void RingWriter::complete_batch_command(uint64_t batch_sequence, DriveStatus status) {
  if (status == DriveStatus::ok) {
    --get_batch(batch_sequence).command_count;
  } else {
    note_failure(status);
    port_.cancel_completions();
    submitted_mark_lsn_.reset();  // Its completion is cancelled too.
    submitted_.seek(durable_lsn_);
    submitted_sector_ = durable_sector_;
    submitted_batch_count_ = durable_batch_count_;
  }
  while (durable_batch_count_ < submitted_batch_count_ &&
         get_batch(durable_batch_count_).command_count == 0) {
    for (const Lsn last_lsn = get_batch(durable_batch_count_++).last_lsn; durable_lsn_ < last_lsn;
         durable_.advance()) {
      const RecordDescriptor& descriptor = durable_.get_next()->descriptor;
      CHECK(descriptor.lsn == durable_lsn_ + 1);
      durable_lsn_ = descriptor.lsn;
      add_descriptor(durable_sector_, descriptor);
    }
  }
}

}  // namespace dyad
