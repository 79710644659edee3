#include "controller/datapath/destage/volume_destager.h"

#include "common/base/log.h"
#include "controller/datapath/destage/destage_scheduler.h"

namespace dyad {
namespace {

bool is_outside_volume(const RecordDescriptor& descriptor, const DriveTarget& target) {
  return descriptor.get_end_page_index() > divide_round_up(target.size_bytes, page_bytes);
}

}  // namespace

VolumeDestager::VolumeDestager(DestageScheduler& scheduler, VolumeLog& log, DriveQueue& queue,
                               const DriveTarget& target, Callback<void()> on_checkpoint)
    : scheduler_(scheduler),
      log_(log),
      port_(queue, target, *this),
      on_checkpoint_(std::move(on_checkpoint)),
      submitted_(log, log.get_checkpoint_lsn()),
      written_lsn_(log.get_checkpoint_lsn()),
      flushed_lsn_(written_lsn_),
      write_loss_count_(port_.get_write_loss_count()) {
  scheduler_.add_volume(*this);
}

VolumeDestager::~VolumeDestager() {
  abandon_batches();
  scheduler_.remove_volume(*this);
}

const CachedRecord* VolumeDestager::find_unreadable_record() const {
  const CachedRecord* record = submitted_.get_next();
  return record != nullptr && record->data_state == DataState::unreadable ? record : nullptr;
}

void VolumeDestager::submit_batch() {
  restart_if_writes_lost();
  if (begun_batch_count_ - ended_batch_count_ == batches_.size()) {
    return;
  }
  while (port_.can_submit(port_.get_max_deallocate_command_count()) &&
         can_destage(submitted_.get_next())) {
    const RecordDescriptor& descriptor = submitted_.get_next()->descriptor;
    if (is_outside_volume(descriptor, port_.get_target())) {
      log_error("volume {}: record lsn={} lies outside the volume", descriptor.volume_id,
                descriptor.lsn);
      submitted_.advance();
    } else if (descriptor.has_sectors()) {
      submit_adjacent_records();
    } else {
      submit_zero_range();
    }
  }
  const CachedRecord* next = submitted_.get_next();
  get_new_batch().last_lsn =
      std::min(log_.get_commit_lsn(), next != nullptr ? next->descriptor.lsn - 1 : ~Lsn{0});
  scheduler_.begin_batch(get_new_batch().record_count);
  if (get_new_batch().command_count > 0) {
    ++begun_batch_count_;
  } else if (begun_batch_count_ == ended_batch_count_) {
    written_lsn_ = get_new_batch().last_lsn;
  }
}

bool VolumeDestager::can_destage(CachedRecord* record) {
  return get_new_batch().record_count < max_batch_record_count && record != nullptr &&
         record->descriptor.lsn <= log_.get_commit_lsn() &&
         (is_outside_volume(record->descriptor, port_.get_target()) || log_.verify_data(*record));
}

// Writes the next record together with those that continue it within its stripe unit.
void VolumeDestager::submit_adjacent_records() {
  CachedRecord* first = submitted_.get_next();
  const uint64_t start_offset = first->descriptor.get_volume_offset();
  const uint64_t address = port_.get_layout().get_home_address(start_offset);
  uint64_t length_bytes = 0;
  CachedRecord* next = first;
  do {
    length_bytes += next->descriptor.get_data_bytes();
    ++get_new_batch().record_count;
    submitted_.advance();
    submitted_.prefetch_next();
    next = next->next;
  } while (next != nullptr && next->descriptor.has_sectors() &&
           next->descriptor.get_volume_offset() == start_offset + length_bytes &&
           (address + length_bytes) % stripe_unit_bytes != 0 &&
           !is_outside_volume(next->descriptor, port_.get_target()) && can_destage(next));

  std::byte* output =
      port_.begin_write(address, length_bytes, Durability::volatile_cache, get_new_batch_tag())
          .data();
  for (const CachedRecord* record = first; record != next; record = record->next) {
    log_.copy_sectors(*record, 0, {output, record->descriptor.get_data_bytes()});
    output += record->descriptor.get_data_bytes();
  }
  ++get_new_batch().command_count;
}

void VolumeDestager::submit_zero_range() {
  const RecordDescriptor& descriptor = submitted_.get_next()->descriptor;
  get_new_batch().command_count +=
      port_.deallocate(port_.get_layout().get_home_address(descriptor.get_volume_offset()),
                       descriptor.get_page_count() * page_bytes, get_new_batch_tag());
  ++get_new_batch().record_count;
  submitted_.advance();
}

void VolumeDestager::advance_checkpoint() {
  restart_if_writes_lost();
  if (is_checkpointing_ || !port_.can_submit(1)) {
    return;
  }
  if (flushed_lsn_ > log_.get_checkpoint_lsn()) {
    is_checkpointing_ = true;
    port_.persist_checkpoint(flushed_lsn_, checkpoint);
  } else if (written_lsn_ > flushed_lsn_) {
    is_checkpointing_ = true;
    flushing_lsn_ = written_lsn_;
    port_.flush(flush);
  }
}

void VolumeDestager::restart_if_writes_lost() {
  if (write_loss_count_ != port_.get_write_loss_count()) {
    restart();
  }
}

// Writes everything above flushed_lsn again. It must not go back further: an unanswered checkpoint
// may have been persisted, and then nothing would repair a block that an older record overwrote.
void VolumeDestager::restart() {
  port_.cancel_completions();
  abandon_batches();
  is_checkpointing_ = false;
  write_loss_count_ = port_.get_write_loss_count();
  written_lsn_ = flushed_lsn_;
  while (submitted_.get_previous() != nullptr &&
         submitted_.get_previous()->descriptor.lsn > flushed_lsn_) {
    submitted_.retreat();
  }
}

// A deallocation can complete after a later batch.
void VolumeDestager::end_written_batches() {
  while (ended_batch_count_ < begun_batch_count_ &&
         get_batch(ended_batch_count_).command_count == 0) {
    written_lsn_ = get_batch(ended_batch_count_).last_lsn;
    end_oldest_batch();
  }
}

void VolumeDestager::end_oldest_batch() {
  scheduler_.end_batch(std::exchange(get_batch(ended_batch_count_++), {}).record_count);
}

void VolumeDestager::abandon_batches() {
  while (ended_batch_count_ < begun_batch_count_) {
    end_oldest_batch();
  }
}

void VolumeDestager::on_drive_completion(uint64_t command, DriveStatus status, Bytes /*data*/) {
  if (status != DriveStatus::ok || write_loss_count_ != port_.get_write_loss_count()) {
    if (status == DriveStatus::media_error && !std::exchange(has_drive_error_, true)) {
      log_error("volume {}: a drive failed its destage, which will be retried",
                log_.get_volume_id());
    }
    restart();
    retry_time_ = port_.get_time() + drive_retry_delay;
    scheduler_.deselect_volume(*this);
  } else if (command == flush) {
    flushed_lsn_ = flushing_lsn_;
    is_checkpointing_ = false;
    advance_checkpoint();
  } else if (command == checkpoint) {
    is_checkpointing_ = false;
    has_drive_error_ = false;
    log_.release_through(flushed_lsn_);
    on_checkpoint_();
  } else if (--get_batch(command - home_write).command_count == 0) {
    end_written_batches();
  }
}

}  // namespace dyad
